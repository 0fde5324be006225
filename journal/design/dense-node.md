# One node with many small rows

## Why loads of 75 million rows never finished

We did not repeat the old runs, so their cause is inferred. Smaller loads, on a busy machine and once each, showed two limits:

| Limit | Change | 8 million rows |
| --- | --- | --- |
| The loader had one connection. Its [window](client-backpressure.md) is at most 256 statements, so two batches waited for the log's sync at a time | 16 connections and four threads | 16 ranges, `2g`: from 130 s to 43 s |
| Once the rows exceeded the memory, apply asked RocksDB for each new row, which took half of its time | A write of several rows seeks once, and skips those reads if its keys' interval is empty (`RowBuffer.probeKeys`) | One range, `600m`: from 169 s to 111 s |

The window is deliberate, so a loader of large batches needs several connections. Aligning the batches with the partitions was tried first, and left two of them running.

## Measurements

**A node as large as its disk was not measured,** because the run on the idle machine failed for a bug in the script, which is fixed. On a busy machine, a load of 75 million
rows into a `5g` node was ended for lack of disk space, after 66 million rows in 855 s. It slowed at times to 50,000 rows/s, and never stalled. Near its end,
[row loads](row-loads.md) took half of the CPU time, to find each new row of a batch absent. That is not fixed.

`scripts/benchmark-dense-node --partition-rows 128 --payload-bytes 50`, one `2g` node on six cores of a busy machine, 16 ranges, one run each. The page cache was not limited.

| | 7.5 million rows, 1.5 GB | 22.5 million rows, 4.7 GB |
| --- | --- | --- |
| Load | 178,000 rows/s, 13.3 µs a row | 178,000, 15.0 µs; 119,000 in a second run |
| 5,000 uniform updates/s | 141 µs each, p99 11 ms | 192 µs, p99 **316 ms**, right after the load |
| Restart after a kill | 4.9 s | 6.3 s |
| View build | 8.0 s, 3.4 µs a row | 40.8 s, 4.6 µs |
| Scrub | 4.1 s, 3.1 µs | 21.4 s, 2.7 µs |
| Backup | 3.2 s, 2.0 µs | 18.2 s, 1.4 µs |
| Restore | 6.4 s, 3.0 µs | 26.7 s, 2.5 µs |

The CPU time of a row hardly grows. The jobs' durations grow four to six times for three times the rows, and we did not find out whether the shared disk or their pacing is the cause.
