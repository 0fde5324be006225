# One memory layer for writes and cached rows

## Problem

The [write buffer](write-buffer.md), the [row cache](resident-rows.md) and the [interval cache](interval-cache.md) took 24 µs of a write in memory, and 33
beyond it. A busy row had a copy in two of them, each flush had to update both caches, and one monitor covered every write. So an event loop could neither
apply a write nor read a page without the risk of blocking. The aim was 11 and 15 µs, at no lower hit rate.

**The aim is missed so far.** Pages and checkpoints are cheaper, and writes cost twice as much. Nodes in memory save about 5% of their CPU time, including
the work that their loops can now do. It was off by default at first, and [has since replaced the old layer](resident-store-default.md). No file changes.

## Design

`storage.resident` has the invariants. Each family is a tree of sorted 8 KiB pages in native memory. A record has an epoch, and is dirty while that follows
the last checkpoint's. Readers copy and then validate; writers latch one leaf. Several parts came out simpler than in the model that preceded the code:

| Part | Model or plan | Built | Why |
| --- | --- | --- | --- |
| Outdated loads | An eviction mark in each leaf, which splits and merges inherit | A load is installed only if its tier has the last checkpoint | Checkpoints are seconds apart, so few loads are lost, and no mark can be |
| Bulk writes, installed files | Discard the cached keys | Readers ignore the cache for those keys, which is discarded when the last older snapshot ends | An older snapshot may need a deletion that would hide the new row from a later one |
| Change log, large cells | A tail for each range, and a queue | Leaves like all others, swept after each checkpoint | One structure. A split at the insertion point keeps them 91 to 93% full |
| Directory | An array over the token's high bits, and a tree | Only the tree, whose result is a guess until its stamp or the leaf's bounds confirm it | The array would save one of about five dependent misses, by calculation |
| Memory | One budget for both stores | One for each | It keeps the old split while both layers are compared |
| Old versions | Not specified | On the heap, beside the leaf | A key can have thousands. See below for the cost |

Two additions use the gap flags. A new base store, or one that a scan has warmed, knows all absent keys, so an insert reads nothing: three nodes had no row miss
in 360,000 writes each. And a key that is inserted and deleted within one checkpoint never reaches the disk.

## Method

`MemoryLayerBenchmark` runs both layers over RocksDB: batches of 32 reads, overwrites with a change log record, and view moves, and two pages of 120 rows.
**Both machines were noisy, and each figure is one run.** On the shared one, a dependent load from memory took 215 ns, an independent one 26, and each
further cache line of the same place 12. Times are µs.

| 300,000 rows, all resident | Point read | Overwrite | View move | Page | Process, for each write |
| --- | --- | --- | --- | --- | --- |
| Write buffer and caches, one thread | 1.75 | 1.59 | 2.37 | 55.5 | 17.2 |
| Resident store, under a profiler | 1.90 | 2.78 | 5.10 | 32.7 | 19.2 |
| Write buffer and caches, four threads | 1.99 | 1.97 | 2.87 | 68.3 | 18.9 |
| Resident store | 1.79 | 2.50 | 5.23 | 50.0 | 19.9 |

The limit for an operation is about 0.5 µs if all its misses overlap, for 25 cache lines, and about 1.1 µs if it waits for five in turn.

## Writes

The write buffer's tree holds only the keys of one flush, and appends their values. A leaf among all cached rows is cold, and so are the nodes above it.

| Step, each side by side with its predecessor | Point read | View move |
| --- | --- | --- |
| First version: binary searches, about fifteen dependent misses | 2.72 | 6.23 |
| Load all lines of a node, and all slots of a leaf, before searching them | 2.08 | 5.29 |
| Count the slots' heads instead of searching them. Not kept | 1.97 | 5.42 |
| Take each step for up to 32 keys together (`GroupSearch`) | 2.06 to 2.16 | 5.06 to 4.45 |
| Pages of 4 KiB and nodes of 32. Not kept | 2.20 to 2.19 | 4.86 to 5.08 |

Grouping made the overwrite of rows that had just been read slower, 2.13 to 2.51. A stride of 8,256 bytes, a search without stores into old objects, and fewer
prefetched lines showed no gain that the noise would let us see. We had expected far more from overlapping the misses: with 6,000 rows, a view move still took 2.4 µs.

## Hit rate

A tenth of 231,000 rows gets four fifths of the reads. The old layer has 45 MiB of row cache and 18 of write buffers, and the new one 66 of pages.

| | Misses | Fill of the leaves | Rows held | Bytes for each |
| --- | --- | --- | --- | --- |
| Row cache | 6.2 to 6.3% | | | |
| A full leaf evicts its unused rows, and is split if it has none | 8.1% | 70% | 132,000 | 526 |
| It also evicts rows that were used once, until it has replaced all | 7.9% | 71% | 134,000 | 521 |
| The pressure outlasts a checkpoint, and a read with its write is one use | **5.3%** | 90% | 169,000 | 402 |
| Split only after replacing all rows four times. Not kept | 7.0% | 90% | 149,000 | 451 |
| Split after replacing a half or a quarter. Not kept | 5.2%, 5.3% | 87% | 169,000 | 404 |

The third step's runs were longer and at a higher rate. Each checkpoint had freed the change log's pages, and leaves then split into them. A compressed row of 400 bytes takes 276
with its key and slot, against about 271 in the row cache. With 400,000 rows, 11.4% of the reads miss against 12.2%, and 37% of the pages against 51%.
Pages had missed in 41% while admission counted the used pages: those also hold unflushed writes and free space, so the cache looked full too early. It now looks at evictions.
A page that misses costs more than before, about 400 µs against 280.

## On nodes

Three nodes, `projected`, with the loops' inline work where the store allows it. CPU time is in µs for each write. No run had a violation.

| | Write buffer and caches | Resident store |
| --- | --- | --- |
| `2g`, 60,000 rows, 6,000 writes/s on three shared cores, alternately | 313, 298, 307 | 296, 288, 288 |
| `4g`, 150,000 rows, 30,000 writes/s, side by side, before the steps for the hit rate and the old versions | 177 | 174 |
| Shares of that: writes; point reads; pages; checkpoints; collections | 8.7%; 5.8%; 6.4%; 5.0%; 1.8% | 16.1%; 3.7%; 2.1%; 3.9%; 9.9% |
| `1g`, 925,000 rows in 3,840 MiB, the same build. Both were overloaded at 12,000 writes/s, on a contended host | 468 | 520 |

The last row has not been measured since those steps. The final check was exact with `full` on `1g` nodes, and with 250,000 rows on `512m` nodes, both without faults.

## What stands in the way

- **The heap still has the write buffers' share,** because large values and old versions may need it. A `1g` node starts with a smaller heap, but overload expands it: one
  took 1,028 MiB, with a row cache of 105 MiB against the old layer's 164. Other sizes have no smaller heap yet. Limiting those bytes to half, and giving the rest to the pages, needs a run with large cells.
- **Old versions dirty cards of the old generation.** Collections took 10 to 17% of a saturated node, against 2 to 3%. Most versions were kept for the checkpoint, which now ends its snapshot
  before the paced flush; 4.5% remained below saturation, and the peak was not measured again. An undo log outside the object graph would remove the rest.
- **A search still waits for about five misses:** node, heads, equal heads, leaf and slots. Keys of one partition have equal heads wherever a node or leaf spans two.
- **A worker's snapshot waits for a preempted writer,** up to 5% of the CPU time at saturation before the polls were spaced out.
- A scan without the cache no longer turns a run of RocksDB's tombstones into a range deletion. Records above 4 KiB are cached only on the heap, up to half a checkpoint's size.

## Tests

Each of 24 inserted defects fails its test: 13 in `ResidentModelTest`, 6 in `SnapshotStressTest`, and 5 in `LeafStressTest`, of which one corrupts the tree and makes it hang. A load across a bulk write
passed at first, because the model's bulk writes always flushed. The stress tests also pass with the compiler's stress options, and `scripts/test-latch` fails without the latch's read fence. All ran on x86-64 only.

The simulation runs the store beside its trees, and compares every read. It found the one wrong answer so far: a change stream's page kept parts of a borrowed buffer, which the next leaf
overwrote. The old iterators had happened to lend stable arrays. Three of 6,000 model seeds found change log records that stayed in memory until the next write.
