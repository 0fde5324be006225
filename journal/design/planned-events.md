# Planned events and grey failures

## Problem

A restart, a resize or a maintenance job should fail no request, and keep the write p99 within 50 ms, at 60% of the rate that the cluster holds within the service limits.

`rangeview drill events` measures that. All runs here have three nodes of `1g` with **one core each**, 50,000 `projected` rows and data in memory. Other work on the host changed the
peak between 32,000 and 13,000 writes/s, so runs are not comparable with each other. Each is a single run.

The first run, at 11,310 writes/s (35% of its peak):

| Event | Write p99 (ms) | Failed requests |
| --- | --- | --- |
| None | 19 | 0 |
| Rolling restart | 904 | **135,791** |
| A node returns after 15 s, twice | 240; 69 | 7; 26 |
| Build, repair, backup, restore | 164; 106; 92; 95 | 0 |
| Add, remove | 47; 335 | 0 |

## Restarts

A restarted node's optimizing compiler needs about 30 CPU seconds. The first restart of a round did little harm. But the cluster was healthy after 20 s, the next node stopped, and the cold one was then
in every majority. The other failures were writes on connections that a stopping node closed.

| Option | Result |
| --- | --- |
| **The cluster is unhealthy until the compiler is quiet; leaderships and clients come gradually** (`ServiceRamp`) | With the next row, no failure and a p99 of 34 ms, at 3,729 writes/s (60% of the rate within the limits). That build still opened the CQL port right after the replay. A restart takes about 70 s on one core |
| **Peers announce a stopping node to Java drivers as removed** (`StopNotices`) | No closed connection, against 7 to 29 for each stop. A stop takes about 2 s |
| The optimizing compiler at nice 12, the first tier unchanged | Worse. Unoptimized code filled the cores, the compiler starved, and the cluster held 1,282 writes/s, against 6,214 in the next run |
| Synthetic requests before the CQL port opens | Not built. They need a second implementation behind the hot interfaces, whose profiles real traffic would invalidate |
| Errors for unused stream ids just before the close | Not built. The driver can still write between those and the end of the stream |

An earlier entry [rejected the removal](java-driver-retries.md), because a driver that misses the later event never returns. In driver 4.19.4 it cannot miss it: a lost control connection, and an `UP` event for an unknown node, both
reload all nodes. What remains is a driver that knows no live node, so at most half of a site is announced, and no node announces itself.

The share of leaderships is a percentage in the node's load report. Each leader compares it with a hash of the range, so the ramp needs no state on the peers, and takes as long with 3 of them as with 300.

With one node in each of three sites, no added latency and 3,500 writes/s (43% of the peak), a site that returned after 15 s failed no request. The write p99 was 48 ms after a restart, and 106 ms after a partition.

**A restart of all nodes into half of their peak still misses its limit of 30 s.** No warm node can take the clients. Six nodes and the client shared the cores, one run each:

| | Cores | All nodes are ready after, s | The last request fails after, s |
| --- | --- | --- | --- |
| Without the AOT cache | 5 | 30 | 75 |
| With [less inlining](#the-compiler) | 5 | 25 | 81 |
| Also with the AOT cache and a longer wait for leaders | 6 | 13 | 31 |

In the second run, one node opened its CQL port before any peer had connected, because a range without a leader delayed that for only 2 s. It then replayed its log under the load of all clients. A range with a long log
now waits for up to 10 s. The third run does not tell its three differences apart. Between 10 and 20 s it acknowledged under a tenth of the writes, which is the next thing to examine.

### The first node got all clients

In its first 25 s, a node spent 7 to 8 CPU seconds in the compilers and 4 to 5 in the workers, which replay the log. The first node to finish got all clients, while its peers still replayed and no view could be read.
A node now waits for both, at most as long as its own replay took and 10 s (`RecoveryGate`).

Six nodes and the client had six cores of an otherwise idle machine, at 7,300 to 8,400 writes/s. Each figure is one run's last failed request, in seconds after the start. The host took CPU time from those marked *.

| | With the AOT cache | Without |
| --- | --- | --- |
| The [dispatch window](dispatch-window.md) | 33 | 28 |
| **And the gate** | 25, 23 | 46*, 39 |
| And limits of 32 requests at first | 26 | 35* |
| The gate, and no traps | 40* | 35* |
| The gate, and later profiling (`Tier3DelayOn=1`, `Tier3DelayOff=0`, `Tier2InvokeNotifyFreqLog=16`, `Tier2BackedgeNotifyFreqLog=19`) | | 34* |

**So the limit holds only with the cache,** and without it these few runs cannot rule out that the gate does harm. The nodes were ready after 9 to 20 s, probably depending on the time since their last flush.
On four busy cores, nodes without the optimizing compiler were ready in half the time, but never acknowledged over 58% of the load.

## The AOT cache

[Footprint](footprint.md#start) had compared only start times. A cache that is trained under load also has method profiles. Writes/s of a new cluster in a closed loop, for each 5 s:

| | 5 s | 10 s | 15 s | 20 s | 25 s |
| --- | --- | --- | --- | --- | --- |
| Class archive | 4,675 | 6,751 | 8,029 | 10,336 | 10,736 |
| **AOT cache, trained for 30 s on the same workload** | 8,336 | 11,589 | 11,708 | 12,443 | 13,471 |
| Class archive, no traps and less inlining | 6,668 | 10,019 | 14,776 | 16,116 | 19,683 |

Training takes a minute, so `archive-classes --train` is a step of the installation, and a checkout does not run it. The options of the last row [cost every write CPU time](maintenance-bursts.md#reproduced-on-36-nodes), and stay off.

## Elections and schema entries behind requests

Traced in `SaturatedNodeTest`, in simulated time.

| Cause | Change | By itself |
| --- | --- | --- |
| After a silent death, 250 waiting writes were resent just as the election began. Its last round trip took 380 ms | New writes wait while one searches for the leader | 174 failed writes became 152 |
| | So do those whose node has become unreachable (`HeldWrites`) | None, in 100 seeds |
| A build or restore proposed the schema in 512 ranges at once | Entries that no client awaits are paced by the loop's delay | 19 and 12 failed writes in the first 20 s became none. In two of three seeds, one write still times out 22 s into the restore |

A fixed window of four schema entries passed too, but would make a schema change take seconds across sites.

New maintenance now starts at the minimum rate. That was not measured by itself.

Trying a returning replica last did not end the failed view reads of saturated nodes around a partition: 0, 4 and 3 of 400, against 1, 3 and 2. It was not kept.

A backup read the schema before it drained the logged batches, so any schema change in those seconds discarded the cut. The next attempt then began with the shortest timeouts again, and needed four more to get as far. It now reads the schema
after the drain, and keeps its timeouts.

## Maintenance and moves

Before the changes of the next sections, at 3,520 writes/s, 60% of the rate within the limits, with the AOT cache:

| Event | None | Build | Repair | Backup | Restore | Add | Remove |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Write p99 (ms) | 18 | 120 | 125 | 228 | 120 | 31 | 348 |
| Failed requests | 0 | 0 | 0 | 0 | 0 | 0 | 38 |

In the first seconds of a JVM's first job, the compiler takes 30 to 50% of the core. Another run had 491 writes refused in its backup, for a cause that was not found.

During a removal, ranges that were not moving stalled for 0.4 to 1.8 s at a leader that also received replicas. We wrongly suspected the queue for slow entries, the memory
for loaded entries, and the pacing. Four cold nodes at 4,500 writes/s reproduced it:

| Variant | Write p99, longest (ms) | Failed |
| --- | --- | --- |
| Planned moves have the minimum rate of scans, as in the run above | 493, 1,946 | 67 |
| That of restores again, and no pacing of log reads for followers within 256 entries | 439, 1,444 | 0 |

Neither change was kept.

### The stall was a starved flush

A recording of monitor waits showed the workers in `BufferedStore.writeToBuffer`, 22 times for up to 873 ms. Copied rows had filled the active buffer to 85%, where they
waited, and clients' writes filled the rest. The previous buffer's flush ran at nice 12 beside the compiler at nice 0, and got 3% of the core. The CPU time
that the blocked workers gave up went to the compiler too. A cold cluster without any event had a stall of 1.7 s that looked the same.

Copies now wait from 60%, and from there the flush threads have the workers' priority. A later recording of an addition and a removal had no such wait of 100 ms. It also had the compiler changes below, so the
gain was not measured by itself. A process without `RLIMIT_NICE` gets only the first half. A flush that always has that priority would
[raise the ordinary p99](thread-priorities.md#options).

### A removed leader chose the new replica

A leader that a move removed handed over to the voter with the longest log. That could be the move's target, which is promoted with up to 1,000 unapplied entries, and it bypassed `ServiceRamp`.
In one addition, writes waited 1.6 s while the cold node reported an apply backlog of 1.5 s in its first range; the link is inferred. An old voter now comes first, at the cost of a second transfer.

### The compiler

Of the optimizing compiler's time, only a quarter went into methods that it had compiled before. Most went into inlining the same 6 to 9 KB of bytecode into several callers. Three nodes of one
cluster, each with other options, at 4,000 writes/s, one run:

| | Compiler, CPU s until it is quiet | In the first repair | Loop and workers afterwards, % of a core |
| --- | --- | --- | --- |
| Default | 45, after 130 s | 4.0 | 34.4 |
| **Less inlining** | 20, after 60 s | 1.7 | 35.7 |
| And no traps | 18, after 50 s | 1.4 | 37.2 |

Less inlining is now the default below two CPUs a node (`CompilerOptions`). Larger nodes keep the 4%.

A lower priority for the compiler [had been the wrong guess](maintenance-bursts.md#reproduced-on-36-nodes) on saturated machines. On a node with headroom it still gets all idle time. So
`CompilerPriorityPolicy` lowers it only during jobs and moves, and only while writes do not lag. Write p99 in ms at 3,500 writes/s, with less inlining, one run each. No request failed:

| Compiler | Build | Repair | Backup | Restore | Add | Remove |
| --- | --- | --- | --- | --- | --- | --- |
| Nice 0 | 192 | 82 | 155 | 186 | 64 | 87 |
| Nice 12 throughout | 75 | 52 | 233 | | 29 | 64 |
| **The policy** | 119 | 95 | 214 | 142 | 69 | 147 |

**The policy's own gain is within the noise of these runs,** whose client shared one core with the drill's commands, beside other work on the host.

A backup's files had 3 MiB, which is a humongous allocation in a heap with regions of 4 MiB. A node of `1g` then had five collections a second, instead of one. The files now have 1.75 MiB.

With all these changes, the run of this section's first table has a p99 of 62, 29, 59, 98, 24 and 116 ms, and no failed request. [Operations](../../docs/operations.md#planned-events) has the current figures.
[The dispatch window](dispatch-window.md) keeps admitted writes from delaying Raft messages and proofs.

### A background thread held the buffer's monitor

During an addition and a removal on nodes with one core, clients' applies waited 14 s in total for the monitor of `BufferedStore`. Snapshots were written under it at nice 12. Such a thread now has the
workers' priority while it writes. **No run shows a gain.** Write p99 in ms on an otherwise idle machine, with two cores a node and about 6,300 writes/s, one run each:

| | None | Build | Repair | Backup | Restore | Add | Remove |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, on fe93e818 | 12 | 42 | | | 64 | 12 | 34 |
| **After, on c35fa1fa** | 9 | 46 | 22 | 26 | 61 | 33 | 54 |
| Also with `-XX:NewSize=200m` | 8 | 39 | 31 | 38 | 59 | 21 | 28 |

A restore of a backup copies each large cell several times. Nodes with one core then had up to four collections a second, of 15 to 35 ms each. The larger young generation did not help the
restore, and one run does not justify it for moves. Fewer copies of restored cells are the next thing to try.

Dropping to the minimum rate after one probe of over 50 ms was not kept. Its only run, on a host that had become a quarter slower, had a longer restore and a higher p99.

### Two stalls around a handover

The simulation found both in one seed, in which a move ended just after a node's death.

- A removed leader gets no vote request. Until its next heartbeat, it refused writes and named itself as the leader, which overwrote its successor's announcement. A heartbeat now follows `TimeoutNow`.
- If the node of a write that searched for a leader became unreachable, `HeldWrites` held that write for its own search, and the range's other writes with it, until the deadline.

## Grey failures

Nine nodes, and a client that picks coordinators at random and retries `Unavailable` once. Failed writes, in the order of the changes:

| Fault | 0.3.0 | Change | After |
| --- | --- | --- | --- |
| Paused for 5 s of every 10 | 2.1% | New connections wait for 1.5 times the pause | 0.7%, all in the first pause |
| Cut off for 5 s of every 10 | 1.2% | Refuse at once without a majority | 0.9%: writes sent in the 1.1 s before that have an unknown outcome |
| | | Send no write while all peers are silent | 0.3% |
| A rack is cut off | 9.5% | Refuse at once | **9.0%**: the retry often goes to the same rack |
| | | Such nodes also close the connection after a refusal | 0.2% |
| A node loses packets over 1,500 bytes | 8% | A link that failed within 3 s counts only after 3 s | 1.6% |
| | | It must outlast its previous connection | 1.5%. A node that refuses sends only small packets, so its links last. Not kept |
| | | A padded ping on each returning link | 0.4%; later 1.1% |
| | | That link counts only once the ping is answered | 2.6%. The links had failed one by one over 10 s, each at its first large message |
| | | All pings are padded | 0.1%, and 9 failed writes in the whole fault instead of 53 and 119 |

On 87d542d8, the pauses failed 0.6% of the writes, and **the rack's partition 1.1%, against a limit of 1%.** A second cluster shared the four cores during the latter run, which was not repeated.

Closing was [removed later](../bugs/cql/minority-closes-connections.md): it moved that client, but not gocql.

Every rule that declines work holds only while the peers are in full service. Otherwise two short failures of a switch, or a pause of all nodes, would make all nodes refuse together.
