/**
 * View builds and rebuilds from the base table.
 *
 * <p>A new view, {@code rebuild} and {@code repair} all take one path: clear the segments, copy, catch up. A task is
 * the scan of one base range, shared by all destinations that wait for it. Each chunk carries the next base key, which
 * the destination stores with the rows and flushes every few seconds, so any replica can resume the task. Segments take
 * no live frames until they are complete, so a build cannot race with writes. {@code rebuild} takes one slot at a time.
 *
 * <p>A checkpoint also has the digest of the base records before its key, which the source keeps current from its
 * change log ({@code CopyDigests}). A copy that does not end with its table's digest starts again, so no view keeps the
 * rows of a drifted source.
 *
 * <p>A segment's rows are scattered over its view range, so clearing does not delete them. It gives the segment a new,
 * random generation, after the gate has closed and atomically with its position. Reads, scrubs and peer copies skip the
 * rows of other generations. The copy overwrites most of them, and the next scrub deletes the rest. Rows of generation
 * 0 carry no tag, so a view that has never been rebuilt pays nothing.
 *
 * <h2>Invariants</h2>
 *
 * <ul>
 *   <li>I9. A rebuild task resumes from its checkpoint, on any replica ({@code BuildCheckpointer}, {@code CopyTask},
 *       {@code PeerCopyCheckpoint}).
 *   <li>I14. A view row is read, hashed and copied only if its generation equals its segment's
 *       ({@code ViewGenerations}, {@code HiddenRowCollector}).
 * </ul>
 *
 * <h2>The automatic rebuild</h2>
 *
 * <p>The automatic rebuild appears in {@code jobs}, and waits until all view replicas are ready. A {@code repair} of
 * all views that covers its ranges cancels it, and starts it again if it fails, or is paused or cancelled. It passes a
 * paused rebuild, whose current slot is filled first.
 */
@NullMarked
package io.rangeview.rebuild;

import org.jspecify.annotations.NullMarked;
