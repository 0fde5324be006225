/**
 * The data behind the status page.
 *
 * <table>
 *   <caption>Banner</caption>
 *   <tr><th>Banner<th>Meaning
 *   <tr><td>Green: Healthy
 *       <td>Every replica serves
 *   <tr><td>Blue: Building, Rebuilding, Rebuild paused
 *       <td>A job fills view replicas. Only the reads of a new view are refused
 *   <tr><td>Amber: 1 node down, all requests answered
 *       <td>Every range has a majority, and every view has fresh replicas
 *   <tr><td>Amber: Refusing requests
 *       <td>At least 1% of the requests were refused or timed out since the last refresh
 *   <tr><td>Amber: The last backup failed; A backup failed its verification; The continuous backup is behind
 *       <td>Every replica serves, but see below
 *   <tr><td>Amber: Degraded
 *       <td>Another problem, which the banner names
 *   <tr><td>Red: Outage
 *       <td>Some ranges have no majority, no leader, no second replica for writes or only a damaged one, or a view
 *       cannot be read. The next step is in bold. A node that is cut off shows this too, so "Details" links to the
 *       others
 *   <tr><td>Grey: No current status
 *       <td>The page's own node has not answered for at most 3 s. The figures are old
 * </table>
 *
 * <p>For a node that is down, the banner says when its replicas will move, or why they cannot. A node that was removed
 * in its absence is listed as lost for 7 days, or until a node joins at its address. A table stops updating while you
 * select text in it, and says so.
 *
 * <p>The cards below the banner show the tolerated failures (docs/operations.md), the disk space, the backups, and the
 * release or the state of an upgrade. Tables of sites (docs/sites.md), change streams (docs/changes.md) and the space
 * retained for {@code undrop} (docs/backup.md) appear if the cluster has any. Above 12 nodes, each node is a tile.
 *
 * <p>The grid has a column for each base range and a row for each view range; above 64 ranges, a cell covers several.
 * Each cell is filled in proportion to the states of its segment (docs/architecture.md) replicas, and a rare state gets
 * at least a tenth. A rebuild clears column by column, and a dead node shows as rows. The arrow keys select a cell.
 *
 * <table>
 *   <caption>State</caption>
 *   <tr><th>State<th>Meaning
 *   <tr><td>fresh
 *       <td>It can serve reads
 *   <tr><td>building
 *       <td>It is being cleared or copied from the base
 *   <tr><td>catching up
 *       <td>It has all rows, and is fetching changes that it missed
 *   <tr><td>stale
 *       <td>Its base range has not confirmed it within {@code max_staleness}
 *   <tr><td>down
 *       <td>Its node did not answer
 * </table>
 *
 * <p>A node collects the status only while somebody watches: every second, or every 20 ms times the node count if that
 * is longer (6 s at 300 nodes). All viewers of one node share a collection. So the charts start when the page opens and
 * keep five minutes; use Prometheus for history. A job's time left extrapolates its last two minutes. Besides the
 * latest jobs, the page shows the latest full repair, backup, failure and finding of drift, and every failed backup.
 * "Show all" lists the last 32 jobs of operators and the last 32 automatic ones.
 *
 * <h2>Backups</h2>
 *
 * <p>Every backup that fails is a failed job, also if its location is unusable from the start. Until a later backup
 * completes, the banner, a hint of {@code status} and the metric {@code failed_backups} report it. Only a malformed
 * request, or one that reaches no majority, leaves no job, so also alert on the age of
 * {@code last_backup_end_timestamp_seconds}. The banner also reports a failed {@code restore --verify-only} of the job
 * history, until a backup, restore or verification of that location succeeds. The latest complete backup and the latest
 * failed one stay in the job history. A continuous backup counts as behind after 60 s, or while it has an error or is
 * paused.
 *
 * <h2>View lag</h2>
 *
 * <table>
 *   <caption>Figure</caption>
 *   <tr><th>Figure<th>Meaning<th>Limits
 *   <tr><td>Lag p50, p99
 *       <td>The time from a leader's receipt of a write until a view replica has stored its row, over the last 10 to 20
 *       s
 *       <td>It includes the write's own replication. It is interpolated between bounds that double, and ends at 4 s. It
 *       is absent while no row arrives, and omits the rows of a build or catch-up
 *   <tr><td>Lag bound
 *       <td>The age of the oldest freshness proof (docs/architecture.md). Reads are refused once it reaches
 *       {@code max_staleness}
 *       <td>Proofs are requested twice a second, so a healthy view shows up to about 0.6 s
 * </table>
 *
 * <h2>Busiest and largest partitions</h2>
 *
 * <p>{@code rangeview status} and the page name them, for tables and views. {@code status --json} lists up to five for
 * each table and kind of access, and 50 in all. The buckets of a view partition are added up. A key over about 240
 * bytes is shown by its token.
 *
 * <table>
 *   <caption>List</caption>
 *   <tr><th>List<th>Source<th>Limits
 *   <tr><td>Busiest
 *       <td>Sampled writes and single-partition reads of the last 10 to 20 s
 *       <td>An estimate. A partition needs 1% of that kind of access on its shard
 *   <tr><td>Largest
 *       <td>Rows and bytes that the latest repair scanned
 *       <td>A node forgets them when it restarts. {@code repair --dry-run} measures them now
 * </table>
 *
 * <p>Keys are data, so a {@code MONITOR} role sees them only if it also has {@code SELECT} on all keyspaces.
 */
@NullMarked
package io.rangeview.admin.dashboard;

import org.jspecify.annotations.NullMarked;
