# Whole filters for base rows, and what else RocksDB's tier could gain

**Problem.** Beyond memory, loading base rows took 14 to 20% of a node on `RocksTier`. Filters had a quarter of that: a read asks about seven sorted runs, and in each it searched the filter's index, found a partition, and only then tested a bit.

## Method

Three nodes of `1g` had two exclusive cores each, and a cgroup of 3,840 MiB, with 1,000,000 `small` rows at 14,000 writes/s. The disk was shared with other work. Each node had another variant in the same run, after a full compaction of its base rows.
The figures are samples of async-profiler in 40 s, divided by those of the node's event loop outside apply and the kernel, which had not changed. **It is one run.**

| Variant | Loads of base rows | Native threads: flushes and compactions |
| --- | --- | --- |
| Partitioned filters and indexes, in the block cache | 1.42 | 0.98 |
| **Whole ones, held by each open file** | **1.11** | 0.82 |
| Also no data blocks in the cache, an index restart interval of 4, and direct writes | 1.19 | 0.70 |

So a load is a fifth cheaper, which is about 3.5% of the node. The second column mostly shows how many compactions fell into the window. In the last two variants the views had whole filters too; the decision leaves those partitioned, because only reads of one row use them.

## Decision

| Option | Assessment |
| --- | --- |
| Whole filters in the block cache | The filter of a file of tiny rows exceeds a shard of a small cache, and each read would load it again. RocksJava can pin it only for files that open later |
| A choice by the number of rows | Wrong for tables of different row sizes, and for range stores |
| **Whole while the open files hold less than a budget** (`IndexBudget`) | It measures the memory itself. A large store gets a mixture. The budget is half of the block cache, on top of it, and at most 64 MiB |

Each file names its own kind of index and filter, so release 0.5.0 reads both.

## Not built

| Idea | Why |
| --- | --- |
| Reading the table files in Java, with batched AIO | It might save 11% of a node on loads and 3% on pages. But it repeats RocksDB's formats, hashes and range deletions, and [tablets](tablets.md) already have that read path |
| RocksDB's C functions through FFM, or one call for many records | JNI takes 1.2% of a node in batched loads, and under 1% in pages. A cold page's time is in its seek: 60%, for a block of each sorted run |
| A vector memtable, hints, or table files written directly | The inserts take 0.5% of a node, because sorted keys already reuse the skip list's position |
| Telling an absent key from a failed read in one batch | RocksJava creates a status object for each key then, which costs about what the second read of a seventh of the keys does. Reasoned |
| Direct writes | At most 1.7% of a node, and a node with free memory would lose its page cache after each compaction |
| Another compaction policy | [Two](base-reads.md#rejected) [earlier](view-compaction.md) comparisons were flat. Flushes write 3.4 KB a write, which compactions read at least once. With loads, pages and the log that is 12 KB before a compaction writes anything, so **14 KB is out of this tier's reach:** runs had 14 to 25 |
