# The whole fault sequence on the design of 0.4.0

## Problem

Range stores, witnesses, memory accounts and disk reservations were written after the [last run at 300 nodes](maintenance-bursts.md#300-nodes-again), which failed 0.02% of its
writes. None of them had run on more than 24 processes. That run also lost only one machine at a time, restarted no rack, and had no reads during its repair.

## On one machine

`scripts/scale-test rehearse` now runs every event under one checked load. The workload needed no change for skew: its largest depot holds 10% of all rows, in a view without `buckets`.
Both runs had TLS, 2,000 writes/s, range stores from 512 KiB and no optimizing compiler. Other work kept the load average of the 32 cores at 100, and at 230 with the second run.

| Processes | Failed requests beyond closed connections | Wrong answers | Final check |
| --- | --- | --- | --- |
| 12 | 156 writes in 6 s, to the seven ranges that had lost two replicas | 0 | Exact |
| 60 | 10% of the writes, and 358 refused reads. The machine was saturated before the first fault | 0 | Exact |

The second run's drift step was void: the damaged node was down for longer than its timeout, so its ranges moved. The rehearsal now fails in that case.

| Found | Change |
| --- | --- |
| A range with one live replica refuses writes until its second copy ends. That copy could wait behind 16 other moves of its receiver, and ran at the minimum restore rate, with pauses | It starts at once, has its own transfer slots, is never paused, and gets at least 256 MiB/s (`MaintenancePriority.SECOND_COPY`) |
| Ending a peer copy visited every feed in one task, which had failed requests at 300 nodes | Steps of 32 feeds. A power loss between two steps makes the remaining segments rebuild from the base |
| By reading: after a rack's restart, each of its nodes scans every range's change log once for each view. That is 300 scans of the same entries at 300 nodes, as foreground work below 2,048 entries | The feeds of a range share the decoded entries (`ChangeLogCache`). From 16 feeds on, those that are over 10 s behind are paced. Neither gain was measured by itself |

Sixty idle processes without the optimizing compiler take about 10 cores, with a flat profile. So one machine can show wrong answers at that size, but not whether requests fail.

## The question for many machines

Does 1 TB on about 300 nodes take 150,000 writes/s, with reads throughout, and fail no request beyond those on a dead node's connections? The events are the loss of two
machines in different racks at once, a build with crashes, a repair of drift and the restart of a rack. The run ends with a ramp toward 500,000 writes/s and the final check.

The expected miss is by design. With witnesses, the ranges that lose two replicas refuse writes until their second copy, and the run should show for how long.

| Resource | Arithmetic | Size |
| --- | --- | --- |
| Disk | 50 million rows took 8.8 KB a replica, or 1.32 TB. A machine has 24 GB free, and one with the hottest range holds 3.5 GB more than the mean. Moves stop at 15% free space, and the third view and the logs need about 2 GB | At least 90 machines |
| Server cores | A write took 2,375 µs with the tunnel, in 8.7 messages. Witnesses add about three messages, so 3,100 µs, or 465 cores. The last run failed requests with its machines 60% busy | 99 machines of 7 cores, 67% busy |
| Client cores | 96 sufficed for 152,000 writes/s. Machines differ in speed by up to two times, so the slowest four are returned at once | 14 of 18 further machines |
| Time | Start 5 minutes, load 7, warm-up 2, events 16, ramp 3, final check 8 | 41 minutes of 791 cores: 540 core-hours |

## The run at 297 nodes

**The answer is no.** The views were exact, but 1.4% of the writes failed, against 0.02% in the last run, which had fewer faults. [Scaling](scale-0.4.0.md#1-tb-on-300-nodes) has the figures. The build was 93498a18, and the run took
47 minutes and 622 core-hours. The estimate of CPU time was close: 2,760 µs a write, in 12 messages. The guests counted 54% of their cores as busy without a fault, but their hosts counted 88%.

| Symptom | Evidence | Change |
| --- | --- | --- |
| Nearly all view reads were refused for 20 s of the rack's restart | The 42 sessions had three contact points, one of them in that rack. One of the other two logged 15,000 slow requests, with `SELECT * FROM system.peers_v2` as the sampled statement and up to 17 s each. Its event loop was full, its peers saw it silent, and its ranges had two of five voters. The driver reads all peers after a node's `NEW_NODE` or `UP` event, and each read encoded 12,288 tokens | `NodeRowCache`. With 297 members and 4,096 ranges, a warm event loop takes 1.0 to 1.3 ms for a read instead of 3.9 to 4.7, in three alternating runs. The restart was not repeated. Each answer still has about 300 KB |
| 358,000 writes were refused as the restore began, and 231,000 soon after the crashes | Each time, the nodes of one or two machines were 2 to 3 s behind, and declared themselves slow only seconds later. The median node's oldest proof reached 4.2 and 5.5 s, while sampled moves showed within about a second. So `ViewLagMeter` reported lag nearly everywhere, and coordinators refused writes at about 100 requests in flight | [Later](late-sources.md) |
| 1.4 million writes were refused in the rack's restart, most of them after its reads had recovered | Not analysed. The rack's cold nodes were then catching up and taking leaderships | None |
| The second copies of nine ranges took 13 to 20 s | They were one copyset, so one survivor checked and sent all of them | None. Copysets make this case rarer and longer; see the projection in the manual |
| The repair's last 36 units of 36,864 took 90 s | Not analysed. The rack's restart overlapped most of that | None |
| The disks of the hottest range were nearly full in the rack's restart | 24 GB against a mean of 15. The later refusals of reads named base ranges of the fullest machine | None |

One option for the second row was to ignore the oldest sixteenth of the base ranges until their proofs are 5 s old. It was not built: proofs reached 6.7 s even with most writes refused, so it could turn refused writes into refused reads,
and only another large run could tell. A feed also stays with a late source for 6 s if its own node reports a backlog, which that very source can cause. That rule, and the time that `SlownessDetector` needs, are the places to start.

What the test itself got wrong:

- The slowest 14 machines became the clients. One fell 105 s behind, and together they sent at most 188,000 writes/s, so the ramp did not find the cluster's peak.
- The rack's restart began before the repair had ended.
- The append ran while each machine compressed its results at a low priority.
- The run had no skipped write, and no second repair that would have checked the third view.
