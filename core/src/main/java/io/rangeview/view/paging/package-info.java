/**
 * The snapshots and the history of row moves that let a view read continue on its next page.
 *
 * <h2>A view page</h2>
 *
 * <p>A page consists of one or more reads. Each level repeats only its own work.
 *
 * <table>
 *   <caption>Level</caption>
 *   <tr><th>Level<th>What happens<th>Classes, in order<th>Repeated by, and after
 *   <tr><td>Statement
 *       <td>It is authorized and planned
 *       <td>{@code QueryProcessor}, {@code SelectPlan}
 *       <td>{@code QueryProcessor}, a few times: a schema change
 *   <tr><td>Page
 *       <td>Key ranges are read in order until the page is full
 *       <td>{@code StoredTableReader}, {@code MovingRowPager} if rows can move, {@code RowScan}, {@code RangeScanner},
 *       {@code PageSnapshots}
 *       <td>{@code PageAttempt}, within the scan limit (docs/cql.md): a lost or missing snapshot, an unproven expiry
 *   <tr><td>Read
 *       <td>It goes to one replica of its view range, or of each bucket's
 *       <td>{@code ClusterDatabase}, {@code ReadRouter}, {@code ShardCoordinator}, {@code ReplicaSelector}
 *       <td>{@code ShardCoordinator}, within {@code request_timeout}: a replica that declines or is silent.
 *       {@code ReadRouter}, once each: skewed buckets, or a result that lacks its snapshots
 *   <tr><td>Replica
 *       <td>The read passes the gate and admission. The loop reads a short page of resident rows, and a worker any
 *       other
 *       <td>{@code RequestHandler}, {@code ViewReader}, {@code GatedRead}, {@code ViewSnapshotReader},
 *       {@code ReadThrottle}, {@code LoopReads}
 *       <td>{@code GatedRead}, until a deadline from the read's arrival: the proof that it has waited for
 * </table>
 *
 * <p>A view with buckets (docs/scaling.md) stores each row under a token that includes its bucket
 * ({@code ViewBuckets}). The coordinator reads all buckets, each through its own gate, and merges them. A bucket
 * returns only the key of a row far above its share of the result, until that row is the next of all. Nothing else
 * treats such a view differently.
 *
 * <p>If rows can move within a partition, a paging state names its page's snapshots. The next page takes a new one only
 * if the replica's recent moves ({@code MoveHistory}) or a digest of the earlier rows ({@code MovingRowPager}) prove
 * that no row has crossed the boundary.
 *
 * <p>If rows can move between the partitions of a read, its first page uses a <em>cut</em> (I20). As few nodes as
 * possible each open one snapshot, and report its cursors. The cut is the highest cursor of each base range. A node
 * that is behind adds the rows of its next frames to its snapshot, in memory, up to exactly that index
 * ({@code FrameRecorder}, {@code WriteOverlay}). A later page of an {@code IN} takes a new cut if no row has crossed
 * its start ({@code KeyChangeLog}, {@code CutComparison}), and otherwise continues in the previous one.
 *
 * <p>A view row can reference a large cell (docs/cql.md) by its SHA-256. The coordinator fetches the value from any
 * base replica, with one request to each node. If it is gone, a linearizable base read replaces the whole row
 * ({@code ReferenceResolver}).
 *
 * <h2>Invariants</h2>
 *
 * <ul>
 *   <li>I20. If rows can move between the view partitions of a result of one page, of an {@code IN}, or of a scan that
 *       keeps its cut (docs/cql.md), all partitions of a page reflect the same log index of each base range. A later
 *       page takes another cut only if no row has crossed its start ({@code CutScanner}, {@code CutPager},
 *       {@code DistributedCut}, {@code CutReader}).
 * </ul>
 */
@NullMarked
package io.rangeview.view.paging;

import org.jspecify.annotations.NullMarked;
