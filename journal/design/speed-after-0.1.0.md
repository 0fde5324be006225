# The figures of commit 2a0f581

Short runs between release 0.1.0 and the [long runs](long-runs.md), on the one machine of [the figures of 0.2.0](speed-before-0.4.0.md) with `--memory 4g`.
Unless it says otherwise, a cell is the median and range of three alternating runs. Bold figures missed their target.

## Writes in memory

```sh
scripts/benchmark --profile projected --rows 2000000 --rate max,35000,50% --seconds 15,20,15 --warm-up-seconds 25 \
  --server-cpus 0-11 --client-cpus 12-19 --output result.json -- --constant-rows --serial-reads --no-final-check
```

| `projected`, 2,000,000 rows | 2a0f581 | Release 0.1.0 | Target |
| --- | --- | --- | --- |
| Peak, writes/s | **50,018** (43,189-58,482) | 49,498 (32,613-51,752) | 84,000 within the limits |
| At 35,000 writes/s: write p99, ms | **26.6** (21.3-291) | 31.1 (17.9-34.3) | 20 |
| At 35,000 writes/s: CPU per write, µs | 301 (297-320) | 287 (274-293) | |
| At half of the peak: write p99, ms | 14.8 (13.8-28.4) | 13.2 (13.1-14.8) | 20 |
| At half of the peak: view lag p99, ms | **36** (27-80) | 12 (12-18) | 10 |
| At half of the peak: `SERIAL` view read p99, ms | **154** (71-155) | 31 (20-47) | 20 |

The host was contended in one run of each version. **View lag and `SERIAL` reads are slower than in 0.1.0**, and the cause is not known.

Cassandra 5.0.9 peaked at 3,998 writes/s (3,891-4,213) on 1,000,000 `projected` rows, and at 2,873 (2,755-3,410) on 500,000 `full` rows. That was
[a separate measurement](speed-before-0.1.0.md) on the same kind of machine, in which it also synced before it acknowledged.

| `full`, 500,000 rows (`--rate 21000,max --seconds 25,12 --warm-up-seconds 20`, no `SERIAL` reads) | 2a0f581 | Release 0.1.0 | Target |
| --- | --- | --- | --- |
| Peak, writes/s | 37,810 (34,432-39,299), **outside the limits** | 31,975 (28,508-32,647) | 35,000 within the limits |
| At 21,000 writes/s: write p99, ms | **134** (14.6-811) | 20.0 (12.0-329) | 20 |
| At 21,000 writes/s: CPU per write, µs | 418 (404-506) | 334 (332-402) | |
| At 21,000 writes/s: refused writes | 0 (0-**79,171**) | 0 (0-12,219) | 0 |

The host was again contended in one run of each version, which was 2a0f581's worst. After three minutes on
200,000 `full` rows, the stores took 1.27 times the live size, or **1.36** with the Raft log, against a target of 1.3.

### Views that reference large cells

`full` with 500,000 rows and `--large-cells reference`, beside copies. Each rate ran for 12 s, with 12 client CPUs ([method](view-references.md#measurements)).

| Peak writes/s, by pages that select the manifest | Copies | References |
| --- | --- | --- |
| None | 36,900 (35,100-46,100) | 61,500 (58,100-61,900) |
| 1% | 30,500 (26,100-36,200) | 62,400 (58,900-62,400) |
| All | 11,700 (10,900-13,200) | 13,100 (12,400-13,300) |
| Size of the view stores, MiB | 22,967 | 1,052 |

## Writes beyond memory

These ran on busy machines, under a cgroup limit that includes the page cache ([method](beyond-memory.md)). No rate within the
service limits has been established.

| `projected` | Peak, writes/s | Disk reads for each write (target 8 KiB) |
| --- | --- | --- |
| Six nodes in 7.5 GiB, 2,000,000 rows, one run | 15,652. At half of that, write p99 is **40 ms** | |
| Three nodes on 6 cores in 3.75 GiB, 1,000,000 rows with manifests of 1 KiB | 13,281 to 14,576 | **16.0 to 16.3 KiB** |

## Rooflines

| Resource | `projected` | `full` |
| --- | --- | --- |
| CPU, 12 cores. The floor is an estimate from RocksDB, log and socket microbenchmarks | 160 µs a write: 75,000/s | 310 µs: 39,000/s |
| CPU of the event loops and the log alone | 63 to 68 µs: 180,000/s | |
| Disk, about 700 MB/s for all nodes. Bytes are measured, in one run | 5.7 KB a write: 120,000/s | 17.6 KB: 40,000/s |
| Syncs, 0.5 ms each | Not a limit: a node syncs at most every 2 ms under load, for all its ranges | The same |

At the peak, event loops take 27% of the CPU time, view pages 19%, flushes and compactions 17%, base reads 11%, write buffers 8% and the log 5%.

## Other measurements

These are figures of release 0.1.0, and **single runs while other work used the machine's remaining CPUs and its disk**, with the client on CPUs 12-15. They
show the order of magnitude, and no latency target is confirmed by them.

| | Measured | Target |
| --- | --- | --- |
| Longest write at 28,000 writes/s while a node is killed or frozen, four rounds (`rangeview drill failover`) | 0.52 s; 0.80 s through the other nodes when frozen; 0.86 s after a return. No read was refused | 1.5 s |
| Build of a `projected` view, 1,500,000 rows, no load, three builds | 315,000 rows/s (241,000-322,000) | 138,000: 40 times Cassandra's 3,450 |
| Build of a `full` view | Not measured. The disk allows **about 34,000 rows/s** | 51,750 |
| Scrub, `full`, CPU time without the JIT compiler | **375 to 530 MB/s per core** | 500 |
| Restore of 6.0 GB onto one node, no load | **162 MB/s** | 175, under load |
| Write p99 of the median second during two scrubs, at 20,000 writes/s | 50 and 37 ms, against 32 before them; **the worst seconds had 808 and 244** | 50 ms |
| Start, until the CQL port opens ([method](footprint.md)) | **2.0 to 2.9 s** on an overloaded machine | 2 s |
| Idle node with `--memory 1g`, after 13 minutes | 197 to 200 MiB, and **1.5 to 1.9%** of a core | 200 MiB, 1% |
| Peak resident memory under overload | 703 MiB with `768m`, 478 with `512m` | Within the setting |

`scripts/benchmark-maintenance` measures builds, scrubs and restores, and `scripts/benchmark-shapes` the following
[shapes](../../docs/benchmark.md#other-shapes), each in a closed loop of a few seconds:

| Shape | Operations/s | Server CPU, µs | p50, ms |
| --- | --- | --- | --- |
| Reference | 47,800 | 156 | 7.4 |
| 100 B rows | 55,300 | 153 | 7.6 |
| 100 KB rows | 8,400 | 892 | 5.3 |
| uuid keys; text keys | 54,200; 59,700 | 139; 129 | 6.6; 8.0 |
| Clustered table | 50,300 | 155 | 7.6 |
| Wide rows from partial updates | 24,600 | 368 | 13.3 |
| One view; eight views | 62,700; 40,500 | 113; 217 | 6.8; 10.7 |
| One hot row | 63,100 | 54 | 7.0 |
| Unprepared statements | 50,900 | 177 | 8.0 |
| Node driver | 46,700 | 134 | 9.8 |
| TLS | 61,000 | 130 | 6.8 |
| One request in flight | 683 | 2,741 | 1.3 |
| Base row reads | 89,100 | 62 | 4.3 |
| Pages of 120 rows; of 500 | 4,600; 2,400 | **3.5; 1.75 a row** (target 1) | 6.2; 12.0 |

## Release 0.3.0 against 0.2.0

A write takes more CPU time on the nodes, and peak throughput is lower. These are medians and ranges of three alternating runs. The later build was measured on a host whose speed varied, so its difference is uncertain.

| Build | Writes/s | Of 0.2.0 | µs a write | Of 0.2.0 |
| --- | --- | --- | --- | --- |
| 8f920e37 | 83,506 (80,827 to 85,163) | 90,666 (84,252 to 94,856) | 110 (107 to 114) | 100 (93 to 111) |
| b2c696c6, with further fixes | 58,564 (49,428 to 83,851) | 71,076 (70,625 to 90,183) | 157 (108 to 180) | 106 (103 to 129) |

Neither release refused a request. Three `4g` nodes shared 12 AMD EPYC cores, with their data in memory, and the client had 20 others:

```sh
rangeview bench --contact-points 127.0.0.1:9042 --server-pids PIDS --profile projected --rows 100000 --seconds 20
```
