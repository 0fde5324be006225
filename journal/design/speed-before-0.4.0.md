# The figures of releases 0.2.0 and 0.3.0

Except for the last section, these figures are from builds up to release 0.2.0. [Performance](../../docs/performance.md) has the current ones and the service limits.
Six nodes have two cores each, and bold figures missed the target of the time. The [long runs](long-runs.md) have Cassandra's tuning.

## Beyond memory

One virtual machine with 32 AMD EPYC vCPUs and one ext4 disk, on a host with other tenants. Builds and tests ran on its CPUs 20-31. The nodes share a
[cgroup](../../docs/benchmark.md#more-data-than-memory) of 7.5 GiB, page cache included, and hold 40.5 GB of `projected` rows, replicas included.

```sh
scripts/benchmark --server-cpus 0-11 --client-cpus 12-19 --cgroup /sys/fs/cgroup/rangeview --memory 1g --rows 1850000 \
  --rate 12000,max,max,max --seconds 1800,20 --output result.json -- --constant-rows
```

The run was made in parts on one load, with a restart and the plot's rates before the 30 minutes. Cassandra ran just before Rangeview, once. A peak is the
median and range of three consecutive measurements, of 20 s for Rangeview and 30 s for Cassandra.

| | 30 minutes, one run | Peak | Cassandra's peak | Target | [Roofline](#rooflines) |
| --- | --- | --- | --- | --- | --- |
| Writes/s | **12,000** | 25,068 (23,765-27,267) | 1,730 (1,648-1,893) | 25,950 | 33,000 |
| Write p99, ms | 19.5 | 196 | 1,228 | 20 | |
| Longest write, ms | 236 | 525 | 1,790 | | |
| Read p99, ms | 16.6 | 116 | 2,214 | 50 | |
| View lag p99.9, ms | 90 | 806 | 3,353 | 1,000 | |
| View lag p99, ms | **59** | 570 | 2,611 | 10 | |
| CPU for each write, µs | 592 | 440 | 6,869 | | 160 |
| Disk reads for each write, KiB | **10.1** | 12.7 | 115 | 8 | |
| Disk use at the end, times the live size | **1.61** | 1.72 | 1.04 | 1.3 | 1 |

- No request failed, and the final check of the base and both views was exact.
- **Nine of the 30 minutes had a write p99 above 20 ms**, and the worst had 76.
- Disk use grew throughout. About 10 GB of it is the change log, which is kept for three hours; without it the ratio is **1.37**.
- 1.25 GiB a node is very little for Cassandra. Against its peak in memory on a smaller table, below, 12,000 is 3.0 times.

![Write p99 against throughput](latency.svg)

Most points lasted 10 to 30 s. On one machine, 14,000 writes/s had a write p99 of 18 and 26 ms in two trials. Of an offered 30,000, a third was refused.

## In memory

The same kind of machine, otherwise idle, with `--memory 4g` and no limit. Runs alternated with release 0.1.0, each on a new cluster. A cell is the median and
range of three runs, or both of two. **Each measurement lasted only 10 s.** Cassandra and `baseline` are from [an earlier comparison](speed-before-0.1.0.md),
with 1,000,000 `projected` rows and 90 s of warm-up for Cassandra.

```sh
scripts/benchmark --server-cpus 0-11 --client-cpus 12-19 --rows 2000000 --rate 25000,40000,50000,60000,max \
  --seconds 10 --warm-up-seconds 60 --output result.json -- --constant-rows --no-final-check
```

| Peak, writes/s | Build of 0.2.0 | Release 0.1.0 | `baseline` | Cassandra | Target, within the limits |
| --- | --- | --- | --- | --- | --- |
| `projected`, 2,000,000 rows | **76,086** (65,071-77,015) | 58,931 (56,083-60,081) | 38,195 (38,098-43,798) | 3,998 (3,891-4,213) | 20 times: 80,000 |
| `full`, 500,000 rows | 65,563; 60,485, **outside the limits** | 42,821; 30,530 | 29,729 (20,596-32,322) | 2,873 (2,755-3,410) | 12 times: 34,500 |

| | Build of 0.2.0 | Release 0.1.0 | Target |
| --- | --- | --- | --- |
| `projected` at 25,000 writes/s: write p99, ms | 12.5 (10.0-13.5) | 15.7 (11.4-16.6) | 20 |
| At 40,000: write p99, ms | **22.4** (20.0-33.6) | 16.9 (14.4-19.9) | 20 |
| At 40,000: view lag p99, ms | 126 (76-205) | 31 (23-48) | |
| At 40,000: CPU for each write, µs | 212 (209-215) | 246 (243-257) | |
| At 60,000: write p99, ms | **46.3** (39.2-47.1) | | 20 |
| At half of each one's peak, with `--serial-reads`: view lag p99, ms | **55** (42-73) | 14 (13-16) | 10 |
| The same: `SERIAL` view read p99, ms | **70** (56-126) | 25.5 (19.8-34.0) | 20 |
| `full` at 21,000: write p99, ms | 12.7; 17.9 | 11.6; 14.5 | 20 |
| `full` at 35,000: write p99, ms | 17.2; **22.1** | | 20 |

The later build has the higher peak, but **at 40,000 writes/s its latency and view lag are worse than in 0.1.0**. A slightly earlier build held the limits on `full`
for [eight minutes at 35,000 writes/s](shared-large-cells.md#at-the-target-rate), in one run.

## One machine for each node

Each node is pinned to two of the four cores of a virtual machine with its own disk. The network is a user-space tunnel, on which **write p99 is
18 ms or more even at 500 writes/s**, so no rate is within the limits. These machines' speeds differ by up to two times. Rangeview uses TLS and Cassandra does
not. Each column ran on its own set of machines, one system after the other. A peak is the median and range of three consecutive measurements on one load.

| | `projected`, 2 GiB a node | `full`, 2 GiB a node | `projected`, in memory | `full`, in memory |
| --- | --- | --- | --- | --- |
| Rows; `--memory` | 3,000,000; `1280m` | 1,250,000; `1280m` | 2,000,000; `4g` | 500,000; `4g` |
| Peak, writes/s | 15,416 (14,069-15,803) | 12,098 (10,865-12,576) | 23,805 (23,476-23,937) | 24,449 (22,294-24,586) |
| `baseline`'s peak | 10,152 (9,754-12,963) | 12,675 (12,595-12,890) | Not measured | Not measured |
| Cassandra's peak | 2,085 (1,613-2,134) | 921 (853-923) | 2,023 (2,006-2,415) | Not measured |
| One run of 30 minutes at 60% of the first peak, writes/s | 8,441 | 6,519 | 14,361 | 13,376 |
| Write p99, and the worst minute's, ms (target 20) | **64**, 103 | **39**, 62 | **65**, 98 | **48**, 59 |
| Longest write, ms (target in memory 250) | 514 | 549 | **293** | **371** |
| Read p99, ms (target 50) | **57** | 31 | **56** | 34 |
| View lag p99.9, ms | 328 | 167 | 135 | 218 |
| CPU for each write, µs | 777 | 1,012 | 426 | 485 |
| Disk reads for each write, KiB | **10.2** | 18.1 | 0.5 | 0.8 |
| Disk use at the end, times the live size (target 1.3) | **1.38** | 1.29 | **1.57** | **1.52** |

No request failed in those 30 minutes, and all four final checks were exact. In the first column, a 10 s step at 80% of the peak, directly after the
peaks, had **18,945 writes refused**.

## Rooflines

For 12 cores and one disk of about 700 MB/s.

| Resource | `projected` | `full` |
| --- | --- | --- |
| CPU in memory, estimated from RocksDB, log and socket microbenchmarks | 160 µs a write: 75,000/s | 310 µs without shared cells: 39,000/s |
| CPU of the event loops and the log alone | 63 to 68 µs: 180,000/s | |
| Disk, at the measured bytes a write | Beyond memory, 21 KB: 33,000/s | In memory, 8.5 KB: 82,000/s |
| Disk reads beyond memory, without any cache or compaction | 7 KiB a write | |
| Syncs, 0.5 ms each | Not a limit: a node syncs at most every 2 ms under load, for all its ranges | The same |

## Builds and scrubs

```sh
scripts/benchmark-maintenance --server-cpus 0-11 --client-cpus 12-19 --runs projected:0 --rows 1000000 --repeats 5   # full: 250000
```

There is no other load. A cell has the last three of five consecutive runs on one cluster, with no comparison in between. The first run includes JIT compilation.

| | Median and range | First run | Target | Roofline |
| --- | --- | --- | --- | --- |
| Build of a `projected` view, rows/s | **292,000** (292,000-311,000) | 254,000 | 345,000 | 430,000, at the measured 28 µs a row |
| Build of a `full` view, rows/s | 63,300 (61,600-66,800) | 42,700 | 80% of the disk's limit | 50,000 to 65,000: `dd` writes 1.0 to 1.3 GB/s |
| Scrub of `projected`, MB/s a core | 523 (501-533) | 324 | 500 | 800 |
| Scrub of `full`, MB/s a core | 567 (525-570) | 348 | 500 | 1,000 |

Those scrubs read from the page cache. On a machine of 8 cores where much of the data came from the disk, warm scrubs of `projected` reached **437 and 439**.
Cassandra built 3,450 rows/s, in one earlier run on 174,060 rows.

## Shapes

Three nodes on six cores of a virtual machine, with their data in memory. A cell is the range of three runs of a few seconds. The
[reference shape](../../docs/benchmark.md#other-shapes) ran first and was not yet warm, so compare with uuid keys.

```sh
scripts/benchmark-shapes --nodes 3 --memory 4g --server-cpus 0-5 --client-cpus 6-7 --parts java,tls --directory /dev/shm
```

| Shape | Operations/s | Server CPU, µs | p50, ms |
| --- | --- | --- | --- |
| Reference | 22,700-35,100 | 110-211 | 8.2-17.9 |
| uuid keys | 56,800-62,200 | 66-74 | 6.9-7.3 |
| Text keys | 55,900-60,200 | 73-78 | 7.2-7.6 |
| 100 B rows | 39,900-59,600 | 70-126 | 6.8-9.1 |
| 100 KB rows | 4,400-6,200 | 860-1,225 | 8.8-12.4 |
| Clustered table | 49,100-51,800 | 83-91 | 8.0-8.3 |
| Wide rows from partial updates | 21,400-23,700 | 196-233 | 14.2-18.0 |
| One view | 69,800-76,700 | 50-55 | 6.1-6.3 |
| Eight views | 36,800-46,500 | 109-128 | 9.9-10.6 |
| One hot row | 90,700-100,600 | 24-30 | 5.0-5.5 |
| Unprepared statements | 48,300-53,100 | 88-101 | 8.3-9.3 |
| TLS | 42,500-49,700 | 82-96 | 7.4-8.2 |
| One request in flight | 950-1,450 | 1,215-1,612 | 0.67-0.96 |
| Base row reads | 52,700-83,800 | 31-38 | 5.5-8.6 |
| Pages of 120 rows | 4,700-5,800 | **2.1-2.8 a row** (target 1) | 5.0-6.2 |
| Pages of 500 rows | 820-1,500 | **1.3-1.9 a row** | 20-37 |

## Footprint

One node of three with `--memory 1g`, 8 empty tables and 2 views, on a virtual machine of 8 cores ([method](footprint.md)).

| | Measured | Target | Cassandra |
| --- | --- | --- | --- |
| Start, until the CQL port opens, three runs | 1.4 to 1.5 s | 2 s | 14 to 16 s |
| Idle memory after two minutes, one run | **214 to 242 MiB** | 200 MiB | 4.6 GiB with a heap of 4 GiB |

## Release 0.3.0

Three alternating runs on an otherwise idle machine, with 30 to 60 s for each rate. Cassandra had heaps of 4 GB, 300,000 rows and 180 s of warm-up.

| | Release 0.2.0 | Release 0.3.0 | Cassandra |
| --- | --- | --- | --- |
| Five times the memory: write p99 at 8,000 writes/s, ms | 12.8; 9.7; 9.4 | 15.6; 13.8; 16.0 | |
| At 12,000 | 17.3; 14.4; 14.3 | **21.8**; 18.8; **21.7** | |
| At 16,000 | 18.7; 14.8; 16.8 | **27.4; 28.6; 39.4** | |
| 1,000,000 rows in memory: peak, writes/s | | 64,101; 81,603; 72,474 | 4,634; 4,709; 4,306 |
| CPU time of a write there, µs | | 176; 137; 154 | 2,488; 2,462; 2,679 |

So the fixes of 0.3.0 cost between a quarter and half of the rate within the limits.
