# Applying entries on the event loop

## Problem

Each batch went to a worker and back: two wake-ups, a turn of latency, and the cache misses of a second CPU. [Earlier trials](cpu-sharing.md) saved a fifth at low rates, but saturated the loop at high ones, and could block it.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| A row that is evicted between the check and apply | Pin it; let apply block; copy it first | Copy it first (`ResidentRows`). Apply needs a copy anyway, and makes no second lookup |
| A miss | Suspend the range until a load ends; use a worker | A worker. Both cost one hand-off, and a worker needs no further state, retry or stall detection |
| A batch with one miss | Split it; give all of it to a worker | All of it. A batch has a fixed cost |
| When the loop is full | A threshold of 80%; a budget for each turn | A budget that falls from 0.5 ms to 0 between a utilization of 60 and 80% for followers, and 75 and 95% for leaders. A threshold on a mean would alternate between a saturated loop and a half idle one |
| Followers | With the leaders; after the socket writes | After them, in time that the loop would spend waiting for its next turn. Their chains and frames share the next turn's writes |
| One CPU for the loop and its workers | The same budget; 2 ms | 2 ms, because a worker would only add hand-offs |

The workers' pressure now includes the loop's time. Otherwise followers would [batch](apply-pacing.md) only once the node is saturated.

## Bounds

A switch ran worker tasks on the loop without any check, on the old store ([method](pacing-by-load.md#method)). CPU µs a write, and the median write in ms:

| Nodes, cores, writes/s; turn | Workers | Leaders on the loop | Followers and view writes too, before the socket writes | The same, after them |
| --- | --- | --- | --- | --- |
| 6, 12, 20,000; 0.25 ms | 354; 3.0 | 357; 2.9 | 318; 3.2 | 319; 2.8 |
| 6, 12, 60,000; 0.25 ms | 160; 5.7 | 147; 5.8 | | |
| 6, 12, 60,000; 0.5 ms | 143; 6.7 | 139; 7.2 | | |

At a low rate, the gain comes only when no worker wakes at all. On one core with turns of 0.5 ms, working after the writes gave 418 µs and 3.6 ms, against 399 and 4.0.

## Result

The real placement on the resident store, with view writes and pages on the loop too, and pacing by load. CPU µs (range); write p50 and view lag p99 in ms:

| Nodes, cores, writes/s | Workers only | Leaders only | By budget | Always 1 ms |
| --- | --- | --- | --- | --- |
| 3, 3, 4,000 | 343 (322-355); 5.9; 9 | | 345 (336-356); 5.4; 6 | |
| 6, 12, 50,000 | 156 (155-165); 6.1; 44 | 155 (152-158); 5.3; 35 | 157 (156-160); 7.1; 52 | |
| 6, 12, 60,000 | 145 (144-151); 11.2; 82 | 145 (145-148); 11.0; 75 | 146 (140-149); 12.1; 67 | 120 (119-121); 22.9; 83 |

**The expected 10% of CPU time is missed: the budget saved nothing in these runs.** It shortened the median and the lag on one core. At 50,000 and 60,000 writes/s the one loop is full, and applied only 30 and 18% of the entries.
At 4,000 it applied 99%, but with turns of 1 ms a worker wakes too rarely to matter. The bounds above suggest a tenth with short turns, which was not measured again.
The last column saves 18% with a saturated loop, whose long turns are part of that. Two loops on two CPUs, and the present budgets, are in [a later entry](threads-of-a-node.md).

## Loading rows at the append

5749b3a4 let each replica's loop load the rows of a turn's new entries in one batch, and 046c724e removes that. Three nodes of two cores and `1g` had 2,500,000 `small` rows in a cgroup of 3,840 MiB, on RocksDB, at 12,000 writes/s. Four windows each, without the compiler:

| Loads by the loop | Loop, µs | All threads | Write p50; p99, ms |
| --- | --- | --- | --- |
| None; a worker prefetches for leaders | 98 | 421 | 14.2; 152 |
| Leaders | 112 | 437 | 7.8; 30 |
| All replicas, while reads are slow | 108 | 432 | 14.9; 232 |
| All replicas, always | 117 | 443 | 9.0; 42 |

It saved no CPU time. The last two variants should behave alike here, so stalls, not the variant, probably decided the latencies. Only 15% of the entries were applied on the loop. Try it again on a tier whose batched reads are cheaper than single ones.

## Cache misses

The loop's profile is flat, and its samples fall on the first touch of an object: an empty queue of waiters took 0.5% of it, and one map update for each chain report 1.3% of all foreground time.
Such collections now have a flag or a cached value beside them, and the log's index of a group is one array instead of three. Together these were about 4% of the foreground samples. **The gain was not measured by itself,** because it is below the noise between two processes.

## Checks

The simulation varies the placement by seed, and fails on a read that the loop has not predicted. `SendOrderChecker` checks each answer against the stores, and each live frame against the chains that its source has been sent.
Its first failure was its own: a fenced survivor rightly sends frames without a match.
