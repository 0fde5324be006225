# Pacing turns and syncs by the load

## Problem

Release 0.5.0 paced by the message rate and the cluster's size: turns of 0.5 ms (1 ms from nine nodes on) and a sync every 2 ms, however idle the CPUs were.
Twelve nodes that were a quarter busy had a median write of 6.8 ms. The targets pull in both directions: a median of 3 ms at half of the peak on six nodes of two cores, and 300 µs a write at 4,000 writes/s on three nodes of one.

## Method

One idle virtual machine of 32 AMD EPYC cores, `projected` with constant rows, in memory, without TLS. A temporary switch changed the variant every 2.7 s in the running nodes, in random order, three times each, after 50 to 60 s of warm-up.
CPU time is that of the loops, the foreground workers and the log writers, in µs a write on all nodes: the median, and the range of the windows. Latencies are the median of the windows' seconds. No run had an error or a violation; none had a final check.

*Inline* ran apply and view writes on the loop without any check, as a bound ([inline apply](inline-apply.md)). On one core it also ran the pages.

## Fixed intervals

| Nodes, cores, writes/s | Turn; sync interval, ms | Placement | CPU µs | Write p50; p99, ms |
| --- | --- | --- | --- | --- |
| 6, 12, 60,000 | The rule of 0.5.0 | Workers | 146 (141-146) | 6.3; 17 |
| | 0.25; 0.75 | Workers | 160 (152-162) | 5.7; 28 |
| | 0.5; 1.5 | Workers | 143 (141-148) | 6.7; 35 |
| | 1; 2 | Workers | **131** (128-131) | 8.8; 22 |
| 6, 12, 20,000 | The rule of 0.5.0 | Workers | 283 (278-284) | 4.8; 7 |
| | 0.25; 0.75 | Workers | 354 (347-366) | 3.0; 6 |
| | None | Inline | 343 (334-354) | 2.5; 5 |
| | 0.25; 0.75 | Inline | 319 (319-321) | 2.8; 6 |
| | 0.5; 1.5 | Inline | 280 (274-283) | 4.2; 7 |
| 3, 3, 4,000 | The rule of 0.5.0 | Workers | 497 (448-504) | 3.1; 5 |
| | None | Inline | 590 (578-626) | 1.8; 7 |
| | 0.25; 0.75 | Inline | 505 (498-536) | 2.6; 6 |
| | 0.5; 1.5 | Inline | 418 (411-469) | 3.6; 8 |
| | 1; 2 | Inline | **354** (346-368) | 5.5; 10 |
| 3, 3, 1,000 | The rule of 0.5.0 | Workers | 1,420 (1,321-1,437) | 1.1; 3 |
| | None | Inline | 1,125 (1,031-1,173) | 1.0; 2 |
| | 0.5; 1.5 | Inline | 902 (863-909) | 3.0; 5 |
| 12, 24, 10,000 | The rule of 0.5.0 | Workers | 621 (569-640) | 6.8; 10 |
| | None | Inline | 1,013 (994-1,054) | 2.0; 8 |
| | 0.25; 0.75 | Inline | 866 (857-872) | 2.9; 9 |
| | 0.5; 1.5 | Inline | 674 (646-707) | 4.1; 6 |
| | 1; 2 | Inline | 575 (539-615) | 5.9; 9 |

Twelve nodes at 60,000 writes/s are omitted: the host took a fifth of the machine's CPU time, and the client fell behind. 60 nodes were not measured, because their compilers alone would fill this machine for minutes.

A turn costs 70 to 100 µs and a sync about 100, by the slopes. A write waits for about six turns and one sync, so equal latency buys most with a sync every third turn.
Near saturation, short turns gain little latency, because a turn's own work takes as long.

## Decision

- No pacing while the node's CPUs, kernel and other processes included, are less than a third busy. The interval then grows with the square of the excess, to 1 ms at 90%, or at 45% on a node of one CPU. Two CPUs first reached it at 73%, which gave the median of 8.8 ms above.
- A loop that is over half busy gets up to 0.3 ms even beside idle CPUs. Unpaced, it was 93% busy at 20,000 writes/s, which leaves it no time to apply entries and looks like overload.
- The message rate still limits the interval, so a few clients never wait.
- The time between syncs is three turns, from 0.5 to 2 ms.
- The cluster's size no longer counts.

**This is a trade-off.** A node with idle CPUs now spends them on latency, so its CPU time for a write is higher than in 0.5.0. A node of one CPU does the opposite: it is fully paced from 45% on, which no rule of the busy share alone allows together with a short median on two CPUs.
A client with a fixed, small number of writes in flight therefore gets fewer writes a second from nodes of one CPU: 3,400 with 16 in flight, against 4,900 with fixed turns of 0.25 ms, which are about those of 0.5.0 at that rate (three windows each, on a busy machine).

## Result

The same method, later, with the resident store and inline apply. The six nodes ran on a slower host, which took 66 s from their CPUs, so compare only within a group.

| Nodes, cores, writes/s | Pacing | CPU µs | Write p50; p99, ms | View lag p99 |
| --- | --- | --- | --- | --- |
| 6, 12, 1,024 in flight | By load: 78,000 writes/s | 113 | 11.4; 38 | 67 |
| | 0.5; 1.5 ms: 86,000 | 114 | 10.2; 37 | 70 |
| 6, 12, 60,000 | By load | 146 (140-149) | 12.1; 32 | 67 |
| | 1; 2 ms | 143 (135-144) | 12.0; 44 | 80 |
| 6, 12, 50,000 | By load | 157 (156-160) | 7.1; 23 | 52 |
| | 0.15; 0.5 ms | 186 (185-187) | 5.6; 18 | 49 |
| | 0.25; 0.75 ms, and followers never wait | 181 (177-185) | 4.7; 25 | 33 |
| 3, 3, 4,000 | By load | 345 (336-356) | 5.4; 9 | 6 |
| 12, 12, 10,000 | By load | 532 (513-547) | 6.0; 9 | 6 |
| | 0.5; 1.5 ms | 634 (628-653) | 4.2; 7 | 5 |

The two peaks differ in their background work too, 12 against 4 µs, so the longer turn's part in the lower one is not known.
A log writer that waits out its interval before it sleeps took 42 µs instead of 48 at 4,000 writes/s.

**Both targets are missed.** At 4,000 writes/s a write takes about 360 µs with all threads, against 424 to 498 for 0.5.0 on another day. At 50,000 the nodes are over two thirds busy, and no pacing gave a median under 4.7 ms.
Pacing cannot close either gap: a write's own work must shrink. On one core, applying takes 31% of the loop, the handlers of peers' messages 12%, socket calls 14%, and Raft's turn 8%.

## Longer turns where CPU time is scarcest

Three nodes of one core at 4,000 writes/s, on reserved cores of a busy machine, with nine windows of 3 s for each variant. All other threads took about 10 µs.

| Turn; sync interval, ms | Loops + workers + log, µs | Write p50; p99 | Lag p99 |
| --- | --- | --- | --- |
| 1; 2 | 304 | 5.7; 10 | 7 |
| About 1.15; 2.5 | 289 | 6.6; 13 | 8 |
| The same, and followers wait 8 ms; 20 ms | 283; 276 | 6.2; 11 and 6.5; 11 | 14; 27 |
| The same, with nothing on the loop | 291 | 8.2; 14 | 9 |
| 1.3; 3.9 | 263 | 7.2; 12 | 8 |

At [100,000 writes/s on six nodes](real-time-scheduling.md#options), turns of 1.3 ms saved 8% too. So the interval now reaches 1.3 ms when no CPU is idle, and on a single CPU from a busy share of 36%. Syncs are up to 3 ms apart.
**The thresholds of a single CPU were chosen for the target of 300 µs,** and cost about 1.3 ms of the median. No work was removed.
**300 µs are not confirmed.** The final build took 336 µs with all threads in one run beside release 0.5.0, which took 510, at medians of 9.4 and 5.0 ms. The machine was busy, and the idle one did not run it.

The rounds of deferred messages in a large cluster follow the pacing too: a shard makes 1,000 such socket writes a second, and 430 when fully paced. On 60 machines those rounds took 3.9% of the loops' time at the senders. The gain, and the added view lag, were not measured.
A condition used to wait for such a round, because its followers lacked the commit index. That now travels with the chain check: the slowest of 400 conditions on 24 otherwise idle simulated nodes takes 3.4 ms instead of 6.6.

## Not kept

| Attempt | Result |
| --- | --- |
| Deferring commit indexes, chains and frames in a small cluster too | 311 against 319 µs, 409 against 418, 925 against 902, 666 against 674. Within the windows' range |
| A sync every 3 ms, with that deferral | 348 against 354 µs, for 0.6 ms more |
| Followers apply every 5 ms instead of every 30 under pressure | 143 against 139 µs at 60,000 writes/s, and no shorter lag |
| Direct writes of the log | 123 to 177 µs of CPU time a sync against 131 to 221, on a busy disk; [as before](raft-log.md) |
| One message with the chains of all ranges | Not built. Framing all messages takes 1.4% of the foreground time; the cost of a report is the cache misses in its range's objects |

**A wrong guess.** Loop time against wake-ups suggested that turns are the whole difference between rates. At equal turns a second, a write still cost twice as much at 20,000 writes/s as at 60,000. Followers batch only under pressure, and a range's objects are colder between rarer writes.

## Idle

An idle node with 64 replicas wakes 70 times a second, and its loop takes 1.9% of a core. Timers are 39% of that, received messages 17%, polls 12%, socket writes 11% and Raft's turns 11%. No timer has over 9%.
**1% for the whole node is missed,** and was not attempted: it needs groups that stop their ticks and heartbeats while idle.
