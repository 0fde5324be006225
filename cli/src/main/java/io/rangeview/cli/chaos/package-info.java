/**
 * Runs a seeded fault schedule against node processes under load, and checks the clients' history.
 *
 * <p>{@code chaos} starts a new local cluster (six nodes of 768 MiB, with a {@code node_down_timeout} of 25 s) under
 * {@code nilo} traffic (docs/benchmark.md). Each round starts an activity, injects one fault, ends it, and waits up to
 * three minutes for the cluster to become healthy with no operator command. The run ends with a scan of the table and
 * both views and a {@code repair --dry-run}. {@code --seed} fixes the data, the rounds, the victims and the durations,
 * but not the threads' timing. {@code --archive} adds a continuous backup and a table with logged batches, expiries and
 * schema changes, and at the end restores four random times, and one at which a view was dropped, and compares them
 * with what the clients had sent and got.
 *
 * <table>
 *   <caption>{@code --during}</caption>
 *   <tr><th>{@code --during}<th>When the fault begins
 *   <tr><td>{@code traffic}
 *       <td>Only the traffic runs
 *   <tr><td>{@code build}, {@code rebuild}
 *       <td>One view is being built again after a drop, or rebuilt. Both are slowed down, and the view is being read
 *   <tr><td>{@code repair}
 *       <td>A repair has just started
 *   <tr><td>{@code restore}
 *       <td>A node has returned with an empty disk, and its share is being copied
 *   <tr><td>{@code layout-change}
 *       <td>The ranges are changing to another layout (docs/operations.md), and change back afterwards. It needs six
 *       nodes
 * </table>
 *
 * <table>
 *   <caption>{@code --faults}</caption>
 *   <tr><th>{@code --faults}<th>What happens
 *   <tr><td>{@code kill}, {@code rack}, {@code whole-cluster}
 *       <td>SIGKILL of one node, one rack or all nodes, for up to 14 s
 *   <tr><td>{@code range-majority}, {@code metadata-majority}
 *       <td>The same for most replicas of one range, or most metadata voters
 *   <tr><td>{@code dead-and-restart}
 *       <td>One replica of a range restarts while another is dead. Every range must get a leader: by itself if the dead
 *       one was excluded, and otherwise after {@code confirm-disks}
 *   <tr><td>{@code lost-node}
 *       <td>A node stays dead until its share has moved, then returns with its old data. With five voters and seven
 *       nodes, two do
 *   <tr><td>{@code pause}
 *       <td>SIGSTOP for 11 to 14 s, which exceeds {@code max_staleness}
 *   <tr><td>{@code isolate}, {@code one-way-partition}, {@code split}
 *       <td>One node, one direction of one node, or half of the nodes are cut off for as long. Clients reach all
 *   <tr><td>{@code empty-disk}, {@code old-disk}
 *       <td>A node restarts on no data, or on a copy from a few seconds earlier
 *   <tr><td>{@code two-disks}
 *       <td>Both at once, on two nodes. It needs five voters
 *   <tr><td>{@code full-disk}
 *       <td>The node's data is on a tmpfs that fills up. Without the right to mount, {@code prlimit} limits its file
 *       size; without that, the round prints {@code SKIPPED}
 *   <tr><td>{@code corrupt-log}, {@code corrupt-sst}, {@code corrupt-blob}, {@code delete-sst}
 *       <td>Flipped bits or a missing file. The node must replace the damaged data, or give up its data and its id
 *   <tr><td>{@code skipped-write}
 *       <td>A running replica silently skips one to three writes
 *   <tr><td>{@code drift}
 *       <td>Missing, extra and stale base and view rows on one node. Reads pause until the repair
 *   <tr><td>{@code unrepaired-drift}
 *       <td>The same without a repair. It is not a default, because it shows that the checks fail
 * </table>
 *
 * <p>Damaged files, {@code skipped-write} and {@code drift} are followed by a {@code repair}, because only a scan reads
 * every block. No round destroys more copies of a range than its layout tolerates.
 *
 * <p>The report is computed from the recorded history alone, and counts checks and violations:
 *
 * <table>
 *   <caption>Promise</caption>
 *   <tr><th>Promise<th>Violated by
 *   <tr><td>P1
 *       <td>A base read or the final scan that lacks an acknowledged write, or shows a refused one
 *   <tr><td>P2
 *       <td>A view answer that lacks a write acknowledged 10 s earlier (at {@code SERIAL}, any earlier) or has a value
 *       that nobody wrote
 *   <tr><td>P3
 *       <td>Drift after a repair, drift that no fault explains, or a difference in the final view scans
 *   <tr><td>P4
 *       <td>An old key or value in a view answer during a repair or rebuild
 *   <tr><td>P5
 *       <td>A missing row in a view answer during a build or restore
 *   <tr><td>P6
 *       <td>An unanswered view read while only one node is dead
 *   <tr><td>Recovery
 *       <td>A timeout, a failed job, a damaged disk that stays in use, or an intact one that is set aside
 * </table>
 *
 * <p>A node that exits by itself also fails the run. The directory keeps the nodes' logs and {@code history.gz}, which
 * has one line for each request, answer and fault: {@code zgrep ' note ' history.gz} prints the timeline, and
 * {@code HistoryWriter} defines the format. A failed run also keeps the nodes' data, and prints the command that
 * repeats its schedule.
 */
@NullMarked
package io.rangeview.cli.chaos;

import org.jspecify.annotations.NullMarked;
