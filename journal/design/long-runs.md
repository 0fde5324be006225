# Runs of 30 minutes, and Cassandra under a memory limit

## Problem

Every earlier figure came from a short run, and Cassandra had never run under a memory limit. The target is 15 times its peak for 30 minutes within
the service limits, with data five times the memory. There are four cases, in memory and beyond it for both profiles, and our one large machine has
the disk for one. The results, of commit f94ad141, are in [the figures of 0.2.0](speed-before-0.4.0.md).

## Where to measure

| Option | Result |
| --- | --- |
| Six virtual machines and a client for each case, in parallel | We expected two spare cores for the network tunnel to keep the latency low. Wrong: at 500 writes/s, write p50 is 8 to 9 ms and p99 18 to 35, with 2 to 16% of steal time. Kept for peaks, disk figures and endurance |
| The same, with idle-priority threads that keep the virtual CPUs from halting | Worse: p99 went from 18 ms to 23 |
| One machine, over loopback | The only set-up that can show the limits. It ran `projected` beyond memory |

The machines' `read_ahead_kb` was 8,192. We set 128, the kernel's default, and 8 for Cassandra under a limit. With 128, its `full` peak was 848.

## Cassandra's settings

Java 17, G1, trie memtables, BTI files, unified compaction without a throttle, 128 write threads and `commitlog_sync: group` of 1 ms.
The sizes come from one look at its resident memory, not from a sweep.

| Limit a node | Heap | Memtables on and off the heap | Resident |
| --- | --- | --- | --- |
| 1.25 GiB | 560 MiB | 64 MiB each | 1.0 GiB |
| 2 GiB | 1 GiB | 192 MiB each | 1.8 to 1.9 GiB |
| None | 4 GiB | Default | |

These limits are far below what Cassandra normally gets. The disks allowed no more.

**Loading Cassandra with the measured settings leaves a backlog.** At 1,700 to 2,500 rows/s, nodes gathered up to 2 GB each of hints and of
batch log, which drained at about 1 MB/s. So later loads had more cores, a heap of 6 GiB, no sync and timeouts of 60 s, and the nodes restarted
before the warm-up. On one machine that left no hint and no pending compaction. On the separate machines under a limit, two nodes of each set still had hints, and we
deleted hints and batch log at the restart. That spares their replay, and may cost read repairs.

| Separate machines, 2 GiB a node | First load | Second load |
| --- | --- | --- |
| `projected`, writes/s | 1,383; 2,049; 1,850 | 1,613; 2,134; 2,085 |
| `full`, 1,100,000 rows and then 1,250,000 | 831; 866; 1,093 | 853; 921; 923 |

- `projected` reached 3,520 with four cores a node and a limit of 6 GiB. The first measurement is the lowest in each series, so three minutes of warm-up may be short.
- Both `full` series had timeouts, and 346 and 71 [violations](benchmark-checker.md#unwritten_value-on-cassandra). One node of the in-memory `full` cluster did not
  come back after its load, and we lost that measurement and its log.
- **Unexplained:** at a quarter of the peak, about a tenth of Cassandra's reads took 0.5 to 1 s, and read p99 was above 1 s with or without a limit. With 1,000,000 rows it had been 74 ms.
  We suspected the restart. But three nodes with 400,000 rows peaked at 2,398 and 2,462 before one and at 2,238 to 2,949 after it, with a read p99 under 30 ms at 250 writes/s.
  Its CPUs were saturated at the peak. Since the cause may still lower that peak, Performance also gives the ratio to its peak in memory.

## Earlier builds on the separate machines

| Peak under 2 GiB a node | `projected` | `full` |
| --- | --- | --- |
| 2a0f581, before the caches and shared cells | 15,271; 16,805; 15,902, with some refusals | 11,384; 13,887; 13,118, with refusals |
| 64611e5, one measurement | 17,444 | 13,324 on 1,100,000 rows |

**These machines show no gain in the peak since 2a0f581**, and none over `baseline` on `full`. The runs were minutes apart and not repeated, so a difference
of a fifth would be lost in the noise.

64611e5 also ran at 8,000 writes/s for 10 minutes in both profiles, with level latency and disk use. In its `projected` load, one slow machine fell 3 GB behind and
copied snapshots for ten minutes, during which three of its peers kept 2.5 GB more on their disks.

## Choosing the rate on one machine

| Writes/s | 8,000 | 12,000 | 14,000 | 18,000 | 22,000 | 26,000 | 30,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Write p99, ms, over 20 to 30 s | 14.6 | 14.8 | 26.0; 17.7 | 29.7 | 52.5 | 394 | A third refused |

At 30,000 the acknowledged rate alternated between 25,000 and as little as 11,000 every 5 s; we have not looked for the cause. There was time for one long run,
so we took 12,000. A mistake in our script killed all six nodes after the first steps; the long run used the same data and record after their restart.

## The main run

Write p99 of each minute, in ms: 19, 21, 18, 15, 16, 17, 16, 17, 17, 15, 13, 15, 22, 25, 22, 23, 24, 20, 76, 21, 22, 20, 18, 19, 18, 14, 15, 15, 16, 16.
Over all 30 it was 19.46.

Builds and tests used up to 7 of the machine's other cores, and steal time was 3 to 6% in minute 18. **We then asked for that work to stop, and it
largely did from minute 21 on.** Had it continued, the run would probably have missed the limit. An idle machine may hold a higher rate.

The client's longest safepoint took 9.9 ms, and all of them 0.4 s. Its heap after a major collection went from 580 to 682 MiB.

Disk use went from 52.1 to 65.3 GB for 40.5 GB of rows. The separate machines under a limit stayed lower, with fewer writes for each row.
In memory they wrote 29 and 33 KiB for each write, against 13 and 17 under the limit, by `write_bytes` in `/proc`. We have not found out why.
