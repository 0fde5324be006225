# Reused frame arrays exhausted a small heap

**Found by** an independent model tester.

**How it showed.** Clients of three `512m` nodes grew rows to 11 MB in statements of 2.8 MB, moved them between view partitions and deleted them, beside other large cells and slow scans. With two such clients a node exited in one of two runs,
which 0.5.0 survived. With six, both builds exited. The [resident store](../../design/resident-store-default.md) had lowered the heap from 216 to 168 MiB.

**Cause.** A heap dump had only 108 MiB of live objects, in 164 MiB of regions.

- G1 rounds each array of over 2 MiB up to whole regions of 4 MiB, so one of 5.3 MiB takes 8.
- At least 30 MiB were the arrays of `FrameWriter` and `FrameReader`. Each connection has four, kept each up to 6 MiB or a frame of that size, and no account counts them.

**Fix.** With a heap under 256 MiB, a connection keeps them only up to 512 KiB. Larger frames then allocate their arrays each time, which was not timed. `FrameMemoryTest` runs out of heap without the change.

| Build | Clients | Exit | Most heap after a full collection, MiB | Most full collections of a node |
| --- | --- | --- | --- | --- |
| 0.5.0 | 2 | No | 161 of 216 | 7 |
| Before | 2 | **In one of two runs** | 163 of 168 in the other | 142 |
| Fixed | 2 | No | 97 of 168 | 25 |
| 0.5.0 | 6 | **After 51 s** | 214 of 216 | 182 |
| Before | 6 | **After 43 s, and after 8 s** | 164 of 168 | 183 |
| Before, with the serial collector | 6 | No | 124 of 162 | 306 |
| Fixed | 6 | In neither of two runs | 140 and 153 of 168 | 75 and 336 |

Each line without a count is one run of 50 to 55 s, on a busy machine.

**Rejected.** The serial collector wastes nothing on large arrays, but under 12,000 small writes/s it paused for 140 to 210 ms, three to seven times in 30 s. Regions of 1 MiB were not tried, because a full read result would take two.

**Still open.** The accounts count an array's length and not its regions, so they remain [no hard bound](lone-requests-exhaust-heap.md).
