/**
 * Measures what clients see of a failover, a resize or a hot partition, on a new local cluster under checked load.
 *
 * <table>
 *   <caption>Command</caption>
 *   <tr><th>Command<th>Does<th>Requires
 *   <tr><td>{@code drill events [--events restart,add,...] [--nodes 6] [--sites 1] [--rate 60%]}
 *       <td>Restarts each node; takes a node and a rack away and back; builds, repairs, backs up, restores and
 *       archives; adds and removes a node. Its percentage refers to the highest rate within the service limits
 *       <td>No failed request, and a write p99 of at most 50 ms in each event
 *   <tr><td>{@code drill failover [--signals kill,stop] [--rounds 12] [--rate 50%]}
 *       <td>Kills or freezes one node after another, and starts it again
 *       <td>No write over 1.5 s and no failed request, except those that the missing node had received
 *   <tr><td>{@code drill resize [--nodes 12] [--rate 50%]}
 *       <td>Grows from three nodes, restarts each, and shrinks again
 *       <td>No failed request, except on the connections of a node that stops
 *   <tr><td>{@code drill backup [--nodes 3] [--target-nodes 4] [--target-ranges 128] [--location L]}
 *       <td>Backs up, also while the metadata leader is killed, and restores into a new cluster
 *       <td>The copy has every write acknowledged before the backup, none that was sent after it, and views equal to
 *       its table. {@code --restore-stale-backup} makes that fail
 *   <tr><td>{@code drill standby [--events switchover,failover] [--outage-seconds 30] [--standby-cpus LIST]}
 *       <td>Starts a standby with twice the ranges, pauses it, kills one of its nodes, and promotes it
 *       <td>A switchover loses nothing, and pauses the writes for under a minute. A failover takes under five minutes, and
 *       has every write that was acknowledged by its time, which is at most 30 s old. The views equal their table
 *   <tr><td>{@code drill hot-partitions [--hub-rows 10000000] [--buckets 8] [--closure-concurrency 1024]}
 *       <td>Pages through a huge and a hot depot, and empties the huge one
 *       <td>No failed read
 * </table>
 *
 * <p>All drills take {@code --directory}, {@code --cpus}, {@code --ranges}, {@code --shards}, {@code --sites},
 * {@code --set KEY=VALUE} and {@code --jvm-option}. A {@code --rate} in percent is a share of the peak, which the drill
 * measures first.
 */
@NullMarked
package io.rangeview.cli.drill;

import org.jspecify.annotations.NullMarked;
