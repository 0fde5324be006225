/**
 * Lets a replica without a peer check the rows that its entries have read, in a time that does not grow with its range.
 *
 * <p>Each large table is divided by token into <em>slices</em> of some tens of kilobytes, each with a digest ({@link
 * io.rangeview.table.slice.SliceDigests}). A replica remembers which partitions its entries have read until another replica confirms them
 * ({@link io.rangeview.table.slice.UnconfirmedReads}). A sole survivor hashes the slices of those partitions instead ({@link
 * io.rangeview.table.slice.SliceCheck}).
 *
 * <p>Invariant: a sole survivor serves an entry only after every partition that this or an earlier unconfirmed entry has read lay in a slice or
 * table that matched its digest, in a snapshot from after the survivor's last confirmed entry. An entry's outcome and view deltas depend only
 * on those partitions and on the range's state. Drift stays visible after its row is overwritten, because the digest then loses the wrong hash.
 *
 * <p>Slices only shorten that check. They decide no outcome, replicas may differ in them, and after a mismatch the whole table decides.
 */
@NullMarked
package io.rangeview.table.slice;

import org.jspecify.annotations.NullMarked;
