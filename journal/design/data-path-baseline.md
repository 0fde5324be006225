# Release 0.5.0 beyond memory, with `small` rows

The new data path must take three times the rate of 0.5.0 (9eeab846) with `small` rows, which nobody had measured. **0.5.0 holds the service limits at 10,000 writes/s with `recent` keys, and at 6,000 with `uniform` ones,** in three of three runs.
It misses them at the next measured rates, 15,000 and 10,000, in all runs. So the targets are at least 30,000 and 18,000, and at most 45,000 and 30,000.

## Method

An otherwise idle virtual machine with 32 AMD EPYC vCPUs ran six nodes of `1g` on 12 of them, in a cgroup of 7,680 MiB, and the client on 16. One load of 9,000,000 rows took 251 s. The directories held 39 GB after the first run and 49 GB after the last.
The two key distributions then ran in turn on that data, each after a restart and 35 s of warm-up: 30 s at each rate, and 15 s at the peak. So no rate was held for a whole minute, and the first one includes cold caches and the load's compactions.
No read was wrong; there was no final check. A run waited at most 3.1 s for the host's CPUs.

```sh
rangeview bench --profile small --key-distribution recent --rows 9000000 --constant-rows --rate 6000,10000,15000,max --seconds 30,30,30,15 \
  --warm-up-seconds 35 --seed 90417 --record-file FILE --resume --no-final-check --disk-device vda --server-pids PIDS
```

| Keys | Writes/s | Write p99, ms | CPU µs a write | Disk KB a write: read | Written |
| --- | --- | --- | --- | --- | --- |
| `recent` | 6,000 | 13.4; 11.5; 10.7 | 1,346; 1,276; 1,222 | 60; 39; 59 | 41; 18; 33 |
| | 10,000 | 12.3; 17.7; 12.9 | 788; 849; 781 | 35; 29; 32 | 24; 16; 18 |
| | 15,000 | **35.9; 54.7; 29.2** | 608; 689; 641 | 23; 23; 26 | 12; 12; 14 |
| | Peak: 23,814; 19,234; 19,106 | 222; 292; 242 | 452; 574; 578 | 23; 26; 26 | 10; 11; 11 |
| `uniform` | 6,000 | 10.5; 13.1; 12.9 | 1,160; 1,223; 1,184 | 37; 35; 27 | 18; 13; 7 |
| | 10,000 | **26.9; 45.4; 21.7** | 886; 932; 903 | 29; 30; 33 | 14; 15; 18 |
| | 15,000 offered: 13,005; 14,090; 15,000 | **1,272; 764; 317** | 835; 767; 716 | 30; 29; 29 | 9; 8; 10 |
| | Peak: 13,848; 13,598; 14,197 | 306; 324; 309 | 766; 795; 773 | 32; 34; 39 | 9; 10; 14 |

At the peak, the nodes used 10.6 to 11.1 of their 12 cores, and the disk moved 570 to 800 MB/s.
