# The write p99 of small nodes exceeds 20 ms

**Open.** It has no test, because only a benchmark on 22 cores shows it.

**Found by** the comparison of the fixes of 0.5.0 with release 0.4.0, in alternating runs [beyond memory](../../../docs/performance.md#beyond-memory).

**Symptom.** Six nodes of `1g` had a write p99 of 22 to 24 ms at 20,000 writes/s, against 12 to 14. The median rose by only 0.3 ms, and 16,000 writes/s had no better p99 than 20,000.

**Cause.** Garbage collection takes more time. These are sums over the six nodes, from their metrics and `/proc`, for 16 s of each run of 30 s at 20,000 writes/s. The third run of 6a585cc1 had a contended host.

| | 0.4.0 | 6a585cc1 |
| --- | --- | --- |
| Pauses a second | 18; 18; 18 | 26; 24; 28 |
| Their time, ms a second | 53; 44; 44 | 65; 68; 86 |
| G1's concurrent marking, % of a core | 3; under 3; under 3 | 16; 11; 24 |
| Row cache, MB | 1,537; 1,572; 1,535 | 1,448; 1,510; 1,475 |
| Row cache misses a second | 5,450; 4,769; 5,289 | 5,216; 5,105; 4,849 |
| Disk reads, MB/s | 208; 169; 182 | 192; 204; 206 |

Inferred: the long-lived objects now keep the heap near the fixed `InitiatingHeapOccupancyPercent` of 70 in `MemoryBudget`, so G1 marks far more often.
The likeliest addition is `KeyChangeLog` (9a1f6435), which keeps 8 MiB on each node for [paged reads of several view partitions](../paging/row-moving-between-partitions.md). No budget counts it. The commits were not bisected.

**A wrong guess:** that a smaller row cache causes more disk reads.
