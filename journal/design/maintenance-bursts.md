# What a build, a restore and a repair cost a large cluster

## Problem

At 300 nodes, writes failed in the first 20 s of a restore and of a build, and near the end of a repair. At 60 none did. The
census measured only steady state, and only the mean node. It now runs the three events, and also reports the busiest node:
`scripts/simulate census 90 2048 2 build restore repair`.

The costs in the first table were found in the simulation, and their share in those failures is unknown. The later sections are from real machines.

## Causes and changes

| Cost | Change | By itself |
| --- | --- | --- |
| Every node is a learner of the metadata group, and reports its progress. Each report cost the leader an append, an acknowledgement and a commit for every node. At 300 nodes and 50 reports a second, that is 45,000 messages a second on one event loop, by calculation | The leader proposes in rounds, 1 ms apart for each member. A lone command does not wait | Raft messages for each member when all report: 31 to 5 at 12 nodes, and 95 to 5 at 36 |
| A peer copy sent four rounds of urgent probes, and each took a read index of every range in the cluster | With more than 12 sources, those probes wait for the periodic rounds | Raft messages above idle while one of 42 nodes is removed: 9,058 to 725, together with the row above |
| After any change of a feed, the next proof made the gate read all R feeds again, and a node gets 2N/3 proofs a second | `GateSummary` reads only the changed feeds | It was 12% of all CPU time in a restore at 90 nodes |
| Every node read all feeds after each metadata change, and a move's target every 50 ms, to find the ranges that await a copy | `ViewFeeds` keeps the candidates | It was 7% |
| A 1 MiB chunk of a build went to N/3 nodes: a few rows each, a store write and an immediate acknowledgement | Chunks grow with the destinations, up to 8 MiB, and their acknowledgements are deferrable | An eighth of the frames from 192 nodes on, by calculation |

Messages that a node sends in a second of the event, at 100 writes a second, with two views. One run each. "After" also has the changes of
[packets and turns](packets-and-turns.md). The tables are nearly empty, so each event takes 0.6 to 2 s and shows its fixed costs.

| | 30 nodes, 512 ranges: median, busiest | After | 90 nodes, 2,048 ranges | After |
| --- | --- | --- | --- | --- |
| Writes only | 2,336, 2,557 | 1,836, 2,124 | 2,433, 3,117 | 1,935, 2,215 |
| Build | 4,665, 8,365 | 3,218, 3,673 | 8,037, 17,964 | 7,489, 8,755 |
| Restore | 7,689, 8,345 | 2,419, 3,058 | 4,589, 18,158 | 2,034, 3,118 |
| Repair | 2,455, 9,872 | 1,980, 2,827 | 2,683, 23,649 | 2,119, 3,547 |

The empty restore at 90 nodes now takes 2.0 s instead of 1.0. A build still needs a last frame and its acknowledgement for each node
and base range.

## The JIT compiler

Real processes show a cost that the simulation cannot. The first build or restore of a JVM takes new branches, and much of the hot code is compiled
again. One run each, on loopback:

| Cluster | Event | Optimizing compiler, CPU for each node | Clients |
| --- | --- | --- | --- |
| 15 nodes on 20 CPUs, 15,000 writes/s | A build of 100,000 rows | 1.8 s within 9 s | Write p99 874 ms for 3 s; no error |
| 6 nodes on 2 CPUs each, at 60% of a peak measured on cold JVMs | A wiped node returns, 300,000 rows | 5.5 s within 12 s on each survivor, whose background workers used about 1 s | Write p99 up to 173 ms; **no refusal** |

So the refusals of a wiped node among six were not reproduced, but the compiler took a survivor from 67% to 95% of its CPUs, and those
machines were 80% busy before. Its threads also run at nice 0, above the workers that apply writes.

## Reproduced on 36 nodes

12 machines of 6 cores ran 3 nodes each, with 1,024 ranges, at 24,000 writes/s. A changed client gave 45% of the rows one driver and one depot, which
loads the hottest range as 150,000 writes/s do. One machine was killed. Its nine rack neighbours then copy 28 ranges each, against one or two at 300
nodes. The first profile showed the cause. In a restore's first 8 s the optimizing compiler took 0.45 cores a node, and the copy itself 0.05.
The machines were saturated, and the workers of one hot node fell from 51% of a core to 12%.

Each row is one run, with another placement of the hottest range. The first two have 2 million rows, and the others 1 million. Other work changed the
build between the rows, so only the compiler's column isolates an option.

| Variant | Compiler, cores a node in the worst 4 s | Failed writes in the restore | Write p99 in the worst 4 s, ms | Failed requests when updates follow the load |
| --- | --- | --- | --- | --- |
| Unchanged | 0.47 | 0 | 1,035 | 15,968 |
| Compiler at nice 12; no traps on half of the machines | 0.45 | 2,509 | 1,008 | 0 |
| By machine: unchanged; compiler under `SCHED_IDLE`; storage threads too; `ActiveProcessorCount=2` | 0.39 | 67,200 | 1,789 | Spoiled |
| Compiler at nice 12, and `MaintenancePause` | 0.57 | 30,452 | 1,312 | 50,957 |
| Default priority, the pause, no traps, a touched heap and `NewSize=400m`; less inlining on half of the machines | 0.31 | 1 | 722 | 5,998 |
| **The same, with less inlining on all** | **0.17** | **0** | **591** | **0** |

- **Priorities were the wrong guess.** Deoptimized code is slow until it is compiled again, so a compiler that yields only prolongs the overload.
- **No traps** (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) cut the compiler's time in a restore by 27%, between the machines of one run.
- **Less inlining** (`MaxInlineLevel=6`, `FreqInlineSize=100`, `InlineSmallCode=800`) halved the rest, and cut it from 0.42-0.64 to 0.06-0.14 cores when
  updates followed the load. On those machines the event loops took about a tenth more CPU time. So both sets of options are the default only where `cluster start --hosts`
  puts several nodes on a machine. A node with many cores absorbs one compiler.
- **The heap options** cut a machine's collections from 250-680 to 80-150 a run, and their pauses from 7-22 s to 2-7 s. G1 cannot meet its target of 15 ms on
  these machines, and shrinks the young generation in vain. The first touch of a page is also slow there. They are no defaults, because an idle node would hold its whole heap.
- **`MaintenancePause`**: receivers kept copying at the minimum rate while their own lag grew to 8 s. That aged every node's proofs, and all writes were refused. Maintenance
  now waits while writes are 200 ms behind, for at most half of the time. It did not suffice in the fourth row, and its gain was not measured by itself.
- A sixth of a receiver's event loop went into polling all feeds for readiness, and into the gate's tree sets. Both were made cheaper for the last row.

The third run's start was spoiled by the second run's client, which was still writing to the new cluster. That client reported millions of violations, as it should have.

## 300 nodes again

The full test ran on 8587a86, with `-XX:+AlwaysPreTouch -XX:NewSize=400m`. [Scaling](scale-before-0.3.0.md#1-tb-on-300-nodes) has its figures. Failed writes fell from 207,000
to 555 in the restore, and from 387,000 to 16,300 in the build. The compiler stayed under 0.1 cores a node. The 294 remaining nodes then restarted on the same data
with the first two changes below, and a machine's loss and the build's first 50 s were repeated. Their JVMs were cold, and `node_down_timeout` was 30 s.

| Symptom | Cause | Change | In the repeat |
| --- | --- | --- | --- |
| Refused writes and 218 refused reads in the build; read p99 of 260 ms without any fault | Pages go to the replica that caches their range. The hottest range gets 1,150 a second, at random positions in millions of rows, so 8% hit the cache. Pages took three quarters of that node's workers. It was declared slow 8 times, and the next slot then got all of them | With four unanswered reads of a range, a coordinator reads its own replica | Read p99 134 ms. The build's start: 492 failed requests and no refused read, against 6,835 and 210 |
| 555 timeouts within 3 s of the restore's start, and 126 at the start of the second restore | A receiver added its new ranges to all 8,192 feeds in one task. On the slowest machine that took about a second and 300 MB of allocation, for each of two metadata changes | `ViewHost` does that in 32 steps | No failure in the restore's first 11 s, but write p99 of 0.9 s in its first 4 |
| **In the repeat only: 391,000 writes refused within 4 s**, 14 s into the restore | It was exactly 60 s after the load had begun, so every node flushed its buffers for the first time. The compilers rose from 0.07 to 0.33 cores a node, and proofs aged to 4.9 s | Each store flushes at a random age, from 40 to 80 s | **Not measured** |

What remains:

- Ending a peer copy and adding a view still visit every feed in one task. The repeat had 274 and 492 failed requests at such moments.
- Every view range depends on every base range. So when proofs are late for 2 s on busy machines, nearly all writes are refused, and not a share of them.
- The restarted cluster refused 167,000 requests in the first 5 s of a load of 60,000 writes/s.
- The closed loop had 12,288 requests in flight, too few for a round trip of 60 ms. So it did not find the peak.
- One client machine fell up to 9 s behind its schedule from the second minute on, although it had passed `measure-speed`. That probe also missed the two
  slowest servers, because a virtual machine's speed changes with its neighbours.
- The final check still took 8 minutes. Starting it with the largest partitions did not help, because all 12 clients then page through the same 5 million rows at once.

## 1,000 nodes

`scripts/simulate census 1000 4096 1` acknowledged 200,084 writes in 2 s, at 100 a second and node, and none failed. It took 24 minutes on one
shared core, and 20 GB of heap. Tasks take no simulated time in the census, so this shows that the protocols work at that size, and not that the CPUs suffice.

| Slow in the profile | Change |
| --- | --- |
| After each change of the members, every shard searched them once for each peer, and resolved their addresses: 34% while the cluster formed | One pass |
| Each proof recomputed the gate from all 333 streams: 77% of an idle cluster | The proofs of many streams share one update, 0.2 ms later for each stream |
| Each progress report sorted all reports of its job again: 36% at the end of the build | A copy in linear time |
| Each acknowledgement of a copy frame visited every feed of three tasks: 19% of the build | A busy task is not visited. The run above predates this |
| The simulator polled every node's status and every connection, and wrote a record of every peer into each tiny log segment | Not in the census |

What remains at that size: an idle node sends 1,586 messages a second besides keep-alives, 1,300 of them probes and proofs, and the metadata leader sends
8,500. While the cluster forms, each new member makes every node without a cluster time ask all peers for their clocks.

## Feeds that moved under overload

`FeedStreamTest` requires that no feed moves while all nodes lag by up to 3 s. It began to fail after unrelated changes, and then failed for 7 of 10
seeds: its seed had been lucky. A range's proofs come in bursts, one for each applied batch, and a gap of 2 s moved its feeds.

| Attempt | Seeds that fail |
| --- | --- |
| Count proofs that are up to 3 s late, instead of 1.5 s | 12 of 20 |
| 2 s more while another replica, or the subscriber, reports a backlog | 3 of 30 |
| In that case, stay until the proof is 6 s old | 0 of 30 |

## Limiters

Of the 42 mechanisms that delayed, limited or refused work in release 0.1.0, nine are gone: the cluster-wide write delay and refusal, the
maintenance and cleanup pacers, the scrub pause, the subscription window, the moves of feeds in a pass, the stretched tick, and dropped view frames.

Thirteen are new, so there are **46**: `MaintenanceBudget`, `MaintenancePause`, `StepScheduler`, `RetryBudget`, `ViewLagCheck`, the bulk queue, stream credit, the limit on
catch-up readers, the staging pool, the digest queue, `EntryBudget`, `BatchGate` and the proposal rounds. The gate's delay had been deleted, and is
back for more than 12 streams. The proposal rounds replaced one constant, the pause for each member after a write of the metadata file.
