# Release 0.4.0 against 0.3.0

The figures that 0.4.0 was released with. [Performance](../../docs/performance.md) has the method and the current ones.

Beyond memory, the nodes share a [cgroup](../../docs/benchmark.md#more-data-than-memory) of 7.5 GiB, page cache included, and hold 40 GB of rows, replicas included. **Each rate lasted one minute,** and the peak 15 s.

```sh
scripts/benchmark --server-cpus 0-11 --client-cpus 12-21 --cgroup /sys/fs/cgroup/rangeview --memory 1g --rows 1850000 \
  --rate 16000,20000,24000,max --seconds 60,60,60,15 --warm-up-seconds 50 --output result.json -- --constant-rows
```

| | Writes/s | Write p99, ms | Read p99, ms | View lag p99, ms | CPU time of a write, µs |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 16,000 | 14.3; 11.5; 11.4 | 13; 10; 11 | **39; 18; 22** | 478; 427; 434 |
| | 20,000 | 15.5; 11.1; 12.4 | 16; 12; 13 | **71; 33; 37** | 430; 380; 396 |
| | 24,000 | **27.6; 27.7**; 16.8 | 28; 26; 18 | **175; 187; 84** | 406; 375; 376 |
| | Peak: 20,681; 22,909; 28,336 | 269; 268; 189 | 201; 212; 135 | 667; 653; 570 | 523; 477; 391 |
| 0.3.0 | 8,000 | 14.1; 13.5; 13.5 | 11; 11; 11 | **23; 23; 26** | 736; 734; 723 |
| | 12,000 | **20.8**; 18.3; 18.9 | 18; 15; 16 | **58; 34; 46** | 578; 527; 549 |
| | 16,000 | **26.8; 23.1; 24.2** | 23; 19; 21 | **118; 85; 93** | 488; 461; 463 |
| | Peak: 22,704; 25,365; 22,177 | 194; 194; 232 | 149; 156; 172 | 577; 602; 606 | 463; 415; 468 |
| Cassandra | Peak: 1,730 (1,648-1,893) | 1,228 | 2,214 | 2,611 | 6,869 |
| Target | 36,000 | 20 | 50 | 10 | |
| [Roofline](speed-before-0.6.0.md#rooflines) | 47,000 | | | | 253 |

- No request failed, and no answer was wrong. Only the last run of 0.4.0 had the time to finish its final check, which was exact. That build is dd17c37b with the compiler options of bec058c4.
- These runs precede [point reads and a denser row cache](point-reads-and-residency.md). In one comparison, point reads raised the peak from 32,000 to 36,500 writes/s.
- **The only run of the final code (d1e413dc) failed at 24,000 writes/s,** with a write p99 of 718 ms and 52,772 errors, but no wrong answer. It waited 896 s for the host's CPUs, against 2 to 3 s in that comparison,
  so it neither shows nor excludes a regression.
- Overload expands the heap, which shrinks the row cache. In that run, **32,000 offered writes/s left a throughput of 11,500.**
- The data directories ended at 56 GB, against 53 GB for 0.3.0, which took fewer writes. That is **1.4** times the live size, with the change log and the Raft log. The target is 1.3 without the change log.

In memory, at 40,000 writes/s, 0.4.0 (620b5bea) had a write p99 of 15.1, 16.5 and 13.6 ms for 203, 207 and 206 µs of CPU time a write. Release 0.3.0 had 22.6, 18.6 and 22.8 ms for 208, 189 and 204 µs.
