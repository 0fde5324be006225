# A slow node costs no more than a dead one

## Problem

[Leadership and feeds](leadership-by-health.md) left a slow node, and nothing else did. On [60 machines](sixty-machines.md), two slow ones gave 96% of the most frequent refusal, because
drivers kept sending them requests. Each shard judged itself, and the logs had 522 such declarations on 53 nodes. The planner chose slow nodes as targets. A replica could fall behind without a bound while `status`
counted it, and its range refused writes once another replica's node had stopped.

## One definition

`HealthDirectory` holds, for the whole node, which nodes are slow, whether requests have queued up on them, and which of their replicas are behind. The latter two are new fields of the existing notice, so a node of 0.5.0
sends neither and ignores both. A healthy cluster sends no further message, and the replicas are sampled only while a node is slow. The lifecycle phases and the disk levels stay separate: they are facts, not comparisons.

With over a third of the reachable nodes slow, only those with replicas that are behind count. The first version rounded that limit up. One of two survivors then gave the other all its work, at a delay of 37 ms against 4.

## Detection

A model of 60 nodes over 10 minutes had log-normal delays with a median of 20 ms and a p99 of 200 ms. The table has the share of the time in which the one slow node counted as slow, from one seed.

| Rule | 3 times the delay | 4 times | 8 times | False declarations |
| --- | --- | --- | --- | --- |
| 6 of 8 samples at 4 times two peers' latest | 0.23 | 0.78 | 0.98 | 7 |
| Cumulative sum of log ratios to 3 times their medians | 0.02 | 0.90 | 0.98 | 0 |
| **To 2.5 times** | 0.77 | 0.97 | 0.98 | 0 |
| To 2 times | 0.94 | 0.97 | 0.98 | 0 |

Twice the delay is what uneven load gives a healthy node, which the model lacks. A median alone would follow an overload of all nodes too late, so each node also reports the lower of its last two samples.

Six samples are too many for a starved CPU. On real processes the declaration came after 2 s, when writes were already timing out. In the simulation, the queue delayed the samples themselves: the third came after 2.8 s.

| Simulated node with this cost factor, at which 50 saturates it | 65 | 75 | 85 | 100 |
| --- | --- | --- | --- | --- |
| Samples beside saturated CPUs count by their duration, from the third on; all transfers start at once | No failure | Writes fail | Writes fail | Writes fail |
| **From the second on** | No failure | No failure | Depends on the schedule | Writes fail |

That first made a busy survivor slow just after a peer's death, and nodes slow at the start of a common overload, so `SaturatedNodeTest` failed. It now needs answers of two peers, whose latest samples are under a tenth of the node's.

A single sample cannot tell a queue from a pause. So an event loop that suddenly has twice as much work as CPU time still fails writes for a few seconds. Only its followers could notice that sooner.

## Drivers

| Driver, by its source | `DOWN` | `REMOVED_NODE` | So |
| --- | --- | --- | --- |
| Java 4.19 | Ignored while it has a connection | Closes the pool once its requests are answered | **Moved,** as from a [stopping node](planned-events.md#restarts) |
| Python 3.25 | Ignored likewise | Closes at once, and resends what was in flight | Not moved. It repeats `Overloaded` on another node |
| Node 4.10 | Ignored | Only reads `system.peers` again | Not moved |
| gocql | Closes at once | Only reads `system.peers` again | Not moved |

Omitting the node from `system.peers` would reach the last two, but would also hide it from every tool that lists the cluster. That was not built.

A node is announced only once 32 requests are unfinished on it, because an idle application gains nothing, and `setNode` stops working. It never announces itself: a driver that may use only that node would have none left.
It closes the control connections instead, which carry no request of the application. As at any restart, a schema change in the second until the reconnection can meet [a bug of that driver](../../docs/drivers.md#after-a-schema-change).

For clients that stay, and for an operator's repair, the apply of followers yields (`YieldingWorkers`), but never in a range that needs this replica for a majority. View writes do not yield: the feeds would fall back to a catch-up, which loads
the healthy nodes, and for which a repair waits. This replaces the [rule for stragglers](stragglers.md), which let jobs delay the node's clients.

## A rack's return

A returning node took its feeds from the other racks, because its own replicas were still replaying. So the nodes that served all clients also computed its catch-up, and its live frames.
A [returning site](sites.md) already waited for its own replicas, and a rack now does the same. It waits only 5 s for a node of its rack that is unreachable.

Three nodes had one core each and 60% of their peak, and one returned after 60 s. Each figure is one run's acknowledged writes in the next 45 s, divided by those during the outage. The machine was busy, so the offered rates differ.

| | Offered requests/s | Ratio |
| --- | --- | --- |
| Before | 12,781 | 0.82 |
| **Feeds from the own rack** | 11,533 | 0.99 |
| And a minimum copy rate that rises from 4 MiB/s over 40 s | 14,407 | 0.95 |

Before the change, the survivors' collectors rose from 1 to 19% of their CPU time, and the background threads took only 5%. The overload then sustained itself.
The rising minimum was a wrong guess: writes failed from the first seconds on in either case, and on an idle machine neither build failed a request. It was not kept.

## Beside a dead node

With witnesses, a range whose only other live replica is slow now replaces the dead one at once. Waiting until the slow one is behind would not do, because refused writes keep it just short of that.

Without witnesses, a leader ignored a follower that had confirmed nothing for 3 s, as a fault that no refusal cures. A slow follower confirms nothing until it reaches the dead node's last match, so it never did. It now counts.

## Measurements

Each figure is one run on a virtual machine of 32 cores, which ran two to four clusters at once on separate cores and one disk. The host took up to 8% of the CPU time.

| Load and fault | Before | After |
| --- | --- | --- |
| Six nodes on 12 cores, 22,000 writes/s. One gets a third of the CPU time that it used: failed requests | 1,502, with the shared definition alone | **0** |
| Then a repair and a build, against their control | 54 and 8 s; no control | 35 and 10 s, against 12 and 9 s |
| 6,000 writes/s, and one node at 40%: both jobs, against their control | 34 s against 12; 0.18% failed | 35 s against 15; **0.00%** |
| Six nodes on 12 cores, 36,000 writes/s. A rack is killed | | 249 requests fail, all within 4 s. Their errors were not recorded |
| It returns after 25 s | | **No failure.** Write p99 of up to 305 ms in a second; healthy after about 45 s |
| Three nodes with one core each, and one returns: writes against those of the outage | 0.75, on a busy machine | 0.997; 1,607 writes refused in the first 20 s |
| Six nodes on four cores, one at a quarter, and another stops: writes from 15 s later on, against those beside two dead nodes | 0.97, on a busy machine | 1.00 |
| The same: failed requests when the first node becomes slow | 649 | **0** |

A healthy cluster took 189.8 µs of CPU time a write before the shared definition and 191.4 with it, side by side in one run. The later changes add a branch to each follower's task, and were not timed.

## What remains

- **A repair's time is not bounded by three times the control.** Both controls above were slow, because they shared the machine. On an idle one it took 3 s. A node with 0.25 cores needed 48 to 62 s for 500 MiB
  with the apply yielding, and 62 s without, so that gain is within the noise. Its scans got a fifth of its quota, and the event loop, the collector and the compiler most of the rest. The job would have to end without that node, whose replicas
  would then have to answer nothing until their scan.
- **About 26,000 requests failed in the 10 s after the second node's stop,** most as `Overloaded`. Beside a killed node instead of the slow one, an earlier run had 519. The cause was not isolated; those cores also made the copies.
- No real process had a slow disk or link, or a driver other than Java's. The simulation covers the former two.
- Clients return to a recovered node all at once.
- On a busy machine, writes still failed for 30 s of a return to survivors that were already saturated. `ReturnUnderLoadTest` has that case.
