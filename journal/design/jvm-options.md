# JVM options do not lower the cost of a write

A write's profile is flat, and its samples fall on cache misses. So we tried the JVM's own means against those. **None gained more than 4%, and none was kept.**

An idle virtual machine with 32 AMD EPYC vCPUs ran three clusters side by side at d568f192, with the resident store: one with the launcher's options, and two with a variant each.
A cluster had three nodes of two cores, 100,000 `projected` rows, and 30,000 writes/s for 20 s after a minute in a closed loop. Each variant ran twice. There was no final check.

| Variant | Guess | CPU µs a write | The default beside it |
| --- | --- | --- | --- |
| The serial collector, with a young generation of 16 MiB | New objects stay in the cache | 143; 151, of which the collector took 13 and 19 | 145; 147 |
| The parallel collector | A cheaper write barrier | 139; 145 | 145; 147 |
| The JVM's default inlining | Fewer calls, more escape analysis | 137; 138, with 2 more in the compiler | 140; 139 |
| Less inlining and unrolling, no AVX-512 | Less code to fetch | 148; 145 | 143; 140 |
| No compact headers, and escape analysis of arrays | Fewer objects | 140; 139 | 140; 139 |
| Allocation prefetches of 512 bytes and six lines | Fewer misses in new objects | 143; 140 | 143; 140 |

The small young generation did lower the loops' and workers' time by a tenth, but its pauses lengthened the turns, which has that effect too. Its write p99 was 58 and 231 ms, against 37 and 33.
The parallel collector has [long full collections](garbage-collection.md#small-heaps), and default inlining [slows a new kind of statement](compiler-inlining.md) for many seconds.

In one of the six runs, all three clusters had a write p99 of 200 ms. They shared only the disk and the host.
