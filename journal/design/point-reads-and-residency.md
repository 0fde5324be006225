# Point reads, and rows that stay resident

## Problem

With data five times the memory, the peak was below the rate that an open loop had just sustained. And 10 to 16% of the row lookups
still missed, which [we had blamed](cache-memory.md) on 100 MiB of missing row cache.

## Method

- **Six nodes:** as in [the benchmark](speed-before-0.6.0.md#beyond-memory), on an otherwise idle machine. The first variant ran after the load, and each other one after a restart on the same data.
  **Each rate ran once, for 15 to 50 s,** after 45 s of warm-up. Stages are from async-profiler on one node.
- **Three nodes:** 925,000 rows of `small` in 3,840 MiB, on three cores of an overloaded machine, after a load. Only their counts mean anything.

CPU times are µs for each write, on all nodes. Inserts always miss, so at most 96% of the row lookups can hit.

## Causes and changes

| Cause | Change | Effect by itself |
| --- | --- | --- |
| A read of one row was a scan, and so read a block of every sorted run, even if the write buffer had the row. The benchmark's lag probes repeat such reads while a view lags, so lag caused load | A whole primary key gives a range of one key, which the store answers by a point read. View files have Bloom filters | Six nodes: peaks of 32,400 and 31,900 writes/s became 36,800 and 36,400. No gain at 24,000 writes/s, where write p99 was 19.6 ms before and 21.2 after |
| Four pending reads of a range diverted its pages to replicas that do not cache it | The limit is 32 | Six nodes at the peak: uncached scans 20 µs to 7. That run also had larger caches, which such scans do not use |
| The row cache compressed rows only once it could not grow. So it held 400 bytes a row instead of 252, and dropped whole chunks whenever the heap grew. One shard lost 14 of its 63 chunks, without one eviction | Near its guaranteed size it compresses cold rows as they are written, and it grows by its live bytes | Three nodes, equal settings: hits 84 to 85% with 228 MiB, and 96% with 237. The runs had 6,000 and 4,000 writes/s |
| After a bulk load it evicted compressed rows while others were uncompressed | It compacts every chunk once before it evicts | Only in a unit test |

**The wrong guess** was that a row needs 330 bytes of cache. A histogram of one shard's records showed that most were not compressed.

A table between three quarters of the guaranteed cache and the spare memory now pays for compression that it did not need before: about 3 µs a write, by calculation.
The cost of the views' filters in flushes, compactions and builds was not measured by itself.

## Not kept

Six nodes at 28,000 writes/s, side by side, with point reads and the old row cache:

| Node | CPU | Workers | Compactions | Row hits | View hits |
| --- | --- | --- | --- | --- | --- |
| Default | 339 | 126 | 36 | 89% | 89% |
| Buffer chunks that fill a heap region, and no `malloc_trim` | 330 | 118 | 35 | 91% | 89% |
| Such chunks, buffers of 19 and 27 MiB, 16 and 10 files in level 0, and a heap of 240 MiB | 339 | 117 | 39 | 95% | 90% |
| The same without `malloc_trim` | 333 | 111 | 45 | 95% | 90% |
| A view cache of 64 MiB instead of 126 | 359 | 156 | 36 | 94% | 38% |
| `extra_row_cache_memory: 96m` | 334 | 117 | 35 | 96% | 83% |

Smaller buffers return in compactions what they save in reads. The large chunks should have shortened mixed collections, which take 10 to 24 ms.
On three overloaded nodes their mean was 15 and 19 ms, against 17.

All six nodes with the smaller buffers, 128 MiB more and a view cache of 220 MiB had 97% of view hits, and peaks of 43,600 and 38,000 writes/s. At 36,000 they took 295 µs, and write p99 was 157 ms.
**So memory alone does not reach the target.** A view cache that borrows spare memory is not built: `1g` has none left, and shrinking would evict every interval with one block in the released part.

## Result

**No higher rate within the limits is established.** Commit d1e413dc, which also has other changes to admission and the request path, had one run on six nodes, without a final check. No answer was wrong.
In its 449 s it waited 896 s for the host's CPUs; the runs above waited 2 to 3 s. So a regression is neither shown nor excluded.

| Offered writes/s, for 60 s | Acknowledged | Write p99, ms | Errors | CPU | Row hits | Cached rows, MiB | Largest heap, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 24,000 | 23,192 | 718 | 52,772 | 468 | 80% | 186 | 388 |
| 28,000 | 21,074 | 956 | 433,666 | 520 | 77% | 147 | 424 |
| 32,000 | 11,495 | 1,837 | 1,203,351 | 844 | 74% | 125 | 432 |
| Then the peak, for 15 s | 13,859 | 256 | 0 | 672 | 79% | 140 | 332 |

It shows a feedback that remains: overload expands the heap, the row cache returns that memory, and each write gets more expensive.
Admission could refuse earlier while the heap's growth would evict rows. That is not built.

## The remaining budget

Six nodes at a peak of 36,400 writes/s, with only the point reads. The profile attributes less than the threads' own counters, which give 321 µs.

| Stage | µs |
| --- | --- |
| Event loop | 62 |
| Base rows from table files | 34 |
| Apply | 32 |
| Flushes, with the updates of both caches | 32 |
| Pages from table files | 27 |
| Compactions | 23 |
| Garbage collection | 15 |
| Blob collection | 10 |
| Other point reads; the log; write buffers | 9 each |
| Row cache lookups | 7 |
