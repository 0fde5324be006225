# Pacing builds, scrubs and restores

## Problem

Write p99 must stay under 50 ms during maintenance. Scans already ran on low-priority threads, but their rows also pass the
event loop, the write buffer, the flush thread and the disk that the Raft log syncs to. A copy that fills the write buffer
blocks clients' writes until the flush ends.

## Options

| Option | Objection |
| --- | --- |
| A fixed rate | 175 MB/s is too much for one machine and a tenth of another's capacity |
| Feedback from the loop's delay or the log's sync time | Each sees only one of the resources |
| **Feedback from the latency of the writes that the shard coordinates** | A node without clients has no signal, and runs unlimited |

`MaintenancePacer` multiplies its rate by 0.6 after 100 ms in which over 1% of the writes took 30 ms, and by 1.1 otherwise. A
fixed threshold would hold a cluster that is always slow, such as one across regions, at the floor. So twice the share of
slow writes seen before the maintenance is tolerated too. The floor of 48 MiB/s per shard restores a receiver's 105 GB of a
2 TB node within the hour. Writers of copied rows also fall to the floor while the store's flushes lag, and wait near a stall.

## Measurements

`MaintenancePacerTest` checks the rules in simulated time. The constants are reasoned, and the pacer's effect on p99 has not been
measured by itself: the machine was overloaded while it was written, with write p99 at 29 ms without any maintenance.
`scripts/benchmark-maintenance` measures the latency with it, and [the figures of 0.2.0](speed-before-0.4.0.md) has the results.

## Replaced by a budget for each node

The baseline term switched the pacer off: once half of the writes were slow without maintenance, the condition to slow down could never hold.
Clients' latency also describes mostly other nodes. `MaintenanceBudget` uses the second option after all, and answers its objection with one
probe through the loop, the workers and the log's sync. The rate halves when that takes over 20 ms and grows by 3% otherwise, so about 4% of
the probes meet a queue. One bucket serves all shards, and also replaces the pause of scrubs and the pacer of expiry.

Strict priority would starve a scrub's transfer into its timeout, so a lower priority can be overtaken for 250 ms or a second.
`MaintenanceBudgetTest` checks the rules in simulated time. The constants are reasoned, not tuned.

Bulk messages got a queue of their own, not a connection: a second connection doubles the sockets and handshakes, and can fail apart from
the first. They leave in fragments of 128 KiB, and `TCP_NOTSENT_LOWAT` keeps them out of the kernel's buffer. Its gain was not measured.

## Priority inversion

A restore of 11.7 GB under load, from sources with 4 cores, ran at 91 and 100 MB/s and then fell to between 6 and 30 MB/s for its last
transfers. Reading the bucket's code gave three causes:

- A transfer asks for one chunk at a time, so the queue is often empty. Blob collection then got the bucket, and its 512 KiB at 16 MiB/s
  blocked the next chunk of the restore for 31 ms. A chunk whose slack has passed now waits only for the cost of other such chunks.
  A clock for each priority was simpler, but hundreds of a build's overdue acknowledgements would then have had no limit at all.
- One stall delays the probes of all shards, and each halved the rate: 16 times with four shards. A probe that began before the last decrease is now ignored.
- The rate fell to 16 MiB/s although the restore ran at 64, so the next 47 good probes changed nothing.

The three were measured only together, in one run with 6.6 GB: 111 MB/s. The sources were 75% busy without the restore, 5 to 50% of their probes
were slow, and they stayed at the minimum rate.

| Same cluster, one run each | MB/s while copying | Write p99 of the median second, ms |
| --- | --- | --- |
| Probes are slow from 20 ms | 111 | 166 |
| From 40 ms | 131 | 173 |
| No budget, and chunks of 1 MiB | 169 | 204 |

A minimum rate that grows with the cores was not built: on 36 nodes, [receivers fell behind](maintenance-bursts.md) even at 64 MiB/s.

## Idle time and noise

On [60 machines](sixty-machines.md) a build ran on 0.06 of a node's cores while 3.2 were idle. Two rules explain that, although no metric showed either then. One probe above 20 ms halved
the rate, and those machines had a write p99 of 148 to 191 ms without any job. And a lag of 200 ms in any of 1,024 view ranges paused every node.

| Option | Objection |
| --- | --- |
| Follow the idle time alone | It sees neither the disk nor a saturated event loop |
| Slow down only for a standing queue, as CoDel does | A job that delays a fifth of the writes by 100 ms leaves the median alone, and breaks the p99 |
| A higher fixed threshold | It is too high for a quiet machine, and too low for the next noisy one |
| The JDK's `getCpuLoad` for the idle time | It ignores the affinity mask |
| **While CPUs are idle, compare with the probes of the node without maintenance** | A baseline had switched the first pacer off. This one is capped at 250 ms, and counts only beside idle time |

The baseline is the 95th percentile of the periodic probes at times when maintenance has stayed under its minimum rate for 3 s. So a node that noise has driven down to that rate
learns the noise and speeds up again, while delays that the job causes never enter it. The rate grows by 3% a probe without idle time, and by up to 30% with it.

| `MaintenanceBudgetTest`, simulated time | MiB/s |
| --- | --- |
| A third of the probes take 40 to 120 ms, and 30% of the CPU time is idle | Over 1,000 |
| The same without idle time, which is the old rule | Under 20 |
| A disk that delays probes above 200 MiB/s, beside idle CPUs | 100 to 220 |

Reading the idle time takes 0.15 ms of CPU time with 32 CPUs. The budget does that at most 12 times a second, and only while it has work.
Compactions under `SCHED_IDLE` count as load, although a job would displace them.
