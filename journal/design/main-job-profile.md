# Where the main job's time goes

**No phase is within twice the hardware's limit.** On 12 nodes the load takes 6 to 11 times its limit, a restore 12 to 22, a build 32 to 39 and a repair 36 to 74.
The time from the 90% point to the last node is at most 13% of a phase. Nothing was tuned. No run had a wrong answer, a crash or a hang, and every final check was exact.

## Method

**This is not the full size** of 60 machines and 2 billion rows. No cluster of machines was available. Each run had one otherwise idle virtual machine with 32 AMD EPYC vCPUs, 128 GiB and 79 GiB of free disk,
of which run A left 10. The nodes had 24 cores and the client 8. All nodes shared the disk and loopback, without TLS, and the data fitted the page cache. These are all the runs, at 4761e691:

| Run | Nodes | Rows | Writes/s | Disk write, read; cached read; loopback, GB/s | Sync, message, µs | `scripts/measure-main-job` |
| --- | --- | --- | --- | --- | --- | --- |
| A | 12 | 1,800,000 | 30,000 | 3.2, 3.7; 78; 39 | 143, 9 | `--rows 1800000 -- --memory 4g` |
| B | 12 | 1,800,000 | 30,000 | 2.9, 2.9; 78; 46 | 120, 9 | The same with `--stream-mib 4096` |
| C, on a busy host | 12 | 1,000,000 | 30,000 | 1.4 (0.8 when repeated), 2.3; 77; 42 | 183, 10 | `--rows 1000000 -- --memory 4g` |
| D | 60 | 500,000 | 5,000 | 1.8, 3.4; 85; 46 | 142, 9 | `--nodes 60 --ranges 1024 --rows 500000 --rate 5000 --seconds 15 -- --memory 1280m` |

30,000 writes/s on 12 nodes is Nilo's peak of 2,500 a node. The workload is [`nilo`](../../docs/benchmark.md) with `projected` views: a third of the writes change a view key, and every read is checked.
After the load come 60 s of warm-up (D: 45), the peak (2,048 requests in flight), 150% of that peak, and the steady rate, 20 s each (D: 15). At that rate a third view is built, node 2 restarts with drift in that view, the cluster is repaired, and the last
node is killed and removed 5 s later. After the final check, a dry-run repair and a build run without clients. Each repair rebuilt the drifted segments, and each dry run found none.

**Limits** use the rates above, which each run measured first: direct I/O in 8 streams of 1 GiB (B: 4 GiB). They count no computation and no client traffic, so no program reaches them. Loopback never sets one.

- Load: 3 copies of 6.7 KB a row, written once. Build: 3 copies of 300 bytes a row. Restore: the bytes received (4.1, 4.0, 2.5 and about 0.3 GB). All at the disk's write rate.
- Repair: the bytes scanned (51, 50, 30 and 14 GB), from the page cache. From the disk they would take 14, 17, 13 and 4 s.
- Peak: 3.3 KB a write at the disk's write rate, for three copies of the small columns in the table and both views, and the inserts' manifests. One write: a sync and four messages.

**A node has finished** when it has applied 99.99% of the load's entries, completed all tasks of the view, received its last restored byte, or used 99% of its background threads' CPU time of the repair.
The last is a proxy, because nodes report no progress of a scrub. Samples are 0.6 s apart, and further in D, so a node's time can exceed its phase's. Only the dead node's rack receives a restore: 3 nodes, or 19 in D.

**Shares** are of the nodes' 24 cores up to the 90% point, from `/proc/stat`. Kernel stacks from `perf` split the system time into network, file and other. *Sync* is the share of time in which a node's log was in a sync.
*Runnable* is the mean number of event loop, apply and background threads that waited for a CPU, from `schedstat`. The restore's shares include the 5 s before the removal, and the dead node's idle cores.

## The table

Latencies are in ms. For a build, repair or restore they are those of the median second, without the reads' median.

| Phase | Run | Result | Limit | Ratio | Half, 90%, last node, s | Computing, % | Network | File | Other kernel | Idle, for disk | Idle | Stolen | Sync, % | Runnable | Write p50, p99 | View read p50, p99 | Failed requests |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Load | A | 127.5 s | 11.1 | 11 | 127.5, 128.2, 128.2 | 34 | 4 | 8 | 2 | 37 | 15 | 0 | 93 | 2, 4, 0 | | | |
| | B | 73.1 s | 12.5 | 6 | 73.5, 73.6, 73.6 | 65 | 6 | 15 | 4 | 5 | 3 | 1 | 82 | 3, 8, 0 | | | |
| | C | 94.4 s | 13.9 | 7 | 95.1, 95.1, 95.2 | 30 | 5 | 5 | 3 | 21 | 12 | 25 | 93 | 2, 5, 0 | | | |
| | D | 81.0 s | 5.7 | 14 | 81.3, 81.7, 82.3 | 83 | 6 | 2 | 5 | 3 | 1 | 0 | 43 | 41, 34, 2 | | | |
| Build | A | 17.4 s | 0.5 | 35 | 15.8, 17.0, 17.3 | 66 | 7 | 3 | 5 | 4 | 15 | 0 | 36 | 2, 4, 8 | 11, 36 | 22 | 0 |
| | B | 21.9 s | 0.6 | 39 | 18.1, 19.2, 22.1 | 66 | 7 | 3 | 4 | 5 | 14 | 1 | 43 | 2, 8, 6 | 12, 44 | 20 | 0 |
| | C | 20.0 s | 0.6 | 32 | 19.5, 19.8, 19.8 | 52 | 6 | 2 | 4 | 10 | 11 | 14 | 71 | 2, 9, 3 | 22, 56 | 31 | 0 |
| | D | 13.9 s | 0.3 | 54 | 13.3, 14.6, 14.9 | 72 | 9 | 4 | 7 | 6 | 2 | 0 | 47 | 32, 26, 30 | 109, 607 | 322 | 11 |
| Repair | A | 23.4 s | 0.7 | 36 | 18.4, 20.6, 20.8 | 65 | 6 | 4 | 5 | 2 | 17 | 0 | 28 | 2, 3, 12 | 9, 28 | 17 | 0 |
| | B | 26.4 s | 0.6 | 41 | 21.2, 23.3, 23.3 | 71 | 7 | 5 | 5 | 3 | 9 | 0 | 35 | 2, 5, 13 | 11, 38 | 24 | 0 |
| | C | 28.6 s | 0.4 | 74 | 23.1, 24.3, 26.2 | 60 | 6 | 3 | 6 | 8 | 9 | 8 | 63 | 2, 5, 9 | 19, 46 | 25 | 0 |
| | D | 22.6 s | 0.2 | 141 | 20.8, 22.8, 24.3 | 70 | 9 | 6 | 9 | 4 | 1 | 0 | 46 | 30, 20, 54 | 15, 143 | 85 | 0 |
| Restore, from the removal | A | 26.7 s | 1.3 | 21 | 21.4, 27.4, 27.4 | 50 | 6 | 4 | 4 | 7 | 29 | 0 | 44 | 1, 3, 2 | 11, 53 | 24 | 38 |
| | B | 30.5 s | 1.4 | 22 | 26.2, 27.0, 27.0 | 56 | 6 | 4 | 4 | 6 | 25 | 0 | 40 | 1, 4, 3 | 11, 52 | 29 | 57 |
| | C | 21.9 s | 1.8 | 12 | 19.6, 22.2, 22.2 | 52 | 5 | 3 | 4 | 9 | 19 | 7 | 60 | 2, 6, 3 | 19, 92 | 47 | 47 |
| | D | 20.9 s | 0.2 | 120 | 16.9, 18.7, 18.8 | 68 | 9 | 5 | 8 | 6 | 3 | 0 | 40 | 26, 17, 7 | 10, 127 | 70 | 152 |
| Steady, one write | A | 7.7 ms | 0.18 | 43 | | 35 | 7 | 2 | 3 | 4 | 48 | 0 | 27 | 1, 1, 0 | 7.7, 13 | 3.1, 7.8 | 0 |
| | B | 9.1 ms | 0.16 | 58 | | 45 | 7 | 3 | 4 | 10 | 30 | 1 | 45 | 1, 3, 0 | 9.1, 34 | 3.3, 12 | 0 |
| | C | 28.5 ms | 0.22 | 128 | | 33 | 5 | 3 | 4 | 19 | 11 | 25 | 87 | 1, 5, 0 | 29, 99 | 8.4, 40 | 0 |
| | D | 7.2 ms | 0.18 | 40 | | 55 | 14 | 7 | 11 | 10 | 5 | 0 | 47 | 19, 12, 0 | 7.2, 51 | 2.5, 30 | 0 |
| Peak, writes/s | A | 81,886 | 980,000 | 12 | | 65 | 7 | 6 | 4 | 13 | 7 | 0 | 72 | 2, 9, 0 | 20, 118 | 5.9, 35 | 0 |
| | B | 79,074 | 880,000 | 11 | | 75 | 6 | 7 | 4 | 3 | 4 | 1 | 52 | 2, 12, 0 | 21, 77 | 8.4, 44 | 0 |
| | C | 53,023 | 440,000 | 8 | | 45 | 5 | 4 | 4 | 10 | 9 | 23 | 73 | 2, 9, 0 | 32, 105 | 9.8, 53 | 0 |
| | D | 23,391 | 530,000 | 23 | | 79 | 11 | 4 | 7 | 0 | 0 | 0 | 32 | 44, 41, 2 | 64, 340 | 22, 204 | 22 |
| 150% of the peak offered | A | 108,740 | | | | 79 | 5 | 4 | 2 | 7 | 2 | 0 | 64 | 3, 18, 0 | 4,342, 4,960 | 4,276, 4,846 | 10,603 |
| | B | **58,089** | | | | 77 | 5 | 5 | 3 | 3 | 5 | 2 | 41 | 3, 23, 0 | 6,091, 10,355 | 6,537, 10,330 | **467,507** |
| | C | 75,088 | | | | 70 | 3 | 3 | 4 | 3 | 4 | 12 | 54 | 3, 19, 0 | 167, 1,349 | 113, 1,130 | 10,416 |
| | D | 35,224 | | | | 80 | 11 | 3 | 5 | 0 | 0 | 0 | 29 | 43, 51, 0 | 81, 556 | 30, 386 | 180 |

The restores' failures in A to C are writes on closed connections. D had 151 write timeouts and 10 refusals during its maintenance. It mostly measures 60 JVMs that compete for 24 cores, of which their JIT compilers took 3 to 7.

## Why the last were last

- **Load:** no tail. The client spreads its rows over all nodes.
- **Build:** waiting. B's last node stored 3% more rows than its first and took 44% longer, with 16% of its CPU time idle and none stolen. Whether it waited for its maintenance budget or for a source was not measured.
- **Repair:** more work, and a barrier. A's last node had 10% more data than its first, and needed 49% more background CPU time. The view scrubs start after the last base scrub, 1 s (A, B) to 5 s (C) after 90% of those.
  In D the last was the restarted node, whose JIT compiler took 0.17 cores against 0.06.
- **Restore:** a busier node. A's receivers got equal bytes, within 5%. The last had 7% of its CPU time idle against 17%, and was also the busiest node at the peak.

## Past the peak

CPU time gives way, not the disk or the network. In A to C, the apply threads' wait for a CPU about doubles, flushes and compactions have 12 to 20 runnable threads, and collector pauses grow from 0.5% of the time to 5%.
Of the failed writes, 98% or more got `Overloaded`, and the others timed out. No view read failed, and the view lag stayed under 6 s. The latencies include the client's own queue, and the client had only one idle core.

**The result is unstable.** At about the same offered rate, A acknowledged 108,740 writes/s, and B 58,089, which is 27% below its peak. B's busiest node had 1% of its CPU time idle while another had 14%. The cause was not found.
A, C and D exceeded their closed-loop peak, so 2,048 requests in flight understate it, and D was not overloaded. The steady rate began 10 s later, without an error.

## What stands between this and twice the limit

| Phase | Obstacle | Measurement |
| --- | --- | --- |
| Load | Bytes written, then CPU time | The disk took 109 GB for 36 GB of replicas, which alone is three times the limit. A and B used 1,500 to 1,600 CPU seconds, over 60 s of all cores. A's syncs took 15.5 ms and B's 5.1, against 0.14 on the idle disk; why they differ is unknown |
| Writes | CPU time | 240 to 280 µs a write at the peak, reads included. Twice the limit allows about 50 |
| One write | Not the disk | A's median is 7.7 ms, with syncs of 0.6 ms and half of the cores idle. The [pacing of turns and syncs](packets-and-turns.md) is the likely rest; the stages of a request were not timed |
| Build | Clients take the cores, then CPU time for each row | Background threads ran on 1.8 cores in A, while 7.5 were runnable. Without clients it takes 6.6, 6.5, 5.8 and 5.1 s, with half of the cores idle in A to C. A's 61 CPU seconds alone are five times the limit |
| Repair | The same | 4.9 cores, with 12.3 runnable. Without clients it takes 8.8, 9.1, 7.9 and 5.3 s, also half idle. A core scrubs 0.7 GB/s, and reads 3.2 from the page cache |
| Restore | Three receivers, which also serve clients | They were 81 to 89% busy in A and B, while 25 to 29% of all cores were idle. Each took 50 to 70 MB/s after the removal, near the [budget's](maintenance-pacing.md) minimum of 64 MiB/s. No metric shows the budget's rate |

## Not measured

A real network, a disk for each node, data beyond memory, and any rate for more than three minutes. Ranges that move as files: these were below `range_store_min_size`, and those of the full size are above it.
The load's latencies. What idle cores wait for, beyond the disk. The CPU time of network code in user space, which counts as computing.
