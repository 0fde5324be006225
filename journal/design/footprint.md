# Start time, idle cost and the memory limit

## Problem

A node should start in 2 s and idle at 200 MiB and 1% of a core, and `memory` should cover heap and native memory. It
started in about 2 s and idled at 1.5%. Under overload it reached 946 MiB with `768m`, although it trimmed the native heap
every 2 s.

All runs shared 22 of 32 CPUs with other work, at load averages from 45 to 105. So elapsed times are too high, and CPU
times vary by a third. Nodes had `-XX:ActiveProcessorCount=2` and their data in tmpfs. JDK 25, glibc 2.36.

## Native memory

```sh
bin/rangeview cluster start --directory D --nodes 3 --memory 768m
bin/rangeview bench --profile full --rows 20000 --constant-rows --rate max,300% --in-flight 1024,30000 \
  --seconds 25,40 --warm-up-seconds 20 --no-final-check
```

The peak is the highest `VmHWM` of the three nodes. Faults and system time are summed over them from second 45 on. These
runs are shorter than the one that reached 946 MiB, and already had the write buffers on the heap, so they do not compare
with it.

| Option | Peak, MiB | Page faults per write | System µs per write |
| --- | --- | --- | --- |
| Trim every 2 s | 712, 706, 697 | 1.52, 2.00, 1.83 | 59, 55, 59 |
| glibc's defaults | **777** | 0.31 | 46 |
| Two arenas, `mmap_threshold` 32 MiB, `trim_threshold` 64 MiB | 705 | 0.17 | 50 |
| One arena, the same thresholds (kept) | 661, 640, 656 | 0.08, 0.20, 0.45 | 52, 45, 53 |

The first and last rows ran side by side. User time was 475 to 645 µs in both, too noisy to show contention for the one
arena's lock. As a precaution a node gets one arena for each 2 GiB, up to four; no such node was measured. The tunables are
set in the environment, because glibc reads them before the JVM creates its first threads.

The write buffers had moved to the heap while their budget stayed native, and a `384m` node ran out of heap during the
load. The heap now gets a quarter of the stores' share. With that:

| `memory` | Overload | Peak, MiB | Page faults per write |
| --- | --- | --- | --- |
| `768m`, 30,000 rows | 300 s | 703 | 0.01 |
| `512m` | 90 s | 478 | 0.01 |
| `384m`, two runs | 25 s | 381 and **387**; in the first, **one node ran out of heap** | 0.1 |

That heap dump had no single cause. Of 123 MiB, write buffers held 44, view deltas and catch-up chunks 28, and message
buffers 17. So `384m` does not survive overload with large rows. No script or test needs a node that small, so
the minimum is `512m`; accounting for each of these owners would have been more code for a size that nobody uses.

## A stalled log

A node with `1g` exited while 2,000,000 rows were loaded into six nodes, and its log was lost. The same load, repeated, ended no
node, but each had 2 to 9 full collections of about 120 ms. Pausing a node or taking its CPU ended none either. Delaying the log's
`fdatasync` by 1, 2, 4 and 8 s (`strace -e inject`) on one of three nodes did, in two of two runs at `768m`. The first heap dump held log entries in the
groups' caches (38 MiB), the unsynced frame (32) and the reads for apply (14). Each had a limit for each group and none for the node,
and a leader went on proposing while its followers committed without it. That the first exit had this cause is an inference.

`EntryBudget` now bounds them. While the log is full, a follower drops entries and withholds the rejection that would make the
leader send them again, and a leader refuses writes. One run each, of a load with those four delays. The runs had limits of 1 and
1.5 times the queue size; we then lowered them to 0.5 and 1, because the frame is one array, which needs contiguous regions.

| | `memory` | Out of heap | Full collections | Largest heap after one, MiB |
| --- | --- | --- | --- | --- |
| Before | `768m` | **Yes** | 86 | 326 of 360 |
| With the budget, and [smaller recent deltas](garbage-collection.md) | `768m` | No | 36 | 243 |
| Before | `1g` | No | 20 | 338 of 504 |
| With both | `1g` | No | 17 | 312 |
| And `G1ReservePercent=25` | `1g` | No | 6 | 305 |
| And the lower limits | `512m`; `768m`; `1g` | No | 24; 11; 2 | 150 of 216; 237; 289 |

The first version made a follower with a slow disk catch up ten times more slowly, which `ViewMaintenanceFaultsTest` found. We blamed
its wait for a heartbeat, and it now asks for dropped entries as soon as the log has space. That was not enough: each group also read only
an equal share of the budget for an apply task. It now gets a whole read while any of the budget is free.

## Start

One node of three is restarted, with a table and two views. The time runs from the JVM's launch until the CQL port accepts.
The options alternate.

| Option | Load average | Elapsed, s | CPU, s | Resident, MiB |
| --- | --- | --- | --- | --- |
| No archive | 56 | 1.53 to 3.39 | 3.3 to 3.9 | 135 to 146 |
| AOT cache: 47 MB, 6.6 s to write | 56 | 0.80 to 1.50 | 1.9 to 2.3 | 137 to 139 |
| Dynamic CDS archive: 26 MB, 1.9 s to write | 56 | 0.98 to 1.42 | 2.1 to 2.4 | 127 to 129 |
| No archive, a later build | 68 | 2.88 to 4.45 | 3.8 to 4.7 | 153 to 160 |
| `archive-classes` (kept): CDS, trained with TLS, 41 MB | 68 | 2.02 to 2.89 | 2.4 to 3.0 | 148 to 155 |
| No archive | 77 | 5.4 to 8.2 | 3.8 to 4.8 | 142 to 153 |
| `archive-classes` | 77 | 4.4 to 10.6 | 2.4 to 3.1 | 146 to 149 |

The AOT cache is hardly faster than CDS, and takes more memory and three times as long to write. Either needs a training
run on the user's own JDK, so Maven cannot ship one. `-XX:+AutoCreateSharedArchive` needs no command, but writes the archive
only at a clean exit: it would slow that shutdown, and not help a node that has only ever crashed.

## Idle

Three nodes with `1g`, a table and two views. CPU is the sum of `/proc/PID/task/*/schedstat` over 20 to 60 s.

| Build | Idle for | CPU of a core | Resident, MiB |
| --- | --- | --- | --- |
| Before metrics | 11 min | 1.84, 1.54, 1.57% | **265**, 205, 187 |
| With metrics, one arena and the archive, side by side | 11 min | 1.86, 1.56, 1.51% | **253**, 189, 198 |
| Also a collection once a minute (kept) | 9 min | 1.88, 1.68, 1.59% | 195, 197, 199 |
| The same run | 13 min | 1.71, 1.57, 1.52% | 197, 197, 200 |

The earlier 161 to 180 MiB did not last. An idle node allocates slowly through a young generation that G1 has sized for
load, and the metadata leader had touched 115 MiB of heap against another node's 40. `G1PeriodicGCInterval` holds all three
near 42 MiB, for about 0.04% of a core. The total has no margin, and still rose by up to 2 MiB in the last four minutes.

**The 1% is missed.** The shard thread takes 1.2% in about 70 wake-ups a second, and the stores' 200 ms tick 0.15%. Its
profile, taken while one peer was restarting, is flat: the largest repeating task has 5% of the thread. We had hoped for one expensive timer. What remains is
to stop the Raft ticks and heartbeats of quiet ranges, which changes failure detection and was not tried.

Two later attempts, on three nodes 30 to 70 s after a load, whose compilers were still active:

| Change | Shard thread | Its wake-ups a second | Store tick |
| --- | --- | --- | --- |
| None, on nodes that had run for longer | 1.01 to 1.24% | 62 to 65 | 0.14 to 0.15% |
| Store statistics every 2 s unless a flush ends or a backlog exists (kept) | 1.29 to 1.59% | 61 to 64 | 0.10 to 0.12% |
| Also heartbeats every 450 ms instead of 150 | 1.33 to 1.69% | 41 to 43 | 0.12 to 0.14% |

A third fewer wake-ups gained nothing measurable, and one lost heartbeat would then start an election. Of the rest, 20 are
the Raft tick, in which election timeouts are counted, and most others serve the freshness proofs, which an idle view needs
too. So no simple change reaches 1%. Timers aligned across nodes might share warm caches, but would make split votes likelier.

In a later check, under overload with few rows of 6.4 KB in two views, resident memory peaked at 478 MiB with `512m`, 703 MiB with `768m` and 801 MiB with `1g`.
