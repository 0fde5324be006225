# Why overload fed itself beyond memory

**Problem.** Three nodes of `1g` that peaked at 19,400 writes/s did 14,000 when 16,000 were offered, with a profiler attached, and refused the rest. Later builds served 11,400 at their peak for a minute after a load, with a view lag of 5 s.

All runs had two exclusive cores for each node, a cgroup of 3,840 MiB, `RocksTier`, and 800,000 to 1,000,000 rows. The disk and the client's cores were shared with other work, so totals of equal runs differed by a quarter.
Temporary histograms in each node showed the waits, and why each page went where it did.

## The loops

| Cause | Evidence | Change |
| --- | --- | --- |
| A page left its caching replica at a lag of 250 ms, or behind 32 others. Another replica read it from the disk, at about ten times the cost, and then lagged too | Cold pages took 9.7% of the CPU time in overload, and 3.5% below it, although the cache counted over 90% of hits in both. It does not count diverted pages | The limit is 1 s. A node whose own writes are delayed takes over no page |
| A diverted page was never cached, although a slow verdict lasts for tens of seconds | One node read 420 pages/s from the disk | A page that recurs among the last few hundred diverted ones is cached (`RepeatedReads`) |
| A cold page was charged about 220 µs, and takes over 1,000 | Reads stayed within their guarantee, while view writes waited 200 ms behind them | Its seek counts 300 µs |
| A catch-up read resident rows from the disk | 7 to 10% of [two overloaded clusters](row-loads.md#open) | It uses the cache. The change log's hash verifies each row either way |
| A catch-up paused for write lag, for up to 30 s, as builds do. But it chases the writes, and its replica's pages cause that lag | Sources sent 2 to 23 chunks a second, and the replica's node was mostly idle | It never pauses. The bucket still paces it |
| A [real-time loop](real-time-scheduling.md) accepted a load faster than the workers applied it to followers and views | See below | It leaves real time for 10 s once worker tasks have waited for over 60 ms in three samples |

**The gain of each of the first five was not isolated.** With the second and third, the peak after a load stayed at 11,600, because a replica was catching up; that led to the last two.

| After a load of 850,000 rows, in a closed loop | Runs | Worker queue in the load, p90 | Feeds in catch-up | Refused reads end after |
| --- | --- | --- | --- | --- |
| Real-time loops | 3 | 40 to 120 ms on the slowest node | Yes, in the two that counted them | 25 to over 60 s |
| Also no pause of catch-ups, and no inline apply behind overdue tasks | 1 | 35 to 123 ms | Yes | 25 s |
| That, without real time | 1 | Mostly 3 to 15 ms | None | No refusal |
| **Real time unless the workers have a backlog** | 1 | Mostly 4 to 30 ms | None | No refusal |

## What the slow writes wait for

At 12,000 to 13,000 writes/s, in quiet seconds, a leader's p99 was 7 to 10 ms until the commit and 3 to 6 until its apply. In each slow second, log syncs and row loads stalled together for 50 to 250 ms, so the shared disk was the cause.
Collections paused each node for 5 to 11 ms, 2.5 times a second, which alone puts a pause into over 1% of the writes.

## Failed attempts

- **Sending leaders to the workers while a task there was overdue,** so that the order of deadlines would slow a closed loop. The backlogged node was found slow and gave up its leadership, so nothing slowed down.
- **Waking another worker at once while the active ones were in tasks of over 0.4 ms,** such as cold pages. In alternating periods of 0.7 s, the workers' queue had a p99 of 8.6 against 10.4 ms, and a leader's apply 20.2 in both. It waits for its row's load.
- **Prefetching the rows of an expiry step** in groups of 32. Their lookups fell from 2.4 to 1.4% of a node, and the prefetch took 1.7.

## What remains

**The six nodes of the main job were not measured with these changes:** the one run on an idle machine is void, because its CPUs waited 2,547 s for the host. So the p99 there has no diagnosis.

One replica can still fall seconds behind in overload, because refusals follow the second highest lag. It then counts as slow, and its pages are cold elsewhere.
With 800,000 rows and uniform keys, on three nodes of `1g` that shared four cores, three and ten times the peak kept 95 and 92% of the peak before them, and 76 and 73% of the one after them. Collections paused a node for 5 to 22% of that time.
