# Measuring the redesign on separate machines

The simulation and local processes passed at each step of the redesign. Separate machines of two cores, 80% busy at half of
their peak, still found the faults below. Every figure is one run. [Scaling](scale-before-0.3.0.md) has the method and the last figures.

## What the machines found

| Build | Event | Result | Cause and change |
| --- | --- | --- | --- |
| 002c41a | `full`, a node returns after 130 s at half of peak | Its peers stalled for 5 s: 3,208 refused writes. Healthy after 100 s | The log of every range was read in the foreground, and the node applied 530,000 entries. 734c742 paces that and takes an incremental snapshot: 48 s, but 4,924 writes were still refused. `projected` went from 34 s at 6,400 writes/s to 92 s at 10,400 on other machines, so the snapshot may be the slower way there |
| 002c41a, 3ec49f8 | Three times the peak | **Thousands of wrong answers** | A write was reported as refused, and stored by its retry after a change of leader. 960 simulated seeds had passed. 6852849 fixed it, and the `view_lag` scenario now finds it |
| 3ec49f8 | The same | Lag of 13 and 27 s, and 17,525 and 47,895 refused reads, against 2 s and at most 990 at f151add | Admission at the range saw only the queue of view rows, and not followers' apply or feeds in catch-up. Goodput was higher than f151add's, which was the clue |
| 6852849 | The same, with a source's queue counted as lag | 28,837 and 90,265 refused reads | That was not the cause |
| f3fd717 | The same, with the gate's age counted as lag, and late proofs | No refused read; lag 3.0 and 4.2 s. Goodput 21,847 and 9,213 writes/s, against 26,502 and 10,177 at f151add | |

The 60 machines ran 0cb5bdf, the dense restore 3bba908, the outage at 80% f3fd717, and the 300 nodes and the outage at 50% fe6311c.
The changes to flush pacing and to reads beyond memory came after all of them.

## What the fixes and the redesign cost

Peak writes/s on the same six machines for each profile, one after another and not alternately:

| | f151add | 3ec49f8 | 6852849 | fe6311c |
| --- | --- | --- | --- | --- |
| `projected` | 17,812 | 19,543 | 21,174 | 20,737 |
| `full` | 12,956 | 12,804 | 13,796 | |

A peak measured 20 s after a load is low: the same `projected` cluster acknowledged 26,000 writes/s under overload. One comparison
points the other way: on three busy CPUs at 500 writes/s, write p99 was 74 and 95 ms against f151add's 61 and 43. Its cause is not known.

## Wrong guesses

- **That proofs and headers were the fixed CPU cost of a node.** Proofs fell from 3,891 to 38 a second at 60 nodes, and the headers are gone.
  CPU per write at 150,000 writes/s fell only from 670 to 640 us, and socket writes did not fall. The profile is flat: event loops 56%
  (send 7, epoll 5, receive 3, waking workers 3), workers 31%, the log 6%.
- **That a slow node had caused the p99 of 200 to 800 ms in the second half of the run on 60 machines.** Eleven clients saw 45 to 53 ms, and
  one saw 214.
- **That the product failed at 1,000 nodes.** The simulator advanced its one clock by 200 ns for each event, which allows 5,000 events a second
  for each of 1,000 nodes. A writing node needs about 10,000.

## Simulation

21,384 seeds from 4,000,000 on b4837b6, large shapes included, gave no wrong answer and no lost write, but 11 failed:

- Once, a schema change resumed a feed that was waiting for its first position. The feed then had two catch-ups, and the check of its
  stages stopped the node (`mixed`, seed 4002725, `ledger`). A feed now leaves the stage that a schema change resumes at once.
- Ten times, a schema change's 64 barriers filled a small read queue, and a client's read was refused. I first took that for a wrong test,
  whose queue was too small for 64 ranges. But a barrier returns no rows, and was charged as a page.

With both fixes (9f6a68b), the same seeds had no failure. The profiler's run at 1,000 nodes was still building its view after about 15 minutes,
and ended with its machine before it gave a result.

## Open

- At 300 nodes the first 20 s of a restore and of a build refuse writes, and so did the end of a repair. At 60 they do not.
  [Maintenance bursts](maintenance-bursts.md) has their causes, the next run, and the result at 1,000 nodes.
- A node that returns, or returns wiped, still causes refusals on saturated machines.
- One node with `--memory 1g` exited without an error line while 2 million rows were loaded, on a build of the redesign. Its log was lost,
  and the next load succeeded. Heap exhaustion is the guess.

## The figures of these builds

They were measured again on f94ad141, on other machines. At 150,000 writes/s on 60 machines, node CPU per write fell from 640 to 456 us, with one shard
instead of two and half of the rows. Median write latency rose from 12 to 39 ms. A bare replicated append took 26 ms on the later machines and was not measured on the earlier ones,
so the build's share in that rise is unknown. At 300 nodes it rose from 42 to 63 ms. The peaks on machines of 2 cores did not change beyond their spread.

### Faults under load

Six nodes on machines of 2 cores, with 4 GiB a node and 128 ranges, hold 1,000,000 rows (`full`: 500,000). "Peak" is a closed loop on
that cluster: 18,000 to 21,000 writes/s for `projected`, and 13,000 to 14,000 for `full`. Half of it keeps these machines 80% busy, with a
write p99 of 60 to 120 ms, so they cannot show a latency limit. Requests on a killed node's own connections have an unknown outcome,
and do not count as refused. Bold figures miss their target.

| Event | Target | Measured | Release 0.1.0 |
| --- | --- | --- | --- |
| A node is down for 130 s at half of peak, and returns | No refusal. Healthy within 60 s, and sooner than with a wiped disk | `projected`: no refusal, healthy after **92 s** (wiped: 155 s). `full`: **4,924 writes** and no read refused, 48 s (wiped: 139 s) | `full`, same machines: 11,610 writes refused, 116 s |
| The same at 80% of peak | No refused view read; healthy within 120 s | No refused read. 87 s, and 53 s for `full`; 2% and 4% of the writes refused. | `full`, other machines: no refused read, 107 s, 13% of the writes refused |
| The same with 3 nodes, on 12 cores of one machine | The same | `projected`: no refused read, 10% of the writes refused. Healthy after 101 s, **the last 8 without load**. `full`: no refused read, 1% of the writes, 76 s | `full` at 61%: all view reads stopped for 90 s |
| Three times the peak for 2 minutes, then half | Lag under 10 s, no refused view read, the limits again within 15 s | Lag at most 3.0 s, and 4.2 s for `full`. No refused read; 6 and 19 reads failed otherwise. Errors end within 10 s | Same machines: lag 1.5 and 2.2 s; 0 and 990 refused reads |
| One slow row, a large delete, 64 scans, or clients that read no responses | No failed request of others, whose p99 at most doubles | No failed request; p99 rises **2 to 10 times** ([method](feature-measurements.md#one-client-against-the-others)) | One slow row failed 90% of the other writes |
| One node's link has 200 ms of delay and 5% loss, among 60 | p99 at most twice normal within 5 s | 55 ms before and after; up to 614 ms in the first seconds. The simulation (`SlowNodeTest`) also covers a slow CPU and a slow disk | 730 ms throughout |
| Drift in one base range | 3 times that range's share of the bytes | 1.96 times, in the simulation (`RepairCostTest`) | 9.4 times at 16 ranges, growing with their number |
| A full repair at 4,096 ranges, under load | Twice its scan time | 209 s for 1.18 TB on 297 nodes. The scan alone was not timed | Did not finish |
| An idle node of 16, with 4,096 ranges | 5% of a core | **5.8 to 8.0%**, with four nodes on each core of a busy machine | Not measured |
| Restore, build or repair | No refusal; write p99 under 50 ms | On 60 machines, no refusal and **up to 93 ms**. A wiped node of six, at half of peak: **5,913 and 9,770 writes refused**, and none on loopback | 110 to 204 ms on 60 machines |
| Restore of 10 GB onto one node | 175 MB/s, and 4 CPU seconds a GB | **136 MB/s**, and **8 to 10 s** in restores of 1 GB | 59 to 121 MB/s, and 8 to 9 s |
| Simulation of 1,000 nodes | Acknowledges its writes | 200,084 of 200,084. CPU time is free in that simulation | 1% |

A driver still sends requests to a slow node as their coordinator. The rows on slow nodes do not count those, except on 60 machines,
where they are a sixtieth of all requests.

### 60 nodes on 60 machines

Machines of 6 cores, with 2 shards and 12 GiB a node, 1,024 ranges and a `node_down_timeout` of 60 s. 12 clients of 6 cores load 6 million rows with
`projected` views.

| Writes/s | Write p50, p99 (ms) | Read p99 | Lag p50, p99.9 | CPU per write: nodes, tunnel (µs) | Release 0.1.0, 20 million rows: write p99, node CPU |
| --- | --- | --- | --- | --- | --- |
| 30,000 | 5.5, 15 | 10 | 17, 58 | 2,523, 2,045 | 56 ms, 2,157 µs |
| 75,000 | 7.7, 30 | 14 | 20, 98 | 1,088, 1,055 | 57 ms, 1,101 µs |
| 150,000 | 12, 58 | 35 | 25, 105 | 640, 609 | 89 ms, 670 µs |

The target of 335 µs is missed. A node uses most of a core even at 500 writes/s; socket calls and thread wake-ups are about a third
of its time at 2,500. The 0.1.0 run had eight clients, which were nearly saturated, so its latencies are not comparable.

These events then followed each other within 420 s at 150,000 writes/s, and **none caused a refusal**. Latencies are the median over all
clients and seconds, in the worst 5 s. One client's machine was four times slower than the others.

| Event | Result | Write p99 (ms) |
| --- | --- | --- |
| One link has 200 ms of delay and 5% loss for 30 s | The node hands over its ranges | 58 |
| A third view is built | 36 s | 76 |
| A full repair | 142 GB read in 41 s | 75 |
| A machine is destroyed | Healthy 69 s after the kill, 60 s of it the timeout. 274 requests, which had been sent to it, timed out | 93 |
| Final check of the base and both views | Exact | |

### 1 TB on 300 nodes

100 machines of 6 cores run 3 nodes each, with 3 GiB and one shard a node, 4,096 ranges and a `node_down_timeout` of 60 s. 12 clients of 6
cores load 50 million rows with `projected` views. The steps ran in the order below, on one cluster and one build.

| Writes/s | Seconds | Write p50, p99 (ms) | Read p99 | Lag p99.9, maximum | Errors | CPU per write: nodes, tunnel (µs) |
| --- | --- | --- | --- | --- | --- | --- |
| 70,000 | 10 | 13, 66 | 39 | 153, 201 | 0 | 2,523, 2,187 |
| 110,000 | 10 | 21, 85 | 60 | 161, 222 | 0 | 1,726, 1,484 |
| 150,000 | 40 | 42, 1,281 | 1,265 | 235, 279 | 0 | 1,365, 1,115 |
| 173,312, closed loop | 20 | 39, 121 | 86 | 254, 336 | 0 | 1,302, 959 |

At 150,000, two clients fell behind their schedule. The median client's write p99 was about 120 ms.

| Step | Load | Result |
| --- | --- | --- |
| A base replica silently skips a write | **About 70,000**, as the load began | Found and replaced. No stale read and no error |
| A machine with 3 nodes is destroyed | 150,000 | Healthy **103 s** after the kill, 60 s of it the timeout. No read was refused while the nodes were down. In the restore's first 20 s, **207,000 writes failed and 10 reads were refused** |
| A new view is built in 4,096 tasks, and three nodes crash after 25 s | 150,000 | 128 s. **387,000 writes failed** in its first 20 s, and none later. No refused read. The repeated work was not measured |
| Repair of drift on four nodes | 150,000, no reads | 1.18 TB read in 209 s. It reported 5 base ranges, one of them the skipped write's, and 8 segments, and rewrote 74,044 rows. **17,119 writes failed** within 10 s near its end |
| Final check of the base and both views | none | Exact: 50,000,653 rows, in 8 minutes |

### 6, 20 and 60 nodes

These are figures of a build from before release 0.1.0, and have not been measured again. There is one node on each machine of 2 cores, with 128, 256 and 1,024 ranges and 96 requests in flight a node. A cell is
the median and range of three consecutive 30 s measurements on one cluster. `projected` has 1,000,000 rows and `full` 500,000.
"Tunnel" is all CPU time outside the node's process.

| Nodes | Profile | Peak writes/s | Node CPU per write, µs | Tunnel, µs | At 500 writes/s a node: node, tunnel |
| --- | --- | --- | --- | --- | --- |
| 6 | `projected` | 13,618 (12,163-13,806) | 435 (423-505) | 236 | 1,345, 1,291 |
| 20 | `projected` | 32,883 (32,367-35,705) | 480 (426-503) | 411 | 1,220, 1,357 |
| 60 | `projected` | 77,974 (76,951-80,854) | 551 (516-553) | 551 | 1,223, 1,408 |
| 6 | `full` | 10,592 (10,309-10,932) | 587 (563-617) | 300 | 1,461, 1,286 |
| 20 | `full` | 29,723 (27,210-30,211) | 544 (529-604) | 457 | 1,295, 1,368 |
| 60 | `full` | 63,267 (58,061-63,361) | 692 (673-732) | 690 | 1,287, 1,417 |

A node's CPU per write at 60 nodes is **1.27 times** that at 6 for `projected` and **1.18 times** for `full`, against a limit of
1.5. With the tunnel it is 1.64 and 1.56 times. No run had a violation, and none held write p99 within 20 ms. One `full`
measurement at 60 nodes had 0.3% of its writes refused.
