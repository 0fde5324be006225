# The six tests of a dense node's restore

## Problem

The hour for a 2 TB node was projected from restores of a few GB, and four of the six tests that should support it had never run. No machine here holds such a node,
so each test takes one dimension towards its full size. `scripts/benchmark-restore` and `scripts/test-fan-out` run them.

No test had a memory limit. `--eviction-seconds 0.5` instead drops the stores' files from the page cache twice a second. "Busy" means that three nodes and the client shared four cores with other work.

## Results

| Test | Run | Result |
| --- | --- | --- |
| Fan-out | 60 nodes on 26 cores, 1,024 ranges, TLS, 200,000 rows of 6.4 KB, two views, 1,000 updates/s, a timeout of 150 s. One run | Passed. A replaced disk was healthy after 25 s, and after 149 s with a peer down for 120 s; a dead node after 156 s. 20, 20 and 19 nodes restored at most 3 ranges each, and no base row was scanned. 25 of 393,256 updates failed, with four kills |
| Age and skew | Busy. 3 GB in one range, from 6,000 flushes | **Failed, then fixed.** All nodes together read 14.9 and 21.2 GB, and now read 6.5 and 6.4. That is the source's pass and the receiver's, so **their sum still exceeds 1.5 times** |
| | With `full` views, and 5% of the rows in one partition: 5.3 GB copied | 8.3 and 8.7 GB read, at 104 and 166 MB/s. The collector merges small files, so a view store had 163 blob files late in the load, and not 6,000 |
| Range size | One range of 13.3 GB on 9 cores, TLS, 7,500 updates/s | **Failed.** No replica had extracted it, so it moved as rows: 128 MB/s and 25 CPU s a GB. An earlier run had not finished a restore after about 400 s. **Not repeated at that size after the fix** |
| | Busy. 3.2 GB, before any change | 232, 237 and 209 MB/s. The updates had a p99 of **4.6 s**, measured from 12 s after a cold start |
| Duration | Busy, with a load average of 75 to 95. One range of 5 GB, nine times, TLS, 7,500 updates/s | 46 GB took 8.7 minutes from the kills until healthy, against a limit of 27. So 116 GB project to 22 minutes. The copies ran at 118 to 186 MB/s. None of 4 million updates failed, but their p99 was **6.8 s**, for an unknown reason |
| Row count | 75 million small rows, on 15 cores for 480 s, and in partitions of 128 on 24 cores for 640 s | **No result: neither load finished.** The second had 4.5 GB on disk after 60 s, and only 7.4 GB at the end. [Two limits](dense-node.md) were found later |
| Worst pacing | `MaintenanceBudgetTest` | **Its cost was too low, now fixed** |

## Faults

**The check read values in key order.** Each flush appends a sorted run, and `BlobPrefetcher` reads a window of 128 KiB from each, which was evicted before the scan returned to it.
`LargeCellCheck` now collects about 48,000 cells and reads them in file order. Scrubs share it. Backups, row snapshots and extractions need the values in key order,
and still have that amplification: the backup of the same range ran at 38 to 44 MB/s a node.

**An extraction chased the inserts.** Flushes write to both stores, and the extraction copied those records again. With inserts at g and a copy rate r, a range grows
by a factor of exp(g/r) until the copy ends. At 55 against 16 MB/s that is 30 times; the disk filled first, and each new attempt started from nothing. An extraction now skips the keys that its target has.
It remains slow on an overloaded node: 1.7 GB took 14 minutes on one that refused writes throughout.

**The minimum rate predated file copies.** It allowed 1.3 cost bytes for each byte. The check adds a quarter, `projected` view rows 30%, and the third range 12%, so a neighbour
of a 1,970 GB node needed 59 minutes with the longest pauses. The factor is now 1.7, and the time 45 minutes.

## CPU time

We had planned a connection of its own, with `sendfile`. A profile of 3.5 GB on four busy cores showed that it could save little. Each column is one run, in CPU s a GB.

| | Heap arrays | Reused direct buffers |
| --- | --- | --- |
| Sources, without the JIT compiler | 1.36 | 0.87 |
| Of that, `pread` and `sendto`, which `sendfile` would replace | 0.41 | 0.39 |
| Receiver's event loops | 0.91 | 0.71 |
| Receiver's workers: file writes and the check, partly in cold code | 2.29 | 1.70 |
| JIT compilers and other threads | 1.48 | 1.01 |
| Sum | 6.04 | 4.29 |

Clearing a new array cost more than any copy of it, because it takes the cache misses. So `BufferPool` supplies the chunks and the extents, and `SplitEncodable` lets a frame take a chunk
without passing the heap. The messages are unchanged. Even a free transport would leave 2.7, so **the target of 1.5 is missed** by any design that keeps the receiver's work.

On the quiet machine, with the command of [range stores](range-stores.md#measurements), but on another day than the runs before:

| | Before | Both changes |
| --- | --- | --- |
| MB/s | 1,460; 1,308; 1,399 | 1,414; 1,556; 1,629 |
| CPU s a GB | 5.9; 5.8; 5.6 | 5.3; 4.6; 4.6 |
| Without JIT compilation | 4.6; 4.6; 4.5 | 4.1; 3.7; 3.7 |
| With TLS, MB/s | 1,156; 1,151 | **941; 946; 1,014** |
| CPU s a GB | 9.0; 8.4 | 7.4; 7.0; 6.6 |

**With TLS, the gain did not reproduce.** Two clusters with 300,000 rows each ran side by side on four busy cores. The old code took 18.6, 16.0, 17.3 and 18.4 s at 14.1 to 16.7 CPU s a GB, and the new code
18.8, 17.4, 17.8 and 16.6 s at 15.2 to 16.5, for 9% fewer bytes.

The next step is to hash the values as they arrive and write them with direct I/O, which would end the second read and the page cache's share.
It needs the table files opened before the blob files exist, and 8 bytes of heap for each cell.

## Small rows and disk use

A backup now scans two ranges for each shard at once, if that is more than four. Its gain was not measured, and neither was the restore of small rows again.

The figure of 1.23 file reads divided by the scheduled updates, in 3 s of a client's warm-up. With 8 million small rows on `1g` nodes at 3,000 updates/s, the three nodes made 1.00, 0.94 and 0.90 reads for each update.
91% of one node's lookups had missed the row cache, which gives about 1.04 for each miss. Its sampled reads were all of data blocks, so the excess is probably the filters' false positives. The benchmark now divides by the misses.

A run for the steady disk use, with 1 million `projected` rows on one overloaded node, never became steady. Its extractions lasted all 20 minutes, and the shared store collects no garbage meanwhile,
so 6.5 GB of cells took **12.1 GB**.
