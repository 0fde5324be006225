# One read of several view partitions omitted or repeated a row that moved between them

**Found by** an independent model tester (history). It had been a documented limit.

**How it showed.** Shipments moved between two depots, without any fault. Of 389 unpaged `SERIAL` reads with `depot IN ('north', 'south')`, 298 lacked one. Others had one twice.
Token scans and `count(*)` had the same fault.

**Cause.** Each partition was read from a snapshot of its own, so from another index of the row's base range.

## Fix

Invariant I20: all partitions of a result of one page reflect the same log index of each base range. A row has one view key at an index, so it appears once. The snapshots form a *cut*:

1. The coordinator asks as few nodes as possible. Each passes the gate, opens one snapshot for all requested view ranges that it can serve, and returns its stored cursors.
   From before that snapshot on, it records the frames that it stores in the requested keys (`FrameRecorder`). A snapshot that has all view ranges is the cut, as always on three nodes.
2. The cut is the highest cursor of each base range. Each node waits until it has reached those, or has a proof that it requested afterwards (`CutWait`). It then lays the recorded rows up to the cut over its snapshot (`WriteOverlay`).
3. The statement runs as before, on these snapshots. So `LIMIT`, `ORDER BY`, aggregates, filters and buckets needed no change.

The cut is fixed in step 2, so no later write delays or repeats the read. A node records only what lies between its own cursors and the cut, however long the scan takes.

A frame covers several indexes, and its boundaries differ between sources. So in feature version 7 a live frame states the index of each row. A catch-up between a node's cursor and the cut
has no such indexes. It counts as a lost snapshot, as do a rebuild and a full memory account, and the page starts again at most twice.

A referenced value that has been replaced comes from the base snapshots of `ReplacedValues`, which views with a mutable partition key now have too. If it is in none, and its row has another key by now, the page takes a new cut, at most 8 times.

## In an outage

An independent model tester (reads) found that the first version refused `IN`, `count(*)` and even `LIMIT 1` for a whole outage under `max_staleness = '1h'`.
One node had lagged when two others died, so it could reach neither the highest cursor nor a proof.

- A snapshot now names its *stalled* base ranges: those without a proof for 2 s that have no leader or no reachable majority. If the cut is beyond a stalled cursor, all reachable replicas open a snapshot, and the cut takes some that agree (`CutSnapshots`).
- If none agree, the view holds no right answer: a row that left one node's partitions in the gap is in no snapshot, and a blind delete leaves no old row. Under a raised `max_staleness`, the cut then has only
  the snapshots that agree with that of its first partition, and a read that needs another is refused. The second version answered with unequal cursors and a warning, which was a wrong answer.
  The cost is that `IN`, `count(*)` and the first page of a scan or `export` can fail for the whole outage.
- With the default, the read is refused. That begins up to 8 s before the gate would refuse it.
- Feeds can stop without a lost majority. So after one failed wait, all feeds of a snapshot with proofs older than 8 s count as stalled. Such a read takes a `request_timeout` longer.
- A view range without a reachable replica fails only a read that gets to it. One whose reachable replicas are all not ready still fails the first page of a scan.
- An isolated node refused its own requests to release snapshots, so each cut stayed open until its timeout.

`ViewCutOutageTest` has these cases. Two are expected to fail: the refusal under each bound.

## Short-lived referenced values

The same tester had a third to a half of the reads of a view with references refused, without a fault. Clients updated a row's partition key and large value twice in succession.
The first value lived between two snapshots of `ReplacedValues`, and one such row discards a cut.

Apply now gives each large value of such a table to `ShortLivedValues`, which keeps those that are replaced within 0.5 s for 10 s, within an evicting memory account. Each other value is in several snapshots.
The search also samples the older snapshots, for a view that lags, and is repeated after the linearizable read, for a base replica that lagged. The tester's load then had no refusal in 120 reads.

It costs those tables a map update for each large value, and the heap of 0.5 s of them. A value can still be lost to a flush or to eviction, and the page then takes a new cut. The effect on the write rate was not measured.
Tests: `ViewCutTest.returnsReferencedValuesThatLivedBetweenTwoBaseSnapshots`, which failed before, and `ReplacedValuesTest`.

## Rejected

- Reading again until no row has moved does not end under load.
- Removing duplicates by base key finds no missing row, and needs memory for each row of a `count(*)`.
- Base reads of the rows that moved recently: the clock margin of `MoveHistory` makes that seconds of all moves, and the coordinator would have to merge them into limits, order and groups.
- Undoing writes back to the lowest cursor needs the old row of each blind write, so one read for each. A long scan would hold all of them.
- One snapshot for each view range: a scan would open R snapshots, and exchange R x R cursors.

**Wrong guess.** The stored feeds were taken to be in the order of their base ranges. Their keys have signed tokens. Both new simulation tests found that at once.

## Across pages

Each page had a cut of its own, or none. On five nodes with 700 moves a second between two depots of 6,000 rows, 162 of 461 reads with `IN` and pages of 5,000 rows were wrong.

No server can answer all such reads. Let a page end after `north`, let a row then move from `south` to `north`, and let the client pause
for longer than `max_staleness`. The next page has four choices:

| It | And so |
| --- | --- |
| Omits the row | Has this bug |
| Returns it under `south` | Shows a key that the row left more than `max_staleness` ago, against P2 |
| Returns it under `north` | Reopens a finished partition, against the order of pages, `GROUP BY` and `PER PARTITION LIMIT`. It must also know that no earlier page had the row, from state that grows with the moves or the result |
| Refuses | Never lets a scan or `export` of a busy view end if that takes longer than `max_staleness` |

So an `IN` keeps its cut between pages, and the paging state (version 4) names its snapshots (`CutPager`). A page takes a new cut if the first proof below shows that no row has crossed the boundary, and otherwise
continues in the old one. Once that is older than `max_staleness` or lost, it tries all three (`CutComparison`). Without any, the client must start again.

| Proof | Covers |
| --- | --- |
| In the replicas' log of key changes, no row has a delete on one side and an insert on the other (`KeyChangeLog`, `KeyChangeCheck`); or they have stored no delete in those partitions | Any size and pause, while the history lasts |
| The earlier keys have the digest of the returned rows | A restarted replica, and changes among the later rows |
| In the old cut, no row that has entered the earlier keys was among the later ones, and in the new cut, none that has left them | Rows that come from and go to other partitions, within the limits of the comparison |

The paging state keeps the hashes of the rows that have left, so that one that returns is not repeated. Beyond 2,048 it keeps a time, and an insert among the later keys then needs the log since that time. See [its limits](in-expires-without-crossing.md), and [the memory of the lists](key-change-lists-exhaust-heap.md).

With the same load, none of 477 reads was wrong or refused. Reads with pauses of 9 s succeeded beside inserts and moves to a third depot, and 15 continued after the crash of a node.

**Cost.** Each page but the last reads its keys a second time, and each later page takes one more round trip. The median of three pages went from 31 to 40 ms, and with a mutable clustering key from 49 to 37 ms, in one run each.
A comparison of 400,000 rows took 0.6 s. A read that outlasts `max_staleness` while rows cross is refused each time. Each live frame takes the lock of `MoveHistory`; the write rate was not measured.

**Regression.** In a view with TTLs, 18 of 175 reads had to start again, because a later page met an expiry between the cut's proof and its opening. A cut now [requests a proof of the current second](paging-unproven-expiry.md), and none of 179 did.
A cut that spans nodes can still meet one if a second begins while it is sealed.

**Finds of an independent model tester (paging)** in the first version, whose first proof was only the absence of deletes:

- A worker that removed the rows it had read, a result of 280,000 rows and a pause of 65 s were told to start again, without a crossing. Under a raised `max_staleness`, later pages were stale without need.
  The log of key changes serves all four. Its cost is 8 MiB on each node, and a hash of 9 bytes in each live insert and delete of a view whose partition key can change.
  Ignoring the deletes of rows that leave the view was rejected: such a row can return, and a move to a third depot would still count.
- A new cut that lacked an unreachable partition passed the first proof without it, and repeated a row in 8 of 8 reads. Such a cut now proves nothing (`ViewCutOutageTest.cutThatLacksAViewRangeProvesNothingAboutMoves`).

Afterwards that tester's checker found no wrong result in 881 complete reads under pauses, crashes, lost feed messages and rebuilds, while rows moved between the selected partitions. It told 323 to start again, 298 of them with pauses of 2 s or more.

**Rejected.** Recording the frames of the selected keys for each unfinished read would test each view row against thousands of abandoned reads.

## Scans

Under the same load, 42 of 103 scans of three pages were wrong. A scan selects all partitions, so nearly every move crosses some boundary, and the rule of `IN` would refuse each scan of a busy view
that outlasts `max_staleness`.

**`export`** reads its token intervals by separate statements, which no cut covers. It now derives a view whose partition key can change from one pass over the base table, where no row moves
(`DeferredPartitions`, for all partitions). `--part` and `--resume` divide that pass, so they are exact too.

**A CQL scan** keeps its cut as an `IN` does (`CutPager`). It computes no digest and fetches no long list of changes, because each would cover the whole view. If its cut is gone and the history proves nothing,
it continues in the current rows, and that page has a warning.

Five nodes on four cores had 12,000 rows in 20 partitions, and about 450 moves a second. Each figure is from one run.

| Read | Wrong before | Wrong after | Time before | Time after |
| --- | --- | --- | --- | --- |
| Scan of three pages | 215 of 215 | 0 of 176 | 53 ms | 65 ms |
| The same at `SERIAL` | 51 of 51 | 0 of 39 | 76 ms | 102 ms |
| The same without moves | 0 of 115 | 0 of 88 | 39 ms | 53 ms |
| Scan of 10 to 12 s | 1 of 1 | 1 of 1, with the warning | | |
| `export` | 3 of 3 | 0 of 3 | 2.2 to 2.5 s | 3.0 to 4.4 s |

With buckets, references and TTLs, none of 260 scans of 600 rows in pages of 100 was wrong or refused, about half of them beside 3,000 abandoned scans. Scans also ended after a node's pause or crash.

A scan of a view whose clustering key can change too, and one with `DISTINCT`, at first kept no cut: one update between two pages gave 39 of 40 rows, without a warning.
The concern was that it could not resume within a busy partition once the cut had expired. It does not have to, because that page has the warning anyway. Later pages use the snapshots of their partition, and the warning again where those would refuse.

**Cost.** A later page of a scan can be as old as `max_staleness`, also at `SERIAL`, and opens a cut of its own once the previous one is 1 s old. `export` reads the whole base table however few rows the view has,
and needs a majority of each base range. `--scan-view` reads the view as before.

**Open.**

- A scan that outlasts its cut while rows cross has only the four choices [above](#across-pages).
- A role with `SELECT` on the view alone gets the former `export`, with a warning.

### Token ranges

Spark, `COPY TO` and DSBulk send one statement for each token range, to any coordinator, and nothing in them names the scan. The first such statement opens a cut of the whole view. One node, chosen by a hash
of the view and the columns, offers that cut to all later ones (`ScanTable`, `SharedCutPager`).

**The first version** kept a cut for each client, with the ranges that it had read, and a repeated token started the next scan. An independent model tester found five of five scans wrong after an unfinished one, without a warning.
So were scans of several clients, with `LIMIT`, beside another scan, or across a restart of that node.

**Now** the cut stays until every token has been read equally often. Each range adds the hash of its start to a sum, and subtracts that of its end, so the sum is 0 exactly then. The list of ranges is gone.

| Rule | Why |
| --- | --- |
| If the cut changes while the ranges of any one client are unbalanced, all statements have the warning for ten minutes | Two clients that each read half of the ring may be one job or two unfinished scans. The next statement of either can come from any client, and after other scans |
| Likewise after a restart, a change of the members, or the eviction of an unfinished scan | The node cannot know what it has missed. Views that were created later are exempt |
| A second sum continues across lost cuts | Otherwise one lost cut shifts the boundary of all back-to-back scans to its range |
| Once a second, a statement takes a new cut if the view has lost no key | A client that polls one range never balances it, and would otherwise see rows as old as `max_staleness` on any view |
| A statement that may reach its `LIMIT` never balances. One with `LIMIT` that ends the ring has the warning unless it balances | It may continue `SELECT ... LIMIT n` of the whole ring, which is too common to retain a cut |

| Other option | Why not |
| --- | --- |
| The warning on every statement, and no sharing | Deletes all of this, but no scan of a busy view would be right |
| One cut, renewed only when it expires | Back-to-back scans of one client would be wrong at each renewal, and would all have the warning |
| A cut for each connection or coordinator | Drivers spread the statements over all nodes |
| Separate cuts for `SERIAL` | A page is repeated as a serial one after an unproven expiry, and would then leave its scan silently |
| A substitute for an unreachable node of the table | It cannot tell whether the scan has begun. Such statements use their own cuts, with the warning |

Five nodes had 600 rows that moved continually. One run, with 8 or 16 ranges:

| Scans | Result |
| --- | --- |
| 20 of one session and 22 of two or three: shuffled, concurrent, paged, or of 6 s | Right, without a warning |
| 10 with `LIMIT`; 24 that overlapped; 5 after an unfinished one | Right, without a warning |
| 4 at `SERIAL`; 1 of 12 s; 5 across the crash and restart of a node | Wrong, with the warning |

Those Python sessions of one host count as one client. Only `TokenRangeScanTest` has distinct ones.

**Cost.** A first page takes two more round trips, and one to resume the cut. A repeated range of a view that loses keys can be as old as `max_staleness`. Right scans can have the warning: a second job of several clients
within ten minutes, and all in that time after an unfinished scan has expired.

**Open.** After a lone statement on the last range, the first ranges of a complete scan balance the ring, and its last takes a new cut. The same statements are a scan that starts at the last range, and the start of the next.

## Tests

`RowMovingBetweenPartitionsTest` (10 cases fail without a cut), `CutPagingTest`, in which the open scans are expected to fail, `TokenRangeScanTest`, `ScanDirectoryTest`, `BusyViewExportIT`, `PagingSnapshotTest.laterPageOfACutMeetsNoUnprovenExpiry`, `ViewCutTest`, whose control requires wrong results without a cut, `FrameRecorderTest`, `WriteOverlayTest`.
The simulation's workload `cuts` checks a read of several partitions as one read. 132 runs of all scenarios checked 56,163 of them, without a violation.

## Cost

Six nodes on one machine of 32 cores took 67,000 updates a second, of which 50,000 moved one of 2,000 rows between four partitions. The table has the ranges of three alternating runs.
No read failed, and the CPU time of a run did not change. The highest write rate was not measured.

| Read | Wrong before | Wrong after | Median before, ms | Median after | p99 before | p99 after |
| --- | --- | --- | --- | --- | --- | --- |
| `IN` of all four partitions | 1,019 of 1,019 | 0 of 673 | 10.0 to 10.6 | 18.5 to 19.2 | 17 | 27 to 28 |
| `count(*)` | 994 of 1,019 | 0 of 673 | 23.7 to 24.5 | 33.3 to 34.5 | 31 to 33 | 42 to 43 |
| `IN` of two, `LIMIT 20` | Not checked | Not checked | 4.5 to 4.7 | 7.2 to 10.0 | 8 to 9 | 15 to 21 |
| One partition, `LIMIT 20` | Not checked | Not checked | 4.3 to 4.7 | 4.5 to 4.9 | 7 to 11 | 8 to 9 |

- A read of one partition, or of a view whose partition key is part of the base key, is unchanged. Each row of a live frame has one or two more bytes.
- Other first pages take one more round trip, or two if the cut spans nodes, and usually a round of proofs then. A scan's first page involves a third of the nodes.
- A read that spans nodes waits for the most lagging one, and for a leader of each base range in which their cursors differ. After three waits of `request_timeout` it is `Unavailable`.
- Such reads go to few nodes, not to the replica that caches each partition.

## Conditions of the open cases

- **A scan of several pages omits or repeats a row that moves between its view partitions.** Scans that outlast `max_staleness` or lose a snapshot, which get a warning. Without one: [token ranges](#token-ranges) that happen to complete the ring of the same client's unfinished scan, the retry of a range after all have been read, and a pause of over ten minutes beside other scans. `export` only with `--scan-view`, or without `SELECT` on the base table.
- **A read with `IN` is told to start again although no row has crossed a page's end.** Reads that outlast `max_staleness` or lose a node, if the replicas' history does not reach back to the previous page, and the earlier rows have changed and are over 250,000 or their snapshot is gone.
