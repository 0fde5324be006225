# Tablets: rows outside RocksDB

**State.** New stores get tablets with `experimental_tablets: true`, once the data directory requires feature version 8. **They are not adopted.** A cluster took 26% less CPU time than on RocksDB with `small` rows,
but only 7 to 15% less with `projected`, where it also moved more bytes. Adoption needs a quarter. See [the second design](#the-second-design-runs-on-the-disk).

**Problem.** Beyond memory, RocksDB's reads took 47 of 328 µs a write, and its flushes and compactions 66. A cold page reads every level, and no read is asynchronous.
`io.rangeview.storage.tablet` describes the layout and its invariants.

## Decisions of the first design

It kept the runs on the heap too, and had one delta extent for each tablet. The next two sections measure it.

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

We had expected a quarter less. One profile of a single node with tablets, at 3,000 writes/s, suggests three reasons. [Queued loads](row-loads.md) and the second design removed the first and the last.

- **No read was queued.** Apply does not call `loadKeys` yet, so workers block for each row. That is the smaller of the two gains above.
- **Tablets took only 12% of that node,** against 38% for its loop and 17% for its log. At such rates wake-ups dominate.
- **The collector took 10%,** two thirds of it in concurrent marking. The runs are on the heap, and live just long enough to be promoted. That may also explain the write p99.

RocksDB also had the page cache, which direct reads do not use.

## The second design: runs on the disk

With queued loads and runs on the heap, the collector took 25% of a saturated cluster. We had planned to move the runs to native memory. But their size decides how much merges write, and memory would limit it to one or two checkpoints.

| Question | Choice |
| --- | --- |
| Where are the runs? | **Only on the disk,** with their indexes and filters in memory. A recent base row is in the memory layer anyway. The runs may take six times the largest one, and at most a quarter of the store |
| What does a page pay? | One or two more blocks for each run. All blocks of a window are queued together, so it waits once |
| How does a merge read them? | It keeps each run's current segment, so each is read once |
| Delta extents | **Up to four.** By calculation that writes 6 bytes for a changed one instead of 10, at 500 checkpoints to the store |
| Bulk writes | Still a run. A merge **adopts** its segments as main extents if nothing else has their keys, so sorted copies are written once. The chunks of a build overlap, and gain nothing |
| Filters | None for the main extents of views, whose absent rows are seldom read |
| Returning space | The files keep a spare for the next merges, because punching a hole takes the file's lock. Reasoned, not measured |
| When is the format chosen? | At the store's first commit. A new node opens its stores before it knows its cluster's version |
| Damage | **In place.** A range deletion hides the block. The rows that newer layers have, or that the extent's filter excludes, are written again. Only the replicas with rows there are replaced. Wider damage, read errors and the base store of a sole node take the old path, a copy |
| Range stores | **None.** A tablet already confines damage, frees a moved range without a rewrite, and bounds a merge. A range store would have to commit its descriptors with its own flush. The price: replicas move row by row, and a moved range frees no whole blob file |

### Clusters

An idle machine, nodes of `1g` in a cgroup of 1,280 MiB for each, `recent` keys, queued loads on both tiers. **Each row is one run,** of 12 to 25 s after a load and 35 to 45 s of warm-up, without a final check. No read was wrong.
Rows with * had a profiler attached. The first four preceded the default memory layer's smaller heap, and the stacked deltas.

| Cluster | Tier | Writes/s | CPU µs a write | Write p99, ms | Disk KB a write: read; written |
| --- | --- | --- | --- | --- | --- |
| `projected`, six nodes, 12 cores, 1,850,000 rows | RocksDB | Peak 31,400; 24,000* | 362; 419 | 156; 51 | |
| | Tablets | Peak 33,400; 24,000* | **307; 371** | 151; **113** | |
| `small`, three nodes, six cores, 3,000,000 rows, side by side | RocksDB | Peak 9,900* | 579 | 314 | |
| | Tablets | Peak 12,200* | **431** | 331 | |
| `projected`, three nodes, six cores, 925,000 rows, side by side | RocksDB | Peak 14,500*; 14,000 | 368; 382 | 184; 295 | 16; 10 |
| | Tablets | Peak 14,300*; 14,000 | 337; 354 | 233; 334 | **32; 17** |

The last pair shared a disk that moved about 1 GB/s, and probably measured that. Only a third of its view reads hit, against over 80% in earlier runs, and tablets refused 3,053 requests.
**All targets are missed:** 50,000 writes/s, 190 µs, 14 KB and the p99. `small` on three nodes of one core took 333 to 372 µs [with fewer rows](row-loads.md#result), against a target of 170.

A later build, with cheaper loops and a log with direct I/O, ran once on six exclusive cores of a busy machine, without a cgroup, which tablets hardly need. Three nodes with 700,000 `projected` rows peaked at **27,000 writes/s and 190 µs,**
with 17 KB read and 9 written, and a write p99 of 115 ms. The next window, with a profiler, had 20,600 and 238 µs. RocksDB was not run beside it. The collector took 16%, and followers that read their entries from the log again took 3%.

Where the six nodes spent their CPU time at 24,000 writes/s, in percent:

| | RocksDB | Tablets |
| --- | --- | --- |
| Loops, apply, pages, log and the memory layer | 59 | 66 |
| Loads of base rows, with the blocks of pages on tablets | 15 | 9 |
| Pages in the tier | 3 | 1 |
| Checkpoints, merges or compactions, and native code without a Java stack | 15 | 13 |
| Garbage collection | 6 | 10 |

So a tier that cost nothing would leave about 250 µs at that rate, without the collector. **What stands in the way of tablets is the disk.** They bypass the page cache, a cold page reads about 120 KB for 48 KB of rows, and a merge reads its tablet and its runs.
Smaller blocks for runs, compression and frames of changed cells would each cut that; none was tried.

The collector's share came from an elastic heap: 135 MB were live in 200 MB, so G1 marked continuously. With `-Xms280m` it took 18 µs a write instead of 45, in one run each on exclusive cores of a busy machine.

### One store of 29 GB

72,000,000 view rows of 400 bytes, with checkpoints of 57 MiB, which is the ratio of a large node. Both tiers ran at once on one disk, which limited them. They were loaded in bulk, in key order, and then overwritten with uniform keys for 230 s.

| | RocksDB | Tablets |
| --- | --- | --- |
| The load: bytes written for a row's byte | 1.02 | 1.04 |
| Bytes written for a changed byte, in each 5% of the rows | 3.1; 4.7; 9.1; 11.6 | **2.2; 2.3; 3.6; 3.2; 2.3; 6.7** |
| CPU µs a row | 3.6; 5.7; 13.1; 24.9 | **3.8; 4.3; 8.7; 7.0; 5.0; 10.1** |
| A cold page: CPU µs; KB read | 1,070; 175 | 370; 126, once the merges had ended |
| Space over the rows | 1.14 | 1.34 |

**Neither reached its steady state:** RocksDB's levels were still filling, and the tablets' first rewrite of all main extents had at most begun. With it we expect about 6 bytes. Base rows and a load in random order were not run at this size.

## Tests

`TabletCrashTest` cuts the power before every file operation, with dropped, torn and reordered writes. It passed 120 seeds. Each of these inserted defects failed it:

| Area | Defects |
| --- | --- |
| Commit | No sync; no sync of the names; extents freed before the commit; extents freed under a snapshot |
| Merge | A delta extent drops deletions, or ignores a range deletion; a tablet gets its commit's number; a tablet is merged twice for one commit |
| Runs | An included run is applied, or absorbed; a part is dropped early; range deletions are not reloaded; numbers restart |

The double merge passed at first, because the test's batches were too small for a whole round. A quarter of the seeds now have large ones.
`TabletFaultTest` fails if a checksum omits the extent's id or the offset. The contract found one real bug: a small record in the padding after one of 3 MiB overflowed its 16-bit offset.

All of them still fail with the second design, and so do an adoption over other rows and the absorption of an adopted segment. An adoption of deleted rows and a lost delta extent passed at first, so `TabletMergerTest` has a test for each.

In half of the simulation's seeds, real tablets serve the rows of the simulated tier, and lose power by themselves. They take no simulated time, so the seeds keep their schedules; they do not slow a simulated node either.
`chaos --nodes 4 --seed 11` passed eight faults with tablets, among them a full disk, in one run. It damages no tablet file.

## Before adoption

1. Less disk traffic, and a p99 that is no worse than RocksDB's. Then three paired runs.
2. Restores through the bulk writer, and a copy of large cells without range stores. Builds and restores have not been timed on tablets.
3. A read error still costs a copy of the whole store, and a missing file the whole store.
4. A build's overlapping chunks are merged like checkpoints.
5. An independent attack, all 200 power losses of real machines, and the conversion of old stores.
