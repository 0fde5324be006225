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
 *
 * <h2>What clients see of several view partitions</h2>
 *
 * <p>In a view keyed {@code (depot, id)}, an update of {@code depot} moves a row to another partition. A read with
 * {@code depot IN (...)} or a scan returns that row once if its result has one page: an unpaged result, an aggregate,
 * or a first page without a paging state. Such a read waits until the replicas of its partitions have reached the same
 * writes, and is {@code Unavailable} if one lags behind another by more than {@code request_timeout}.
 *
 * <p>After a lost majority, they may have stopped at different writes. The read then uses replicas that agree. If none
 * do, it is {@code Unavailable}. With a {@code max_staleness} above {@code 8s}, a read that ends within its first
 * partition is still answered.
 *
 * <p>The pages of an {@code IN} also return each row once, through any nodes:
 *
 * <table>
 *   <caption>Since the previous page</caption>
 *   <tr><th>Since the previous page<th>The next page
 *   <tr><td>No row has crossed its end
 *       <td>Reads the current rows, after any pause. Except at {@code SERIAL}, it continues in the previous snapshots
 *       for 1 s, or about 5 s if they span or change nodes
 *   <tr><td>A row has crossed it
 *       <td>Continues in that page's snapshots. It shows the writes and expiries of that moment, also at {@code SERIAL}
 *   <tr><td>A row has crossed it, and those snapshots are older than {@code max_staleness}, or lost
 *       <td>Is {@code Invalid}, with {@code [EXPIRED_PAGE]}. Start again from the first page
 * </table>
 *
 * <p>A row that leaves the earlier keys and later enters the unread ones has crossed too. The replicas know crossings
 * from a bounded history, which a restart, rebuild or catch-up clears. Without it, the page compares the rows of the
 * old and new snapshots, and must start again if it cannot. To page partitions that exchange rows for longer than 8 s,
 * raise the view's {@code max_staleness}, or read one at a time.
 *
 * <p>The pages of a scan follow the same table, but more than a few hundred deletes or moves count as a crossing, as
 * does a missing history. A scan is not told to start again: that page has a warning, and from there on a row that
 * moves can appear twice or be missing. To avoid that, raise {@code max_staleness} or read the base table.
 *
 * <p>A scan may be divided into statements on <b>token ranges</b>, in any order, at once, and through any nodes. Those
 * of one client that read the same columns and have no {@code LIMIT} share their snapshots, so a later one can be as
 * old as {@code max_staleness}. A statement that selects a token again starts the next scan, in the current rows and
 * without a warning. So after an unfinished scan that omitted the first range, use a new session. A client is a
 * driver's {@code CLIENT_ID}, or else an IP address. If the snapshots are too old or lost, and at {@code SERIAL}, a
 * statement reads the current rows. It then has the warning if any row of the view has moved or been deleted since.
 * Between different clients there is none.
 *
 * <h2>What clients see within one partition</h2>
 *
 * <p>In a view keyed {@code (depot, arrival, id)}, an update of {@code arrival} can move a row across the end of a
 * page. The pages still return each row that stays in the selected keys of its partition once, in order, through any
 * nodes. A row that leaves the partition and returns is on at most one page.
 *
 * <table>
 *   <caption>Since the previous page</caption>
 *   <tr><th>Since the previous page<th>The next page
 *   <tr><td>No row has crossed its end
 *       <td>Reads the current rows, after any pause, if the replica still has the history of moves that shows this
 *   <tr><td>A row has crossed it
 *       <td>Continues in that page's snapshot. It shows the writes and expiries of that moment, also at {@code SERIAL}
 *   <tr><td>A row has crossed it, and that snapshot is older than {@code max_staleness}, unused for 60 s, from before a
 *       rebuild, or lost
 *       <td>Is {@code Invalid}, with a text that ends in {@code [EXPIRED_PAGE]}. Start again from the first page
 * </table>
 *
 * <p><b>Be ready to start such a read again.</b> To page a busy partition for longer than 8 s, also in a scan of a view
 * whose partition key cannot change, raise the view's {@code max_staleness}. A read whose {@code LIMIT} fits in its
 * first page needs no snapshot, and is never told to start again.
 *
 * <p>Snapshots and the history of moves are bounded, and a restart, rebuild or catch-up of the replica clears the
 * history. Without it, an insert or delete among the earlier rows also counts as a crossing.
 *
 * <h2>Limits</h2>
 *
 * <table>
 *   <caption>Reads</caption>
 *   <tr><th>Reads<th>Limit
 *   <tr><td>Snapshots of a node's paged view reads
 *       <td>At least 16,384. Each bucket takes one
 *   <tr><td>Moves that a replica remembers for paging
 *       <td>About 256 for each partition, and 130,000 rows that left a partition for each node
 *   <tr><td>Key changes that a node remembers for a paged {@code IN}
 *       <td>8 MiB, or about 150,000 short keys; 2 MiB for one page
 *   <tr><td>Comparison of two snapshots of a paged {@code IN}
 *       <td>250,000 rows before the end of the page, and 1,000,000 after it, or 250,000 once over 2,048 earlier rows
 *       are removed. The old one is kept for up to 60 s
 * </table>
 *
 * <h2>Nullable keys and references</h2>
 *
 * <ul>
 *   <li>A row moves to null at the second when its value expires. Until then the view stores it under both keys.
 *   <li>The later pages of a read show such a row as it was before the move, until the expired value is removed,
 *       normally within seconds. After {@code max_staleness} without that, the page is like one whose snapshot is lost.
 * </ul>
 *
 * <p>Do not change a referenced value and the row's clustering key in the view with one write. Until the view has that
 * write, a paged read or one of over 1 MiB returns the older row. If base replicas no longer hold its value, the page
 * is {@code Unavailable}, or {@code Invalid} if it is not the first.
 *
 * <h2>What a read promises</h2>
 *
 * <p>Freshness is not monotonic: two view reads may reach different replicas, and the second may be the older. Within
 * one page, unpaged result or aggregate, a row that moves inside its view partition appears once: if the view's
 * clustering key can change, each partition or bucket is read from one snapshot. If that snapshot is lost, as when its
 * node stops, the page starts again up to twice, and then fails with {@code Unavailable}. The same holds for each
 * partition of a base table. Snapshots that outlast a flush move to disk once they exceed their memory limit. They are
 * lost beyond 2,048 on disk or the size of 32 flushes for each store, or on a full disk. All pages together also return
 * each row that stays in its view partition once, or one is {@code Invalid} (docs/cql.md) and the read must start
 * again. Pages that share a snapshot for this are one read: I2 and expiry hold as of the first, and
 * {@code max_staleness} for each. A result of one page, of an {@code IN}, or of a scan that keeps its snapshots
 * (docs/cql.md), also has a row once that moves between its view partitions. That needs feature version 7, and the
 * token ranges of one client need 8. Otherwise a {@code SELECT} is not a snapshot. In any other scan, a view row that
 * moves between two partitions can appear in both or in neither, a statement on several partitions is not atomic, and a
 * read of several partitions can see a part of a logged batch. A read through an index can miss a row that a concurrent
 * write makes match, and still show that write in other rows. In a view with references, a row whose large value has
 * just changed can be newer than the other rows of its page. If its view key has changed too, a page that takes several
 * reads (over 1 MiB, or with filters, aggregates, buckets or {@code IN}) can fail with {@code Unavailable}.
 */
@NullMarked
package io.rangeview.view.paging;

import org.jspecify.annotations.NullMarked;
