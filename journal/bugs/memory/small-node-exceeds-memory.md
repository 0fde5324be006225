# A `512m` node exceeds its memory at its peak

**Open.** It was reported as a regression of the [resident store](../../design/resident-store-default.md) during flushes: 547 MiB, against 522 in 0.5.0. Flushes are not the main cause.

Three nodes on 12 shared cores of a busy machine loaded 400,000 `small` rows, and then took 12,000 writes/s with their pages. One run each, in MiB. Native memory tracking, where it was on, takes 5.

| Build | Peak of each node | From 20 s after the load |
| --- | --- | --- |
| 0.5.0 | 547, 557, 555 | 543 to 557 |
| Resident store, with tracking | 576, 585, 582 | 491 to 534 |
| With the later eviction, and tracking | 613, 614, 587 | 488 to 536 |
| The same with `CICompilerCount=2` | 592, 562, 590 | 488 to 523 |
| With the serial collector, without tracking | 584, 561, 567 | 465 to 508 |

**Each peak came within 20 s after the load**, when the first updates and pages overloaded the cold nodes, and no later flush reached it. In the third run, the optimizing compiler's arenas peaked at 38 to 55 MiB, and all arenas at 50 to 66.
That run's highest samples had 67 to 88 MiB more anonymous mappings than its last ones, which covers those arenas and a memtable. The pages exceeded their 100 MiB by 4 to 10.

Between peaks a node has 166 MiB of heap, 102 of pages, 75 to 98 of malloc, 62 to 75 of metaspace, stacks and collector tables, 36 of code and 52 of mapped files. So it has no room for a compilation or a memtable.
The budget gives the JVM 144 MiB, and it takes about 200. 0.5.0 has the same budget, and stayed above its setting throughout this load.

A single compiler thread did not help, so one compilation is probably that large. Not tried: `CompileCommand=MemLimit`, which would leave the largest hot methods unoptimized; less inlining; or 60 MiB less for the pages and the heap, which both need.
