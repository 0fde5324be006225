# The write p99 of small nodes exceeds 20 ms

**Open.** It has no test, because only a benchmark on 22 cores shows it.

**Found by** the comparison of the fixes of 0.5.0 with release 0.4.0, in alternating runs [beyond memory](../../design/speed-before-0.6.0.md#beyond-memory).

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

The live heap has grown by 6 to 10 MiB, and class histograms attribute that to `KeyChangeLog` (9a1f6435): 127 chunks of 64 KiB on each node. No other class grew by 0.1 MiB.
It serves [paged reads of several view partitions](../paging/row-moving-between-partitions.md), but every view move fills it, and the heap's size was not adjusted for it.

The histograms are from a second setup: six nodes of `1g` with 200,000 rows and no memory limit, at 20,000 writes/s. Each column is one run, and that of 0.4.0 had a contended host.

| | 0.4.0 | 6a585cc1 | With `--jvm-option=-XX:InitiatingHeapOccupancyPercent=80` |
| --- | --- | --- | --- |
| Live heap of three nodes, MiB | 158; 157; 157 | 164; 167; 164 | 163; 164; 163 |
| Marking cycles of six nodes in 20 s | 5 | 12 | 1 |
| Their pauses of all kinds | 286 | 330 | 292 |

**Inferred, not measured:** that these 8 MiB cause the higher p99. `MemoryBudget` starts marking at 70% of the initial heap of 288 MiB, which is 202 MiB, so they take about a fifth of the space
that garbage may fill between two cycles, and more if the live heap is larger beyond memory. The commits were not bisected, and no build ran without the log.
Nodes of `4g` with their data in memory are as fast as with 0.4.0.

**Left to try,** beyond memory: a threshold of 80, or a log outside the heap. With 80, one node expanded its heap to 328 MiB, which shrinks the row cache.

**A wrong guess:** that a smaller row cache causes more disk reads.
