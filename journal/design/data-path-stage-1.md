# The first stage of the new data path against release 0.5.0

**The gate is missed.** A write at 60,000 writes/s was to take 15% less CPU time than in 0.5.0 (9eeab846). The medians are 1% lower with one shard and 3% with two, and both lie within 0.5.0's range.
Nodes of one core save 18%, but no longer held the service limits. No answer was wrong in any run.

| Gate or target | 0.5.0 | New | Result |
| --- | --- | --- | --- |
| 15% less CPU time at 60,000/s, one shard | 158 µs | 157 | **Missed** |
| The same, two shards | 169 | 164 | **Missed** |
| 100,000/s in memory within the limits | Peak 77,000 | Peak 84,000 | **Missed.** No run of either build had a write p99 under 20 ms at 60,000/s |
| 300 µs at 4,000/s on three nodes of one core | 594 | 484 | **Missed** |
| 50,000/s beyond memory within the limits | | A write p99 of 24 ms at 20,000/s | **Missed,** by one short run |
| Write p50 of 3 ms and lag p99 of 10 ms at 50,000/s | | 7.7 and 93 ms at 60,000/s | Not measured at that rate; [missed there before](pacing-by-load.md#result) |

The figures are medians. The stage's other gates, on admission and on the store's tests, are in [admission by cost](admission-by-cost.md) and [the resident store](resident-store.md). The profiles `small` and `full`, the shapes and the jobs were not run.

## Method

An otherwise idle virtual machine with 32 AMD EPYC vCPUs ran the two builds alternately, 0.5.0 first, both with the new client. Six nodes had CPUs 0-11, and the client 12-27. All runs are `projected` with constant rows, without TLS.
**All settings are the defaults, so the resident store is off, and with it the loops' inline work and the tablets.** The new build is f79357d8 with one shard, and 07aeca85 elsewhere.

```sh
scripts/benchmark --launcher BUILD/bin/rangeview --server-cpus 0-11 --client-cpus 12-27 --rows 300000 \
  --rate 60000,max --seconds 20,10 --warm-up-seconds 40 --output FILE -- --constant-rows
```

The runs are shorter and, in memory, smaller than a published figure needs: none lasts a minute, and the compilers were still working. In the tables, latencies are in ms, and CPU time is in µs a write on all nodes.
*Disk* is the KB read and written for each write. *Host wait* is the seconds that all vCPUs together waited for the host during a whole run.

## Six nodes in memory, one shard

All six final checks passed.

| Build | Writes/s | Write p50; p99 | Read p99 | Lag p99 | CPU | Disk | Failed | Host wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0, run 1 | 70,931* | 76; 3,713 | 3,709 | 1,283 | 155.5 | 0.2; 2.8 | 8,981 | 4.4 |
| 2 | 60,000 | 6.6; 30 | 17 | 73 | 158.0 | 0.0; 2.9 | 0 | 4.2 |
| 3 | 60,038 | 8.1; 120 | 41 | 182 | 166.3 | 0.2; 3.7 | 0 | 2.2 |
| New, run 1 | 59,994 | 7.7; 37 | 19 | 84 | 157.9 | 0.5; 3.4 | 0 | 0.8 |
| 2 | 62,805* | 8.3; 909 | 889 | 993 | 153.8 | 0.4; 3.6 | 0 | 0.9 |
| 3 | 60,019 | 7.5; 40 | 21 | 93 | 156.6 | 0.5; 3.5 | 0 | 1.3 |
| Peak: 0.5.0, run 1 | 73,074 | 10.9; 53 | 33 | 168 | 153.6 | 0.0; 3.1 | 0 | |
| 2 | 77,142 | 10.3; 51 | 31 | 143 | 143.3 | 0.2; 3.4 | 0 | |
| 3 | 86,763 | 9.7; 47 | 24 | 119 | 125.1 | 0.0; 3.0 | 0 | |
| Peak: new, run 1 | 74,140 | 11.5; 46 | 25 | 118 | 142.9 | 0.4; 3.2 | 0 | |
| 2 | 83,941 | 10.5; 35 | 20 | 91 | 124.9 | 0.7; 2.6 | 0 | |
| 3 | 83,715 | 10.2; 39 | 23 | 95 | 122.7 | 0.1; 2.5 | 0 | |

\* The client was still sending the warm-up's backlog, and a higher rate lowers the CPU time. Without these two runs the gain is 3%.
**The open-loop warm-up was a mistake:** cold nodes cannot take 60,000 writes/s. It failed 337,000, 583,000 and 704,000 requests on 0.5.0, and 532,000, 224,000 and 311,000 on the new build.

With one shard, the new pacing has not lowered the peak. The higher median is within 0.5.0's range too.

### Where the time goes

The threads' CPU time from `/proc`, over 18 s at 60,000 writes/s, in the runs that had no backlog, or 2 s of it in the new build's second.

| Threads | 0.5.0, runs 2 and 3 | New, runs 1 to 3 | Of that in the kernel: 0.5.0 | New |
| --- | --- | --- | --- | --- |
| Foreground workers | 67.5; 72.6 | 66.3; 67.4; 66.8 | 3 | 3 |
| Event loops | 68.5; 67.4 | 62.7; 63.0; 64.4 | 22 to 24 | 21 to 22 |
| Log writers | 8.4; 8.6 | 8.4; 8.4; 8.5 | 6 | 6 |
| Flush threads and RocksDB's flushes | 8.2; 9.0 | 9.1; 8.3; 7.6 | 1 | 1 |
| Compactions | Under 0.1; 0.7 | 2.0; 2.0; 2.1 | 0 | 0.5 |
| JIT compilers | 3.2; 5.3 | 7.2; 6.7; 3.9 | 0 | 0 |
| All, with the collector and the rest | 158.5; 165.3 | 158.4; 158.7; 155.7 | 33 to 34 | 32 to 33 |

The loops save about 5 µs. The workers, which were to gain most, save 3 with a spread of 5. Compactions took more in each new run, for a reason that was not examined.
A rate of 100,000 writes/s at 80% of twelve cores allows 96 µs. The new build needs 123 to 143 at its peak, where it uses 10.3 to 10.6 cores.

## Two shards, and three nodes of one core

**These two clusters ran side by side,** and shared the disk, so the disk's figures include both. The small one had CPUs 28-30, its client CPU 31, and 100,000 rows. In 0.5.0's first run it finished well after the other.
**The host was contended in the first two pairs, so only the third pair's latencies and peaks count.** There was no final check.

The six nodes had `--shards=2`. They warmed up for 30 s in a closed loop, and ran the peak for 7 s, and then 60,000 writes/s for 15 s after 10 s at that rate. No measured request failed.

| Build | Writes/s | Write p50; p99 | Read p99 | Lag p99 | CPU | Cores used | Disk | Host wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0, run 1 | 59,937 | 13.8; 66 | 34 | 163 | 177.9 | 10.7 | 0.0; 3.0 | 228 |
| 2 | 59,958 | 7.3; 38 | 22 | 100 | 169.2 | 10.2 | 0.2; 3.3 | 195 |
| 3 | 59,959 | 6.2; 25 | 12 | 61 | 158.8 | 9.5 | 0.1; 4.0 | 0.7 |
| New, run 1 | 59,939 | 15.1; 89 | 50 | 198 | 174.0 | 10.4 | 0.1; 3.8 | 271 |
| 2 | 60,030 | 10.0; 46 | 23 | 120 | 163.9 | 9.8 | 0.0; 3.1 | 53 |
| 3 | 60,020 | 7.5; 31 | 16 | 82 | 157.4 | 9.5 | 0.3; 3.7 | 1.1 |
| Peak: 0.5.0, run 1 | 55,173 | 13.5; 83 | 50 | 215 | 207.0 | 11.4 | 0.3; 7.3 | |
| 2 | 47,310 | 13.6; 95 | 60 | 231 | 229.4 | 10.9 | 0.6; 4.7 | |
| 3 | 67,839 | 12.3; 56 | 27 | 145 | 155.8 | 10.6 | 0.6; 3.7 | |
| Peak: new, run 1 | **32,056** | 18.4; 515 | 43 | 506 | 277.8 | 8.9 | 0.0; 3.4 | |
| 2 | **33,855** | 16.5; 428 | 41 | 454 | 270.1 | 9.2 | 0.2; 6.8 | |
| 3 | 73,216 | 11.8; 40 | 23 | 93 | 146.1 | 10.7 | 0.5; 3.9 | |

In the third pair at 60,000/s, the loops took 71 µs in 0.5.0 and 69 in the new build, and the workers 63 and 67.

The three nodes ran 4,000 writes/s for 15 s, after 35 s of warm-up. Their host waits are those above.

| Build | Writes/s | Write p50; p99 | Read p99 | Lag p99 | CPU | Loops; workers; log; compilers | Failed | Within the limits |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0, run 1 | 4,001 | 3.8; 17 | 11 | 23 | 603 | Not sampled | 0 | Yes |
| 2 | 4,001 | 4.4; 14 | 11 | 16 | 594 | 307; 173; 56; 30 | 0 | Yes |
| 3 | 3,999 | 4.1; 15 | 12 | 19 | 593 | 291; 158; 53; 38 | 0 | Yes |
| New, run 1 | 4,002 | 12.1; **39** | 32 | 78 | 502 | 214; 148; 59; 41 | 0 | No |
| 2 | 4,033 | 9.6; **518** | 684 | 681 | 484 | 212; 141; 57; 51 | **348** | No |
| 3 | 3,936 | 8.0; **891** | 937 | 1,875 | 472 | 169; 149; 47; 65 | **978** | No |

The failures are writes refused as Overloaded. Both builds cost more here than [warmer nodes with the machine to themselves](pacing-by-load.md), which took about 500 and 360 µs.

## Beyond memory

0.5.0 loaded 1,850,000 rows in 130 s into six nodes of `1g` in a cgroup of 7,680 MiB, and the directories held 44 GB. Each build then restarted on them, so **feature version 7 was active.**
It took 20,000 writes/s for 25 s, after 35 s of warm-up, with `--resume --no-final-check`. The time allowed only one pair, directly after the second pair above, whose host waits include it.

| Build | Writes/s | Write p50; p99 | Read p99 | Lag p99 | CPU | Loops; workers; compilers | Disk | Failed | Host wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 18,294 | 98; 970 | 602 | 1,826 | 622 | 116; 182; 142 | 8.9; 7.7 | 43,525 | 195 |
| New | 20,010 | 6.1; 24 | 22 | 81 | 457 | 138; 159; 58 | 13.6; 12.1 | 0 | 53 |

**This shows no gain.** 0.5.0 ran first after the load, on a more contended host, and was still compiling; it had recovered in its last seconds.
The new build opened 0.5.0's data, and was healthy after 5 s. No run of 0.5.0 followed, so the rollback was not tried at this size.

## Two suspected regressions

Both appeared within a minute of the load. The first is [explained now](../bugs/paging/stall-after-two-view-flushes.md), and the second may have the same cause.

1. **Nodes of one core stall at a rate that 0.5.0 holds.** They exceeded the limits in three of three runs, worst on the uncontended host, and refused writes with over a third of their CPU time idle on average.
   The higher median is the [known price](pacing-by-load.md#decision) of full pacing on one CPU, but a p99 of half a second is not.
   A later run on a busy machine had three such clusters side by side, and three windows of 15 s from 35 s after the load on. The write p99 was 34, 21 and 13 ms for 0.5.0, and **679**, 15 and 16 for the new build.
   With `SINGLE_CPU_FULLY_PACED_BUSY_SHARE` at 0.9 it was **534**, 14 and 14, so that constant is not the cause. Each new cluster stalled once, about a minute after its start, and most refusals named lagging view replicas.
   The first flush by age falls into that time, which is only a guess. In the last two windows a write took 538 and 521 µs in 0.5.0, 413 and 429 in the new build, and 513 and 508 with the raised constant.
2. **With two shards on a contended host, the peak was 28 and 42% below 0.5.0's,** with a quarter of the cores idle and a write p99 over 400 ms. The same nodes took 60,000 writes/s ten seconds later. The uncontended pair does not show it.

## What each change gained, and what stands in the way

| Change | By itself | In these runs |
| --- | --- | --- |
| [Apply on encoded rows](row-image.md) | 45 to 32 µs of apply, on an overloaded machine | Yes |
| [Encoded frames](encoded-frames.md) | About 1% | Yes |
| [Pacing by load](pacing-by-load.md) | Less CPU time on one core, and more beside idle CPUs | Yes |
| [RocksDB's batches encoded in Java](disk-tiers.md) | 2% of the tier's time | Yes |
| [Admission by cost](admission-by-cost.md) | No cost on a healthy cluster | Yes |
| [The resident store](resident-store.md), with [inline apply](inline-apply.md) | About 5%, and nothing from inline apply | Off |
| [Tablets](tablets.md) | See there | Off |

The gains of the parts do not appear in the whole. [One paired profile](data-path-stage-1-profile.md) at a lower rate shows the editor's saving spent on shorter turns and more syncs.
Workers and loops take 130 of 157 µs, so they alone exceed the 96 that the target allows. The profiles of [apply](row-image.md#what-stands-in-the-way) and of [the loop](inline-apply.md#cache-misses) are flat, and the resident store does not yet make a write cheaper.
Background work, at about 20 µs with the log, cannot close the gap.
