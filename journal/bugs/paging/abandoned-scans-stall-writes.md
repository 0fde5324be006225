# Abandoned first pages of a view scan stalled writes

**Found by** an independent model tester (paging). It began with e455f323, which made a scan keep its cut.

**How it showed.** On one node with two cores and `memory: 1g`, 6,500 writes/s ran beside 85 first pages a second that no client continued. Writes stalled for up to 1.6 s, and got `WriteTimeout` and `Overloaded`. Before that commit the maximum was 82 ms.

**Cause.** After a flush, one sweep of `RetainedSnapshots` queued a narrowing for each of thousands of snapshots on the foreground workers. Each walks the buffered versions of its range, and writes waited behind all of them.

**Fix.** A shard runs two narrowings at once. Each sweep that finds a backlog doubles their number, because a waiting snapshot pins a write buffer outside any budget.

**Test.** `RetainedSnapshotMemoryTest.narrowsFewSnapshotsAtOnceAndMoreWhileABacklogRemains`. The tester's load, one run of 60 s each on a busy machine, had no error in any of these:

| Code | Cores | `memory` | Slowest write in each 10 s, ms |
|---|---|---|---|
| Before | 4 | 1g | 624, 362, 480, 419, 428, 452 |
| After | 4 | 1g | 81, 304, 29, 22, 25, 53 |
| After | 2 | 1g | 126, 108, 207, 161, 137, 945 |
| After | 2 | 640m | 148, 116, 111, 154, 78, 68 |

In a paired run of 100 s on two cores, the slowest write took 1,815 ms before, with errors, and 437 ms after, with none. The cause of the remaining peaks was not isolated.

**Cost.** The narrowings take as much CPU time as before. A backlog of seconds still delays writes, which limits the pinned memory.

**Rejected without a run.** A fixed limit, or the background workers: under saturation, retired buffers would accumulate on the heap.

**Still open with small rows.** Another model tester sent 8,000 writes/s of 100 bytes and about 100 first pages a second to a node with four cores of a busy machine. Writes stalled for 0.6 to 1.9 s in three of four runs,
and one run had 96 timeouts and 33 `Overloaded`. With 35 pages a second, and with 0.4.0, the slowest write took about 0.05 s. The likely cause is that the doubling soon removes the limit, and each narrowing walks more versions.
