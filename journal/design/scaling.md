# Feeds and metadata at 300 nodes

## Problem

Every node subscribes to every base range for each view: 8,192 subscriptions a node at 4,096 ranges, and 200 feeds on each base
replica. Anything per feed that a write, a proof or a metadata change triggers is multiplied by that. The machines are those of
[scaling.md](scale-before-0.3.0.md). Each figure below is a single run.

## Found by reading and by the census

| Cost | Change | At 60 nodes, in the simulation |
| --- | --- | --- |
| A write visited every feed of its range | `FeedIndex` | Not measured alone |
| Each proof rewrote a record with a bit for every range | Sparse records; a cursor without rows is stored late | 742 to 191 KB/s to the view store |
| Each view write recomputed the gate over all base ranges | Only a closing gate is published at once | Idle CPU 67 to 25 ms/s, with the previous row |
| Each metadata change rewrote the range map as JSON | `RangeMapCodec` | 245 to 30 KB |
| Two slow nodes anywhere refused all writes | They must share a range | Not measured |

The census of the old code at 300 nodes exhausted a 14 GB heap. At 1,000 nodes the new code built a view and stayed idle, but
acknowledged 1% of the writes, with many load reports and subscription messages. That run predates the fixes below and was not repeated.

## Packets

With 60 nodes on 15 machines a write took 14 packets, and the tunnel a quarter of the CPU. Feed frames first waited 0.2 ms
for each peer, at most 50 ms. Deferring commit indexes and delta chains too, with a budget of 1,000 deferred socket writes a
second, raised the peak from 35,558 to 39,398 writes/s, and cut write p99 at 15,000 from 215 to 121 ms. CPU per write at that
rate did not fall, because a node with time to spare batches less. On a fast network the wait buys little and still costs view lag.
An idle connection now has a keep-alive every 400 ms instead of 200.

## Restoring a machine among 60 nodes

| Attempt | Result under load |
| --- | --- |
| 13 moves a receiver, all subscriptions at once | 26,000 more subscriptions a node. Loops saturated, proofs aged to 35 s, 4,418 reads were refused, and no move had ended after 135 s |
| 4 moves, and 128 subscriptions without a first proof | No refused read, but 187 s for 600,000 rows |
| Subscription messages deferred, a window of 512 | 43 s for 300,000 rows and 56 nodes, the last 17 s without load. No refused read, 1.6% of the writes refused |

The guess after the second attempt was that scans of the change log were the cost. The profile showed packets: about 25 for each
subscription, which the first attempt had batched by accident.

Dropping the acknowledgement of keep-alives looked like another saving. It also restores the credit of a lost acknowledgement, and
without it a catch-up hung in 2 of 240 simulated runs. The run at 300 nodes had this defect; it is fixed.

## The run at 300 nodes

1. During the load a third of the nodes had proofs 9 to 19 s old. The probable cause was a source on a slow machine that kept sending
   proofs, each late, while the timeout counted only their arrival. Lateness now counts, relative to the newest proof from another node.
2. From a cold start at 150,000 writes/s the cluster fell to 34,000, with every view refused, and recovered only when the load
   stopped. The guess was a storm of resubscriptions, so a pass now moves at most 256. That was not the main cause.
3. With a ramp, 150,000 held for 40 s. Three skipped writes at once then tipped it: 104,000 and 70,000 in the next two
   measurements. The three nodes of the hottest range were given priority, and 150,000 held for 60 s.
4. Destroying a machine tipped it again, for the remaining 270 s. **A read that found its proofs too old asked for urgent probes**,
   every 3 ms to 100 sources, each with a read index for every range. So stale proofs caused the load that kept them stale. Only
   `SERIAL` reads and views with a `max_staleness` under 2 s now probe.
5. After that fix, each overload ended by itself, and 150,000 held through a skipped write. The machine loss was repeated only at 110,000.

Of the five measurements at 150,000 before that fix, one held throughout and four collapsed, three of them after a fault. No
checked read was wrong in any.

The repeated attempts used up the machines' time, so the final check was stopped before it reported anything. Each client scans the
small columns of all three tables, about 76 GB with its share of the manifests, and prints no result until the end. The four nodes
whose views had unrepaired drift were killed before it reached the views.

## Open at f151add

- **The view phase of repair** needs R x R digests for each view and slot. It should first compare one sum for each view range
  between the replicas, and ask for segments only where those differ. That was not built.
- **A moved view range catches up with each base range separately**, and each catch-up reads that change log from the copy's
  start. The last hundred segments of a receiver took minutes. Feeds that wait for one range could share a pass, or the target
  could subscribe before it copies.
- A restore's first minute and a build refuse writes on saturated machines, although both are paced.
- The first run of the restore measurement was spoiled after its second restore: `full` views filled the disks, and the test
  script then erased a stopped node while another was down.

[The next round](locality-measurements.md) took these up.

## The figures of f151add and its predecessors

### 1 TB on 300 nodes

75 machines of 6 cores run 4 nodes each, with 3 GiB and one shard a node, 4,096 ranges and a `node_down_timeout` of 60 s.
12 clients of 6 cores load 50 million rows with `projected` views in 572 s. **This is one run, so there is no spread.** The
nodes were restarted twice with fixes; the figures follow the second restart, when one machine had already been destroyed.
The busiest driver and the busiest depot fall in one range, and its three nodes had a higher CPU priority than their neighbours.

| Writes/s | Seconds | Write p50, p99 (ms) | Read p99 | Lag p99.9, maximum | Errors | CPU per write: nodes, tunnel (µs) |
| --- | --- | --- | --- | --- | --- | --- |
| 110,000, during a restore | 140 | 102, 561 | 449 | 1,163, 2,047 | 79 timeouts | 1,899, 1,001 |
| 150,000 | 40 | 134, 789 | 730 | 1,237, 2,084 | 0 | 1,393, 756 |
| 119,794, closed loop | 20 | 138, 665 | 758 | 2,241, 5,063 | 4% of writes | 1,977, 881 |

The machines are nearly saturated at each of these rates, because nodes batch less when they have time. 150,000 is about their
limit: before the last fix, [four of five measurements](#the-run-at-300-nodes) at that rate collapsed. The
closed loop reached less, since admission control refused writes.

| Step | Load | Result |
| --- | --- | --- |
| A base replica silently skips a write | 150,000, of which 49,500 change a view key | Found in 0.3 s and replaced 14 s later. No stale read and no error |
| A machine with 4 nodes is destroyed | **110,000** | Healthy **352 s** after the kill, 60 s of it the timeout. No read was refused while the nodes were down. **12,312 were refused in the restore's first minute**, and 1.4 million writes in all. At 150,000 this step has only been run before the last fix, and the cluster collapsed |
| All nodes get SIGKILL in mid-restore | none | Healthy, with the restore finished, 90 s after their start |
| A new view is built in 4,096 tasks, and three nodes crash | 150,000 offered, no reads | All tasks finished within 3 minutes, but **70% of the writes were refused** meanwhile. A repair overlapped the first minute |
| Work repeated by those nodes | | They ran 172 to 191 tasks after the restart; 166 to 253 were unfinished just before the crash |
| Repair of drift on four nodes | 150,000 offered, no reads | The base phase read 1.05 TB in 120 s and replaced 7 replicas of 85 MB, while 15% of the writes were refused. **The view phase finished 20 of 24,576 units in 75 s and was cancelled** |
| Automatic repair of one base range | up to 150,000 | 105 GB read in 294 and 298 s. A third failed during a collapse |
| Final check of the base and both views | none | **No result.** It was stopped after 9 minutes, among the views, when the machines' time ran out |

The restore moved 164 replicas. After 165 s of it three quarters were copied, but
none was finished: about a hundred segments of each view range were still catching up.

One machine filled its disk at the end of the build, because it held the hottest range. Its nodes stopped and their share moved, so the build job ended only after 312 s.

### Restore rate

Six nodes on machines of 8 cores, with 4 shards and 12 GiB each, hold `full` views and take 15,000 writes/s, the production
rate per node. One node is killed, loses its disk and starts again, so it is the only receiver. The time ends when `status` is healthy.

| Build | Copied: base and views | Seconds | MB/s | Refused reads in both restores |
| --- | --- | --- | --- | --- |
| a03b7f6 | 14.5 GB, 12.3 GB | 129, 102 | 112, 121 | 0 |
| Later, with lower priorities for worker threads | 9.5 GB, 9.5 GB | 161, 124 | 59, 77 | 2,505 |

**Both miss the target of 175 MB/s**, and the 50 ms limit on write p99. They ran on different machines, so the difference may
not be the build's. `full` views took up to twice their live size on disk. That filled three disks after the first two
restores, so that run has no final check; the second run passed it.

### Costs of a node in the simulation

| | 60 nodes, 1,024 ranges | 300 nodes, 4,096 ranges | 1,000 nodes, 4,096 ranges |
| --- | --- | --- | --- |
| Replicas, leaders | 51-52, 17-18 | 40-41, 13-14 | 12-13, 4-5 |
| First range map | 20 ms | 76 ms | 729 ms |
| Metadata file | 30 KB | 156 KB | 384 KB |
| Connections for each shard | 59 | 299 | 999 |
| Idle, with two views: proofs, probes and Raft messages a second | 3,891, 38, 279 | 16,170, 198, 281 | One view: 8,055, 526, 169 |
| Idle bytes a second | 187 KB | 717 KB | 365 KB |
| Heap | 7 MB | 26 MB | 20 MB |
| Writes acknowledged, of 100 a second | 99 | 92 | **1**; the cause is not known |
