# Three sites

## Problem

With three racks 30 ms apart, the median write took two round trips, because two of three leaders were remote. Drivers saw one data centre, and so
sent two of three requests to another site first. `DESCRIBE` repeated whatever replication a keyspace had declared.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is a site? | A key of its own, above the rack | Racks as data centres: every existing client names `datacenter1`, and would lose two thirds of its nodes or all |
| Which replica is near? | The configured site | The lowest measured round trip: it flaps under load, and placement needs the names anyway |
| What is distance? | A site's minimum round trip over 15 to 30 s, less that of the own site. It comes from the existing health pings | A minimum for each peer: a link that stays slow would become its own baseline, and the node would lead again |
| A keyspace names a missing site | A warning, and every report shows what is in effect | A refusal, as in Cassandra: schemas that load today would fail |
| Reported strategy | `NetworkTopologyStrategy` with 1 for each of exactly three sites | The same for four sites, which would claim four copies. `SimpleStrategy` routes exactly there, because drivers filter its replicas by data centre |
| A site of one or two nodes is down | An outage: nothing moves | Replacing them, as for a rack. That gives one site each range's majority, and is undone on return |

In one site every distance is 0, so no timeout or window changes there. Distance enters the slowness sample, the attempt timeout, the limiters' target latency,
the transfer window and the threshold of a slow restore write. It does not enter the election timeout (650 ms or more), Raft's 2 MiB in flight (70 MB/s for one range at 30 ms),
or a feed's credit, which crosses sites only after a failure.

## Drivers

Read in the sources of Java 4.19.4, Python 3.25 and Node 4.10, and then run on six nodes: with default policies each sent 40 of 40 prepared writes to the range's replica in its site.
All three ignore other data centres by default. Java's failover also skips statements at `LOCAL_*` levels, which include its default. Node has no failover setting, but
a second execution profile works. With [the documented settings](../../docs/drivers.md#sites), each completed 40 of 40 writes 3 s after its site was killed. A silent site was not tried.

## Measurements

`scripts/test-sites`, 30 ms, 512 MiB nodes with only the first-tier JIT, data in memory, on a machine with other load. Each row is one run. Three nodes have a core each, and
clients and proxies share a fourth. Medians are in ms, from site1 on the idle cluster.

| Build | Load | Site1 is | Write | View read | Longest write in the loss | Failed in the loss | Failed in the return |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before: racks, and clients restricted to their own | Peak, 7,000/s | Killed | 68.9 | 32.6 | 1,411 | 2 | 521 |
| Sites, six nodes sharing four cores, Nagle on | Peak, 7,600/s | Killed | 42.9 | 9.4 | 1,169 | 0 | 382 |
| Sites, Nagle on | Peak, 5,600/s | Killed | 33.6 | 33.0 | 1,540 | 159 | 0 |
| Sites | Peak, 7,900/s | Killed | 33.6 | 1.6 | 1,297 | 0 | 119 |
| Sites | Peak, 7,800/s | Cut off | 33.0 | 1.4 | 1,179 | 0 | **17,287** |
| Also distance in the limiters | 4,500/s | Cut off | 33.9 | 1.9 | 1,871 | 1,482 | 0 |
| The same | 4,500/s | Killed | 35.2 | 2.4 | 1,709 | 528 | 387 |

No run moved a replica or had a wrong answer. The gain of the last change was not measured by itself. The simulation gives 31.4 to 31.5 ms for a write, on 6, 9 and 15 nodes.

**A return at the peak shed writes.** In the worst run the survivors' view lag stayed near 1 s, admission throttled for five seconds, and a write timed out. The likely cause: a returning
node counts as slow while its base replicas copy their changes, so its views catch up from the other sites, which then serve each change twice. [Separate machines](#on-separate-machines) confirmed that.

## On separate machines

**The question:** does a node hold its share of the next target, 8,300 writes/s, with three sites 10 ms apart, through a site's loss and return?

One machine cannot answer it. Nine nodes are the smallest cluster with the default witnesses and several nodes in each site. Their 75,000 writes/s need about 20 cores, the clients 9 more, and
the delay proxy forwards a site's traffic in one Python thread. A killed process also keeps its page cache. Beside other work, `scripts/test-sites` met its idle targets (34.4 ms for a write
at 30 ms), and refused writes at 4,500 a second before any fault.

The smallest cluster that answers it has nine servers of 8 cores and six clients of 6. The clients have no added delay to any site, so that each run can choose theirs.
[Sites](feature-measurements.md#on-separate-machines) has the set-up and the latencies. Two such clusters took 62 core-hours; the second checked the change below.

| Views catch up from | Event, in this order | Longest write in the loss, ms | Failed in the loss | Longest write in the return | Failed in the return | Healthy after, s |
| --- | --- | --- | --- | --- | --- | --- |
| Any site | Cut off for 60 s | 1,230 | 4 | 1,810 | **10,293** | 33 |
| | Power loss for 45 s | 1,150 | 0 | 441 | 0 | 70 |
| | Preferred, cut off for 60 s | 2,273 | 2,186 | 1,822 | **5,441** | 27 |
| **Their own site** | Cut off for 60 s | 1,675 | 400 | 758 | 0 | 27 |
| | Power loss for 45 s | 1,242 | 125 | 552 | 0 | 47 |
| | Preferred, cut off for 60 s | 1,401 | 2, and 81,455 for a full disk | 1,525 | **11,098** | 23 |

565 of the third row's failures were timeouts, and all others refusals. No read failed. The machines differ between the halves: the second set had twice the p99 without any fault, and refused 136 writes before its power loss.

**The cause.** During a return, a survivor's background workers took 0.7 to 2.1 cores for 6 to 18 s. In a profile, 80% of their samples were in `CatchUpReader`, and two thirds of those scanned the change log. Each
feed scans the whole outage by itself: six times for each range here, and 40 times with 20 nodes in a site. With the change, the two survivors that we compared took 0.1 to 0.8 cores.

| Option | Result |
| --- | --- |
| **The feeds of a returning shard take only sources in their site** (`SiteReturnMonitor`) | Above. That site has no clients yet, so its maintenance is not throttled either |
| Charge scanned entries to the maintenance budget | Not built. At about 2 µs an entry, the minimum rate of a restore would still allow a core of scanning |
| Wait only while the node replays | Not built. That phase ends after 30 s, so the longest outages would gain least |

The wait costs the third copy of the views for as long as it lasts. So it ends after a minute without progress, when a remote node restarts, or when a view range has no other replica. A first version waited only for reachable
sources, and failed its test: after a restart, remote nodes often connect before local ones.

**The preferred site's return refused writes in both halves,** 15 to 19 s after it, as the first leaderships went back. In those seconds the host took 2.2 of one survivor's 8 cores, and in the second run 3.3 and 4.3 of two.
Whether the transfers contribute is not known. A slow survivor [suffices in the simulation](late-sources.md).

Two more observations. The preferred site's restarted nodes had served no client when they got all 75,000 writes/s at once, and refused about 76,000 writes in the warm-up. And 2.2 GB of live rows took 5 to 6 GB of a disk,
with a change log of up to 2 GB and 1 GB of Raft log, so 8 GB was too little.

With the change, `scripts/test-sites` met all its targets once, at 2,000 writes/s on one core a node. It was not repeated at 4,500, where the busy machine had refused 31,318 writes before the loss and 2,128 in the return.

## A loaded write from the preferred site

It took 39 to 48 ms at a round trip of 30 ms. Most of that excess was a lack of CPU time, since it goes away with a second core and does not then grow with the rate. These are single runs of three nodes, with the load in site2 and the probe in site1.

| Nodes | Writes/s | Median write, ms: idle, loaded | Longest write in the loss, ms | Failed in the loss, in the return |
| --- | --- | --- | --- | --- |
| Two cores, both compilers | 4,500 | 33.0, 34.9 | 1,452 | 349, 0 |
| The same, cut off | 14,866, closed loop | 32.5, 35.1 | 1,067 | 0, 0 |
| One core, first tier only | 4,500, above the next row's peak | 34.3, 41.6 | | 158,652 in all |
| The same, cut off | 4,332, closed loop | 34.9, 45.3 | 1,433 | 5, 17 |

The remaining 2 ms fit the batching of syncs (up to 2 ms) and of event loop turns (up to 0.5 ms each); they were not measured apart. The Python probe and proxies are part of every figure.
Three later runs were stopped before their reports. Their loads failed 1 request at 4,500 writes/s, none on nine nodes, and 3,389 with a cut at 8,300, in unknown phases.
The drill's last phase, with the whole load in site1, has one result: **65 ms** at 2,000 writes/s, on four cores that other work saturated, where an idle write took 38. We did not check whether site1 still led then. That run's loss and return failed no request.

## Wrong guesses

- That view reads of 33 ms were the server's. The Python driver leaves Nagle's algorithm on, so a read waited in the client for the answer to the previous write on its connection.
- That the slot pairing alone keeps reads local. A node without the range chose a random slot, and pages beyond the cache went to the preferred leader.

## Two sites

Balanced placement gave each site the majority of half of the ranges, so the loss of either stopped all views. The preferred site now gets two view slots and one further slot of every range, and the odd metadata voter.

| Option | Verdict |
| --- | --- |
| A setting of its own | A majority outside the leaders' site would add a round trip to every write, so nobody would choose two different sites |
| A cost for each voter outside the preferred site, beside the conflicts of pairs | With five voters, no weight works. Above 32, all three replicas can end in that site; below, a range with one replica and both witnesses there finds no single improving move |
| A cost for each deviation from the site's share, for view slots and further slots separately | Chosen. Every wrong placement has an improving move |

In the simulation, four nodes of eight keep writes, views and the metadata group after the other four have crashed (`TwoSiteTest`). On six real processes under checked load, all 64 ranges had moved after 8 s without an error,
and the loss of the other site failed only the 7 requests that were on its connections.
