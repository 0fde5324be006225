# Failover latency

## Problem

With a node killed at half of peak, no write may take over 1.5 s. On separate machines, 6 of 20 silent deaths exceeded that,
and writes took up to 2.3 s after the node returned. One simulation seed had a `SERIAL` read refused after a death.

Real runs here used 22 CPUs with a load average of 30 to 130 from other work, where an event loop waits for a CPU half of the
time. They show causes and order of magnitude only. Each change by itself is measured in simulated time.

## Causes and changes

| Cause | Change | By itself |
| --- | --- | --- |
| A write waited at the silent leader until its 450 ms attempt timed out or the peer became unreachable, well after the election | A new leader announces itself to all nodes, which move their waiting writes at once | Longest write after a silent death, 30 simulated seeds: 908 to 1,055 ms without, 586 to 823 ms with |
| While a range had no leader, every write polled each 15 ms | Writes back off to 90 ms, as the announcement wakes them | Part of the figure above |
| A restarted node took clients while it replayed up to a minute of log | It opens its CQL port after the replay, or after 30 s. Until then peers report it as down to drivers, and give it no reads, feeds or leadership | In one run the replay took 11 s. No comparison on real processes |
| That node counted as a lagging rack, so one more slow node refused all writes | It counts as down | 8,968 refused writes in the run that showed it |
| Writes that wait for an election could fill the limit that reads shared | Reads have their own limit | `OverloadTest` |
| A leader stopped proposing for 700 ms to transfer to a node that had just died. It was then removed from the range, waited out the pause between transfers, and closed without a successor: 780 ms more | A transfer ends after two missed heartbeats. A removed leader does not pause, and a closing one tells its best follower to campaign | Without the pause alone, seed 1085222 passes on commit 53a5d43 |
| Each attempt of a `SERIAL` read gave up its proof after 350 ms, and the next started over. A change of leader dropped the proofs in progress too | A replica waits 1.3 s, while the coordinator also asks the others. Read indexes survive a change of leader | With 200 ms disks (`AvailabilityTest`), 22 of 43 such reads were refused before, and none after |

The election timeout is unchanged, at 650 to 900 ms, and so is everything else that starts an election. Shortening it would
have been the easy gain, but a node with one busy core stalls for several hundred milliseconds.

Faster polling instead of announcements was rejected by arithmetic: 5,000 waiting writes, each resent every 60 ms, are
80,000 messages a second during the election that they wait for.

## What remains: the JIT compiler

Our guess was that silent deaths are the hard case. On busy CPUs SIGKILL was as bad, although its election takes
milliseconds. A death takes branches that the optimizing compiler has never seen, in Netty, Raft and the coordinator. About
200 deoptimizations follow on every survivor, half of them `unstable_if` and a third `class_check`, and the hot paths run
slowly until they are compiled again.

| Three nodes at 5,000 writes/s | Compiler CPU per survivor in the 5 s after a kill | Other CPU per node in 5 s before it |
| --- | --- | --- |
| Default, two runs | 3.8 s; 1.6 s | 4.54 s; 4.14 s |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, two runs | 0.5 s; 0.9 s | 5.71 s; 4.32 s |

Only the second runs were simultaneous, so only they compare steady CPU time: 4% more with the options. They stay off, since
every write would pay. Use them where nodes have one or two cores and the slowest write matters more than the rate.

A returning node is cold for about a minute. If a second node dies in that time, the cold one is part of every remaining
majority of their shared ranges: with one CPU a node, views were then refused for 13 s. `drill failover` waits 40 s between
rounds for that reason. Requests that a silent node has already received wait for the client's timeout; no server can help.

## Mistakes in the drill

Its first version froze the node that had just returned and led nothing yet, and reported 170 ms. Its probes sent ten
`SERIAL` reads a second through each node, each of which asks every base range for a proof; at 12 nodes that was most of
the load. They now send two.

With `--cpus`, `drill resize` gave the first three nodes all CPUs, and each added node the last share. It now divides them among the largest
size. Without `--cpus`, twelve nodes have no more cores than three. On 8 cores at half of the three nodes' peak, growing then had 1.3 million
writes refused, and 17,000 at 2,500 writes/s: nine cold JVMs compile at once. So growth is measured on separate machines.

## A return without a replay

In one of five rounds on a quiet machine, a write took 1,884 ms after the return and 2,178 were refused. The log showed that all 32 replicas of
that node had skipped to incremental snapshots. Such replicas did not count as behind, so the node opened its CQL port 5 s after its start, and 18 s
before its last snapshot. In the other rounds a few replicas replayed their logs, which kept the port closed for 14 to 17 s by luck. A replica that
awaits a snapshot now counts, within the same 30 s.
With that, six rounds at half of the peak passed.

## Restarts in quick succession

`drill resize` restarts the next node as soon as the cluster is healthy, about every 6 s. One run had two `SERIAL` reads refused, and four of
six further runs failed too. In the logs of two of them, the requests that failed began 0.1 to 0.8 s after a restarted node had connected, and before it counted as slow.

A node counts as slow for at least 10 s after its replay, so the two nodes restarted before were still slow. The detector needs 1.5 s, and until then the
newest node was the only healthy replica of the ranges that it shared with them. The guess that slow nodes gave it their leaderships was right, but incomplete.
The logs record no transfer, so the evidence for that is `RollingRestartTest`, which reproduces the same refusal.

| Cause | Change | `RollingRestartTest` without it |
| --- | --- | --- |
| `LeadershipPolicy` required a complete log, and ignored the report of a replay | A peer is no target for 1.1 s after it connects or reports a replay (`LoadDirectory.mayPeerBeReplaying`) | Fails |
| `SourceSelector` ignored that report too | The same condition | Fails |
| A feed left a slow source for its paired one, even if that was not healthy | It leaves only for a healthy replica | Passes; found by reading |
| `ReplayMonitor` allowed 256 unapplied entries in each range, which at a low write rate is the whole replay. The CQL port opened early, and the next node stopped | Each range must also apply the commit index that it had when it was verified | Fails |

Rejected without a run: counting a replaying node as slow, because after a restart of all nodes the first to finish would take every leadership
and feed; and a 2 s wait before a slow node's transfer, because a replay can take longer.

The rolling restart of every run, with the command in [Scaling](scale-before-0.3.0.md#growing-shrinking-and-restarting). Each of three machines
of 8 cores ran twice before the change and then twice after it, so the runs were not alternated. No answer was wrong in any.

| Build | Machine | Write p99 (ms) | Longest write (ms) | Longest view lag (ms) | Failures |
| --- | --- | --- | --- | --- | --- |
| Before | 1 | 92 | 898 | 1,223 | 0 |
| Before | 1 | 193 | 1,578 | 1,825 | 0 |
| Before | 2 | 109 | 1,389 | 1,691 | 1 `SERIAL` read |
| Before | 2 | 277 | 1,862 | 2,093 | 2 `SERIAL` reads, 28 write timeouts |
| Before | 3 | 63 | 1,857 | 1,885 | 1 `SERIAL` read, 2 write timeouts |
| Before | 3 | 131 | 1,308 | 1,380 | 1 write with `Invalid` |
| After | 1 | 67 | 671 | 683 | 0 |
| After | 1 | 28 | 272 | 517 | 0 |
| After | 2 | 34 | 629 | 536 | 0 |
| After | 2 | 53 | 353 | 759 | 0 |
| After | 3 | 29 | 195 | 533 | 0 |
| After | 3 | 49 | 374 | 585 | 0 |

Open: neither the probe nor the node logs recorded the message of the `Invalid` error. The probe pipelines writes to random rows through all nodes, so
it was probably an overtaken write that the [write order](../../docs/cql.md#write-order) refused. The change shortens such delays, but does not prevent that refusal.

## On busy cores

The drill once failed two of six rounds, with 612 and 101,072 failed requests after the return, while compilers shared its cores. It offers half of a peak that it measures once, so it becomes an overload when other work takes half of the CPU time.
On 16 cores of its own, six rounds passed at 27,370 writes/s. On 8 cores at 17,441 writes/s, we started 16 busy loops for 60 s at the first kill. Both rounds then failed likewise, with 122,987 and 70,804 failed requests after the return.
The workload's writes took up to 33 s, and those of the probes at most 1.3 s, so most of that queue was in the client. No answer was wrong.
