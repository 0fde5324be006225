# Release 0.5.0 against 0.4.0 and 0.3.0

With data five times the nodes' memory, six nodes on 12 cores take **20,000 writes/s**, which is 11.6 times Cassandra's peak under the same memory limit.
**0.5.0 missed the write p99 limit of 20 ms at that rate in four of six runs,** and held it in every run at none of the [measured rates](#beyond-memory). Release 0.4.0 held it in all of them.
**The target of 36,000 for 30 minutes is missed,** as is that of 72,000 in memory. Figures that do not name 0.5.0 were measured on earlier releases.

[Scaling](../../docs/scaling.md) has larger clusters and failover. [Sites](feature-measurements.md#sites), [Backup](feature-measurements.md#backup-and-restore) and [Import and export](feature-measurements.md#import-and-export) have their own figures.

## Method

Unless a section says otherwise, six nodes have two cores each on one virtual machine with 32 AMD EPYC vCPUs and one disk. They run the [`nilo` workload](../../docs/benchmark.md) with the `projected` profile,
3% inserts and 3% deletes, and every answer is checked. Two builds run alternately, three times each, always on a new cluster. A cell lists the runs, or gives their median and range.
**The host has other tenants, so equal runs differ by 20% or more.** Bold figures miss their target.

"Peak" is a closed loop with 1,024 requests in flight; other rates are open loops, timed from the schedule. The service limits are write p99 20 ms, read p99 50 ms and view lag p99.9 1 s, with no error.

Cassandra 5.0.9 gets the same cores, memory limit and client, and also syncs before it acknowledges. It is credited with its peak after three minutes of warm-up, whatever its latency.
The [`baseline`](baseline.md) is Rangeview's first complete version. Both were [measured separately](speed-before-0.4.0.md), on the same kind of machine and with other row counts in memory.

## Beyond memory

The nodes share a [cgroup](../../docs/benchmark.md#more-data-than-memory) of 7.5 GiB, page cache included, and hold 40 GB of rows, replicas included.

```sh
scripts/benchmark --server-cpus 0-11 --client-cpus 12-21 --cgroup /sys/fs/cgroup/rangeview --memory 1g --rows 1850000 \
  --rate 20000 --seconds 60 --warm-up-seconds 50 --output result.json -- --constant-rows
```

The runs of 30 s used `--rate 16000,18000,20000 --seconds 30` and `--no-final-check`.

| | Writes/s | Write p99, ms | Read p99, ms | View lag p99, ms | CPU time of a write, µs |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 (fb62338a), 60 s | 20,000 | **22.0; 22.1; 24.2** | 18; 17; 19 | **47; 46; 51** | 425; 419; 426 |
| 0.4.0, 60 s | 20,000 | 13.8; 11.9; 11.7 | 12; 11; 11 | **23; 19; 19** | 404; 393; 391 |
| 0.5.0 (6a585cc1), 30 s | 16,000 | 18.5; 18.7; **31.5** | 16; 15; 26 | **48; 24; 73** | 477; 483; 539 |
| | 18,000 | 14.4; **23.9; 24.7** | 11; 19; 20 | **18; 56; 54** | 406; 444; 467 |
| | 20,000 | 19.3; 19.6; **28.0** | 16; 17; 24 | **32; 40; 71** | 400; 421; 446 |
| 0.4.0, 30 s | 16,000 | 12.3; 11.2; 13.2 | 10; 9; 11 | **14; 12; 16** | 442; 405; 447 |
| | 18,000 | 11.8; 10.6; 9.9 | 11; 10; 9 | **19; 16; 13** | 426; 401; 394 |
| | 20,000 | 14.4; 14.0; 10.7 | 14; 12; 11 | **37; 26; 18** | 423; 395; 378 |
| Before 0.4.0 (dd17c37b), 15 s | Peak: 20,681; 22,909; 28,336 | 269; 268; 189 | 201; 212; 135 | 667; 653; 570 | 523; 477; 391 |
| Cassandra | Peak: 1,730 (1,648-1,893) | 1,228 | 2,214 | 2,611 | 6,869 |
| Target | 36,000 | 20 | 50 | 10 | |
| [Roofline](#rooflines) | 47,000 | | | | 253 |

- No request failed, and no answer was wrong. The final checks of the runs of 60 s were exact.
- The third run of 6a585cc1 waited 220 s for the host's CPUs, and the other runs of 30 s at most 31 s. So **16,000 writes/s held the limits in both runs on a quiet host,** by under 2 ms.
- 0.5.0 [spends more time on garbage collection](../bugs/memory/small-heap-raises-write-latency.md). Its cache hit rates and disk reads are those of 0.4.0.
- The peak precedes [point reads and a denser row cache](point-reads-and-residency.md), which raised it from 32,000 to 36,500 writes/s in one comparison. That of 0.5.0 was not measured.
- Overload expands the heap, which shrinks the row cache. In one run of d1e413dc on a contended host, **32,000 offered writes/s left a throughput of 11,500.**
- The data directories of dd17c37b ended at 56 GB. That is **1.4** times the live size, with the change log and the Raft log. The target is 1.3 without the change log.

With `--profile small --rows 9000000`, the small cells alone take five times the memory. In three runs of 30 s, 0.5.0 held the limits at 10,000 writes/s, and missed them at 15,000.
With uniform keys those rates were 6,000 and 10,000 ([all runs](data-path-baseline.md)).

## In memory

```sh
scripts/benchmark --server-cpus 0-11 --client-cpus 12-23 --rows 300000 --rate 25000,40000,max --seconds 15 \
  --warm-up-seconds 45 --output result.json -- --constant-rows
```

At 60,000 writes/s for 20 s, the current code takes 154 to 158 µs a write, and 0.5.0 takes 156 to 166. **Neither holds a write p99 of 20 ms there.** Their peaks are 74,000 to 84,000 and 73,000 to 87,000 writes/s
([all runs](data-path-stage-1.md)).

**Each rate lasted 15 s on a small table,** so these runs compare the releases and establish no sustained rate.

With only `--rate 40000`, 0.5.0 held the limits in three of three runs, and is as fast as 0.4.0. No request failed, and no answer was wrong.
The first run of 0.4.0 waited 479 s for the host's CPUs, together with the steps around it, and the others at most 27 s.

| At 40,000 writes/s | 0.5.0 (6a585cc1) | 0.4.0 | Target |
| --- | --- | --- | --- |
| Write p99, ms | 19.0; 11.7; 15.2 | **28.3**; 14.4; 17.8 | 20 |
| Read p99, ms | 7.8; 4.9; 6.2 | 13.8; 6.2; 8.0 | 50 |
| View lag p99, ms | **27; 13; 20** | **51; 20; 33** | 10 |
| CPU time of a write, µs | 207; 198; 203 | 216; 194; 210 | |

The other rates were not measured on 0.5.0.

| | 0.3.0 | 0.4.0 (620b5bea) | `baseline` | Cassandra | Target |
| --- | --- | --- | --- | --- | --- |
| At 25,000 writes/s: write p99, ms | 13.6; 15.3; 16.2 | 8.9; 15.0; 12.0 | | | 20 |
| View lag p99, ms | **15.2; 17.7; 17.6** | 8.9; **16.5; 12.7** | | | 10 |
| CPU time of a write, µs | 243; 241; 263 | 259; 259; 269 | | | |
| Peak, writes/s | 81,156; 74,074; 78,336 | 86,567; 79,493; 85,947 | 38,195 | 4,630 | **72,000 within the limits** |
| View lag p99 at the peak, ms | 121; 105; 100 | 132; 185; 145 | | | |

With `--serial-reads` and 200,000 rows, a `SERIAL` view read had a p99 of **20.3, 22.5** and 18.7 ms at 25,000 writes/s, against a target of 20. At 40,000 it was **78 ms or more** in every run.
A write allocates about **40 KB** on all nodes together, against a target of 10.

## Rooflines

For 12 cores and one disk of about 700 MB/s. The costs are measured by thread and by stage, [in memory](cpu-sharing.md#the-remaining-budget) and [beyond it](cache-memory.md#the-remaining-budget).
The limits hold only while flushes, collections and the JIT compiler find an idle CPU.

| Resource | Cost of a write | Writes/s |
| --- | --- | --- |
| Event loops and logs alone | 59 µs | 200,000 |
| All CPU time in memory, near the peak | 147 µs | 82,000 |
| Beyond memory, if no row or page came from a table file | 253 µs | 47,000 |
| All CPU time beyond memory, at 24,000 writes/s | 376 µs | 32,000 |
| Disk reads beyond memory, without any cache or compaction | 7 KiB | 98,000 |
| Syncs, 0.5 ms each | A loaded node syncs every 0.5 to 2 ms, for all its ranges | No limit |

## Shapes

**Logged batches of 10 partitions are 18% slower in 0.5.0 than in 0.4.0, and those of 1,000 are 25% slower.** The likely cause is their [check for late writes](late-writes.md).
These are the runs of [In memory](#in-memory), on six nodes, with `scripts/benchmark-shapes --server-cpus 0-11 --client-cpus 12-23 --parts patterns` edited to run only these patterns, for 8 s each. None failed.

| | 0.5.0 (6a585cc1), operations/s | 0.4.0 | 0.5.0, CPU µs | 0.4.0 |
| --- | --- | --- | --- | --- |
| `logged-2` | 9,440 (6,970-9,700) | 8,950 (7,250-11,800) | 998 | 1,050 |
| `logged-10` | **1,870** (1,820-2,030) | 2,290 (2,010-2,680) | **4,740** | 3,630 |
| `logged-1000` | **10.5** (10.4-11.0) | 14.0 (13.4-14.2) | **554,000** | 389,000 |

The remaining figures compare 0.4.0 with 0.3.0.
Three nodes share six cores, and the data fits in memory. Two other clusters ran on other cores of the machine. Each [shape](../../docs/benchmark.md#other-shapes) ran for 4 s after 2 s of warm-up, so the
figures include JIT compilation. Bold medians are over 10% worse than those of 0.3.0.

```sh
scripts/benchmark-shapes --nodes 3 --server-cpus 0-5 --client-cpus 6-11 --parts java,patterns,tls -- --seconds 4
```

| | 0.3.0, operations/s | 0.4.0 (c67e3c80) | 0.3.0, CPU µs | 0.4.0 |
| --- | --- | --- | --- | --- |
| `reference` | 55,300 (37,400-57,300) | 57,300 (42,300-59,500) | 84 | 85 |
| `rows-100b` | 53,600 (51,200-55,100) | 54,600 (41,500-62,200) | 86 | 87 |
| `uuid-keys` | 54,600 (47,800-61,900) | 64,200 (57,900-65,500) | 85 | 73 |
| `text-keys` | 56,400 (53,700-57,600) | 63,700 (60,900-68,400) | 81 | 75 |
| `clustered` | 47,700 (46,200-50,700) | 57,600 (52,700-59,000) | 101 | 80 |
| `wide-rows` | 23,100 (19,600-23,900) | 24,300 (19,900-25,400) | 231 | 215 |
| `one-view` | 63,200 (61,400-65,300) | 61,200 (48,800-76,100) | 64 | 62 |
| `eight-views` | 39,000 (36,600-39,300) | 39,900 (37,800-46,600) | 133 | 127 |
| `hot-row` | 61,800 (57,600-63,200) | 58,000 (51,100-58,500) | 49 | **63** |
| `unprepared` | 45,500 (36,000-46,400) | 46,500 (43,000-50,900) | 104 | 111 |
| `one-in-flight` | 845 (786-1,020) | 806 (710-927) | 1,520 | 1,560 |
| `row-reads` | 118,000 (111,000-120,000) | 126,000 (124,000-143,000) | 42 | 39 |
| `pages-120` | 19,200 (15,100-21,300) | **14,700** (14,400-17,600) | 157 | **189** |
| `pages-500` | 5,480 (3,930-5,550) | **3,980** (3,790-4,440) | 484 | **546** |
| `rows-100kb` | 7,600 (5,600-7,750) | **6,370** (6,240-7,660) | 620 | **765** |
| `tls` | 56,500 (50,900-57,900) | 61,400 (60,000-62,600) | 82 | 81 |

After 8 s of warm-up, `rows-100kb` is within 1% of 0.3.0. `hot-row` then has the same rate for **14%** more CPU time, and `pages-120` a rate that is **14%** lower, for 6% more. Pages do not saturate
the nodes. The driver speaks protocol version 5 to 0.4.0, which by itself [lowered their rate](hot-rows-and-pages.md) by 0 to 28% on a busy machine.
There, a later build (e925f0fc) took 19 to 42% less CPU time for `hot-row` than its predecessor.

The write patterns ran for 4 s after 4 s of warm-up, with their files in memory, while other cores loaded the table of [Beyond memory](#beyond-memory), on the same builds. No request failed.
A new kind of statement makes a node [compile its code again](compiler-inlining.md), which can halve its rate for seconds, and causes the wide ranges.

| | 0.3.0, operations/s | 0.4.0 | 0.3.0, CPU µs | 0.4.0 |
| --- | --- | --- | --- | --- |
| `plain` | 41,600 (28,200-56,300) | 55,000 (51,200-56,100) | 121 | 91 |
| `ttl-day` | 19,800 (17,200-20,100) | 38,000 (16,800-42,700) | 296 | 139 |
| `ttl-2s` | 24,400 (14,300-32,600) | 45,600 (32,500-60,700) | 222 | 117 |
| `conditional` | 28,300 (19,100-32,900) | 33,100 (26,300-38,900) | 184 | 163 |
| `map-entry` | 31,900 (29,100-41,500) | 42,100 (30,300-50,100) | 154 | 135 |
| `connections` | 28,900 (24,600-37,900) | 30,700 (24,300-35,200) | 147 | 143 |
| `tables-40` | 39,900 (38,700-41,500) | 41,300 (37,800-41,400) | 127 | 132 |
| `partition-10` | 7,410 (7,240-8,040) | 7,060 (7,020-8,020) | 592 | 641 |
| `unlogged-10` | 4,550 (4,450-5,400) | 4,190 (4,190-5,500) | 996 | **1,170** |
| `logged-2` | 3,740 (3,000-4,010) | 5,140 (4,020-5,880) | 1,380 | 1,080 |
| `logged-10` | 1,020 (887-1,090) | 1,700 (1,330-1,840) | 5,130 | 3,160 |
| `logged-1000` | 9.8 (8.7-10.2) | 11.5 (11.2-11.9) | 422,000 | 317,000 |

The same three nodes, with the command on four more cores, 1,000,000 rows of 175 bytes and two views. Each command ran twice on a cluster. Cells are seconds, start-up included.

| | 0.3.0, first run | 0.4.0 (c67e3c80) | 0.3.0, second run | 0.4.0 |
| --- | --- | --- | --- | --- |
| `import` | 30.4 (27.7-34.7) | 30.9 (28.5-32.4) | 17.2 (17.0-18.3) | 16.2 (15.1-17.4) |
| `export` | 3.0 (2.8-3.9) | 3.0 (2.9-3.3) | 2.6 (2.6-2.7) | 2.6 (2.6-2.9) |
| `CREATE MATERIALIZED VIEW` and `jobs watch` | 6.6 (6.4-6.6) | **7.6** (7.6-8.1) | 6.0 (5.4-6.2) | 6.3 (6.0-6.5) |

A build takes 27 µs of CPU time a row (21 to 28), so 12 cores can build at most **440,000** rows/s. The target is 600,000.

## Indexes

`scripts/benchmark-indexes` gives a table of 100,000 rows of 280 bytes three indexes. A third of the writes change an indexed column, and 500 lookups a second each find one row.
Each step lasted 8 s on six warm nodes (c84baa03), and no request failed.

```sh
scripts/benchmark-indexes HOST SERVER_PIDS 100000 8 index:36000:1000:0 index:36000:500:0 index:36000:500:0 index:18000:500:0   # Two steps of warm-up.
```

| | Lookup p50, ms | Lookup p99 (target 20) | Write p99 |
| --- | --- | --- | --- |
| 18,000 writes/s | 9.7; 9.9; 9.7 | 13.4; 14.1; 13.5 | 6.4; 6.4; 6.4 |
| 36,000 writes/s | 10.7; 10.8; 11.0 | 17.8; 17.9; 19.0 | 18.0; 18.8; 19.9 |

In the two steps of warm-up, the lookup p99 was **106 to 123** and **20 to 25** ms. A lookup waits for a proof from every range, so the slowest node decides its latency.

Three nodes on two busy cores gave these comparisons, in three runs of 10 s:

- A write costs 133 to 148 µs with three indexes, and 152 to 165 with three views of all columns.
- With `max_staleness`, a lookup has a p99 of 9 to 13 ms instead of **22 to 53**.

For a value that a third of the rows have, an index took twice as long as a scan. Lookups [share their proofs](indexes.md#proofs), so their messages have a ceiling.
[Scaling](../../docs/scaling.md) has their figures on 60 processes.

## Restores and backups of base rows

Three nodes share 24 AMD EPYC vCPUs and one disk that writes 1.7 GB/s. The table has no view and fits the page cache. A cell is the median and range of three
consecutive runs on one load. CPU time includes the receiver's cold JVM, a fifth of it.

```sh
scripts/benchmark-restore --rows 1000000 --ranges 8 --tls-repeats 3 --backups 3 -- --memory 6g --shards 4 --cpus 0-23 --set range_store_min_size=128m
scripts/benchmark-restore --rows 8000000 --payload-bytes 0 --ranges 16 --rate 7500 -- --memory 3g --shards 4 --cpus 0-23 --set range_store_min_size=16m
```

| | Version 0.4.0 | Release 0.3.0 | Target |
| --- | --- | --- | --- |
| Restore of 6.4 KB rows to one node, MB/s | 1,556 (1,414-1,629) | 784 (735-812) | 1,000 |
| Its CPU time, s a GB | **4.6** (4.6-5.3) | 7.9 (7.8-9.0) | 1.5 |
| With TLS, MB/s | 946 (941-1,014) | | |
| Its CPU time, s a GB | **7.0** (6.6-7.4) | | 2.5 |
| Full backup of those rows, MB/s a node | 552 (539-595) | 430 (383-538) | 400 |
| Restore of small rows under 7,500 updates/s, million rows/s | **1.26** (1.22-1.27) | | 3 |
| Update p99 from the kill until healthy, ms; no update failed | 15 (12-19) | | 50 |
| File reads for each uncached update and replica, on `1g` nodes, one run | About 1.04 | | 1.0 |
| Full backup of the small rows, MB/s a node, one run | **92** | | 400 |

One range by itself was copied at 350 MB/s. Ranges below `range_store_min_size` move row by row, as in release 0.3.0.

## Restores with views

One of three nodes of `6g` is killed and wiped, on 24 cores and one disk, without TLS. The table has two views. Medians and ranges of three runs, from the first
copied byte to the last ([method](view-stores.md#restores)).

| Measure | Result | Target |
| --- | --- | --- |
| 500,000 `full` rows, idle, MB/s | 1,444 (1,429-1,465) | 1,000 |
| CPU seconds a GB, on all nodes | **7.5** (7.2-7.5) | 1.5 |
| 24 million small base and view rows under 7,500 updates/s, million rows/s | **2.8** (2.8-2.9) | 3 |
| Update p99 meanwhile, ms | 24 (21-26) | 50 |

With the kill, 0.03% of the updates failed. In one run that started them after the kill none failed, but p99 was 47 ms and the rate **0.8** million rows/s.

## Footprint

Three idle nodes with `--memory 1g`, 8 empty tables and 2 views, two minutes after their start. One run, on eight cores of a busy machine.

| Each node | 0.3.0 | 0.4.0 | Target | Cassandra |
| --- | --- | --- | --- | --- |
| Resident memory, MiB | **230 to 258** | **246 to 266** | 200 | 4,700, with a heap of 4 GiB |
| CPU, share of a core | **2.8%** | **2.9%** | 1% | |

## Not measured

The [journal](speed-before-0.4.0.md) has figures of earlier releases for the first three.

- Any rate for 30 minutes, and the disk use after it.
- Six nodes on a machine each.
- The rates of builds and scrubs on six nodes, and the start time.
- `full`, and `small` with uniform keys, in alternating runs. [One short run](cache-memory.md#other-profiles) on three nodes beyond memory gave `full` twice the rate of 0.3.0.
  **Neither release held the limits with `small`.**
- `baseline` under a memory limit, the Node driver, and views that [reference large cells](../../docs/cql.md#large-cells-in-views).
