# Feeds and metadata at 300 nodes

## Problem

Every node subscribes to every base range for each view: 8,192 subscriptions a node at 4,096 ranges, and 200 feeds on each base
replica. Anything per feed that a write, a proof or a metadata change triggers is multiplied by that. The machines are those of
[scaling.md](../docs/scaling.md). Each figure below is a single run.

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

## Open

- **The view phase of repair** needs R x R digests for each view and slot. It should first compare one sum for each view range
  between the replicas, and ask for segments only where those differ. That was not built.
- **A moved view range catches up with each base range separately**, and each catch-up reads that change log from the copy's
  start. The last hundred segments of a receiver took minutes. Feeds that wait for one range could share a pass, or the target
  could subscribe before it copies.
- A restore's first minute and a build refuse writes on saturated machines, although both are paced.
- The first run of the restore measurement was spoiled after its second restore: `full` views filled the disks, and the test
  script then erased a stopped node while another was down.
