# Tablets: rows outside RocksDB

**State.** New stores get tablets with `experimental_tablets: true`, once the data directory requires feature version 8. **They are not the default.** Beyond memory, six nodes reached a fifth more writes than on RocksDB, with 30% less disk traffic.
But they took only 7 to 16% less CPU time, and adoption needs a quarter. Large replicas are also copied more slowly. See [the third design](#the-third-design-fewer-bytes).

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

## The third design: fewer bytes

With the second design, six idle nodes peaked at 41,080 writes/s on only 9.4 of 12 cores: 26.9 KB a write saturated the disk at 1.1 GB/s. RocksDB reached 31,650.

### Where the bytes went

Three nodes of `1g` with 925,000 `small` rows have the small cells of that cluster, without its 2 KB of manifests. Each column is one run on a busy machine, which hardly affects bytes.

| KB a write | Second design | Merges (1, 2) | And compression, windows and direct submission (3 to 5) |
| --- | --- | --- | --- |
| Merges: read; written | 4.2 to 9.6; 2.2 to 5.6 | 4.8 to 5.5; 2.2 to 2.4 | **3.3 to 3.8; 1.5 to 1.7** |
| Runs written | 2.9 | 3.0 | **2.0** |
| Loads of base rows, and pages | 5.8 to 7.9 | 6.2 to 6.4 | **3.5 to 3.8** |
| All traffic | 16.6 to 26.3 | 17.5 to 18.9 | **11.9 to 12.7** |
| CPU µs a write at the peak: merges; checkpoints; the reading thread | 10.1; 8.5; 13.8 | 8.5; 8.4; 15.1 | 6.0; 12.1; 10.2 |

1. **Main extents are rewritten in different rounds.** All tablets reached their limit of delta extents in the same round, so the merges alternated between 6 and 15 KB a write. Each main extent's random id now moves its limit by up to a third.
2. **Twelve runs instead of six,** and delta extents of up to half the main one. By calculation the merges move 2.3 bytes for each byte of a run instead of 3.4. Pages pay for it: with 9,000,000 `small` rows, whose pages mostly miss, the two effects about cancel.
3. **Values are compressed once,** when they enter the store. See below.
4. **A window fits the page's limit.** Counters showed that pages of 500 rows made most of the bytes of pages. They took windows of 56, 112 and 224 KB for 200 KB of rows, and read each run three times. We had guessed that the runs' padding was the cause.
5. **A page submits its own reads,** which saves two wake-ups, and keeps it from delaying the loads of writes.

Changes 3 to 5 were measured only together. The runs show compression's own gain: a third.

| Compression | Cost for a row of 370 bytes: encode; decode | Size | |
| --- | --- | --- | --- |
| Zstandard for each block | Each merge would decode and encode all its bytes: about 26 µs a write. Reasoned | | |
| LZ4, or key prefixes | The benchmark's text has no repetitions, and prefixes are 4% of a view row. Reasoned | | |
| Zstandard for each value, with a dictionary | 1.9; 1.0 µs | 249 | |
| **A Huffman code for each value** | **0.33; 0.68 µs** | 243 | Merges copy the stored bytes |

The benchmark's text has 16 letters, which suits an entropy coder: text with long repetitions would compress better with Zstandard. The codes are trained from samples, and random bytes stay as they are.
Two interleaved streams then cut the decoding from 0.68 to 0.47 of Zstandard's time, for 2 bytes. Compression costs about 4 µs a write in checkpoints, and returns about 2 in merges.

We did not keep the runs of views in the page cache. It would save about 2 KB a write. But a direct write that meets a cached page of the same file can fail the next sync, so the runs would need files of their own.

### Six nodes

An idle machine, 12 cores, nodes of `1g` in a cgroup of 7,680 MiB, one build for both tiers. **Each tier had one run,** with windows of 15 to 25 s after its load and 40 s of warm-up, and no final check. No read was wrong.

| | Writes/s | CPU µs a write | Write p50; p99, ms | Disk KB a write: read; written |
| --- | --- | --- | --- | --- |
| `projected`, RocksDB | Peak 32,980 | 307 | 22; 121 | 14.8; 10.9 |
| Tablets | **Peak 40,150** | **257** | 17; 126 | **11.1; 6.9** |
| RocksDB | 28,000 | 362 | 12.5; 237 | 15.7; 11.5 |
| Tablets | 28,000 | **337** | 7.0; 158 | 10.5; 7.0 |
| Tablets with `ThreadBlockReader`, after a restart | 28,000 | 365, of which 58 in the JIT compiler | 11.8; 127 | 9.7; 6.8 |
| Tablets | 40,000 | 265 | 19; 303 | 11.1; 6.5 |
| Tablets | 50,000: **not held,** 39,980 with 60,190 errors | 276 | Seconds | 11.3; 6.5 |
| `small`, 9,000,000 rows, tablets | Peak 27,350, with a profiler | 365 | 26; 198 | 23.7; 8.4 |
| | 18,000 | 476 | 5.3; 29 | 22.9; 9.1 |

RocksDB's run with `small` rows reached its timeout of 320 s without a result; that of tablets took 279 s. Both `projected` runs had background reads, of 3.6 and 1.5 KB a write, probably the scans that fill the slice digests after a load.
One node of the RocksDB run served no view read. **All targets are missed:** 50,000 writes/s, 190 µs, 14 KB and the p99.

**The tier does not cause the p99.** In a wall-clock profile of three saturated nodes, the checkpoint threads were idle for 56 and 72% of the time, the merger for 80%, and no writer waited for room. At 28,000 writes/s, under 1% of the log's syncs took 4 ms.
Both tiers have the same spikes. Loads, merges and checkpoints take 35 µs of the 257 on tablets, and 87 of the 307 on RocksDB, so a tier that cost nothing would still miss 190.
The collector took 26 µs against RocksDB's 6. Its heap stayed near the threshold of marking, with 108 MB live, of which the tablets had 15. We did not find why RocksDB's did not.

The files have `O_NOATIME`, so that no read waits for the journal. After that run, lookups began to overlap the cache misses of the runs' filters. Neither was measured by itself.

### Write amplification

**The store of 30 GB was not run again.** A model with its ratio has 5,000,000 rows of 400 random bytes and checkpoints of 4 MiB, and so reaches the steady state. One run each, on a busy machine:

| Bytes written for a row's byte; CPU µs a row | RocksDB, view | RocksDB, base | Tablets, view | Tablets, base |
| --- | --- | --- | --- | --- |
| A load in random order | 11.3; 11.0 | 14.2; 16.6 | **4.2; 4.9** | **4.2; 5.8** |
| Uniform overwrites, the second half | 14.3; 14.9 | 15.2; 19.2 | **4.8; 5.5** | **4.7; 8.2** |
| Space over the rows | 1.11 | 1.14 | 1.36 | 1.36 |
| A cold page of 120 rows without a limit: CPU µs; KB | 590; 108 | | 330; **237** | |
| A cold row in a batch of 16: CPU µs | | 125 | | 31 |

RocksDB's files are small at this scale, which may flatter tablets. At 29 GB it had reached 11.6 bytes.

### Memory and damage

The indexes and filters took 0.7% of the rows on the heap, without a bound, so 40 GB of small rows would have exhausted a `1g` node. They are now a cache of a twelfth of the heap for each store, and a miss costs a second read.
A confirmed bad sector, a truncated file and a missing one are salvaged in place, like a failed checksum. Wide damage of views deletes their ranges; that of base rows takes a copy of all that is readable.
The test of a missing file found that a store that failed to open left the other one locked, so the node exited.

### Replacements and rebuilds

`scripts/benchmark-restore`, three nodes of `2g` on six exclusive cores of a busy machine, eight ranges, two restores each. RocksDB had range stores, through a lower `range_store_min_size`.

| | RocksDB, as files | Tablets, as rows |
| --- | --- | --- |
| 300,000 rows of 6.4 KB: seconds; CPU s a GB | 4.7 and 5.3; 6.2 and 6.5 | **8.7 and 8.7; 11.9 and 11.1** |
| 2,000,000 small rows with two views | 7.7 and 9.2; 23 and 24 | **13.1 and 14.1; 37 and 37** |
| A backup of each, MB/s a node | 235; 154 | 227; 145 |

**So a replacement takes 1.7 times as long.** The profile is flat: the JIT compiler has a third, and the tier about a tenth. The rest is the protocol of rows, which RocksDB also uses for a range below 1 GiB.
A faster tier would not close the gap. Each range store would need its own tablets, so that its descriptors commit with its state and its files can be sent. That was not built.

Three nodes of `1g` rebuilt a view of 1,000,000 `small` rows three times. Tablets took 21.0, 12.3 and 12.4 s, with 35, 21 and 20 CPU seconds. RocksDB took 18.9, 11.8 and 11.6 s, with 43, 23 and 24.
After the load, a node's views took 497 MB against 693, in another run.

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

The third design's tests fail with each of seven defects: codes that are not stored, or not reused; an unbounded index cache; an ignored limit; a salvage that skips any read error; an index that prevents the start; a short read taken as whole.

In half of the simulation's seeds, real tablets serve the rows of the simulated tier, and lose power by themselves. They take no simulated time, so the seeds keep their schedules; they do not slow a simulated node either.
`chaos --nodes 4 --seed 11` passed eight faults with tablets, among them a full disk, in one run. With the third design, seed 12 passed eight faults of disks and processes. It damages no tablet file.
With the switch on, 18 of the server's 61 test classes passed, and so did `BackupIT`, `NodeLossIT` and `InterruptedBuildIT`. `ViewEqualityTest` failed with `Unavailable` at a load average of 130, and was not repeated.
Two tests of table files and range stores stay on RocksDB. The others have not run with it. The simulation opens no narrowed snapshot of tablets, which refuse a read outside its keys, while RocksDB answers.

## Before adoption

1. A quarter less CPU time than on RocksDB, in three paired runs, and the store of 30 GB.
2. Replicas that are copied as fast as the files of range stores.
3. Restores of backups have not been timed on tablets. A damaged table file with descriptors costs the whole store: a node then copies all its views, or joins as a new one.
4. An independent attack, all 200 power losses of real machines, and the conversion of old stores.
