# Measurements of single features

These runs used builds up to 0.6.0-SNAPSHOT. [Performance](../../docs/performance.md#features) summarizes them.

## Sites

### On separate machines

**A node holds 8,300 writes/s through the loss and return of a site.** No read was refused or wrong, no replica moved, and the final check and a repair found the views exact.

Nine nodes with witnesses are in three sites 10 ms apart. Each has a virtual machine of 8 AMD EPYC cores, `16g`, three shards and TLS. Six clients send 75,000 [`nilo`](../../docs/benchmark.md) writes/s and their reads
to 1,000,000 `projected` rows, which fit the memory. The network is a user-space tunnel that takes a third of the busy CPU time, and other tenants took up to half of a machine's cores at times. Each figure is one run.

| Milliseconds, p50 / p99 | Write | Bare replicated append | View read | View lag |
| --- | --- | --- | --- | --- |
| Clients in all sites, none preferred | 41 / **95** | 36 / 156 | 10 / 47 | 21 / 89 |
| The same on a second set of machines | 49 / **194** | 43 / 276 | 14 / **115** | 28 / 233 |
| All clients in the preferred site, first set | **43** / **148** | 18 / 47 | 20 / **107** | 46 / 164 |
| The same at 600 writes/s | 13.9 / **29** | 11.1 / 17 | 4.8 / 22 | 13 / 35 |

Bold figures miss a [service limit](../../docs/performance.md), or the round trip plus 5 ms. The append has no database and no batching; in the last two rows it is timed at its leader.
In the first row, a write took 318 µs of the nodes' CPU time, and the peak was 185,000 writes/s. In the third, three nodes coordinate and lead everything, and refused 201 writes in 25 s.

In the following runs, on the second set, the two other sites send the whole load. Every failure is a write that got `Overloaded`.

| Event | Longest write at the loss, ms | Failed at the loss | Healthy after the return, s | Failed at the return |
| --- | --- | --- | --- | --- |
| A site is cut off for 60 s | 1,675 | 400 | 27 | 0 |
| It loses power and its unsynced writes, for 45 s | 1,242 | 125 | 47 | 0 |
| The preferred site is cut off for 60 s | 1,401 | 2 | 23 | **11,098** |

At that last return, two machines had lost half of their CPU time to other tenants, and the build still [counted their delay as lag of all views](late-sources.md). During that outage, a survivor's disk of 8 GB was also full for 8 s, which refused **81,455** writes.
[The journal](sites.md#on-separate-machines) has all runs. The steps are those of the [scale test](../../docs/scaling.md), with a site for each host:

```sh
scripts/scale-test init --ranges 128 --shards 3                          # on the first server
scripts/scale-test measure-append 8333 10                                # on every server
scripts/scale-test start --memory 16g --set change_log_max_size=1g       # on every server
ROW_COUNT=1000000 PROFILE=projected SEED=3711 CLIENT_COUNT=6 CLIENT_INDEX=0 CLIENT_SITE=site2 \
  scripts/scale-test traffic loss --rate 75000 --seconds 150             # on every client
```

### On one machine

Three idle nodes, 30 ms apart, with their data in memory. A disk's sync adds to each write. The figures span six runs.

| Median, ms | From the preferred site | From another site |
| --- | --- | --- |
| View read | 1.4 to 2.5 | 1.4 to 2.5 |
| Base read | 34 to 37 | 32 to 35 |
| Write | 33.0 to 35.2 | 64 to 67 |
| Conditional write | 66 to 68 | 95 to 99 |
| Logged batch on two partitions | 99 to 103 | 190 to 199 |

With two cores a node and both compilers, a write from the preferred site took 34.9 ms beside 4,500 writes/s from another site, and **35.1** ms beside 14,900. In those two runs, the loss stalled writes for at most 1.5 s and refused up to 349, and the return failed no request.
On saturated nodes with one core, the write took **42 to 45** ms, and writes were refused. This command runs on four cores:

```sh
sudo taskset -c 3 scripts/test-sites /dev/shm/drill --nodes 3 --rate 2000 --phase-seconds 20 \
  --cluster-option=--cpus=0-2 --cluster-option=--memory=512m --cluster-option=--jvm-option=-XX:TieredStopAtLevel=1
```

## Planned events

The goal is no failed request and a write p99 within 50 ms, at 60% of the rate that the cluster holds within the service limits. In these runs no request failed,
**but several events miss the 50 ms,** and more do on nodes with one core. Keep the systemd unit's `LimitNICE`, without which background work can block writes for over a second on a saturated node.

| Event | Write p99, ms | In its worst second |
| --- | --- | --- |
| None | 9 | 17 |
| Build | 46 | 72 |
| Repair | 22 | 33 |
| Backup | 26 | 41 |
| Restore | 61 | 116 |
| Add a node | 33 | 72 |
| Remove a node | 54 | 104 |
| Continuous backup* | 21 to 34 | |
| Rolling restart* | 45 | |
| A node returns after 30 s* | 51 | |
| A partition of 30 s ends* | 74 | |

Three nodes with two cores and `2g` each ran once at 6,300 writes/s on one AMD EPYC machine, with their data in memory and the cache of `archive-classes --train`.
The rows marked * are from an earlier build, at 6,859 writes/s beside other work.

```sh
rangeview drill events --directory /dev/shm/drill --nodes 3 --cpus 0-5 --set memory=2g --rows 50000
```

## One client against the others

One client sends one request at a time, while another causes a load for 10 s. Three nodes and both clients share three cores of a busy virtual machine
(`scripts/benchmark-bulk --rows 200000 --memory 1500m`). The figures are the first client's p99 in ms, as the range of three runs.

| Load of the other client | Write | Point read | View read | Failed requests |
| --- | --- | --- | --- | --- |
| None | 6 to 27 | 5 to 6 | 4 to 6 | None |
| 64 concurrent scans | 19 to 49 | 18 to 22 | 15 to 20 | None |
| 12 connections that read no responses | 14 to 31 | 13 to 15 | 9 to 17 | None |
| One `DELETE` of 200,000 rows | 13 to 29 | 11 to 20 | 10 to 13 | None |
| 100 appends a second to a set of 100,000 elements, of which 3 to 20% failed | **350 to 1,080** | **290 to 410** | 10 to 31 | 1 of 3,042 |

## Three times the peak

Three nodes on four cores of a busy machine were offered three and then ten times their peak, a tenth of it view pages, for 20 s each. In two runs they acknowledged **74 to 90% and 71 to 76% of the peak's writes**, and about as much of its pages.
The first 4 s are slower, and the errors end with the overload ([measurements](overload-goodput.md)). Limit the requests that a client has in flight.

## The client jar

Three nodes on three AMD EPYC cores and the client on a fourth, with 256 writes in flight, on a machine with other load. Each figure is the median
of six alternating runs of 4 s, which differed by up to 2 times.

| Writes/s (client CPU time for each) | Stock driver | With the jar | Ordered session |
| --- | --- | --- | --- |
| A million partitions, prepared | 20,700 (12 µs) | 20,300 (14 µs) | 21,100 (18 µs) |
| A million partitions, text | 20,000 (14 µs) | 20,300 (16 µs) | 19,100 (22 µs) |
| One partition | 23,000 (9 µs) | 25,100 (10 µs) | **930** (107 µs) |

```sh
java -cp 'cli/target/distribution/lib/*:cli/target/distribution/client/*' \
  -Dlogback.configurationFile=examples/logback.xml scripts/lib/ClientThroughput.java 127.0.0.1
```

## Backup and restore

Both jobs share the [maintenance budget](../../docs/architecture.md#pacing), and slow down when clients' requests queue. These figures are for 1.4 GB of
`nilo` rows at 10,000 writes/s, on four nodes with 4 AMD EPYC cores and 4 GB each, all on one machine. The location is in memory.
Without a job, write p99 is 5 to 25 ms. Other processes shared the machine.

| Job | Nodes' data | MB/s a node | Write p99 |
| --- | --- | --- | --- |
| Full backup | In memory | 310 | 45 ms |
| Full backup, the first since the nodes started | In memory, or on one shared disk | 43 to 95 | 104 to 294 ms |
| Restore without views | In memory | 32 to 33 | 70 to 135 ms |

A restore writes each byte six times, to three logs and three stores, so it cannot exceed a sixth of the disks' write rate.

```sh
rangeview drill backup --nodes 4 --cpus 0-15 --set memory=4g --rows 200000 --rate 10000 --warm-up-seconds 25 --location /dev/shm/drill
```

The [drill](../../docs/cli.md#chaos) measures a first backup and a restore. The last row is from two runs of it, and the first from a job beside `bench`, with the same settings.

With a continuous backup of three saturated nodes on three shared cores, the archive was at most 16 s behind. Restoring 130 MiB of rows with 90 s of their changes, 490,000 writes, took 4 to 6 s,
no longer than the backup alone. On six cores, 200,000 small rows with 60 s of their changes, 1.4 million writes, took 6 to 11 s (`scripts/benchmark-changes restore --key-distribution uniform`). At 3,000 writes/s, archiving cost no measurable CPU time ([method](point-in-time-restore.md#measurements)).
It raised write p99 from 60 ms to between 84 and 169 ms on the three shared cores, and [by at most 6 ms](../../docs/operations.md#planned-events) on nodes with two cores of their own.

## Import and export

A new cluster of three nodes and the command share **three cores** of a busy Intel Xeon virtual machine, and one disk. Each figure is the range of three whole commands, start-up included.

```sh
taskset -c 0-2 scripts/benchmark-bulk --rows 200000 --memory 1500m
```

| File | Import, s | Its own CPU time | Export, s | Its own CPU time |
| --- | --- | --- | --- | --- |
| 4 rows | 1.7 to 2.3 | 2.9 to 3.6 | | |
| 200,000 rows, 37 MB, two views, on cold nodes | 27 to 36 | 12 to 15 | 3.1 to 3.8 | 4.5 to 5.9 |
| 200,000 rows of one partition, 11 MB | 10 to 13 | 9.5 to 12 | | |
| 12,000 rows with a 6.4 KB blob, 154 MB | 7.8 to 9.1 | 8.3 to 10 | 3.3 to 4.7 | 4.9 to 8.3 |
| 20,000 rows of 100 columns, 14 MB | 6.1 to 6.6 | 9.1 to 11 | | |
| The same in JSON Lines with `--keep-writetime`, 132 MB | 10 to 11 | 15 to 17 | 4.2 to 4.7 | 7.1 to 8.5 |

The journal has [larger files on eight cores](import-export.md#speed-of-release-020), from an earlier release.

## Change streams

Three nodes on one machine with AMD EPYC cores. `scripts/benchmark-changes` runs each measurement, and [the journal](change-stream.md#measurements) has all runs.

| Measurement | Set-up | Result |
| --- | --- | --- |
| `cpu` | `nilo`, profile `projected`, saturating six cores | 7% more CPU time for a write with `cdc = true`, and 12% in the worst pair of runs |
| `consumer` | `rangeview changes` on two cores, 1.3 million changes of small rows | 214,000 to 252,000 changes/s |
| `latency` | 1,500 writes/s on three cores, from the leader's time to the output | p99 54 ms; 161 to 1,058 ms while other clusters saturated the disk |
