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

- No pacing while the node's CPUs, kernel and other processes included, are less than a third busy. The interval then grows with the square of the excess, to 1 ms when 0.55 CPUs are idle, or 15% of many.
- A loop that is over half busy gets up to 0.3 ms even beside idle CPUs. Unpaced, it was 93% busy at 20,000 writes/s, which leaves it no time to apply entries and looks like overload.
- The message rate still limits the interval, so a few clients never wait.
- The time between syncs is three turns, from 0.5 to 2 ms.
- The cluster's size no longer counts.

**This is a trade-off.** A node with idle CPUs now spends them on latency, so its CPU time for a write is higher than in 0.5.0. A node of one CPU does the opposite: it is fully paced from 45% on, which no rule of the busy share alone allows together with a short median on two CPUs.
A client with a fixed, small number of writes in flight therefore gets fewer writes a second from nodes of one CPU (not measured).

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
