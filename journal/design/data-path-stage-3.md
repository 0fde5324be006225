# The third stage of the new data path against release 0.5.0

**The gate is missed.** In memory, the new build (97cc1a6e) took 100,000 writes/s for two minutes without an error, but held the service limits only at 60,000.
**Beyond memory it is no faster on RocksDB than 0.5.0 (9eeab846).** Tablets are faster, and still miss the gate. No checked read was wrong. Only the new build's run in memory had a final check, which passed.

| Gate | 0.5.0 | New, on RocksDB | New, on tablets | Result |
| --- | --- | --- | --- | --- |
| In memory, 100,000 writes/s within the service limits | Write p99 59 ms at 60,000/s | 19.4 at 60,000/s; 24 at 80,000; 188 at 100,000 | | **Missed** |
| Beyond memory, 50,000/s within them | Not held at 20,000/s | Held at 20,000/s in one of two runs | Held at 28,000/s | **Missed:** no peak reached 50,000 |
| The peak beyond memory | 28,509; 35,454 | 31,856; 34,226 | 47,934 | |
| At most 190 µs a write, at that peak | 395; 321 | 352; 309 | 230 | **Missed** |
| At most 14 KB of disk traffic a write, at that peak | 19.9; 20.2 | 21.1; 19.5 | 14.6 | **Missed** |
| Tablets take a quarter less CPU time than RocksDB, at 28,000/s | 377; 351 | 387; 359 | 325 | **Missed:** 13% less than the mean, and 11% at 20,000/s |

Each at its own peak, tablets took 30% less, but a write's CPU time falls as the rate rises. They have one valid run.
The gate asks for five minutes and three alternating runs, which no figure here has. Two shards and the other [criteria for tablets](tablets.md) were not measured.

## Method

An otherwise idle virtual machine with 32 AMD EPYC vCPUs ran eight clusters in the order of their numbers, each directly after its own load, with the new client. Six nodes had CPUs 0-11, and the client 12-27.
**The nodes ran as root, which permits the new build's real-time scheduling.** Nodes without that permission were not measured. The runs with tablets set `RANGEVIEW_DISK_TIER=tablets`, which enables `experimental_tablets`.

```sh
scripts/benchmark --launcher BUILD/bin/rangeview --server-cpus 0-11 --client-cpus 12-27 --warm-up-seconds 5 --output FILE \
  --rows 1000000 --rate 40000,60000,80000,100000,max --seconds 60,30,60,120,10 -- --constant-rows
scripts/benchmark --launcher BUILD/bin/rangeview --server-cpus 0-11 --client-cpus 12-27 --warm-up-seconds 5 --output FILE \
  --cgroup CGROUP --memory 1g --rows 1850000 --rate max,max,20000,28000 --seconds 30,10,20,20 -- --no-final-check --constant-rows
```

The cgroup had 7,680 MiB. In memory, 0.5.0 ran only the windows in the table. A closed loop has 1,024 requests in flight.
Latencies are in ms, CPU time is in µs a write on all nodes, and disk traffic in KB a write. *Host wait* is the seconds that all vCPUs together waited for the host during a whole run.

## Six nodes in memory

Each build ran once. The host waits were 2.4 s in run 4, and 1.5 s in run 5.

| Run | Window | Writes/s | CPU | Write p50; p99 | Read p99 | Lag p99 | Read; written | Within the limits |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4, new | 40,000/s, 60 s | 40,913 | 208.6 | 4.6; **1,351** | **2,460** | 1,384 | 1.4; 4.7 | No |
| | 60,000/s, 30 s | 59,995 | 146.4 | 4.8; 19.4 | 17 | 73 | 0.2; 3.5 | Yes |
| | 80,000/s, 60 s | 79,973 | 124.0 | 6.9; 24.4 | 22 | 88 | 1.9; 4.2 | No |
| | 100,000/s, 120 s | 100,000 | 104.1 | 8.6; 188 | 135 | 217 | 1.9; 4.2 | No |
| | Closed, 10 s | 88,429 | 105.0 | 9.3; 33 | 41 | 148 | 1.4; 3.9 | |
| 5, 0.5.0 | 40,000/s, 60 s | 37,603* | 263.0 | 6.3; 377 | 275 | 1,195 | 1.5; 5.0 | No |
| | 60,000/s, 30 s | 59,999 | 170.7 | 7.4; 59 | 54 | 209 | 1.6; 4.4 | No |
| | Closed, 10 s | 72,140 | 156.6 | 10.5; 57 | 36 | 178 | 0.9; 3.5 | |

\* 144,003 writes were refused, and 4 had an unknown outcome. No other window of any run had an error.

At 60,000/s the new build took 14% less CPU time, against 21% in [stage 2](data-path-stage-2.md), which had 300,000 rows. Both minutes at 100,000/s exceeded 20 ms, and the second had a p99 of 266.
**Both builds stalled in the first window,** which follows the load and a warm-up of only 5 s. The new build refused nothing, but its p99 was higher, and one read took 5.2 s.
Its closed loop, which came last, stayed below the open loop's rate and used only 9.3 cores. None of these causes was examined.

## Beyond memory

The host waits were 1.0 to 3.2 s, except in **run 8, which is void:** it waited 18.1 s. Its figures are in the table, and in no comparison.

| Window | Run | Writes/s | CPU | Write p50; p99 | Read p99 | Lag p99 | Read; written | Within the limits |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Closed, the first 30 s | 1, 0.5.0 | 23,729 | 482.5 | 22.4; 218 | 158 | 580 | 8.3; 8.9 | |
| | 7, 0.5.0 | 30,187 | 370.0 | 19.7; 160 | 131 | 482 | 8.1; 8.5 | |
| | 2, RocksDB | 27,277 | 408.5 | 24.8; 141 | 248 | 449 | 11.7; 10.0 | |
| | 6, RocksDB | 28,378 | 382.7 | 23.6; 132 | 223 | 446 | 11.5; 9.9 | |
| | 3, tablets | 36,322 | 302.8 | 15.7; 123 | 282 | 477 | 9.5; 6.9 | |
| | 8, tablets, void | 31,527 | 346.6 | 19.0; 113 | 314 | 496 | 9.5; 6.9 | |
| The peak: closed, 10 s | 1, 0.5.0 | 28,509 | 394.8 | 17.7; 189 | 155 | 517 | 10.2; 9.7 | |
| | 7, 0.5.0 | 35,454 | 321.4 | 20.2; 111 | 93 | 386 | 10.4; 9.8 | |
| | 2, RocksDB | 31,856 | 352.4 | 24.2; 123 | 126 | 452 | 12.1; 9.0 | |
| | 6, RocksDB | 34,226 | 308.7 | 22.2; 94 | 167 | 319 | 10.9; 8.6 | |
| | 3, tablets | 47,934 | 230.4 | 15.4; 70 | 175 | 572 | 8.8; 5.8 | |
| | 8, tablets, void | 39,037 | 271.8 | 17.4; 94 | 163 | 307 | 8.7; 6.0 | |
| 20,000/s, 20 s | 1, 0.5.0 | 20,000 | 471.2 | 6.2; 26 | 21 | 64 | 15.4; 13.9 | No |
| | 7, 0.5.0 | 20,001 | 426.5 | 5.9; 32 | 20 | 58 | 14.5; 13.1 | No |
| | 2, RocksDB | 20,006 | 497.1 | 6.9; 29 | 57 | 104 | 16.9; 10.8 | No |
| | 6, RocksDB | 19,992 | 455.3 | 5.3; 19.8 | 48 | 91 | 20.7; 13.2 | Yes |
| | 3, tablets | 20,000 | 423.9 | 4.0; 12.1 | 11 | 20 | 9.6; 7.6 | Yes |
| | 8, tablets, void | 20,071 | 416.0 | 3.9; 19.1 | 69 | 288 | 10.0; 7.7 | No |
| 28,000/s, 20 s | 1, 0.5.0 | 27,992 | 376.7 | 7.8; 44 | 37 | 128 | 7.8; 8.7 | No |
| | 7, 0.5.0 | 27,987 | 351.0 | 6.5; 33 | 28 | 96 | 9.1; 9.4 | No |
| | 2, RocksDB | 27,999 | 387.0 | 11.2; 88 | 112 | 347 | 10.0; 8.4 | No |
| | 6, RocksDB | 27,963 | 358.5 | 6.9; 29 | 27 | 60 | 8.8; 8.3 | No |
| | 3, tablets | 28,002 | 325.1 | 5.1; 15.7 | 14 | 43 | 10.0; 7.3 | Yes |
| | 8, tablets, void | 28,000 | 316.0 | 4.8; 15.4 | 21 | 60 | 8.8; 6.9 | Yes |

On RocksDB, the new build took 6% more CPU time than 0.5.0 at 20,000/s, and 2% more at 28,000/s, against about 15% at 24,000/s in stage 2. Two runs of one build differ by 7 to 10%, but both adjacent pairs agree.
**Its read p99 at 20,000/s was over twice that of 0.5.0.** The peaks of tablets and of 0.5.0's second run moved 701 and 714 MB/s, so the disk may have limited them.
