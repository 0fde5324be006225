# Less inlining by default

## Problem

The first comparison of the [write patterns](../../docs/benchmark.md#other-shapes) with release 0.3.0 showed conditional writes at half of their rate, and TTLs at two thirds. Three nodes had two cores each.
Each pattern ran for 5 s after 5 s of warm-up, in this order. Medians and ranges of three alternating runs:

| | 0.3.0, operations/s | c67e3c80 | 0.3.0, CPU µs | c67e3c80 |
| --- | --- | --- | --- | --- |
| `plain` | 51,800 (39,600-54,600) | 53,000 (48,800-54,200) | 93 | 95 |
| `ttl-day` | 35,500 (21,700-41,500) | **23,000** (22,700-25,600) | 151 | **249** |
| `ttl-2s` | 41,300 (36,000-46,700) | 38,500 (37,400-39,700) | 123 | **137** |
| `conditional` | 37,300 (36,800-39,900) | **18,500** (16,300-19,000) | 127 | **285** |
| `map-entry` | 47,100 (45,500-47,200) | **37,800** (35,900-50,900) | 107 | **139** |
| `connections` | 36,400 (30,800-38,400) | 36,400 (34,400-41,400) | 129 | 117 |
| `unlogged-10` | 4,970 (4,910-5,550) | 4,480 (3,580-5,400) | 940 | **1,090** |
| `logged-2` | 4,960 (4,400-5,400) | 6,190 (3,910-6,460) | 1,040 | 875 |
| `logged-10` | 1,200 (1,090-1,600) | 2,050 (1,400-2,270) | 4,130 | 2,410 |
| `partition-10` | 7,350 (7,210-8,420) | 7,490 (6,710-7,690) | 613 | 595 |
| `logged-1000` | 9.7 (9.3-10.0) | 14.0 (11.6-14.2) | 400,000 | 286,000 |
| `tables-40` | 45,300 (29,900-48,800) | 50,300 (42,500-51,200) | 110 | 106 |

**A wrong guess.** We suspected the chain checks that a conditional write waits for. A profile showed the optimizing compiler instead, with 36% of the CPU time. After 12 s of warm-up, conditional writes
ran at 39,700, 37,100 and 23,600 a second, against 28,400, 38,400 and 43,400 in 0.3.0.

A new kind of statement takes a branch that the compiler has removed. Every method that has inlined the branch then runs slowly until it is compiled again. The largest compilations inlined about
10 KB of bytecode each, and took over a second. A new node compiled for 43 CPU seconds, where [an early version](speed.md) took 27. Probably the many small methods of the write stages caused that: the compiler inlines no long method.

## Options

Three nodes of one cluster on four busy cores, each with its own options, once. CPU seconds:

| | Compiler, first 135 s | Loop and workers, last 45 s of those | Compiler, TTLs and conditions afterwards |
| --- | --- | --- | --- |
| The JVM's defaults | 43.0 | 34.0 | 14.7 |
| `dontinline` for 24 classes and methods | 33.9 | 34.5 | 14.2 |
| **`InlineSmallCode=1000`, `MaxInlineLevel=8`** | 27.6 | 34.6 | 12.6 |

The list of names gains less, and would break silently at a rename. [Stricter limits, and no traps](maintenance-bursts.md#reproduced-on-36-nodes), cost every write more. They remain for nodes that share their cores.

## Result

Three nodes with two cores each and 100,000 `projected` rows, in three alternating runs that differ only in the two options.

| | Defaults | Less inlining |
| --- | --- | --- |
| Compiler, CPU seconds of the median node | 50; 51; 43 | 39; 34; 34 |
| 23,000 writes/s, seconds 20 to 45: write p99, ms | 559; 258; 134 | 90; 86; 38 |
| Failed requests | 90,264; 0; 0 | 17,524; 0; 0 |
| Seconds 55 to 85: write p99, ms | 29.7; 18.8; 28.5 | 18.5; 14.7; 17.4 |
| CPU time of a write, µs | 188; 181; 185 | 185; 180; 181 |
| `conditional`, writes/s | 12,600; 25,900; 24,600 | 27,300; 37,800; 37,900 |
| `ttl-day` | 18,300; 16,700; 25,600 | 25,600; 25,900; 31,000 |
| `logged-2` | 3,110; 3,700; 2,840 | 5,110; 6,280; 6,730 |
| `connections` | 28,800; 31,500; 30,500 | **22,600; 15,700; 21,400** |
| The run's wait for the host's CPUs, s | 182; 45; 16 | 191; 8; 8 |

**The host favoured the new options in two pairs.** A second cluster with default inlining ran beside each run. Its warm p99 and its peak improved as much, so we claim neither. Its compiler time and its cold p99 did not improve.

With `connections`, the median latency fell in two runs together with the rate, and under half of the 512 requests were in flight. So the client's one sending thread set that rate; why it was slower is not known.
