# What runs on the loop, and what the slowest writes wait for

## Problem

[Inline apply](inline-apply.md) saved nothing by its budget, and 18% when the loop did everything, at a median write of 23 ms. No build held a write p99 of 20 ms at 60,000 writes/s.
The cost of the loop's own layers, the log and the hand-offs was to be halved.

## Method

As in [pacing by load](pacing-by-load.md#method): `projected` with constant rows, in memory, on the resident store, with a temporary switch that changed the variant every 3 s in random order, three or four times each.
Priorities and CPU affinities were changed from outside. CPU time is that of loops + workers + log writers, in µs a write on all nodes. A latency is the median of a variant's seconds, in ms, and the p99 has their range.
The machine was an otherwise idle one of 32 AMD EPYC vCPUs unless stated. No run had a final check.

## Placement on two CPUs

Six nodes on 12 cores at 60,000 writes/s, before the cheaper requests and memory layer of the same day. Collector pauses were then 6 to 23 ms.

| Shards | On the loop | CPU | Write p50; p99 | Lag p99 | Peak, writes/s |
| --- | --- | --- | --- | --- | --- |
| 1 | By the first budget, until the loop is 80% busy | 72 + 50 + 8 = 130 | 8.6; 31 (17-51) | 63 | 80,000 |
| 1 | Nothing | 66 + 60 + 8 = 133 | 6.1; 26 (17-40) | 49 | 79,500 |
| 1 | **Only the leaders** | 74 + 47 + 9 = 130 | **6.3; 19** (12-51) | 42 | 85,400 |
| 1 | The same, the loop alone on one CPU, and one worker | 80 + 47 + 9 = 136 | 5.7; 18 (8-36) | 44 | |
| 1 | Only the leaders, turns of 1 ms | 68 + 48 + 7 = 124 | 8.1; 21 (15-59) | 43 | |
| 1 | The same, 1.5 ms | 63 + 48 + 7 = 118 | 10.3; 30 (19-59) | 45 | |
| 1 | Only the leaders, and followers wait 6 ms | 77 + 51 + 8 = 135 | 6.8; 22 (14-38) | 31 | |
| 1 | The same, 30 ms | 74 + 49 + 8 = 129 | 7.2; 26 (17-41) | 59 | |
| 1 | Everything | 95 + 6 + 7 = 107 | 18.5; 52 (30-84) | 63 | |
| 2 | Everything, within 2 ms a turn | 79 + 49 + 8 = 137 | 7.0; 30 (13-42) | 56 | 81,400 |
| 2 | The same, each loop pinned to a CPU | 79 + 43 + 7 = 131 | 6.0; 19 (16-35) | 43 | |
| 2 | Only the leaders | 80 + 45 + 7 = 133 | 6.1; 18 (14-23) | 41 | 85,400 |

**The gain of "everything" is mostly batching, not the saved hand-offs.** That loop was saturated, and slept 125 times a second instead of 800. Turns of 1.5 ms alone save half as much.
On a busy machine with three nodes of two cores, eleven such variants of placement, priority and affinity took 127 to 145 µs, and only longer turns or a saturated loop went lower.

**Decision.** Leaders have 2 ms of a turn, which falls to 0 between a utilization of 75 and 95%. Followers, view writes and pages have 0.5 ms, which falls to 0 between 30 and 50%, unless [the turns are short](#moderate-loads). One shard stays the default: two gain nothing on two CPUs.

## What the slowest writes wait for

An hour later, with that placement and the cheaper layers. A hook logged each turn and sync of over 3 ms, with the thread's CPU time. Cells are the share of a node's time, and the events a second:

| Cause | 85,000 writes/s, over all variants below | 60,000 writes/s |
| --- | --- | --- |
| The loop is preempted or blocked, typically for 4 ms, which is the kernel's tick | **6.5%**; 12 | 0.39%; 1.0 |
| A sync takes over 3 ms, which includes the writer's wait for a CPU | 4.6%; 7.9 | 0.32%; 0.9 |
| A long turn of real work | 3.3%; 8 | 0.08%; 0.2 |
| Collector pauses, with a median of 7 to 8 ms and 9 to 16 MB copied | 0.9%; 0.9 | 0.40%; 0.5 |

At 60,000 writes/s the median write took 5.0 ms, and the p99 was 9 to 17 ms in 19 of 20 seconds and 24 in one. At 85,000, with about 110 µs a write on all threads:

| Variant | CPU | Write p50; p99 | Lag p99 | The loop's wait for a CPU, % |
| --- | --- | --- | --- | --- |
| Unchanged | 93 | 9.3; 32 (21-735) | 73 | 16 |
| Workers are woken at most every 3 ms | 93 | 10.1; 42 (19-54) | 65 | 14 |
| Workers at nice 11, and the others lower | 98 | 10.5; 29 (22-50) | 113 | 12 |
| One worker | 97 | 8.2; 24 (11-76) | 54 | 7 |
| **`SCHED_BATCH` for all but the loop, the log writer and the collector** | 95 | **7.4; 22** (21-34) | 52 | 10 |
| The same, with workers at nice 16 | 97 | 7.5; 23 (13-28) | 66 | 6 |
| The same, with one worker at nice 11, and slices of 3 ms for the loop | 97 | 7.6; 20 (17-28) | 75 | 5 |
| Turns of 0.5 ms, syncs every 1.5 | 98 | 7.6; 28 (17-283) | 58 | 15 |
| Two shards, everything on the loops | 97 | 8.2; 30 (19-78) | 67 | 10 |
| Two shards, only the leaders, nice 11 and `SCHED_BATCH` | 95 | 8.9; 23 (21-44) | 67 | 9 |

**Workers and background threads now use `SCHED_BATCH`,** which needs no privilege. Unlike in the trial, the compilers and the threads that wait for disk reads keep the default policy. That exact build was not measured on the idle machine,
nor beyond memory, where a worker that returns from a read can now wait for a flush's time slice. One worker is not kept, because it would halve the reads of a node whose loop is idle. **No variant was clearly under 20 ms at 85,000 writes/s.**

## Moderate loads

The same run. With eight CPUs, each of three nodes had three shards.

| Nodes, cores, writes/s | Variant | CPU | Write p50; p99 | Lag p99 |
| --- | --- | --- | --- | --- |
| 6, 12, 50,000 | The budget by utilization | 97 + 42 + 12 = 151 | 4.5; 13 | 14 |
| | The same, without any pacing | 168 | 3.4; 12 | 32 |
| | The same, turns of 0.15 ms and syncs every 0.5 | 166 | 3.6; 9 | 23 |
| | Everything on the loop | 129 | 5.4; 17 | 13 |
| 3, 24, 60,000 | The budget by utilization | 107 + 47 + 10 = 163 | 2.6; 8 | 6 |
| | Nothing on the loops | 176 | 2.6; 8 | 6 |
| | **Everything on the loops** | **124** | 2.8; 6 | 6 |

**A median of 3 ms and a lag p99 of 10 ms at 50,000 writes/s are missed,** even without pacing: the one loop is over 80% busy.
With eight CPUs the budget lost a quarter for nothing. Those loops were 71% busy without the inline work and 76% with it, because the turns of an unpaced loop shrink until they fill its time.
So a loop also has its whole budget while its mean turn takes under 0.25 ms, and none of that from 0.5 ms on.
That rule was not run with eight CPUs. On three nodes of two cores of a busy machine it took 228 against 237 µs at 8,000 writes/s, and 124 against 127 at 16,000, both within the noise.

## One CPU

Three nodes at 4,000 writes/s, on reserved cores of a busy machine, five windows each:

| Variant | CPU | Write p50; p99 | Lag p99 |
| --- | --- | --- | --- |
| **Everything on the loop** | 357 (289-420) | 6.6; 14 | 14 |
| Nothing on the loop | 407 (359-426) | 7.7; 18 | 15 |
| Followers wait 7.5 ms; 15 ms | 372; 383 | 6.4; 15 and 7.4; 17 | 22; 30 |
| Turns of 1.5 ms, syncs every 3 | 343 (321-393) | 9.1; 16 | 13 |
| Turns of 2 ms, syncs every 4, followers wait 7.5 | 314 (276-375) | 11.7; 23 | 27 |

**A wrong guess.** We expected waiting followers to save the cold code of apply and feeds in most turns. At this rate a range gets one entry in 16 ms, so its batches do not grow.

On the idle machine an hour later, three windows gave 362 (350-363) µs with everything on the loop, and **345** (345-354) with nothing, at a median of 5.4 against 6.9 ms. So inline work saves no CPU time that both runs show, and stays for its latency.
Turns of 1.3 ms with syncs every 3 gave 335 and 7.2 ms. **300 µs are missed.** One window at the peak took about 80 µs with all threads, at 36,400 writes/s, against a target of 65.

## The loop's own layers

At 60,000 writes/s on six nodes, `runtime`, `transport`, `raft`, `replication`, `storage.log`, `table.replica` and `table.drift` take 31.5 of 145 µs, with the kernel below them:

| Part | µs |
| --- | --- |
| Polls, sleeps and all socket reads, in the kernel | 4.1 |
| Socket writes to peers, in the kernel | 3.5 |
| The log writer, 4.6 of it in the kernel | 5.6 |
| Waking workers, and their sleep, in the kernel | 2.7 |
| Reading clocks | 1.4 |
| Netty's handling of sockets, and framing | 2.7 |
| Everything else, of which no method has over 0.55 | 11.5 |

**It was not halved.** Half of it is system calls of a turn or a sync, which only longer intervals reduce.

| Change | By itself |
| --- | --- |
| [Direct writes of the log](raft-log.md#direct-writes) | A third of a sync's CPU time, in a C loop |
| The cache of entries keeps their sizes in an array; a stream's window is a ring of numbers; no quorum is computed before an acknowledgement; the lag of followers is kept in fields | Those methods had 1.7 µs in a profile of three nodes before, and about 0.7 in one of six afterwards. Below the noise of any total |
| New lists for each turn, to avoid G1's fence after a store into an old object | Written, and dropped unmeasured: the same idea gained nothing in apply |
| Chains and commit indexes in one new message | Not built. Under load, a follower's batch has one chain report for about ten entries. Reports take under 1 µs without the deltas that they release, and separate commit indexes less, by estimate |

## Idle

An idle node of three takes 2.7% of a core without the compiler, 2.3 of it in the loop, which wakes 82 times a second (busy machine). Timers are 47% of the loop's time, received messages 17, polls 10, socket writes 9 and Raft's turns 6.
The timers belong to a dozen protocols, of which the metadata service, Raft, the replicas and the load reports take 6 to 9% each. **1% is missed.** It needs all of them to stop while idle, which would also slow the detection of a failure.
Aligning the nodes' timers would join their wake-ups, but also their election timeouts, so it was not tried.

A second profile, two minutes after a start, again showed no timer above 9% of the loop, and much of their code still interpreted. Nothing was changed.

## Collector pauses

At 50,000 writes/s on three nodes of two cores, a write allocates 39 KB, of which no site has over a tenth. A node collects every 1.3 s, for 5 to 12 ms, and copies 10 MB. It promotes 3 to 4 MB, by the allocation profile mostly large arrays of `KeyChangeLog` and the log's index.
Scanning 5,500 cards takes 2.5 ms, and copying 2.3. We expected one structure of many small objects, but the histogram has none. Pauses take 0.6% of the time, so they were left alone in favour of [the scheduling](real-time-scheduling.md).
