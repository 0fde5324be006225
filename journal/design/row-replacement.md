# Which base rows stay in memory

## Problem

Beyond memory, 17 to 19% of the base row reads missed, and loading, compressing and evicting rows took 15% of the CPU time with tablets and 26% with RocksDB. One run each of e3b7f803, on an idle machine:
six nodes of `1g` on 12 cores, in a cgroup of 7,680 MiB, with 1,850,000 `projected` rows. Windows lasted 15 to 20 s, and there was no final check.

| | RocksDB | Tablets |
| --- | --- | --- |
| Peak, writes/s; its CPU time, µs; cores used | 31,651; 363; 11.5 | 41,080; 228; 9.4, so the disk bound it |
| At 24,000/s: CPU time, µs; write p99, ms | 434; 33 | 349; 36 |
| Disk KB a write at the peak: read; written | 12.5; 8.8 | 16.4; 10.5 |
| Misses of rows; of pages | 19%; 3% | 17%; 5% |
| Pages of base rows; of views, MiB | 103; 199 | 123; 188 |
| **Percent of the CPU time at 24,000/s** | | |
| Loops without apply and pages, with their kernel time | 23.4 | 32.2 |
| Apply | 8.9 | 11.9 |
| Loads of base rows | 22.0 | 11.9 |
| Resident reads and writes of base rows; of views | 2.2; 4.7 | 2.7; 5.9 |
| Eviction and compression | 4.6 | 6.5 |
| Pages | 10.7 | 4.5 |
| Checkpoints, merges, compactions and other native code | 11.9 | 8.6 |
| Log; waking workers; collector; compilers | 3.3; 2.9; 2.1; 1.6 | 4.3; 3.9; 3.0; 4.2 |

The use counts fell with each visit of the evicting hand. The harder memory was to find, the faster it went, and the less a count said. With 4,500,000 rows and 170 MiB, which hold the hot tenth if that is compressed, 42% of the reads missed instead of a possible 20%.

## Decision

`RowReplacementPolicy` has the rules.

| Rule | Reason |
| --- | --- |
| Use counts have three bits, and are halved after four reads for each resident row | They estimate frequencies at any pressure |
| Memory is taken from rare rows by compression, then from unused ones by eviction, and only then from frequent ones | A frequent row gains more from being uncompressed than a rare one from staying |
| In a full cache, a row that has not missed recently is *probationary*. It takes the room of another row in its leaf, and is evicted uncompressed | Replacing one rare row by another gains nothing, and cost a compression |
| A compressed row is compressed again as it is overwritten, unless it is frequent and its leaf has unused rows | It keeps its bytes, so the leaf is neither compacted nor split |
| A new row counts as used, and an insert ages the counts like four reads | A load leaves its newest rows cached |
| A leaf remembers one hole, which a record can take | Most misses need no compaction |

## Results

One store over a tier that costs nothing, with rows of 400 bytes, on a machine with a load average of 40 to 80. Each cell is one run, and has the misses and the CPU µs of a read with its write. `recent` sends four fifths of the writes to a tenth of the rows.

| Rows, keys, MiB | Before | Now |
| --- | --- | --- |
| 231,000, `recent`, 31: the benchmark's ratio | 14.9%; 3.8 | 14.8%; 4.4 |
| 231,000, `recent`, 75: nearly all fit compressed | 5.5%; 3.9 | **2.3%**; 4.6 |
| 1,125,000, `recent`, 42: the hot tenth barely fits compressed | 42.0%; 7.8 | **31.5%**; 7.7 |
| 1,125,000, `recent`, 75 | 19.8%; 5.3 | 18.9%; 5.3 |
| 1,125,000, Zipf, 42 | 22.0%; 4.0 | 19.8%; 3.0 |
| 1,125,000, uniform, 42 | 89.8%; 10.8 | 90.0%; **5.5** |
| 1,125,000, a hot tenth that moves, 42 | 44.3%; 7.2 | 38.6%; 7.7 |
| The same, in the first 320,000 writes after it has moved as a whole | 59% | **74%** |

The CPU times vary by a quarter between runs, so only that of uniform keys is a gain. The rules were tuned together, and have no gain of their own to show. **A new hot set takes longer to cache,** because a row must miss twice.

**Nodes with the benchmark's ratio gain nothing.** Three of `1g` on six exclusive cores of a busy machine, with 925,000 `small` rows and tablets, spent 25.6% of their CPU time in the memory layer before, and 25.9 and 26.8% in two runs after.
They missed 15 to 16% of the rows. So the aim of 15 µs a write is missed: it is about 65 at 16,000 writes/s. The cases that gain were not run on nodes.
Both final checks passed, one of them after a node was killed and restarted under load.

## What failed

**The first version was a regression on real nodes, and was on the main branch for 30 minutes.** The hand took 8 to 9% of their CPU time instead of 2%. The benchmark of one store had shown only a small rise, because it had no initial load and a constant capacity.

| Attempt | Result |
| --- | --- |
| Evict only once compressing and packing free no page, with counts that the hand ages | The hand went faster still: 90 to 97% of the rows were compressed, hot ones too, at two to three times the CPU time |
| The hand evicts all unused rows of a leaf | The remaining frequent rows were packed, and their next misses split them. Leaves were 69% full |
| Reset the level at each step of growth, and lower it at each halving | Finding it again packed 1.4 leaves for each write of a replica |
| A row's first use counts | After a load no row was unused. Each miss split its leaf, and the six leaves packed for that page were split by their next misses |
| Compress a leaf's frequent rows for a miss, and expand them at their next write | 0.6 to 1.3 packed leaves for each write |
| Inserted rows are probationary too | After a load, 58% of the reads missed instead of 24%, and it took 0.8 writes for each row to catch up |
| The hand judges a leaf only by its own bytes | Rows above 4 KiB are in overflow pages, and took twice the capacity. This was on the main branch for an hour |
| Unmap the read-only pages of the class data archives, which are 39 MiB of resident memory, every 20 s | 35 MiB were mapped again within 15 s on an idle node, probably because the page cache maps large folios |

## Not built

| Option | Why, by calculation |
| --- | --- |
| Longer checkpoint intervals | Twice the interval saves 15% of the base rows' runs, which is 0.2 KB a write. Large cells and the change log would take twice the memory |
| A budget that moves between base rows and views | 50 MiB more for base rows would save about 3 µs and 0.45 KB a write, and cost the views 1 µs and 0.3 KB |
| The tablets' Huffman code instead of Zstandard | It would save about 2% of the CPU time, but finds no repetitions, which real rows have |
| The directory in native pages | Its searches take 2.8% of a node, and the rest of the views' writes 5.6% |

## Where the memory of a `1g` node goes

One node with 925,000 `small` rows, in MiB, of 993: heap 319, pages and hints 346, malloc 145 (47 of them free), class data archives 67, code 42, libraries 30. The live heap was 95 to 110, of which 32 were the archive of view deltas.
A write allocated 62 KB on three nodes together, 12% of it in the memory layer.

Each of three such nodes got other options of the collector, so that all did the same work. The shares are relative to the CPU time of a node's other threads, in two runs of 25 s windows. **None was kept.**

| Options | Collector at the peak; at 16,000/s | Median pause there, ms | Heap, MiB |
| --- | --- | --- | --- |
| Default, both runs | 7.7, 6.8%; 3.5, 3.9% | 5.0, 6.5 | 324 |
| Marking from 55%, and a pause goal of 30 ms | 10.3%; 3.0% | 5.9 | 308 |
| Also tenuring after five collections, and no concurrent refinement | 5.5%; 2.5% | 6.8 | 324 |
| `-Xms256m` with 5 to 15% free, marking from 62%, and that pause goal | 8.4%; 4.0% | 7.4 | 268 |
| Also tenuring after five collections | 7.3%; 4.0% | 7.4 | 276 |

The smaller heap would give the rows 50 MiB, which saves about 1% of the CPU time. But it would mark continuously once 160 MiB are live, as with larger indexes or full queues.

An idle node had 213 to 248 MiB after 100 s, because it touched its young generation for a minute, and malloc kept the compiler's memory. With a collection and a trim every 12 s it has 195 to 212, so **one of three nodes still exceeded 200.**
Its CPU time in the last 30 s was 5% of a core with either interval, on a saturated machine and with the compiler still running. `-Xms48m` changed nothing.

Nodes of `512m` with tablets [still exceed their memory](../bugs/memory/small-node-exceeds-memory.md): they peaked at 532 to 543 MiB in a closed loop. About 80 MiB of that are unchanged pages of files, which the kernel can reclaim.
