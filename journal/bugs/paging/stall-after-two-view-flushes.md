# Nodes of one core stalled a minute after their start

## Symptom

Three nodes of one core at 4,000 writes/s refused writes for two seconds, once, with a write p99 of 0.5 to 1.3 s ([the runs](../../design/data-path-stage-1.md#two-suspected-regressions)). Release 0.5.0 did not, in the same runs.

## Cause

In the stalled seconds, the foreground workers took 45 to 52% of the core instead of 19. Of their 198 samples, 172 narrowed retained paging snapshots, and 12 applied entries.

A client that reads only a first page leaves a snapshot for some seconds. It must be narrowed once its write buffer is retired, which happens at the *second* flush after it. Flushes are normally so far apart that it has expired by then.
But `BuildCheckpointer` flushed the view store 60 s after its own last flush, and ignored those that the store makes when its buffer is full or old. In a failing run the store flushed at seconds 56 to 58, and the timer at second 60, on all three nodes.
Thousands of snapshots then became obsolete at once, and narrowing overtakes the followers' apply. Release 0.5.0 has the same timer; in its run the flushes were 13 s apart.

Each shard had such a timer, so two shards could flush twice in a row. That may explain the low peak with two shards, whose 7 s were about a minute after the start. It was not reproduced.

## Fix

The interval counts from the store's last flush of any cause, and only shard 0 has it.

**A failed attempt.** The number of concurrent narrowings doubles every 250 ms. 7957758e let it grow only while each narrowing is slow. The stall remained (p99 808 and 1,392 ms), so that is removed again.
The fix has a simulated test, but the failing run was not repeated with it, because the resident store then replaced the write buffers. That store seldom narrows a snapshot after an ordinary checkpoint; beside the first failing run, its worst second at that time had a p99 of 82 ms.
