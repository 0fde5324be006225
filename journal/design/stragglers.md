# Jobs beside a slow node

## Problem

On [60 machines](sixty-machines.md), one with half of its CPU time was last in the restore, the build and the repair. The repair's view phase waited for it while 58 nodes idled.
The restore became healthy 32 s after its last byte, for an unknown reason.

## Where the jobs waited

| Job | Wait | Found by | Change |
| --- | --- | --- | --- |
| Repair | View scrubs began after the last base scrub of the cluster | The run above | A node starts them once each base range has one scrubbed replica |
| | Digests came from the paired replica, however slow. Without the barrier, that would scrub its rows twice | Reading the code | Unscrubbed and slow replicas are asked last |
| | All view scrubs used the first shard's share of the CPUs, three at a time | Reading the code | They use the workers of all shards, with one attempt for each CPU |
| Build | A rack shares each scan, so its slowest subscriber set the pace | `StragglerTest` | A slow node gets scans of its own |
| | The job waited for the last node | `StragglerTest` | It ends without a slow node whose ranges each have two complete replicas, after half as long again |
| | Up to 250 ms for the last flush to start, and 500 ms for a proof | Reading the code | Both start with the end of the last task |
| Restore | While writes lagged, each chunk waited a second, however small | 12 processes on 4 cores: the receivers reported `write_lag` for 17 s of the 26 that a restore of 113 MiB took | The wait is proportional to the chunk's cost |
| | After the last byte: catch-ups that queue at a slow source | The simulation below | They try the next replica after 1, 2, 4 and 8 s |
| All | A slow node has no idle time and always lags, so it stayed below the minimum rate | Six processes, one with a CPU quota: 11 MiB/s | While a job or a move waits for it, it tolerates twice its usual delay, and a lag of 1 s |

The build's two changes are needed together: `StragglerTest` exceeds three times the control without either, for a slow CPU, disk and link.

## The repair's barrier

| Option | Decision |
| --- | --- |
| One phase in the metadata, with units of both kinds | No. It needs a feature version, and a second path for jobs of release 0.5.0 |
| End the job without the slow node | No. Its rows would be unscanned (I10) |
| **Do the second phase's work early, and report it when that phase begins** | No message or record changes. A restart repeats the early work |

The barrier had a purpose: a drifted base replica can feed a view after that view's scrub. So early results are discarded if any base scrub finds drift, or a replica leaves without its scrub.
Drift that an early scrub finds is rebuilt and reported at once. Automatic repairs keep the barrier, because an unconfirmed peer copy relies on their first phase preceding all view scrubs.
A rebuild keeps its phases, which are what keeps two slots readable.

A repair still takes as long as the slow node's own scans. Nobody else can read its disk.

## The end of a restore

A copied segment joins its feed only if that feed's latest proof covers it. Otherwise it catches up by itself. A slow source is late for all its feeds, and each of those catch-ups went to that same source,
where 40 waited for four readers. They left it only after 10 s without a frame. The noise hid that the node was slow.

The simulation had 36 nodes, 128 ranges, two views, 1,000 writes/s and small chunks. Disk latencies reached 250 ms, and one node of each rack delayed its workers by 300 ms. The moves began after about 4.5 s.
Each cell has four seeds. This reproduces a tail of the same kind; the run on 60 machines recorded too little to prove that it was this one.

| Variant | Last byte, s | End of the restore, s | Tail, s |
| --- | --- | --- | --- |
| Neither change | 30, 26, 29, 22 | 42, 30, 44, 41 | 11, 4, 15, 19 |
| Proportional pauses | 26, 23, 38, 30 | 43, 36, 51, 41 | 16, 13, 14, 11 |
| **And short timeouts** | 31, 31, 30, 26 | 38, 36, 35, 33 | 7, 5, 6, 7 |

So proportional pauses gained nothing by themselves here. Without the noise, one seed took 17 s without them and 16 s with them. It had taken 32 s before the rule for slow nodes, with other changes in between.

Two attempts failed, on one seed each:

- Waiting up to three more rounds for the late proofs. The tail grew from 2 to 5 s without noise, and was 17 s with it, because a slow source stays late.
- Starting such a catch-up at the next slot. The tail was 12 s, and the short timeouts alone gave 5 s, as they did with it.

A slow receiver remains: with 15 nodes it was last by 20 s. Only the planner can avoid that, by choosing another target.

## On real processes

**The targets are missed.** Each figure is one run of f0776d98 or a slightly later build, on a virtual machine of 32 cores. Release 0.5.0 was not run beside it, so no change's own gain was measured here.

Six unpinned nodes took 6,000 writes/s on 400,000 rows. One then got a quota of 0.54 cores, which was 40% of its use.

| | Control | Beside the slow node | Target |
| --- | --- | --- | --- |
| Repair and build, with the commands' start | 7 s | **39 s** | 21 s |
| Of which the repair | 3.3 s | 33.5 s | |
| Failed requests | | **0.22%** | 0.01% |

The slow node reported `write_lag` for at least 12 s, and scanned about 15 MiB/s meanwhile. Its budget then rose to 1,261 MiB/s, and it scanned 1 GiB in 4 s. Whether that burst or its clients' own load failed the
requests is unknown. The next step is a steady share of a straggler's CPU time instead of pauses and bursts, and to move its clients.

Six nodes on 12 cores held 1,000,000 `projected` rows. Another cluster shared the disk, and the host took 6% of the machine's CPU time.

| | Result | Target |
| --- | --- | --- |
| Build without clients | 3.6 to 3.9 s, or about **270,000 rows/s**, with 39 µs of CPU time a row | 900,000 |
| Build at 15,000 writes/s | About 15 s, with no failed request. Write p99 was 44 ms in the median second, and **81 ms** in the worst | 50 ms |

The idle build waits for no budget. Its copy took 2.2 s on saturated cores, and the flushes and compactions 1.5 s more. The profile is flat: the scan has 26%, the event loop 25%, the write buffer 15%, flushes 12% and the JIT compiler 17%.
One scan for all three slots would save at most 18%, so the target needs sorted files that bypass the write buffer.

The rule that let jobs delay a slow node's clients has since been [replaced by moving those clients](slow-nodes.md).
