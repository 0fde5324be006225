# The main job on 60 machines

Release 0.5.0 (9eeab846) acknowledged **499,000 writes/s with exact views, and peaked at 621,000.** It refused writes while a third of the cores idled, and one slow
machine set the length of every job. No answer was wrong, and the final check of the table and of the two views that clients read was exact.
This is the table for full size, against which later runs are compared. Every figure is from one run, of 30 minutes and 366 core-hours.

## Question

The target of 500,000 writes/s on 60 nodes had only been projected from nine machines, and [one machine](main-job-profile.md) cannot answer it: 60 idle nodes use a third of 32 cores.
So: what rate do 60 machines reach, what limits it, and where does the time go in a load, a restore, a build and a repair? 14 client machines could send only 188,000 writes/s, so the run used 36.

## Method

| | |
| --- | --- |
| Servers | 60 virtual machines of 8 AMD EPYC cores, in three racks. One node each: `16g`, three shards, TLS |
| Layout | 1,024 ranges with witnesses. `node_down_timeout: 60s`, `change_log_max_size: 2g`, and `range_store_min_size: 64m`, so that ranges have their own files as at the real size |
| Load | `scripts/scale-test`, with `nilo`, `projected` views and constant rows, from the 32 fastest clients |
| Data | **Not full size:** 20 million rows, 402 GB with replicas. The small cells fitted the memory, which they do not at the target |
| Noise | Other tenants took 0.7 cores of the median machine, 2.4 of machine 19 and 4.0 of machine 25. "Network" is the CPU time of a user-space tunnel |
| Latency floor | A bare replicated append, on cold JVMs, had a p50 and p99 of 5.7 and 84 ms at 20,000 a second, and 14 and 301 ms at 150,000. So most of the tail is the machines' |
| Disk bytes | `write_bytes` of `/proc/PID/io`, which in another run was 3.5 times the device's count |
| Limits of jobs | Bytes over 230 MB/s a disk, the median of synchronous writes of 256 KiB. Disks can do more, so each ratio is a lower bound |

## Requests

The shares are of all 480 cores, and "Nodes" includes their system calls. A sync took 0.4 to 0.9 ms, and a log spent 25 to 40% of the time in one. Each rate ran for 20 to 40 s.
Ranges were still moving to their own files during the first two. The last two ran after the jobs below, on 59 nodes and with a third view.

| Offered writes/s | Acknowledged | Write p50, p99, ms | Read p99 | Lag p99 | Failed requests | Nodes, network, stolen, idle, % | CPU µs a write | Messages a write |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000 | 19,979 | 12, 77 | 39 | 89 | 0 | 16, 13, 13, 58 | 3,791 | 17.3 |
| 150,000 | 149,927 | 22, 121 | 68 | 127 | 28 | 24, 17, 14, 45 | 780 | 6.1 |
| 250,000 | 249,993 | 25, 148 | 93 | 156 | 0 | 26, 18, 12, 45 | 489 | 4.7 |
| 350,000 | 349,676 | 33, 191 | 113 | 198 | 438 | 29, 17, 13, 40 | 404 | 3.8 |
| 500,000 | 498,846 | 44, 265 | 365 | 695 | 51,166 | 35, 18, 11, 37 | 336 | 3.1 |
| 650,000 | 621,072 | 89, 741 | 1,286 | 2,012 | 700,940 | 44, 18, 9, 29 | 339 | 2.8 |
| 800,000 | **318,384** | 1,548, 3,543 | 10,641 | 20,677 | 11.6 million, with **760,102 refused reads** | 42, 18, 10, 29 | 638 | 7.3 |

- The overload ended within seconds when the rate returned to 300,000.
- At 500,000, a write counted 13.4 KiB of disk writes, where the minimum is 3.3 KB. A prototype of the data path, on three nodes without witnesses or TLS, takes 18 µs instead of 336.
- A nearly idle node is expensive: at 333 writes/s its loops used 0.63 cores, and the tunnel one more.
- In profiles of three nodes at 250,000, loops had 60% of the CPU time (system calls 19, TLS 6), and workers 30% (`storage.buffer` 8, system calls 5, RocksDB 4).
- The busiest node used 1.4 times the median's CPU time. At 650,000, a node had on average 1.3 running workers, and 2.6 that waited for a core.

## Jobs and faults

Clients sent 300,000 writes/s during all of them but the load. Nodes reported no progress of a scrub, so a node's repair ends when its background threads became idle.

| Phase | Time | Limit | Ratio | Half, 90% and the last of the nodes, s | Nodes, network, stolen, idle, % | Failed requests |
| --- | --- | --- | --- | --- | --- | --- |
| Load | 183 s | 29 s | 6 | 178, 178, 183 | 24, 16, 13, 46 | |
| A destroyed machine, until its timeout | 60 s | | | | 27, 18, 11, 44 | 1,018, in the driver |
| Its restore, of 9.2 GB to 19 nodes | 62 s until healthy | 2.1 s | 30 | 15, 22, 30 until the last byte | 29, 18, 10, 44 | 0 |
| Build of 60 million view rows | 134 s | 1.3 s | 100 | 88, 102, **129** | 31, 18, 11, 40 | 1,775 |
| Repair | **Cancelled after 297 s,** in its first phase | 29 s | Over 10 | 17, 55, **over 297** | 30, 18, 11, 41 | 17,555 |
| A killed rack | 43 s | | | | About 32, 20, 12, 37 on the others | **174,162**, besides 15,868 on closed connections |
| Its return | About 55 s until healthy | | | | 40, 16, 9, 34 | **299,020** |

## Why the last nodes were last

| Phase | Cause |
| --- | --- |
| Restore, build, repair | Machine 25, with half of the CPU time and a full share of the work, was last in all three. No job moved or repeated a task. 58 nodes idled while the repair's view phase waited for one base scrub |
| Requests | Machines 25 and 19 logged 96% of the most frequent refusal, "the coordinator has reached its limit". They gave up their leaderships, but drivers still sent them full shares. Nodes were declared slow at least 522 times, on 53 machines |
| Build | A node's background threads used 0.06 cores beside 3.2 idle ones. The pacing probe probably took noise for overload; no metric showed the budget |
| Restore | 32 s passed between its last byte and health. The cause was not measured |
| Load | Its rate varied from 12,000 to 246,000 rows/s. In the slowest seconds, three coordinators had about 200 requests in flight, and the others under 30. With five logs and the moves to range stores, the processes counted 2,336 GB of writes |
