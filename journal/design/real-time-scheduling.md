# Real-time scheduling of the loops and the log writer

## Problem

Six nodes on 12 cores sustained 90,000 and 100,000 writes/s in memory with 85% of their CPU time, but at a write p99 of 28 to 36 ms. The limit is 20.
[Earlier work](threads-of-a-node.md#what-the-slowest-writes-wait-for) had shown that the loop loses its CPU for a tick of the kernel, 4 ms, about twelve times a second.

## Method

One idle virtual machine of 32 AMD EPYC vCPUs with Linux 7.3, 300,000 `projected` rows, and 42 s of warm-up. Policies and pacing were switched in the running nodes every 4.5 s, in random order, three times each.
Latencies are the median of a variant's seconds in ms, with the quartiles of the p99. CPU time is that of loops + workers + log writers, in µs a write; all other threads took 9 to 23.
*Preempted* is the share of a loop's time in turns of over 3 ms that were mostly not CPU time, and *slow syncs* that of syncs over 3 ms. No read was wrong, and there was no final check.

## Options

At 90,000 writes/s. The first 18 s had a backlog of up to 3 s from the warm-up, which spoils the upper quartile of the rows with \*.

| Variant | Write p50; p99 | Preempted | Slow syncs |
| --- | --- | --- | --- |
| Unchanged\* | 10.2; 36 (from 27) | 13.4% | 2.5% |
| The same, with all followers released at once\* | 10.2; 34 (23-96) | 8.8% | 2.0% |
| Workers at nice 12, compilers at 15, the rest at 19 | 7.3; 20 (18-21) | 1.7% | 2.2% |
| Loop, log writer and collector at nice -12\* | 7.8; 18 (from 15) | 3.4% | 1.7% |
| The same, with one worker | 8.0; 16 (14-22) | 0.6% | 0.8% |
| All other threads under `SCHED_IDLE` | 8.8; 21 (18-23) | 1.2% | 6.5% |

At 100,000 writes/s, with leaders always on the loop. *Raised* is nice -12 for loop, log writer and collector, with flushes and compactions under `SCHED_IDLE`.

| Variant | CPU | Write p50; p99 | Read; lag p99 | Preempted | Slow syncs |
| --- | --- | --- | --- | --- | --- |
| Only nice -12 | 85 | 10.6; 25 (22-27) | 19; 70 | 2.5% | 4.2% |
| Nice -8, and -20 for the log writer | 85 | 9.1; 26 (21-32) | 28; 97 | 3.1% | 3.6% |
| Raised | 87 | 9.3; 20 (18-22) | 10; 48 | 1.1% | 2.2% |
| Raised, one worker | 88 | 8.4; 18 (15-19) | 9; 43 | 0.7% | 1.2% |
| Raised, the loop pinned to a CPU | 86 | 9.0; 21 (17-25) | 17; 65 | 2.3% | 1.2% |
| Raised, followers wait 60 ms | 84 | 9.0; 20 (18-23) | 10; 75 | 1.4% | 2.6% |
| Raised, turns of 0.3 ms, syncs every 1 | 98 | 6.5; 20 (19-21) | 12; 56 | 1.0% | 3.7% |
| Raised, 0.6 and 1.5 | 91 | 8.0; 19 (17-22) | 10; 49 | 1.3% | 3.6% |
| Raised, 0.6 and 2.5 | 89 | 7.7; 17 (15-20) | 9; 46 | 0.7% | 1.4% |
| Raised, 1.3 and 2.6 | 80 | 10.6; 21 (20-25) | 10; 44 | 1.1% | 1.3% |
| **`SCHED_FIFO` for loop, log writer and collector** | 90 | **7.0; 14** (13-16) | 19; 75 | 0.1% | 0.5% |
| Two shards on the one loop, unchanged | 87 | 10.1; 28 (23-45) | 16; 56 | 5.8% | 5.6% |
| The same, raised | 88 | 9.3; 18 (15-21) | 8; 48 | 1.0% | 1.7% |
| The same, with everything on the loop | 67 | 35; 73 (61-82) | 45; 108 | 0.6% | 4.2% |

**No nice value ends the preemptions.** Our explanation is that the kernel runs any thread that is behind its share, however small that is, and checks again only at the tick.
**A wrong guess:** we had blamed the shared disk for the slow syncs. Three quarters of them were the writer's waits for a CPU.

## Decision

A loop uses `SCHED_FIFO` with priority 1, and the log writer with priority 2. A real-time thread can starve everything else, so `LoadEstimator` allows that only while all of these hold:

- The node has at least two CPUs for each loop, and no CPU quota, which real-time threads would evade.
- Other processes and the kernel have at most 20% of those CPUs (30% to continue). So nodes that share CPUs never use it.
- The CPUs are at least 40% busy (30% to continue).
- For a loop: it is under 95% busy. Above that, the kernel may suspend it for 50 ms a second.

Threads that a loop starts get the default policy. The collector keeps it too, because its pauses were no shorter. Without `CAP_SYS_NICE` or `LimitRTPRIO=2`, which the systemd unit sets, nothing changes.

| Not kept | Why |
| --- | --- |
| Flushes under `SCHED_IDLE` | They are Java threads, and a starved one delays every safepoint |
| Workers at nice 12 without privileges | It cannot be undone, and they would starve beside any other process |

## Result with a million rows

**100,000 writes/s within the limits are missed.** The build with this policy ran once on an idle machine with 1,000,000 rows: a load of 72 s, 45 s in a closed loop, 25 s at 80,000 writes/s, and then 195 s at 100,000.
From 15 s into the 80,000, a switch kept the loops in real time whatever the workers' backlog. No read was wrong, and there was no final check.

| Period | Writes/s | Write p99, ms | Failed requests |
| --- | --- | --- | --- |
| The closed loop | 57,734 | 81 | 0 |
| 80,000 offered | 73,927 | 1,655 | 25,399 |
| 100,000 offered, minutes 1; 2; 3 | 91,131; 99,097; 100,641 | 3,303; 404; 898 | 560,249; 14,044; 3,954 |
| The median second of the last 40 s | 100,000 | 24 | |

The loops were preempted for 1.7% of the first 143 s, and for 0.2% of the last 40. What stood in the way:

- **The disk.** Syncs of over 3 ms took 15 to 30% of a log writer's time, against 0.5% with 300,000 rows. Six nodes share that disk, and had just loaded 20 GB. We did not measure which writes filled it.
- **Background work** took 16 to 25 µs a write, against 13.
- **A backlog feeds itself.** With seconds of requests queued, collections came 2.8 times a second instead of 0.8, and took 12 ms instead of 7.

A worker's task waited for over 60 ms in up to 38 consecutive samples at 100,000 writes/s, and in at most 6 during the load. So the rule that ends real time after three such samples would also apply at that rate, and no threshold of the wait separates the two.

In the last 40 s, one worker gave a p99 of 22 ms with a read p99 of 47 instead of 22. Leaders that always stay on the loop gave 18, but their windows had few slow syncs (1.9 against 30%), so that shows nothing.

At 50,000 writes/s afterwards, **a median of 3 ms and a lag p99 of 10 are missed too:**

| Variant | CPU | Write p50; p99 | Lag p99 |
| --- | --- | --- | --- |
| Unchanged | 140 | 4.7; 9 | 28 |
| Followers wait 5 ms | 144 | 4.8; 11 | 22 |
| Turns of 0.15 ms, syncs every 0.5, and followers never wait | 160 | 3.8; 26 | 39 |
| No pacing | 152 | 3.8; 54 | 84 |

The last two fill the loop, which probably ends its real time. Two loops on two CPUs were not run.

## Other changes

| Change | By itself |
| --- | --- |
| Followers are released in steps of 4 ms, instead of all every 30 | The first two rows above: no gain that the backlog does not hide |
| A thread's nice value no longer adds to that of the thread that started it | A thread for disk reads could run at 8 or 16 instead of 4. Not measured |
| The loop's own tasks use no concurrent queue | About 0.5 µs by the profile. Not measured |
