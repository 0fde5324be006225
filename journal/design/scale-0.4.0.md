# Large clusters, hot partitions and failover on 0.4.0

Rangeview has held 1 TB on 297 nodes at 150,000 writes/s, through the loss of two machines at once, a view build with crashes, a repair and a rack's restart. Clients read throughout. No write was lost,
no answer was wrong, and the final check was exact. **That run missed its target of no failed request:** 1.4% of the writes failed, and the rack's restart refused nearly all view reads for 20 s. Its write p99 was about 300 ms.

The next target, 500,000 writes/s on 60 nodes, is only [projected](../../docs/scaling.md#sizing-2-billion-rows-on-60-nodes), from nine nodes that each held their share of it [in three sites](feature-measurements.md#on-separate-machines).

All figures are from builds of version 0.4.0, and are measured unless they are called projected. **Each is one run.** Bold figures in tables miss their target. The [journal](scale-before-0.3.0.md) has those of earlier versions.

## 1 TB on 300 nodes

99 virtual machines of 7 AMD EPYC cores run 3 nodes each, in three racks. A node has 3 GiB and one shard. The cluster has witnesses, TLS, 4,096 ranges and a `node_down_timeout` of 60 s. The machines' speeds differ by up to two times, and other
tenants took up to 3 of a machine's cores. Their network is a user-space tunnel with a round trip of 2 ms or more, which takes a third of the busy CPU time.

14 clients load 50 million rows with `projected` views in 9 minutes. They then offer 152,000 [`nilo`](../../docs/benchmark.md) writes/s for 16 minutes, with 3% inserts and 3% deletes, and check all 16 million reads. The largest depot holds 10% of the rows and the
largest driver 7%. Both are in one range, and no view has `buckets`. The ranges have 80 MB, so they move row by row, and not as files.

| Milliseconds, without a fault | p50 | p99 | Target for p99 |
| --- | --- | --- | --- |
| Write | 93 | **310** | 20 |
| A bare replicated append at that rate | 35 | 507 | |
| View read | | **227** | 50 |
| View lag; the maximum was 592 | | 199 | 1,000 |

These are medians over all clients and seconds. One client's machine fell up to 105 s behind its schedule, so the merged percentiles describe that machine. The append has no database, TLS or batching. Its figures are those
of the median machine, in 10 s on cold JVMs beside the idle nodes. Over the 16 minutes, a write took 1,800 µs of the nodes' CPU time, 960 µs outside them, and 12 messages.

| Step, in order | Result | Failed writes | Failed reads |
| --- | --- | --- | --- |
| Two machines in different racks are destroyed, 1 s apart | Nine ranges had lost two replicas, and [refused writes](../../docs/operations.md#replicas-and-witnesses) for 13 to 20 s | **7,680** timeouts, for those ranges or on the dead machines' connections | 359 timeouts at the driver; none refused |
| Their share is restored | Healthy 130 s after the loss, 60 s of it the timeout | **359,488**, nearly all within 3 s | 0 |
| A view is built, and three nodes crash after 46 s | 117 s. It copied 150.1 million rows, of 150.0 needed | 226 on closed connections. **235,903** others, most within 2 s | **7** |
| Three nodes restart with drift, which is repaired | It read 1.24 TB in 407 s, and found 6 base ranges and 10 view segments | **10,181** | **20** refused |
| The 96 nodes of a rack restart with SIGTERM, 78 s before the repair ends | Healthy after 106 s | **1,444,647** | **321,911** refused, **21,637** timeouts |
| A ramp offers 200,000 to 500,000 writes/s | **188,000** at most. The clients fell behind their schedule and no write was refused, so the cluster's peak is unknown | 82 | 0 |
| Final check of the base and the two read views | Exact: 49,996,407 rows, in 7 minutes | | |

![Throughput, latency and view lag through the faults](../../docs/machine-loss.svg)

Drifted rows are served until their repair. So the drift was in the base table and the new view, which the clients did not read. [Two causes](scale-sequence.md#the-run-at-297-nodes) of the failures are known:

- **One or two slow machines stopped most writes.** When their proofs were 4 to 6 s late, all coordinators refused writes. [Admission](../../docs/overload.md#writes) now attributes such a delay to those machines. That is [tested on 12 processes and 18 simulated nodes](late-sources.md), not at this size.
- **Drivers overloaded their contact points.** The Java driver reads all of `system.peers_v2` after each event about a node. In the rack's restart, 42 sessions stalled two nodes, whose ranges then had no majority. Nodes
  now cache those rows, which cuts a read of 296 peers from 4.3 to 1.1 ms of CPU time. The restart has not been repeated. Give each application other contact points, and restart a large rack a few machines at a time.

## Many processes on one machine

The rehearsal has the same steps, except the ramp, and also a replica that skips a write. These runs shared their cores with other work, and had no optimizing compiler. None gave a wrong answer, and each final check was exact.

```sh
HOST_COUNT=30 NODES_PER_HOST=2 ROW_COUNT=150000 WRITE_RATE=2000 scripts/scale-test rehearse /tmp/rehearsal 127.0.20 \
  --memory 640m --jvm-option=-XX:TieredStopAtLevel=1 --set range_store_min_size=512k
```

| Nodes | Lost at once | Writes/s | Failed requests beyond closed connections |
| --- | --- | --- | --- |
| 12 | 2 | 2,000 | **156** writes, when ranges had lost two replicas |
| 24 | 4 | 1,000 | **152** writes, likewise |
| 60 | 4 | 2,000 | **10% of the writes, and 629 reads.** The machine was saturated before the first fault. The drifted node's ranges had moved before the repair |

## Index lookups

Lookups share those rounds. `scripts/benchmark-indexes` gave these figures on 60 processes without writes. The idle nodes already took 10 of their 12 cores, so CPU time limited the rounds, and the latencies show only that.

| Lookups/s | 0 | 10 | 100 | 300 | 1,000 | 3,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Messages a second, all nodes | 49,000 | 72,000 | 148,000 | 149,000 | 111,000 | |
| p99, ms (target 20) | | **118** | **323** | **444** | **1,480** | **Half failed** |

## Hot partitions

```sh
bin/rangeview drill hot-partitions --rate 2000 --closure-concurrency 256 \
  --set memory=3g --set change_log_max_size=256m   # about 16 minutes
```

A hub holds 10,000,000 small rows, in a view with 8 buckets. 400,000 more rows move among 200 depots at 2,000 moves/s, and
one more depot takes 5% of those moves. The closure then moves every row of the hub to a new hub, with 256 writes in flight.
Pages have 500 rows, and those of the hub start at its ends, where the deleted keys are.

Six nodes and the client ran on 12 cores of a busy machine. Milliseconds, as p50 / p99:

| | Before | Closure: 545 s, 18,336 rows/s | 30 s after it |
| --- | --- | --- | --- |
| Ordinary depot, ascending | 4.3 / 28 | 9.4 / 41 | 5.7 / 23 |
| Ordinary depot, descending | 4.7 / 35 | 9.5 / 39 | 6.0 / 28 |
| Depot with 5% of the moves, ascending | 3.5 / 28 | 9.2 / 38 | 5.7 / 25 |
| The same, descending | 3.5 / 29 | 9.1 / 38 | 5.7 / 27 |
| Hub, ascending | 3.3 / 27 | 15 / **55** | 5.2 / 21, empty |
| Hub, descending | 3.3 / 30 | 9.3 / 37 | 5.2 / 26, empty |
| View lag, p99.9 and maximum | 89, 98 | 291, 544 | 70, 79 |
| Other moves | 3.3 / **31** | 13 / **51** | 6.0 / **28** |

Reads keep their limit, a p99 of 50 ms, except the hub's first page during the closure. Its median is 1.6 times an ordinary page's, against a target of 3.
View lag stays within 1 s. **Writes miss their p99 of 20 ms.**
No read failed, no move was retried, and every page was right. Paging through the whole hub in both directions ran at 397,000 rows/s during the
moves and 645,000 without them. A token scan returned each of the 10,400,000 rows once.

Limit the concurrency of such a bulk move: 1,024 writes in flight have taken all pages past their limit ([journal](buckets.md#deletions-in-the-write-buffer)).

## Growing, shrinking and restarting

```sh
bin/rangeview drill resize --rows 50000 --rate 500 --warm-up-seconds 10 --set memory=512m \
  --jvm-option=-XX:TieredStopAtLevel=1     # on a large machine, --cpus gives each node its own
```

The drill adds nine nodes to three, restarts each with SIGTERM, and removes nine, under `nilo` and a probe through every
node. `AvailabilityTest` takes the same steps in the simulation, where no request fails. All nodes and the client ran on 12 cores of a busy machine:

| Phase | Seconds | Write p99, longest (ms) | Longest view lag (ms) |
| --- | --- | --- | --- |
| 3 to 12 nodes | 33 | **188**, 458 | 402 |
| Rolling restart | 76 | 30, 128 | 173 |
| 12 to 3 nodes | 57 | **103**, 571 | 328 |

No request failed, no connection was closed, and no answer was wrong. The target for p99 is 50 ms.

## Losing a node

```sh
bin/rangeview drill failover --rounds 6   # six nodes at half of their measured peak, SIGKILL and SIGSTOP in turn
```

A new leader is elected at once if the old one's sockets close, and otherwise after 650 to 900 ms. It announces itself, and
waiting writes move to it. A node that returns [catches up and warms up](../../docs/operations.md#restarting-nodes) before it takes clients. Requests that
a silent node has already received wait for the client's timeout. The Java driver keeps sending it a few until its heartbeat fails, after about 35 s.

Six rounds at 27,370 writes/s passed, with the nodes and the client on 16 cores of their own. No answer was wrong. The drill fails if other work [takes those cores](failover.md#on-busy-cores) after it has measured the peak.

| | SIGKILL: rounds 1, 3, 5 | SIGSTOP: rounds 2, 4, 6 |
| --- | --- | --- |
| Longest write through the other nodes during the outage, ms (target 1,500) | 301, 71, 72 | 855, 889, 835 |
| Longest write after the return, ms | 400, 131, 182 | 157, 116, 136 |
| Failed requests during the outage, those sent to that node included | 49, 56, 55 | 231, 221, 220 |
| Failed requests after the return | 0, 0, 0 | 0, 0, 0 |

## What grows with the cluster

`scripts/simulate census NODES RANGES 2` counts these in the simulation, for each node, with witnesses and two views.

| | 60 nodes, 1,024 ranges | 300 nodes, 4,096 ranges |
| --- | --- | --- |
| Replicas, leaders | 51-52, 17-18 | 40-41, 13-14 |
| Metadata file | 41 KB | 218 KB |
| Connections for each shard | 59 | 299 |
| Idle: proofs, probes and Raft messages a second | 38, 38, 642 | 198, 198, 629 |
| Idle bytes a second | 56 KB | 64 KB |
| Messages a second at 100 writes/s a node | 2,627 | 2,836 |

A node has one stream, and one proof a round, with each node that sources its feeds. In a cluster of more than 13 nodes, feed frames, probes,
commit indexes and delta chains wait up to 150 ms to share a socket write. Median view lag was 155 ms at 297 nodes.

These limit 1,000 nodes, which need 16,384 ranges to stay balanced within 10%:

| Limit | Cause |
| --- | --- |
| Connections and packets | Every shard connects to every node, and few messages to one peer share a socket write |
| The slowest machines | Late proofs of a few base ranges delay all view ranges |
| Feeds | A node keeps one for each view and base range. A node that gains or loses view ranges joins each of them again |
| Repair of views | It compares one digest for each segment, R x R for a view and slot, in one request for each pair of nodes |
| `SERIAL` view reads and [index lookups](speed-before-0.6.0.md#indexes) | Each probe round needs a read index of every range, and rounds are further apart in a larger cluster |

## Projected sizes

Only the first column of figures is measured. The others assume 1,024 ranges, three racks or sites, `projected` views and linear growth.

| | Measured | Projected: 2 billion rows, 150,000 writes/s | Projected: 6 billion rows, 500,000 writes/s |
| --- | --- | --- | --- |
| Disk per node | 8.2 KB a replica of a row after the load of 1 TB; 10.1 KB after the test, with a third view, logs and garbage | 0.8 to 1.0 TB | 2.5 to 3.0 TB |
| Manifests in two `full` views, without garbage | | 1.3 TB more | 3.8 TB more |
| Busy cores per node, without the network | 318 µs a write at [8,300 writes/s a node](feature-measurements.md#on-separate-machines), on nine nodes and in memory; 1,800 µs at 500 a node, on 297 | 0.8 to 4.5 | 2.7 to 15 |
| Data that each of a dead node's 19 rack neighbours copies | | 43 GB; `full`: 110 GB | 130 GB; `full`: 330 GB |
| Kill to healthy, with the 5-minute timeout. A replaced disk takes 5 minutes less, because its rack shares the copies at once | 144 MB/s for [one base range's files](restore-tests.md#results), with TLS and 7,500 updates/s, on loopback and four busy cores | 10 minutes; `full`: 18 | 20 minutes; `full`: **43** |
| The same with a restart and a catch-up for every 5 GB | 88 MB/s over 46 GB | 13 minutes; `full`: 26 | 30 minutes; `full`: **68** |
| The same on overloaded nodes, at their minimum rate | | Under an hour; at most 50 minutes for 2 TB | Under an hour; `full`: **about an hour** |
| Refused writes, if two nodes die that share ranges. Writes stop again if the copy, of up to 9 or 27 minutes, outlasts the [log's limit](../../docs/operations.md#replicas-and-witnesses) | [3 to 6 s](two-failure-rules.md) for ranges of up to 1.1 GB | 1% of the writes, for as long | The same |

The target for a dead node is 30 minutes, and the promise an hour. No node of these sizes has been restored, and the times leave out the catch-up with the writes during a copy. About a quarter of the node pairs
in different racks share ranges. [Five replicas](../../docs/operations.md#replicas-and-witnesses) refuse no writes after two failures.

A receiver keeps the view rows that change during its copies on the heap, about 1.1 GB for `full` at 2 billion rows. That fits its [account](../../docs/overload.md#memory) with a `memory` of 12 GiB or more. With less, the
view ranges also need a catch-up.

The hottest range needs room and CPU beyond the mean. At 1 TB, the fullest machine had 18.5 GB against a mean of 12.8, and 24 GB at times. The busiest node took 2.4 times the mean CPU time. Use [buckets](../../docs/scaling.md#hot-partitions) for such views.
