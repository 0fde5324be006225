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
`scripts/benchmark-maintenance` measures the latency with it, and [performance.md](../docs/performance.md) has the results.

## Replaced by a budget for each node

The baseline term switched the pacer off: once half of the writes were slow without maintenance, the condition to slow down could never hold.
Clients' latency also describes mostly other nodes. `MaintenanceBudget` uses the second option after all, and answers its objection with one
probe through the loop, the workers and the log's sync. The rate halves when that takes over 20 ms and grows by 3% otherwise, so about 4% of
the probes meet a queue. One bucket serves all shards, and also replaces the pause of scrubs and the pacer of expiry.

Strict priority would starve a scrub's transfer into its timeout, so a lower priority can be overtaken for 250 ms or a second.
`MaintenanceBudgetTest` checks the rules in simulated time. The constants are reasoned, not tuned.

Bulk messages got a queue of their own, not a connection: a second connection doubles the sockets and handshakes, and can fail apart from
the first. They leave in fragments of 128 KiB, and `TCP_NOTSENT_LOWAT` keeps them out of the kernel's buffer. Its gain was not measured.
