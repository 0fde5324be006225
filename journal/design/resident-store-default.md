# The resident store as the only memory layer

## Problem

The [resident store](resident-store.md) was off. It could [exhaust the heap](../bugs/memory/old-versions-exhaust-heap.md), the heap kept the write buffers' share beside its pages,
and its writes were slower than the old layer's. The aim was 11 µs a write in memory and 15 beyond it, from 24 and 33.

**It is now the only layer, and the aim is missed.** In memory it takes about as much CPU time as the old one, and beyond memory more. What it gains is that loops can use it.

All figures are single runs on a virtual machine whose other cores had a load average of 100 to 140. The old layer took 35 to 40 µs there, not 24, so compare only within a pair.

## Memory

| Part | Decision | Alternatives, none of which was built |
| --- | --- | --- |
| Old versions | `VersionLog`: pages in the order of replacement, with a hash index by key. A record has only a flag | A pointer in each record costs 2% of the capacity, and moving a version needs its leaf's latch. In the leaf, one key's versions could exceed a page. A table for each snapshot makes a read visit all later ones |
| Large values, long keys, narrowed snapshots | `OverflowPages`: appended, and freed by a count for each page. A reader takes no lock, and checks that no page was freed since it saw the record | Validating the leaf after a copy of 16 MB could fail forever beside a busy writer |
| One budget | Both stores share a `PageAllocator`. A store evicts only while all pages are used *and* it exceeds its share | One CLOCK hand for both: pages touch five times the bytes that base reads do, and would displace the rows that save more |
| Heap | Three quarters of the write buffers' share became pages: 432 to 324 MiB at `1g` | The rest covers the copies of checkpoints, and is slack under overload |
| Access | One constant `MemorySegment` over the address space, whose checks the compiler removes. The collector frees the pages | `Unsafe` was no faster: 128 to 157 ns for seven cold lines, against 131 to 137 |

Collections took 0.6 to 0.9% of a node's time, against 3.1% with old versions on the heap, at 12,000 to 14,000 writes/s on three cores. They were not measured again at saturation.

Three nodes took a closed loop of 1,024 writes for 30 s. One was then killed and started again, and the load ended 15 s after the kill. All final checks passed. Memory is resident, in MiB, with 75 of mapped files.

| `memory`, profile, rows | Idle | Highest peak | After 30 s | Seconds until `/ready` |
| --- | --- | --- | --- | --- |
| `512m`, `small`, 300,000 | 184 to 188 | **547** | 498 to 521 | 30 |
| `512m`, `projected`, 50,000 | 179 to 195 | **530** | 498 to 504 | 20 |
| `512m`, `full`, 25,000; an earlier build, 50 s, no kill | | 501 | 476 to 501 | |
| `1g`, `small`, 600,000; the same | | 1,011 | 976 to 991 | |
| `1g`, `full`, 25,000 | **211 to 219** | 786 | 750 to 776 | 29 |
| `1g`, `projected`, 50,000 | **211 to 227** | 830 | 777 to 809 | 26 |
| The same with the old layer, at a third of the rate | 206 to 215 | 742 | 679 to 698 | 22 |
| `4g`, `full`, 25,000, which does not fill the pages | 1,652 to 1,667 | 2,352 | 2,254 to 2,302 | 29 |

A `512m` node still exceeds its setting by up to 7% during flushes, and an idle `1g` node misses the required 200 MiB. The restart times include the warm-up and a saturated machine, so they show no difference.

- **A `512m` node first peaked at 597 MiB** with `small`, beside 522 for the old layer. Malloc held 50 MiB that were live, 50 that were free, and about 55 for two memtables. Mapping each block of a memtable lowered the level between flushes
  from 590 to 530 MiB, and not the peak. Small nodes now also trim malloc's heap every 2 s. Why this layer's flushes need more than the old one's was not found.
- **A `1g` node marked continuously.** Its heap shrank to 15% above the live objects, which is beyond the threshold of 70%. It now keeps 40 to 50% free: two cycles in 150 s, and one with a heap of at least 280 MiB.

## Speed in memory

Three nodes of one core, 100,000 `projected` rows, 12,000 or 14,000 writes/s. The shares are those of a profile, without the tier's own time. Other code got cheaper between the pairs, which raises later shares.

| Pair | Layer | Base reads | Base writes | View writes | Pages | Checkpoints | All, % | µs a write |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Write buffer and caches | 3.3 | 2.4 | 5.8 | 5.9 | 1.2 | 18.7 | 39 |
| 1 | Resident store, as it was | 3.1 | 4.2 | 9.8 | 4.4 | 1.2 | 23.0 | 47 |
| 2 | With the changes above | 3.6 | 4.7 | 10.9 | 3.4 | 1.1 | 23.8 | 45 |
| 2 | With hints | 3.8 | 3.7 | 8.1 | 3.3 | None ran | 19.1 | 35 |
| 3 | With reads of several ranges in lockstep, alone | 2.8 | 3.7 | 7.2 | 3.4 | 0.7 | 18.1 | 26 |
| 4 | Write buffer and caches | 3.2 | 2.2 | 5.1 | 5.8 | 2.6 | 19.0 | 36 |
| 4 | With `LineBatch` | 3.3 | 3.5 | 7.6 | 3.8 | 1.0 | 19.6 | 33 |
| 5 | The same | 3.1 | 3.3 | 8.0 | 3.1 | 0.8 | 21.0 | 29 |
| 5 | With a table of hints that grows with the store | 2.9 | 3.3 | 8.3 | 3.0 | 1.0 | 21.1 | 29 |

The old layer also spent 1.7 to 1.9% in RocksDB on absent rows, which gap flags now answer. In pair 4 the nodes took 187 and 168 µs a write, and their closed loop 147 and 107; that includes all other changes of the data path.

- **Hints** (`SlotHints`) map a key's hash to its page, slot and offset. One structure replaces four ideas: an index for base rows, the read's address for the write, fixed slots for cursors, and tails for the change log, whose keys share
  the hint of their range. They were exact for 81% of the base reads, 97% of the base writes, 72% of the view operations and all cursors. A view key that is new has none, so 18% of those operations search the directory.
  Leaves now keep their page through a compaction, or each would outdate 20 hints.
- **`LineBatch`** computes all addresses of a group first, and loads them in a loop of a few instructions. It took a view move from 5.2 to 4.3 µs in `MemoryLayerBenchmark`, and showed no gain on nodes.
- A snapshot on a worker parks until a running batch ends. Its polling had taken 1.3% of a node's time; pages now seldom run on workers, so the change has no figure of its own.
- A profile attributes a cache miss to whichever inlined frame follows it, often a getter. That misled us twice.

### What stands in the way

A write is 17.5 operations on three replicas. After 2 MB of other work, a C program on that machine needed 45 ns for each of 24 independent lines, 93 ns for seven adjacent ones, and 327 ns for a dependent one.
An operation touches its hint, its leaf's object, and its slot and record, so the limit there is about 0.3 µs with the copy, or 7 µs a write with the pages. We measure about 1.1 µs.

- A quarter of the layer's time is the loop that loads the lines, at 300 ns for a view operation and 550 for a base read. Groups had only 6 to 23 keys, and each has two to four dependent rounds.
- An insert into a view takes about 3 µs: nine rounds in the directory, whose equal heads lead to separate key arrays, and few keys to overlap them with. Nodes in native pages would need six.
- The leaves of a view are 46% full after random moves, so a page reads 14 of them.
- The leaf's version and counts are in a heap object. In the page they would save two or three of an operation's eleven lines.

A hot buffer in front of the view's leaves was not built. The old layer is one, and its view writes take 5.1% against 7.6%, but its pages 5.8% against 3.8%.

## Beyond memory

Three nodes of one core and `512m`, with 400,000 `small` rows, at 6,000 writes/s, which overloaded both clusters. This build preceded the loads of rows during replication.

| | Write buffer and caches | Resident store |
| --- | --- | --- |
| Node, µs a write | 433 | 441 |
| Memory layer, µs | 56 | 75 |
| Base rows read from the tier, for 100 writes of a replica | 23 | 19 |
| Page reads that missed | 54% | 74% |
| Page reads with their misses, µs a write | 48 | 51 |

**The pages' hit rate fell on that node.** Unflushed view rows displace cached ones at the end of each flush period, and a cached row takes a quarter more bytes. The view store then got two checkpoints' size of the shared pages
instead of one and a half, and 66% missed, in a run of its own. With `1g`, 450,000 rows and 7,000 writes/s, the layer took 72 of 336 µs, of which compression took 9.

`ScanCacheTest` reads pages at uniform positions, as the benchmark does, from three times the cache's size in values:

| Eviction and admission | Pages served from memory |
| --- | --- |
| The interval cache | Over 20% |
| CLOCK for each row | 7.9% |
| Evict a run only from its start | 11.6% |
| Evict all leaves in turn. They were then 65% full | 11.5% |
| Also pack eight leaves for each evicted one | 13.8% |
| Also start fewer new runs: 1 in 160, or 1 in 640, instead of 1 in 40 | 15.5%, 15.2% |
| As built, with 1 in 128, and a third of the rows fitting as in the first line | 20.9% |

Sparing the leaves that are read three times as often as the mean was not kept. Packing spread their counts to the neighbours, and a frequent page missed in 1.4% of its reads instead of 1.7%.

Later work [restored the hit rate](../bugs/memory/view-cache-hits-fell.md), [cached the deleted heads of partitions](../bugs/memory/deleted-head-walked-on-each-read.md),
and found [what fills a small node at its peak](../bugs/memory/small-node-exceeds-memory.md).

## Tests

The simulation now takes flush numbers and the state after a crash from the real store, and its small stores' checkpoints last up to 1.5 s. `TrimmedLogPowerLossTest` cuts the power of all nodes after each trim of a log.
It fails if a flush counts as complete when it starts. Its first version passed with that defect, so it now also requires that no replica needed a snapshot. It writes no counters. Forty seeds passed.

Each of 14 inserted defects fails a test: ten in `ResidentModelTest`, and four in the two stress tests. Ten are in the new code, and the others are one each of an outdated load, a gap flag that outlives its eviction,
a snapshot that does not wait, and a copy that is not validated.
