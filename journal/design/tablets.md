# Tablets: rows outside RocksDB

**State.** `TabletTier` works for one store, and no node uses it. By itself it takes under half of RocksDB's CPU time for a base write, a queued read or a page. **In a cluster it has so far saved only 2%,** and adoption needs a quarter.

**Problem.** Beyond memory, RocksDB's reads took 47 of 328 µs a write, and its flushes and compactions 66. A cold page reads every level, and no read is asynchronous.
`io.rangeview.storage.tablet` describes the layout and its invariants.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who holds the unmerged rows? | The memory layer, which then cannot evict them; or the tier | **The tier.** With the memory layer, a merge needs a permanent snapshot of it, and restarts, bulk writes, extractions and scrubs must each join both. Now every tier has whole checkpoints, and passes one contract. The price: a hot unmerged row is in memory twice, and once more for each run that has it |
| How are runs stored? | A file each; or extents of 256 KiB | **Extents.** They need no second format. The merger moves in key order, so a run's memory and space return gradually |
| Many small checkpoints | Merge tablets early; or rewrite runs | **A run absorbs four or more small ones.** An early merge would rewrite a delta extent for a single row |
| Where are the descriptors? | A new column family; or the wrapped tier's unused family of rows | **The family of rows,** above the keys of all tables. No column family is created, and a conversion could keep both there |
| When is the main extent rewritten? | At a fixed fifth; or by cost | **Once its delta extents have cost as many bytes as it has,** or one reaches a third. The best fraction is about the square root of twice the share that one round changes, so no constant fits two ratios of memory to data. Reasoned, not compared |
| A merge's commit | With the next checkpoint; or by itself | **By itself,** without a flush number, because blob files count those |
| Bulk writes | Main extents; or a run | **A run,** for simplicity. Its rows are written twice |

## One store

`TierBenchmark` loads rows of 400 bytes in random order, overwrites as many again, and reads them past the page cache, checking each. It has no deletions. It ran on three cores of a busy virtual machine, so trust only
the ratios. Bytes are the device's, for a changed byte. Reads are the median of the last three of five rounds.

2,000,000 rows, uniform keys, checkpoints of 24 MiB and 48 MiB of runs, which is about the ratio of a `1g` node. Three alternating runs each:

| | `RocksTier` | `TabletTier` |
| --- | --- | --- |
| Base: CPU µs for an overwrite | 7.9; 8.0; 8.0 | **3.4; 3.1; 3.7** |
| Base: bytes written, and read | 6.4; 6.6; 6.4, and 6.2; 6.5; 6.2 | **4.3; 4.1; 4.6**, and 3.0; 2.8; 3.4 |
| Base: µs for a blocking read | 65; 61; 75 | **44; 40; 39** |
| Base: µs for a read in queued batches of 16 | 75; 59; 81 | **23; 19; 21** |
| View: CPU µs for an overwrite | 4.7; 4.9; 4.3 | 4.2; 3.8; 3.3 |
| View: bytes written, and read | 4.2 and 4.0 in each run | 4.2; 4.2; 4.5, and 2.9; 2.9; 3.2 |
| View: µs for a cold page of 120 rows | 420; 390; 470 | **210; 150; 130** |
| View: KB read for it | 101 | 84 |
| Space over the rows | 1.17 to 1.23 | **1.37 to 1.42** |

With a third of the writes on a hundredth of the rows, the base store wrote 6.5 against 3.7 bytes, in one run each.
With the ratio of a large node (1,000,000 rows, checkpoints of 1 MiB, 5 MiB of runs; one run each), base rows wrote 16.1 against 12.1 bytes, and view rows 13.4 against 12.2.
That store is too small for RocksDB's file sizes, so it does not replace a run with 30 GB. Tablets need more space, for delta extents, runs, gaps and spare zones.

Delta extents of views had blocks of 16 KiB at first. With 4 KiB, a page read 84 KB instead of 92, in runs of slightly different sizes.

## In a cluster

An idle machine ran three nodes of `1g` on 12 cores, in a cgroup of 3,300 MiB, with 1,500,000 `small` rows (7 GB), uniform keys and 8,000 writes/s. Both builds used `ResidentStore`. The second wrapped both tiers in tablets,
with runs of one checkpoint for base rows and one and a half for views. Three alternating runs of 25 s, after 25 s of warm-up; no read was wrong.

| | `RocksTier` | `TabletTier` |
| --- | --- | --- |
| CPU µs a write | 752; 743; 731 | 727; 731; 727 |
| Write p50, ms | 3.2; 3.0; 3.0 | 2.6; 2.5; 2.5 |
| Write p99, ms | 8.5; 8.0; 8.1 | **15.1; 15.7; 15.9** |
| View lag p99, ms | 42; 39; 42 | **22; 23; 22** |
| Disk KB a write: read, written | 30, 19 | 26, 19 |
| Load, rows/s | 47,400; 50,200; 54,400 | 42,600; 44,900; 43,000 |

We had expected a quarter less. One profile of a single node with tablets, at 3,000 writes/s, suggests three reasons. None has been tested by removing it.

- **No read was queued.** Apply does not call `loadKeys` yet, so workers block for each row. That is the smaller of the two gains above.
- **Tablets took only 12% of that node,** against 38% for its loop and 17% for its log. At such rates wake-ups dominate.
- **The collector took 10%,** two thirds of it in concurrent marking. The runs are on the heap, and live just long enough to be promoted. That may also explain the write p99.

RocksDB also had the page cache, which direct reads do not use.

## Tests

`TabletCrashTest` cuts the power before every file operation, with dropped, torn and reordered writes. It passed 120 seeds. Each of these inserted defects failed it:

| Area | Defects |
| --- | --- |
| Commit | No sync; no sync of the names; extents freed before the commit; extents freed under a snapshot |
| Merge | A delta extent drops deletions, or ignores a range deletion; a tablet gets its commit's number; a tablet is merged twice for one commit |
| Runs | An included run is applied, or absorbed; a part is dropped early; range deletions are not reloaded; numbers restart |

The double merge passed at first, because the test's batches were too small for a whole round. A quarter of the seeds now have large ones.
`TabletFaultTest` fails if a checksum omits the extent's id or the offset. The contract found one real bug: a small record in the padding after one of 3 MiB overflowed its 16-bit offset.

## Before a node can use it

1. Queued loads in apply, and runs in native memory. Then compare again, at a higher rate.
2. Range stores, file copies and salvage. Today it needs a wrapped tier with one store, and any damage fails that store.
3. Store format 4 behind feature version 8, because an older build would take the descriptors for rows. Then the conversion.
4. A restart reads the indexes one by one, which should be queued. Blocks do not compress the common prefixes of keys.
5. The simulation, a store of 30 GB, and power losses of real machines.
