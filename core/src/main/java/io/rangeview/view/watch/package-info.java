/**
 * The replica of a subscription to a view partition. See journal/design/subscriptions.md.
 *
 * <p>A <em>watch</em> numbers the keys of one stored partition that have changed. It holds no values and no state of any subscriber. A query opens one
 * snapshot through the gate, and reads from it the keys after its position, and the next rows that it has not scanned yet.
 *
 * <p><b>Invariant I22:</b> if a scanned key differs between a subscriber and a snapshot, then the watch lists it after the position of that subscriber, or
 * refuses that position. So a query that has read all listed keys, and has no rows left to scan, leaves a copy that equals its snapshot. It rests on four rules:
 *
 * <ul>
 *   <li>A key is listed from before its store write, and gets its number after that write.
 *   <li>A query takes its next position before it opens the snapshot, and lists the keys afterwards.
 *   <li>A query that reads a key records the next second at which an expiry changes it. Queries number the keys whose second has come, and
 *       none ends before that. If the watch has dropped such seconds, they search the partition for them in steps, which all subscribers share.
 *   <li>A build of the view range, which alone changes visible rows outside the batches of the shards, invalidates all positions.
 * </ul>
 */
@NullMarked
package io.rangeview.view.watch;

import org.jspecify.annotations.NullMarked;
