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
