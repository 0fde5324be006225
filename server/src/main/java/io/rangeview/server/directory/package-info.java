/**
 * The cluster directory that init creates, and the data directory of a node.
 *
 * <h2>Recovery from damage</h2>
 *
 * <p>A read error ({@code EIO}, {@code ENODATA} or another error of the device) is damage only if the same block fails
 * for 10 s while the volume otherwise works. Until then the node waits, and restarts with all its data once the file is
 * readable.
 *
 * <table>
 *   <caption>Damage</caption>
 *   <tr><th>Damage<th>The node<th>Old files
 *   <tr><td>In a {@code .blob} file of {@code view/}
 *       <td>Keeps serving, and replaces the view ranges or segments in which it meets a damaged value
 *       <td>Nothing
 *   <tr><td>In a {@code .sst} file of {@code view/}
 *       <td>Restarts, and copies the view ranges in that file from their peers while it serves the others. A newly
 *       flushed file holds all ranges, so the node then replaces the whole store
 *       <td>Nothing
 *   <tr><td>Elsewhere in {@code view/}
 *       <td>Restarts, and copies all its view ranges from their peers
 *       <td>{@code set-aside-view-N/}
 *   <tr><td>In a directory of {@code base/ranges/}, or one is missing
 *       <td>Restarts, and serves its other ranges while it copies what is readable of that one. It then fetches the
 *       range if it lost rows. Without room for the copy it waits, and logs what to do
 *       <td>{@code set-aside-base-N/}
 *   <tr><td>Elsewhere in {@code base/}
 *       <td>Is down while it copies what is readable of the ranges that have no directory of their own. It then fetches
 *       the ranges that lost rows from the others
 *       <td>{@code set-aside-base-N/}
 *   <tr><td>{@code metadata} is missing
 *       <td>Copies it from another node. A sole node replays its log or, if that is trimmed, waits for the file and
 *       logs the cause
 *       <td>
 *   <tr><td>In {@code identity} or {@code metadata} of a sole node
 *       <td>Writes {@code identity} again from its metadata, or continues as without {@code metadata}
 *       <td>{@code damaged-metadata}
 *   <tr><td>In any other file; a {@code base/} that does not open; an old or empty disk
 *       <td>Joins as a new node. All nodes of its rack restore its share together, and then pass it back
 *       <td>{@code set-aside-N/}
 * </table>
 *
 * <p>A whole copy of a base store needs free space of up to 1.25 times the size of {@code base/} without
 * {@code base/ranges/}. With less, the node copies ranges until 5% of the volume, or 128 MiB if that is more, is free,
 * and creates {@code set-aside-base-N/incomplete-salvage}. It keeps its id and votes in the other ranges, and
 * {@code status} names the salvage. Its Raft log grows with every write until it has all ranges or its disk is full, so
 * act soon.
 */
@NullMarked
package io.rangeview.server.directory;

import org.jspecify.annotations.NullMarked;
