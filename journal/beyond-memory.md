# Data beyond memory

## Problem and roofline

With 2,000,000 rows of `projected` under a memory limit, six nodes read 52 KiB from disk for each write. The target is 8.

A write reads its row on three replicas: at most 3 pages, 12 KiB, and 2.4 KiB if the busy tenth of the rows were cached. The
workload's view pages add about 5 KiB a write if none is cached. Compactions come on top. So 8 KiB needs a cache that holds the
busy rows and the busy view partitions.

## Changes

| Change | Reason |
| --- | --- |
| No kernel readahead in table files | It was on only for RocksDB's blobs, which [our own files](blob-files.md) replace |
| Blocks of base rows aligned to pages | An unaligned block of 4 KiB spans two pages |
| Partitioned indexes and filters | An earlier measurement: a point read takes 12 to 14 µs instead of 132 to 174, once they exceed the block cache |
| Not kept: parallel prefetch of an apply task's rows | Its threads took 82 of 512 µs of CPU a write, on nodes whose CPUs were the limit. No gain was shown |

## Measurement

One run with all four changes: six nodes of 1 GiB on 12 cores, 2,000,000 rows, 35 s for each line. The run without them failed,
because a node exited during the load, and its log was not kept. **So no change's gain by itself is known.** In place of a memory
limit, a node's files were evicted from the page cache after each 500 MB that it read or wrote. That differs from the method
behind the 52 KiB.

| Page cache | Writes/s | Disk reads for each write | CPU µs: all, foreground workers, compactions |
| --- | --- | --- | --- |
| Unlimited | 32,097 | 0 | 351, 162, 35 |
| Evicted | 21,686 | 34.9 KiB | 512, 239, 40 |

The target is missed by a factor of four. We had guessed that compactions halve the peak at this size, which is wrong: they take
a tenth of the CPU. The foreground workers, which apply writes and read pages, take nearly half. They were not profiled.
