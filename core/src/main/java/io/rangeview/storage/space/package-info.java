/**
 * Divides the free space of a node's volume among everything that writes to it. See journal/design/disk-reservations.md.
 *
 * <h2>When space returns</h2>
 *
 * <p>A base range moves to a directory of its own in {@code base/ranges/} when it reaches {@code range_store_min_size},
 * also after an upgrade. The node serves meanwhile, moves one range at a time, and {@code status} shows the progress. A
 * move starts only if a fifth of the base store's size stays free, and a restart repeats the range that it interrupts.
 * A node has at most one such directory for about each 40 MiB of {@code memory}, and 128 in all.
 *
 * <table>
 *   <caption>After</caption>
 *   <tr><th>After<th>The space returns
 *   <tr><td>A range moves away
 *       <td>Within seconds for its directory in {@code base/ranges/}, its views and other small cells. For other base
 *       cells of 1 KiB or more, once the store has shrunk by a tenth or has 22% garbage
 *   <tr><td>{@code DROP MATERIALIZED VIEW}; the release (docs/backup.md) of a truncated or dropped table
 *       <td>Within seconds for views and small cells. For larger base cells, within a minute from the files of which
 *       they fill over 3%, and otherwise by the same rule
 * </table>
 *
 * <p>Under steady updates, the disk use rises until the change log has reached {@code change_log_retention}. Each store
 * also comes to hold up to a few thousand files of large cells, and keeps at most a quarter of {@code ulimit -n} of
 * them open. A large cell that another view row shares stays. View cells that release 0.3.0 wrote may follow the rule
 * for base cells. A running backup, repair or copy keeps the files that it reads. The change log of a truncated or
 * dropped table stays for its retention.
 *
 * <h2>A full disk</h2>
 *
 * <p>A full disk stops no node. A volume with fewer than 256 free inodes counts as full. {@code status} has a hint from
 * 80% of the volume's bytes or inodes on. A node keeps a <b>reserve</b> of about 64 MiB, its unflushed writes, and room
 * for one compaction: its largest store without large cells, up to 16 flushes (at most 4 GiB), or its largest file of
 * large cells if that is more.
 *
 * <table>
 *   <caption>Free space</caption>
 *   <tr><th>Free space<th>Effect
 *   <tr><td>The reserve plus 2% of the node's data
 *       <td>Copies of ranges and view builds pause, a restore fails, and the Raft log and change log shrink.
 *       {@code status} names the node
 *   <tr><td>The reserve, while most nodes can still grow by an eighth
 *       <td>The other replicas continue without this node, and it catches up once it has space. A range without a
 *       majority that has space refuses writes that add data. While another replica is absent or returns, this node
 *       stores entries in its reserve
 *   <tr><td>The reserve, otherwise
 *       <td>All writes that add data get {@code Overloaded}, with {@code the disk of node ... is full}. Reads,
 *       {@code DELETE}, {@code TRUNCATE}, {@code DROP} and expiry continue, and the node compacts what they remove
 *   <tr><td>None, because another program has taken it
 *       <td>Where a majority has no space, deletes are refused too. If a file write fails, the node restarts within its
 *       process, and serves reads again, unless that program also takes the space that the node frees for its start
 * </table>
 *
 * <p>Writes resume by themselves. A node that has had no room for copies for {@code node_down_timeout} gives its
 * replicas, one at a time, to nodes that have room, if that keeps each range's spread over racks and machines. That
 * ends when 7.5% of its capacity is free.
 *
 * <p>Replacing a replica needs room for twice its size. Copies that do not fit together run in turn; the node logs such
 * a wait, and retries. On a one-node cluster, a {@code rebuild} that may not fit fails before it changes the view.
 */
@NullMarked
package io.rangeview.storage.space;

import org.jspecify.annotations.NullMarked;
