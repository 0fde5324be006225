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

## Cache misses

The loop's profile is flat, and its samples fall on the first touch of an object: an empty queue of waiters took 0.5% of it, and one map update for each chain report 1.3% of all foreground time.
Such collections now have a flag or a cached value beside them, and the log's index of a group is one array instead of three. Together these were about 4% of the foreground samples. **The gain was not measured by itself,** because it is below the noise between two processes.

## Checks

The simulation varies the placement by seed, and fails on a read that the loop has not predicted. `SendOrderChecker` checks each answer against the stores, and each live frame against the chains that its source has been sent.
Its first failure was its own: a fenced survivor rightly sends frames without a match.
