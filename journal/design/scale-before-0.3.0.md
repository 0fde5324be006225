# Large clusters before 0.3.0

Rangeview has held 1 TB on 300 nodes at 152,000 writes/s, through the loss of two machines, a view build and a repair. No answer was
wrong, though no client read during the repair and the second loss, and 0.02% of the writes failed. After a restart of all nodes, that cluster twice refused most writes for 4 s. A node's CPU time per write grows
1.3 to 1.4 times from 6 to 60 nodes. None of these clusters held write p99 within 20 ms.

**These figures were measured on builds up to release 0.2.0;** [Performance](speed-before-0.6.0.md#restores-and-backups-of-base-rows) has later ones for restores.
Unless a section says otherwise, the machines are virtual, with AMD EPYC cores, 4 GiB a core and 24 GB of free disk. Their speeds
differ by up to two times. Their network is a user-space tunnel with a round trip of 2 to 3 ms, which takes a third to half of a
busy machine's CPU time. "Tunnel" below is all CPU time outside the nodes' processes. All connections use TLS. The load is
[`nilo`](../../docs/benchmark.md) with 3% inserts and 3% deletes, and every read is checked. **A figure without a range is one run.** Bold figures in tables miss their target.

## 1 TB on 300 nodes

100 machines of 6 cores run 3 nodes each, with 3 GiB and one shard a node, 4,096 ranges and a `node_down_timeout` of 60 s. 12 clients of 8
cores load 50 million rows with `projected` views in 6 minutes. The steps ran in the order below, on one cluster and one build.

| Writes/s | Seconds | Write p50, p99 (ms) | Read p99 | Lag p99.9, maximum | Errors | CPU per write: nodes, tunnel (µs) |
| --- | --- | --- | --- | --- | --- | --- |
| 152,000 | 30 | 63, **208** | **295** | 828, 1,064 | 0 | 1,327, 1,048 |
| 153,514, closed loop | 20 | 58, 163 | 278 | 1,104, 1,408 | 0 | 1,351, 1,024 |

The closed loop was limited by its 12,288 requests in flight, so the peak is unknown. The following steps had 152,000 writes/s, of which 50,160 change a view key.
Write p99 is the median over all clients and seconds, and misses the target of 50 ms throughout.

| Step | Result | Failed requests | Write p99 (ms) | Highest lag (s) |
| --- | --- | --- | --- | --- |
| A base replica silently skips a write | Found in 0.2 s, and replaced in 5 s. No stale read | 0 | 167 | 1.5 |
| A machine is destroyed | Every replica is complete and fresh 113 s after the kill, 60 s of it the timeout | No refused read. 693 requests that were sent to the dead machine. **555 writes** timed out as the restore began | 198 | 2.2 |
| A view is built in 4,096 tasks, and three nodes crash after 40% | 127 s. About 45,000 of 150 million rows were copied twice, which is 2 s of each crashed node's work | 209 requests on those nodes' connections. **16,265 writes and 268 reads** | 278 | 5.6 |
| Drift on four nodes is repaired, without client reads. A second machine was lost meanwhile, unplanned | 1.19 TB read in 236 s. It reported 9 base ranges, one of them the skipped write's, and 13 segments, and rewrote 296,107 rows | 468 requests that were sent to the dead machine. **142 writes** timed out in its restore | 145 | |
| Final check of the base and both views, without load | Exact: 49,994,098 rows, in 8 minutes | | | |

The worst client is one whose own machine fell behind its schedule.

The build's failures came from one replica that served all pages of the hottest range, and the timeouts from one long task on each receiver. With
[both changed](maintenance-bursts.md#300-nodes-again), all nodes restarted on the same data, and two steps were repeated on cold JVMs:

| Repeated step | Failed requests | Refused reads |
| --- | --- | --- |
| The load starts, at 60,000 writes/s | **167,000** in its first 5 s | 0 |
| A machine's nodes are killed, and their share is restored | None as the restore began. **392,000** within 4 s when all nodes made their first flush at once, and **274** later | 0 |
| The first 50 s of a build, without crashes | **492** | 0 |

Later builds flush their stores at random ages, which has not been measured at this size. After a restart of all nodes, raise the load in steps.

## 60 nodes on 60 machines

Machines of 5 cores, with one shard and 8 GiB a node, and 1,024 ranges. Seven clients of 8 cores load 3 million rows with `projected` views. After a minute of
warm-up they send 150,000 writes/s for 30 s. No request failed.

| | Measured | Target |
| --- | --- | --- |
| Node CPU per write | **456 µs**, and 497 more for the tunnel | 335 µs |
| Internode messages per write | 4.4 | 10 |
| Write p50 and p99, in the median second of a client | 39 and 90 ms. The worst second's p99 was 519 ms, and that of the whole run was not recorded | 20 ms, or twice the next row |
| A bare replicated append at that rate, on the median machine | 26 and 70 ms (p99 from 62 to 234) | |
| Read p99 in the median second; highest view lag | **55 ms**; 665 ms | 50 ms; 10 s |

`scripts/scale-test measure-append 2500 10`, on all servers at once, measures the append. A client sends 300 bytes to a leader, which replies once it or its two
followers have synced two copies. There is no database, TLS or batching of messages. On 12 other machines its p50 and p99 were 8 and 19 ms.

## 6, 20 and 60 nodes

There is one node of 4 GiB on each machine of 2 cores, with 128, 256 and 1,024 ranges and 96 requests in flight a node. A cell is
the median and range of three consecutive 15 s measurements on one cluster. `projected` has 1,000,000 rows and `full` 500,000.

| Nodes | Profile | Peak writes/s | Node CPU per write, µs | Tunnel, µs | Messages per write |
| --- | --- | --- | --- | --- | --- |
| 6 | `projected` | 13,966 (11,151-14,918) | 414 (372-565) | 245 | 3.8 |
| 20 | `projected` | 34,340 (29,882-35,901) | 447 (421-600) | 388 | 3.8 |
| 60 | `projected` | 76,840 (70,386-81,496) | 593 (514-695) | 548 | 4.4 |
| 6 | `full` | 11,936 (11,442-12,991) | 457 (408-497) | 305 | 4.4 |
| 20 | `full` | 25,949 (23,173-26,075) | 622 (615-748) | 520 | 4.1 |
| 60 | `full` | 71,259 (67,390-72,634) | 596 (592-667) | 627 | 4.6 |

A node's CPU per write at 60 nodes is 1.43 times that at 6 for `projected` and 1.30 times for `full`, against a limit of 1.5. With the tunnel it is 1.73 and 1.60
times. The first measurement of each cell is its worst, because the JVMs were still warming up; the last ones give 1.38 and 1.46. No measurement had an error or a wrong answer.
Two warm-ups had refusals, and there was no final check.

## Restore rate

Six nodes on machines of 8 cores, with 4 shards, 12 GiB each and 32 ranges, hold 1,050,000 rows with `full` views and take 15,000 writes/s, the
production rate per node. One node is killed, loses its disk and starts again, three times in a row. It is the only receiver, and copies 11 GB.

| | Median and range | Target |
| --- | --- | --- |
| From its start until `status` is healthy | 73 s (70-83), or **149 MB/s** (131-157) | 175 MB/s |
| While it copies the first 90% of the bytes | 174 MB/s (167-184) | |
| Write p99 of the median second | **115 ms** (105-126), against 53 (36-61) before | 50 ms |
| Further CPU time of all nodes | **15 s a GB**, with TLS and the receiver's cold JVM | 4 s |
| Refused requests | 0 | 0 |

The final check of the base and both views was exact. The roofline is these machines' network, at about 250 MB/s; busy connections retransmit up to 11% of their
bytes ([journal](dense-restore.md)).

## What grows with the cluster

`scripts/simulate census NODES RANGES VIEWS` counts these in the simulation, for each node and with two views.

| | 60 nodes, 1,024 ranges | 300 nodes, 4,096 ranges | 1,000 nodes, 4,096 ranges, one view |
| --- | --- | --- | --- |
| Replicas, leaders | 51-52, 17-18 | 40-41, 13-14 | 12-13, 4-5 |
| First range map | 7 ms | 37 ms | 442 ms |
| Metadata file | 33 KB | 165 KB | 480 KB |
| Connections for each shard | 59 | 299 | 999 |
| Idle: proofs, probes and Raft messages a second | 38, 38, 341 | 198, 198, 348 | 664, 639, 229 |
| Idle bytes a second | 25 KB | 37 KB | 65 KB |
| Heap, with the simulator's own | 6 MB | 18 MB | 20 MB |

The 1,000 nodes acknowledged all of 200,084 writes, but CPU time is free in the simulation. On the 300 real nodes, each held 40 to 42 replicas and led 13 or 14, and a write took 8.7 messages.
A node has one stream, and one proof a round, with each node that sources its feeds. In a cluster of more than 13 nodes, feed frames, probes,
commit indexes and delta chains wait up to 150 ms to share a socket write. Median view lag was 130 ms at 300 nodes.

60 processes of `512m` also run on one machine of 32 cores, with 1,024 ranges and without the optimizing compiler. In one run beside other work, they took
3,000 writes/s for 20 s with no error and an exact final check, and then occupied 221 to 326 MiB each.

## Faults under load

These runs predate the current pacing of maintenance, and the restore of a wiped node by its whole rack. Six nodes on machines of 2 cores, with 4 GiB a node and 128 ranges, hold 1,000,000 rows (`full`: 500,000). "Peak" is a closed loop on
that cluster: 18,000 to 21,000 writes/s for `projected`, and 13,000 to 14,000 for `full`. Half of it keeps these machines 80% busy, with a
write p99 of 60 to 120 ms, so they cannot show a latency limit. Requests on a killed node's own connections have an unknown outcome,
and do not count as refused.

| Event | Target | Measured |
| --- | --- | --- |
| A node is down for 130 s at half of peak, and returns | No refusal. Healthy within 60 s, and sooner than with a wiped disk | `projected`: no refusal, healthy after **92 s** (wiped: 155 s). `full`: **4,924 writes** and no read refused, 48 s (wiped: 139 s) |
| The same at 80% of peak | No refused view read; healthy within 120 s | No refused read. 87 s, and 53 s for `full`; 2% and 4% of the writes refused. |
| The same with 3 nodes, on 12 cores of one machine | The same | `projected`: no refused read, 10% of the writes refused. Healthy after 101 s, **the last 8 without load**. `full`: no refused read, 1% of the writes, 76 s |
| Three times the peak for 2 minutes, then half | Lag under 10 s, no refused view read, the limits again within 15 s | Lag at most 3.0 s, and 4.2 s for `full`. No refused read; 6 and 19 reads failed otherwise. Errors end within 10 s |
| One slow row, a large delete, 64 scans, or clients that read no responses | No failed request of others, whose p99 at most doubles | No failed request; p99 rises **2 to 10 times** ([method](feature-measurements.md#one-client-against-the-others)) |
| One node's link has 200 ms of delay and 5% loss, among 60 | p99 at most twice normal within 5 s | 55 ms before and after; up to 614 ms in the first seconds. The simulation (`SlowNodeTest`) also covers a slow CPU and a slow disk |
| Drift in one base range | 3 times that range's share of the bytes | 1.96 times, in the simulation (`RepairCostTest`) |
| An idle node of 16, with 4,096 ranges | 5% of a core | **5.8 to 8.0%**, with four nodes on each core of a busy machine |
| A node returns with a wiped disk, at half of peak | No refusal | **5,913 and 9,770 writes refused**, and none on loopback |

A driver still sends requests to a slow node as their coordinator. The rows on slow nodes do not count those, except on 60 machines,
where they are a sixtieth of all requests.

## Growing, shrinking and restarting

```sh
bin/rangeview drill resize --rows 50000 --rate 500 --warm-up-seconds 10 --set memory=512m \
  --jvm-option=-XX:TieredStopAtLevel=1     # on a large machine, --cpus gives each node its own
```

The drill adds nine nodes to three, restarts each with SIGTERM, and removes nine, under `nilo` and a probe through every
node. `AvailabilityTest` takes the same steps in the simulation, where no request fails. The range of six runs, with all nodes and the client on 8 cores:

| Phase | Seconds | Longest write (ms) | Longest view lag (ms) | Closed connections | Other failures |
| --- | --- | --- | --- | --- | --- |
| 3 to 12 nodes | 48-61 | 191-347 | 242-394 | 0 | 0 |
| Rolling restart | 54-98 | 195-671 | 517-759 | 0-6 | 0 |
| 12 to 3 nodes | 39-51 | 376-468 | 372-515 | 1-4 | 0 |

In one run of an earlier build, a write through a restarted node got `Invalid`. Its cause is [not confirmed](failover.md#restarts-in-quick-succession), so it may recur.

No answer was wrong. A write that is on a node's connection when that closes has an unknown outcome. At 2,500 writes/s with the optimizing
compiler, nine cold JVMs overload those 8 cores, and writes are refused while the cluster grows.

On 12 machines of 2 cores at 5,000 writes/s, growing took 56 s, in which **5 writes timed out** and no read failed. Shrinking took 200 s.

## Losing a node

```sh
bin/rangeview drill failover --rounds 6   # six nodes at half of their measured peak, SIGKILL and SIGSTOP in turn
```

A new leader is elected at once if the old one's sockets close, and otherwise after 650 to 900 ms. It announces itself, and
waiting writes move to it. A node that returns [catches up and warms up](../../docs/operations.md#restarting-nodes) before it takes clients. Requests that
a silent node has already received wait for the client's timeout.

Six rounds at 13,648 writes/s, with all nodes and the client on 8 cores:

| Longest write (ms), target 1,500 | SIGKILL | SIGSTOP |
| --- | --- | --- |
| Through the other nodes, during the outage | 238, 336, 799 | 795, 837, 958 |
| Through any node, after the return | 495, 557, 1,039 | 444, 546, 547 |
| Simulated, 40 seeds each | 3 to 79 | 574 to 823 |

No request was refused, and no answer was wrong.

A death also makes each survivor's JVM recompile its hot code, for 2 to 4 CPU seconds. On nodes with one or two cores,
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` cuts that to under 1 s, for about 4% more CPU time a write
([journal](failover.md#what-remains-the-jit-compiler)).
