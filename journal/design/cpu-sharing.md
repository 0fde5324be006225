# How a node's threads share two CPUs

## Problem

In memory, six nodes on 12 cores held the service limits at 25,000 to 40,000 writes/s, half of their peak. The targets were 72,000, 10 KB of allocation for each write, a view lag p99 of 10 ms,
and half the CPU time at 2,500 writes/s a node. **All are missed.**

## Method

*Six nodes* had two cores and `4g` each on an otherwise idle AMD EPYC virtual machine with Linux 7.3, and 150,000 or 300,000 `projected` rows. After only 30 s of warm-up, the variant changed every 3 s in random order, twice each.
A figure is the median of a variant's four counted seconds in one cluster. **Flushes fall unevenly on so few seconds**, so only a difference that every cluster shows means anything. There was no violation, and no final check.

*Three nodes* shared five cores of a busy machine, on tmpfs, at 15,000 or 18,000 writes/s. Each node ran another variant at the same time, once. Nodes with equal code differed by up to 3%.
CPU time is in µs for each write, scaled to the whole cluster.

## What decides the p99

At 72,000 writes/s the budget is 167 µs, and the nodes use 136 to 162. Three bursts then find no idle CPU:

| Burst | Size |
| --- | --- |
| Flushes and compactions | 2 to 31 µs, depending on the second. At 64,000 writes/s, the samples with at most 9 had a write p99 of 16 to 28 ms, and those with 19 or more had 35 to 122 |
| Collector pauses | A median of 7 to 8 ms, every 1.4 to 1.8 s on each node |
| Slow syncs | 1 to 2% take over 4 ms, and 0.2% over 8 |

The compiler also still took 11 to 57 µs at the peak after 30 s, so short runs understate the peak.

## The first changes

| Change | By itself |
| --- | --- |
| A busy loop gets a CPU: the last worker starts only when a task misses its deadline, or the others block | At 72,000 writes/s, with turns of 1 ms, the workers' wait for a CPU fell from 75, 70, 69 and 67 µs to 35, 53, 14 and 19. On three nodes their CPU time fell by 6%. **The p99 did not change beyond the noise** |
| Time slices of 0.1 ms, and 0.2 for foreground workers, instead of the kernel's 2.8 | Write p99 at 64,000 writes/s: 29, 22, 20 and 17 ms, against 69, 41, 38 and 16. The log writer's wait for a CPU fell by two fifths in all four. That variant also had the compiler at nice 8, which is not kept because a starting node needs it |
| Adjacent cells are copied at once, one-byte varints and a chain's first match skip their loops, and the stall state is cached | Together with the first change, 9% of the workers' time on three nodes. So about 3%, which is within the noise |

Short slices for only the loop, the log writer and the workers had gained nothing, [as before](thread-priorities.md). Linux before 6.12 ignores them all.

**Together, they showed no gain for clients.** `scripts/benchmark` ran alternately before and after them, with 100,000 rows, 30 s of warm-up, 6 s at the peak and 20 s at 50,000 writes/s. All final checks were exact.

| | Before | After |
| --- | --- | --- |
| Peak, writes/s | 57,764; 55,465; 71,576 | 38,519; 67,769; 55,905 |
| At 50,000: write p99, ms | 25.7; 30.3; 21.5 | 32.7; 27.2; 35.5 |
| Write p50 | 6.7; 5.8; 5.8 | 5.7; 5.6; 5.5 |
| View lag p99 | 68; 98; 54 | 120; 78; 108 |
| µs a write | 185; 177; 177 | 182; 177; 178 |
| The run's wait for the host's CPUs, s | 28; 8; 5 | 37; 12; 18 |

The tail was worse in two pairs, but the host also took more time from the later build in all three. At 2,500 writes/s on each of three nodes, consecutive runs took 390 and 433 µs against 351 and 373 for an earlier build.
Side by side in one cluster, the figures were 372 and 364 against 390 and 360 without the first two changes, and the loop, the workers and the log writer waited 16%, 21 to 29% and about 50% less for a CPU.

## Decision

**The short slices stay, and the busy loop's CPU (84d88c39) is removed.** Six nodes ran with both and with neither, in three alternating runs with 200,000 rows and `--serial-reads`.
By estimate a loop counts as busy only from about 30,000 writes/s, so the lower rate shows the slices by themselves.

| | Neither | Both |
| --- | --- | --- |
| 25,000 writes/s for 12 s: write p99, ms | 11.4; 10.4; 10.6 | 9.7; 10.0; 10.0 |
| View lag p99 | 12.2; 11.2; 10.9 | 10.2; 10.3; 10.8 |
| µs a write | 276; 263; 265 | 268; 273; 281 |
| 40,000 writes/s for 25 s: write p99 | 32.2; 35.1; 19.3 | 22.6; 24.5; 23.3 |
| View lag p99 | 84; 38; 32 | 50; 42; 59 |
| `SERIAL` read p99 | 415; 80; 79 | 137; 113; 130 |
| The run's wait for the host's CPUs, s | 104; 9; 4 | 7; 2; 106 |

In the four undisturbed runs, the reservation raised the view lag by a third and the `SERIAL` latency by half, and brought no run within the limits. That fits its mechanism: followers and view writes got
the second CPU only after their deadline of 60 ms. The removal was not measured by itself.

Short slices for the JVM's own threads were also tried, so that the compiler would delay no worker and no pause. On three nodes the median pause was 10.5, 10.2 and 9.2 ms against 10.9, 9.1 and 7.7.
The write p99 fell from 32.6, 17.8 and 28.8 ms to 29.1, 16.3 and 15.0, but [a cluster beside it](compiler-inlining.md#result) gained as much without them. They are not kept.

## Not kept

| Attempt | Result |
| --- | --- |
| All apply, view writes and reads on the loop | 186 against 232 µs on three nodes at 5,000 writes/s each. But one loop limits the peak to 52,000 writes/s |
| The same with two loops, one for each core | 116 to 139 µs against 120 to 135 for the loop and its workers. Write p99 was 26 to 86 ms at 60,000 writes/s, and 98 to 312 at 72,000 |
| Only the leaders' apply on the loop | Loop and workers 112 to 117 µs against 113 to 121. Write p99 38, 24, 20 and 29 ms against 30, 57, 21 and 22 |
| Turns of 1 ms | The loop took 45 to 47 µs instead of 49 to 54. A write passes seven turns, which by estimate adds 3 ms to every write |
| Turns of 0.75 ms, with a sync in every second one | No consistent change of the p99 |
| A deadline for each follower, instead of one for all, to spread their burst | The workers took 2 to 9 µs more, together with the next change. No consistent change of the p99 |
| 32 searches of the write buffer's tree in lockstep, so that their cache misses overlap | Workers 85.5 against 86.1 µs. The extra passes cost what the overlap saved |
| A hash table from a key to its leaf | 81.5 against 82.2, although the hot set was small |
| Flushes and the compiler under `SCHED_IDLE` | Write p99 at 60,000 writes/s: 14, 10, 9 and 12 ms against 27, 13, 18 and 14. But beside another busy process, a starved Java thread would delay every safepoint |
| The loop and the log writer under `SCHED_FIFO`, as a bound | 70, 13, 9 and 16 in the same clusters. The workers wait instead |
| 32 ranges instead of 128; leader routing | 139 and 143 µs against 144 and 171 in two other clusters |
| Allocation prefetch 512 bytes ahead | 1 to 3% |
| `ParallelGC`; more or less inlining; no loop unrolling or AVX-512 | Within 2% |
| A young generation of 12 MiB, as a bound on what less allocation would gain in cache misses | Loop and workers 5% less |

The prototypes that ran work on the loop ignored that it can block.

**A wrong guess.** One loop that did everything served 72,000 writes/s with 82 µs, at a p99 of 200 ms, so we expected two loops to halve the cost. They saved nothing. The single loop had large batches and an idle
neighbour; if the two virtual CPUs are threads of one core, that would explain much of it. The machine does not show its topology.

## The remaining budget

Six nodes at 72,000 writes/s, by thread. The stages divide each thread's time as in profiles of three nodes, which send fewer messages.

| Thread | µs | Stages |
| --- | --- | --- |
| Event loop | 52 | Sockets, polls, timers and wake-ups 17; chain reports and feeds 12; Raft 8; coordinator 7; CQL 4; the rest 4 |
| Workers | 67 | Rows and view derivation 14; pages 13; view buffer inserts 11; row reads 9; write order and sessions 6; decoding and change log 5; base buffer inserts 4; the rest 5 |
| Log writer | 7 | |
| Flushes and compactions | 14 | Probably more in a long run |
| Collector and compiler | 7 | |
| Total | 147 | 72,000 writes/s within the limits needs about 120 |

Allocation is about 40 KB. No site has over a tenth of it, and no method over 4% of the CPU time. The largest gain that is measured and not built is the first under "Not kept", for nodes below
5,000 writes/s. It needs reads and applies that give up instead of blocking.
