# The second stage of the new data path against release 0.5.0

**Both gates are missed, and beyond memory the new build (51f3fc02) was slower than 0.5.0 (9eeab846) in its one run.** No checked read was wrong, and all six final checks in memory passed.

| Gate or target | 0.5.0 | New | Result |
| --- | --- | --- | --- |
| In memory at 60,000 writes/s: 30% less CPU time | 181 µs | 142.5 | **Missed:** 21% less, and 18% in the least contended pair |
| The service limits at 60,000/s; at 75,000/s | Held in 0; 0 of 3 runs | 3; 0 | Held at 60,000/s only |
| The peak in memory | 65,104 | 92,464 | |
| Beyond memory at 24,000/s: 25% less CPU time | 394 to 403 µs | About 450 to 470 | **Missed:** about 15% more |
| 300 µs at 4,000/s on three nodes of one core | 615 | 363; 380 | **Missed** |

The figures in memory are medians. Two shards, row hits, the shapes and the rollback were not measured.

## Method

An otherwise idle virtual machine with 32 AMD EPYC vCPUs ran both builds with default settings and the new client. Six nodes had CPUs 0-11, and the client 12-27.
Latencies are in ms, and CPU time is in µs a write on all nodes. *Host wait* is the seconds that all vCPUs together waited for the host during a whole run.

```sh
scripts/benchmark --launcher BUILD/bin/rangeview --server-cpus 0-11 --client-cpus 12-27 --rows 300000 \
  --rate max,max,60000,75000 --seconds 50,6,15,8 --warm-up-seconds 5 --output FILE -- --constant-rows
```

So 60 s of a closed loop precede the peak. All windows are too short for a published figure.

## Six nodes in memory

The builds alternated, 0.5.0 first. The three nodes of one core ran beside pairs 1 and 3, on the same disk, and pair 2 ran alone.
**0.5.0's runs 1 and 3 had a contended host, which flatters the new build.** 0.5.0 also took 158 to 166 µs in [stage 1](data-path-stage-1.md), on another virtual machine.

| Run | 60,000/s: CPU | Loops; workers; log | Write p50; p99 | Lag p99 | 75,000/s: CPU | Write p99 | Peak | Its CPU; p99 | Host wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0, 1 | 182.0 | 69; 80; 10 | 9.2; 52 | 123 | 178.3 | 1,363* | 59,332 | 191; 73 | 34 |
| 2 | 174.2 | 69; 76; 9 | 7.5; 40 | 94 | 157.0 | 283 | 70,214 | 162; 55 | 10 |
| 3 | 180.8 | 70; 82; 9 | 10.2; 66 | 165 | 240.7 | 2,378* | 65,104 | 173; 85 | 77 |
| New, 1 | 142.5 | 81; 38; 9 | 5.2; 18.0 | 37 | 127.7 | 30 | 93,629 | 106; 30 | 7 |
| 2 | 142.8 | 81; 39; 9 | 5.4; 16.6 | 33 | 133.6 | 40 | 78,233 | 128; 41 | 6 |
| 3 | 140.4 | 84; 36; 9 | 4.9; 16.0 | 29 | 118.4 | 34 | 92,464 | 103; 30 | 7 |

\* These reached only 66,030 and 47,950 writes/s, and failed 7,027 and 94,566 requests. No other window had an error.

At 60,000/s the kernel took 33 to 39 µs in 0.5.0 and 35 in the new build, and the compilers 2 to 3 in both.

## Beyond memory

The options were `--rows 1850000 --memory 1g --rate max,max,24000,24000 --seconds 35,8,15,15`, with a cgroup of 7,680 MiB and no final check.
**Each build ran once, without alternation,** directly after its own load: 84 GB of free disk do not hold two data sets.
**A timeout ended the new build's run before its second window.** Its figures are from progress lines of up to 5 s, which the script cut off within the CPU time. It has no times by thread.

| Build | 24,000/s: CPU | Loops; workers; compactions; log | Write p99 | Read p99 | Lag p99 | Peak | Host wait |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0, window 1 | 402.6 | 135; 148; 39; 19 | 28 | 23 | 72 | 29,468 | 1.6 |
| Window 2 | 394.3 | 138; 145; 33; 20 | 28 | 24 | 76 | | |
| New, three intervals | 460 to 469; 450 to 459; 400 to 499 | | 64; 45; 73 | 71; 62; 94 | 228; 208; 280 | 22,519; 24,641 | 2.4 |

Neither build held the limits, and those windows had no error. 0.5.0 averaged 27,502 writes/s in its warm-up, and the new build's last two intervals of it had 27,408 and 29,395, so the lower peak is less certain than the higher cost.
The cause was not examined. Repeat this comparison first.

## Three nodes of one core

They had CPUs 28-30, their client CPU 31, and 100,000 rows. They took 4,000 writes/s for 65 s after 15 s at that rate, without a final check.

| Run | Seconds after the start | CPU | Its last 15 s | Loops; workers; log; compilers | Write p50; p99 | Within the limits |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0, 1 | 89 to 144, ended by a timeout | No total | 551 to 567 | | p99 of 10 to 29 by interval | No result |
| 3 | 65 to 130 | 614.5 | 571 to 625 | 301; 178; 60; 44 | 5.1; 25 | No |
| New, 1 | 57 to 122 | 380.0 | 315 to 330 | 268; 5; 46; 38 | 6.1; 16.8 | Yes |
| 3 | 60 to 125 | 362.9 | 314 to 324 | 260; 5; 43; 33 | 5.7; 15.7 | Yes |

Stage 1's stall did not appear in the windows: the new build's worst 5 s had a p99 of 38 ms. The first 5 s of the warm-up had 510 and 837 ms, and in 0.5.0 1,649 and 2,425.
