/**
 * The change stream of a table: the images that apply records for it, and the changes that a replica derives from them. See
 * journal/design/change-stream.md.
 *
 * <p>An image holds a large value only if its change writes or removes it. A reader finds any other in the current row or, through the
 * <i>removal log</i>, in the later image that removed it.
 *
 * <p>The change log has no values, and the Raft log has commands. So a table with a stream (docs/changes.md) gets an
 * <em>image log</em> in each range, which apply appends to in the same write as the rows ({@code StreamRecorder}). It
 * is stored and copied like the change log, and a cursor names a log index, so any replica continues it. A replica
 * serves only up to an index at which its delta chain has matched, because the chain covers the old and the new row
 * ({@code ChangeReader}). Each record names its predecessor, so replicas can trim independently, and a gap is always
 * detected ({@code ImageLog}).
 *
 * <p>An update does not store an unchanged large value again. A reader takes it from the current row, or from the later
 * change that removed it ({@code LargeValueResolver}).
 *
 * <h2>Truncations and expired cursors</h2>
 *
 * <p>Rows are whole, with one exception. A change that is read after a later {@code TRUNCATE} can lack a value of 1 KiB
 * or more that it left unchanged. That value is then null, and {@code omitted} names its column.
 *
 * <p>A {@code truncate} follows the changes of every earlier write. So while a logged batch or a delete of many rows
 * from before a {@code TRUNCATE} is unfinished in a range, reads of that range's stream wait, or get
 * {@code Unavailable}. Writes go on, for up to 4 million log entries, and their {@code time} is when they enter the
 * stream. If the old rows are released early (docs/backup.md) or undropped meanwhile, the range's cursors expire, and
 * its stream starts again with the {@code truncate}.
 *
 * <p>Reading on from a cursor fails with {@code Invalid}, "The cursor has expired", and never skips a change, if:
 *
 * <ul>
 *   <li>no reachable replica has the next change any more. While one is silent, or has been unreachable for under 20 s
 *       since the coordinator last regained a majority, the read is {@code Unavailable}. After that, the error says
 *       that the cursor may work again when the replica returns. A cursor that has passed all changes does not expire.
 *       A replica that loses changes to a damaged file copies them from another;
 *   <li>the stream has started again: after {@code cdc = false}, {@code DROP}, {@code undrop} or {@code restore}. These
 *       delete the unread changes;
 *   <li>its range has lost a majority (docs/operations.md) and was recovered from one replica, or an earlier copy of
 *       the disks that lacks the cursor's last change has replaced the cluster.
 * </ul>
 */
@NullMarked
package io.rangeview.table.stream;

import org.jspecify.annotations.NullMarked;
