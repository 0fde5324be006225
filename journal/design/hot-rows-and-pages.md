# The cost of a hot row, and of pages in protocol version 5

## Problem

Against release 0.3.0, `hot-row` took 14 to 28% more CPU time and `unlogged-10` 17% more. `pages-120` and `pages-500` had rates that were 14 to 27% lower. **Only `hot-row` was improved.**

## Method

Three `2g` nodes and `bench-shapes` shared four cores of a machine whose load average was 50 to 110. Each build had one cluster, and the clusters took turns, with 3 s of warm-up and 3 s
of measurement for each shape. Compilation and tests shared the cores in the third round. CPU time is in µs for each operation, on all nodes. The first round still includes much JIT compilation.
Shares are from async-profiler on one node, without the compiler's threads.

## A hot row

`OvertakeCheck` took 32% of the node. With 512 writes in flight to one row, many are overtaken, and each decoded the later writes twice, because [they are stored as bytes](encoded-apply.md).

- `RecentWriteQueue` now retains what it decodes until the end of the batch of entries. Decoding was 15% of the profile. A permanent cache would bring back the objects that lengthened collector pauses.
- The rows of the later writes are collected only if one of them has a condition. That step was a part of the 10% in `findOvertake`.

The two were timed only together.

| | µs, six rounds |
| --- | --- |
| Before | 163; 128; 166; 114; 111; 128 |
| After | 121; 93; 104; 82; 90; 74 |
| Release 0.3.0, the first three rounds only | 369; 113; 101, of which the compiler took 239; 19; 7 |

## Pages

Wrapping responses in segments and queueing them takes 3 to 5% of a node under `pages-120`, and checksums about 1%. The driver pays more: it decodes a frame of several segments from a
composite buffer. A page of 500 rows has over 144,000 bytes of values, and a segment holds 131,071, so that page always has several.

| One cluster, the last three rounds | Version 5 | Version 4 |
| --- | --- | --- |
| `pages-120`, operations/s | 2,267; 2,317; 2,134 | 2,485; 2,785; 2,948 |
| Its CPU time | 356; 392; 419 | 357; 328; 293 |
| `pages-500`, operations/s | 836; 841; 670 | 886; 864; 883 |
| Its CPU time | 1,097; 1,112; 1,191 | 1,070; 1,104; 1,090 |

So version 5 cost 9 to 28% and 3 to 24% of the rate, which is about the size of the regression. **An earlier pair had equal rates,** 4,508 and 4,461, for 250 and 228 µs.

**A wrong guess.** Behind a backlog, a page's header and its rows had separate segments, even if they fitted one. `ResponseQueue` now joins them. **That gained nothing measurable:**

| `pages-120` | Before | After |
| --- | --- | --- |
| Operations/s | 1,847; 2,709; 1,450; 2,650; 2,555; 2,010 | 1,995; 2,214; 1,763; 2,267; 2,317; 2,134 |
| CPU time | 716; 351; 435; 312; 323; 407 | 693; 391; 400; 356; 392; 419 |
| Both clusters at once for 22 s: operations/s, CPU time | 1,147, 471 | 1,094, 491 |

CPU time was higher in five of the seven pairs, but the join is at most 0.2% of a node's profile. Split pages had been only an eighth of the driver's decoding time.

## Not built

- **`unlogged-10`.** Each write to a clustered table reads its partition's header, which this workload never stores. Those reads reached RocksDB, and took 7% of the node.
  Release 0.3.0 reads the header too, so this does not explain the difference. A cache of absent keys would save it.
- **The main job.** At 10,000 writes/s the profile is still flat: apply 30%, view reads 11%, view writes 5%, the log writer 5%, and the event loop 43%. A write allocates about 43 KB on three nodes. The largest
  sites are a page's result (8%) and the encoded base row (4%). Protocol Buffers take 0.2% of the CPU time, and the methods of `HeldWrites` themselves under 0.1%.
