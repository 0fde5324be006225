# Memory for the caches of a `1g` node

## Problem

With data five times the memory, the target is 36,000 `projected` writes/s on 12 cores, which leaves about 250 µs for a write. Commit 8b16c13d took 372 to 421 µs at 24,000
and peaked at 32,300, so CPU time set its p99. 23% of the row lookups and a quarter of the pages searched table files, at about 110 µs for a row.

All rows need about 290 MiB of [row cache](resident-rows.md), and it had 98. The rest of the 990 MiB were a heap of 350 to 430, of which 160 were live; 126 of view cache;
54 of class data archives; up to 120 that `malloc` had free; and about 270 of JVM, memtables and block cache.

## Method

- **Six nodes:** as in [the benchmark](../../docs/benchmark.md#more-data-than-memory), with 1,850,000 rows, on an otherwise idle machine. After a load and 40 to 65 s of warm-up, **each rate ran for only 15 or 20 s**.
- **Three nodes:** 925,000 rows and 3,840 MiB, on five cores of a busy machine, with 128 requests in flight. Each node had its own options, so all did the same work at the same time.

A figure is one run unless several are given. CPU times are µs for each write, on all replicas.

## Changes

| Change | Effect | Measured on |
| --- | --- | --- |
| A heap that starts at two thirds, with `MinHeapFreeRatio=5` | With 432, 320 and 280 MiB: row cache 106, 177 and 249 MiB; hits 76, 84 and 92%; workers 193, 154 and 136 µs; collections 7, 8 and 11 µs | Three nodes, side by side |
| Compactions read with direct I/O | 48 µs to 28 and 31, in only 50 s. On six nodes, in different runs, 46 to 38 | The same |
| Short scans evict the view intervals of long scans first | Hits 66-71% to 87%. On six nodes 73-78% to 85-88%. The later runs also had fewer lag probes, which often miss | Three nodes, consecutive runs |
| Flushes rewrite view intervals in place | Mean pause at 24,000 writes/s 7.0 and 8.4 ms to 4.0 and 4.1, together with the smaller young generation. Each flush had replaced about 85,000 objects, which every pause copied | Six nodes |
| `MaxTenuringThreshold=2` | 4.0 ms to 3.1, in a run that also had a larger row cache | Six nodes |
| `ArchiveRelocationMode=0` | The archives take under 17 MiB of resident memory instead of 54. Their address is no longer random, as up to JDK 19 | One process map |
| A full row cache compresses a cold row as it is written | It had stored the row uncompressed, and evicted compressed ones for it. 14,000 inserted rows of 400 bytes now all stay in 4 MiB | A unit test; not on a cluster |
| The loader scans again whenever stored rows miss without evictions | It had run once, during the load, and ended at once | Not by itself |
| `malloc_trim` while the row cache cannot grow | After a load, 118 MiB were free in the allocator | Not by itself |

An earlier attempt at a smaller heap had grown back to 416 MiB. The probable cause is the default `MinHeapFreeRatio` of 40, which expands it at each remark.

## Result

Six nodes, each row after its own load. Cells are the write p99 in ms, and bold ones exceed the limit. Runs with the same letter followed each other on one machine.

| Build | Run | 12,000 writes/s | 16,000 | 24,000 | 30,000 or 32,000 | 36,000 | Peak, writes/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | A | **29.3** | **26.7** | | | | 33,757 |
| 0.3.0 | C | **23.4** | **22.3** | | | | |
| 8b16c13d, before | A | | 18.4 | **22.7**; **38.2** after the peak | **215** | | 32,326 |
| These changes, but the tenuring threshold | B | | 19.2 | 18.8; 19.9 after the peak | **27.1** | | 36,320 |
| 52366841, also with those to the event loop | C | | | **22.0** | **31.9** | **524**, and 56,803 errors | |

**The target is missed, and 24,000 held in only one of two runs.** No run had a wrong answer. Only the last had a final check, which was exact. None lasted 30 minutes.
In [three later runs of a minute](speed-before-0.6.0.md#beyond-memory), 20,000 held in all and 24,000 in one. The peak after those rates was only 20,700 to 28,300, so the short runs above overstate it.
We took 100 MiB of missing row cache for the next step. [Later work](point-reads-and-residency.md) found other causes of the misses and of the low peak.

## What failed, and what it costs

| Option | Result |
| --- | --- |
| Direct I/O for the writes of flushes and compactions too | 31 µs against 28 |
| Not built: no leveled compaction for resident ranges | Base compactions read about 0.9 KB for each replica's write. Merging 16 flushes straight into the last level would read 1.0, by calculation. Rewriting a range when its changes reach its size reads 0.8 |
| Not built: write buffers in native memory | They would take the same memory there |
| Not built: a compressed view cache | About 28 µs to compress what each flush rewrites, by calculation |
| **The rows are still not all resident** | The cache got 205 MiB on six nodes. Overload expands the heap and evicts rows: hits fell from 91% to 83% |
| **The smaller heap costs `full` near its peak** | Collections take 41 µs against 26 in release 0.3.0 |
| Direct reads when all data fits in memory | Compactions then read the disk where they read the page cache before. Not measured |

With `extra_row_cache_memory: 96m` in the same cgroup, hits were 95 to 96% of a possible 97%, and the peak was 46,500 writes/s instead of 36,300. That run followed a restart instead of a load.

## Other profiles

Two clusters of three nodes, each on six cores in 3,840 MiB with 20 GB of data, ran at the same time on one disk. The new build is 936b1d66. Each rate ran for 12 or 15 s.

| | 0.3.0 | New |
| --- | --- | --- |
| `full`, 400,000 rows: write p99 at 3,000, 4,500, 6,000 and 9,000 writes/s, ms | 20.1, 23.5, 22.7, 32.0 | 11.5, 11.4, 13.5, 27.5 |
| Peak, writes/s | 12,884 | 14,167 |
| `small` with uniform keys, 4,500,000 rows: write p99 of the median second at 3,000, 4,500 and 6,000 | 17, 61, 57 | 25, 21, 22 |
| Peak, writes/s | 7,861; 6,922 | 8,553; 8,046 |

**Neither build held the limits with `small`.** Each had one stall of 1.2 s with failed requests, probably the same stall of the shared disk during the compactions after the loads.
Only 19% of its lookups hit. Row reads take 30% of its CPU time, uncached pages 16% and compactions 14%, about half of each in the kernel.

## The remaining budget

Six nodes, under a profiler that takes memory from the row cache, and after a run at the peak. The later changes to the event loop are in neither column.

| µs for each write | 8b16c13d at 24,000 writes/s | With these changes, at 32,000 |
| --- | --- | --- |
| Event loop | 119 | 87 |
| Base rows from table files | 72 | 47 |
| Row cache, with compression | 17 | 18 |
| Apply | 38 | 33 |
| Write buffers | 17 | 15 |
| Pages from table files | 37 | 28 |
| Pages, the rest | 14 | 13 |
| Compactions | 42 | 28 |
| Flushes in Java | 18 | 14 |
| Log | 16 | 11 |
| Collections | 8 | 10 |
| Other, with RocksDB's flushes | 24 | 24 |
| Total | 422 | 328 |
