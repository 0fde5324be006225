# The event loop's CPU time, and a regression of view lag

## Problem

At half of the peak, view lag p99 was 36 ms against the 12 ms of release 0.1.0, `SERIAL` reads took 154 ms against 31, and the event
loops took 10 µs more for each write. The loops' 55 to 65 µs at the peak had to be halved.

Unless stated otherwise, a run has three nodes of two cores and `4g` on one virtual machine of eight cores, 64 ranges, and 1,000,000
`projected` rows with manifests of 1 KiB. Each node therefore has the load of a node in a cluster of six at twice the rate. The host's
other tenants moved the peak of one build by a quarter.

## The regression

One run each: 85 s at 12,000 writes/s, the peak, and 30 s at 12,000 again. Thread figures are for each node, 50 s after the start.

| | Release 0.1.0 | Later build |
| --- | --- | --- |
| Wake-ups of the loop a second | 1,620 to 1,720 | 2,470 to 3,160 |
| Loop, µs a write | 31.5 to 34.8 | 37.1 to 39.4 |
| Optimizing compiler, share of a core | 6 to 12% | 15 to 27% |
| Workers' wait for a CPU, µs a write | 26 to 32 | 46 to 68 |
| Lag p99 and `SERIAL` p99 before the peak, ms | 23, 42 | 55, 77 |
| The same after it | 22, 28 | 26, 45 |
| Times that a node declared itself slow | It has no such check | 4 |

1. **Fewer messages had disengaged `TurnPacer`**, whose signal was the message rate. Sharing frames and dropping two chain reports
   lowered that rate. It now counts log entries too, which no batching changes.
2. **Healthy nodes handed over their ranges.** The apply backlog is sampled every 250 ms, so it is either 0 or at least 250 ms. A node with 260 ms
   thus had over four times the delay of peers with 240. One such handover began at the peak and lasted for 20 s, into the next measurement.
   Its rarely used code also invalidates compiled methods: in another run, 700 methods were compiled in the 20 s after a node took its ranges back, against 160 in the 10 s before.
   A backlog now counts only from 1 s on. Nodes still become slow at a higher backlog, as while they warm up under load.

The first cause is measured. That the second explains the published tail is an inference: this set-up did not reproduce 154 ms.

We had suspected a read index that waits for the next heartbeat, because 154 ms is close to that interval. In the simulation, none of 1,000
`SERIAL` reads took 30 ms while leaderships and feeds returned to a node. Timers in the real nodes showed no stall in credit or proofs either: most
proof rounds over 20 ms coincided with slow or queued apply tasks.

## Where the time goes

At 12,000 writes/s, 38% of the loop's time is in the kernel, and a context switch costs about 15 µs. The rest behaves like cache misses: one
`HashMap.putIfAbsent` for each chain report took 0.6 µs. A node allocates 17 KB for each write, 5.3 KB of it on the loop, so a range's objects
leave the caches between two of its writes. The profiler attributes such time to unrelated methods that box a number, unless the JVM has `-XX:-EliminateAutoBox`.

Loop time is the sum of the three nodes, in µs a write. Variants with * alternated every 3 s in the running nodes, five or six times.

| Change | Loop | Kept |
| --- | --- | --- |
| Turns of 0.5, 1 and 2 ms, at 18,000 writes/s * | 75, 69, 64 | 0.5 ms |
| With turns of 1 ms, all apply tasks every 4 and 12 ms * | 66, 64 | Only for followers |
| Under pressure, the leader answers the followers' chains instead of announcing each of its own, at 22,000 writes/s * | 56.6 to 53.6 | Yes |
| A node's frames for itself skip encoding. Three runs at 16,000 writes/s, with the variants rotated over the nodes | 77.0 to 74.8, within the noise | Yes |
| Also no boxed keys on the path of a delta, a cached encoding of a feed's ranges, and amortized eviction in `PartitionSampler` | 78.6, **no measurable gain**; the profile had shown a tenth of the loop there | Yes |
| 16 ranges instead of 64, three measurements each | 62 to 79 against 79 to 88, but at other turn rates; total CPU equal | No |
| `ParallelGC`; less inlining. One node each | 4% less; 5% more | No |
| A young generation of 10 MiB, which fits the L3 cache. One run | 67 against 76 to 78, and workers 11% less, but collections took 24 µs | No |
| [Drivers that go straight to the leader](token-advertising.md#leader-routing) | See there | As a setting |

## Many nodes

15 nodes on six cores, 200,000 rows, 6,000 writes/s. The loops took 443 µs a write and the logs 140, with 9.3 TCP segments. Turns of 2 and 3 ms
gave 424 and 393, applying every 10 ms gave 448, and syncs every 4 ms cut the logs to 121 *. With TLS on nine nodes, the JDK's engine took 11% of the loop and
Netty's allocator 6%. So no single fixed cost explains a large cluster's CPU time.

Not built:

- **Deferring the append to one follower** would save at most two of seven socket writes, and lengthen the tail, which misses its target too.
- **Encoding deltas on the worker.** By the profile it would save 3 µs a write, and copy large cells once more.
- **A native TLS library** could save at most 3% of a node's CPU time.
