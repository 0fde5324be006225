# The main job on 60 machines in three sites, beyond memory

## The question

[The run of 0.5.0](sixty-machines.md) had one site, and its small cells fitted the memory. Since then the memory layer, the pacing of jobs, the health of nodes and the return of a rack have been rewritten.
One machine cannot show what that does at full size: 60 idle nodes take a third of its cores.

Do 60 machines of 8 cores in three sites take 500,000 writes/s beyond memory, also with one site down? Do under 0.01% of the requests fail through two deaths, a build with crashes, a repair of drift,
and a site's loss and return? Where does the time go?

The smallest cluster for that is the target's 60 servers and 30 clients, for about 33 minutes. Nine small machines first check the scripts.

## The answer

**No.** They acknowledged 350,000 writes/s without a failed write, but 1.7% of the pages failed there, and the peak was about 393,000. A build and a repair failed few requests. Two deaths and a site's loss failed 1 to 8% of them.
No answer was wrong, and the final check of 36 million rows in the table and both read views was exact. The disks were nearly full during the later events, which spoils their figures.

## Method

- 60 virtual machines of 8 AMD EPYC cores in three sites, with round trips of 5, 8 and 10 ms. Each had one node of `3g` with three shards and TLS, in a cgroup of 3,840 MiB. 1,024 ranges, with witnesses.
- `scripts/scale-test`: `nilo`, `projected`, 36 million constant rows, which are 724 GB of replicas. A node's small cells took about 1.9 GB, and its memory held 1.16 GB of rows.
- The 30 fastest of 33 further machines sent the load in the first run, and 24 of 27 in the second, each to its own site, with a failover to the others. The network is a user-space tunnel.
- Each figure is one run.

## The first run

**It failed at 350,000 writes/s, and was ended after 9 minutes and 117 core-hours,** before any fault. The build was e3b7f803. No checked read was wrong, and there was no final check.

| Offered writes/s | Acknowledged | Write p50; p99, ms | Read p99 | Failed requests a second | Nodes' µs a write |
| --- | --- | --- | --- | --- | --- |
| The load | 196,000 rows/s; 0.5.0 had 109,000 | | | 0 | |
| 150,000, first 15 s | 150,000 | 47 to 98; 165 to 304 | 4,100 to 9,600 | 30,000, nearly all reads | |
| 150,000, from 30 s on | 150,000 | 30; 77 | 190 to 340 | 0 | 1,073 |
| 350,000 | 333,000 | 67; 660 | Timeout | 18,000 | About 680 |
| 500,000 | 372,000 | 110; 1,010 | Timeout | 135,000 | |

The latencies are those of the median client and second. A bare replicated append at 150,000 a second had a p50 and p99 of 22 and 77 ms on the median machine.

| Symptom | Evidence | Change |
| --- | --- | --- |
| Full disks | A node had 11.5 GB of live large cells in 18.1 GB of files. With `range_store_min_size` at 64m, every range moved to its own store while it was loaded, and the shared store freed that space more slowly | A fault of the set-up: at the real size a range moves at 3% of its bytes. The next run moves them at 4m |
| Pages of the hottest partitions missed the memory | Their replicas had 8 to 25% hits, and other nodes 45 to 60%. A miss took 1.5 ms, so pages took 0.8 cores there, and packing leaves 0.5. Our first guess, a fault of the cache, was wrong: pages start at random positions of partitions of up to 1 GB | None |
| Reads timed out after 10 s | A replica refused a read, and the driver repeated it on each of the 60 nodes, which all asked the same replicas. Nodes had 1,000 to 2,900 requests in flight, mostly such reads | `ReadRetryLimiter`, below |
| 443,000 requests failed after the load, nearly all of them view reads | Two of one range's three replicas were on slow machines, 100,000 to 200,000 entries behind, and nearly out of disk space. Its leader and witnesses went on, but no second replica confirmed a proof for 20 s | None yet. Applying such ranges first gained nothing that the simulation could show, because its loops applied most entries |
| 173 declarations of slow shards; at 350,000 writes/s, 13 nodes led no range | Most of them held hot view ranges, and so had more work | None |
| Event loops took 1.3 cores a node at 2,500 writes/s | Sends 15%, TLS 14%, receiving 14%, apply 13%, and a flat rest. The tunnel took 1.6 further cores | Fewer messages to witnesses |

### Retries of refused reads

All three stock drivers repeat an idempotent read after `Overloaded` on the next node, until none is left. A test with three to six nodes hides that, and it may be why 130% of the peak halved the throughput of 0.5.0 on 60 machines.

| Option | Why not |
| --- | --- |
| Always `ReadTimeout` or `Unavailable` | Drivers discard their text, and the first retry is useful: it passes a busy coordinator |
| `ReadTimeout` only if the replicas have refused | Reads that every coordinator refuses by itself would still visit all of them |
| **Every fourth refusal on a connection,** above six nodes, unless the node is slow | Chosen. It bounds the mean at four attempts whatever the cause. A quarter of the reads that one busy node refuses now fail, which another node might have served |

With 20 nodes that refuse everything, 200 reads took 4,000 attempts before, and under 880 now.

## The second run

The build was 15eed1524, and the run took 29 minutes and 316 core-hours. **The third site had [tablets](tablets.md), and the others RocksDB,** to compare the tiers under one load.
The files took 0.9 TB after the load and 1.2 TB at the end. A bare replicated append at 150,000 a second had a p50 and p99 of 20 and 38 ms on the median machine.

### Requests

CPU shares are of all servers' cores, and "other" is mostly the tunnel. Failed requests include the lag probes, which the client repeats. Each rate lasted 25 s.

| Offered writes/s | Acknowledged | Write p50; p99, ms | Read p50; p99 | Lag p99 | Failed writes; reads | Nodes, other, stolen, disk, idle, % | Nodes' µs a write | Messages a write |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 150,000 | 149,969 | 25; 59 | 6; 142 | 205 | 0; 2 | 30, 21, 4, 2, 44 | 893 | 5.0 |
| 250,000 | 249,993 | 29; 79 | 7; 1,218 | 1,966 | 0; 6,455 | 35, 21, 3, 2, 38 | 645 | 3.7 |
| 350,000 | 349,948 | 36; 106 | 11; 1,544 | 3,518 | 0; 26,871 | 40, 21, 3, 2, 34 | 517 | 3.1 |
| 500,000, after all events, on 58 nodes with a third view | **392,836** | 126; 1,210 | 209; 4,383 | 29,295 | 2,699,019; 466,827 | 53, 22, 2, 2, 21 | 624 | 4.1 |

0.5.0 took 780, 489 and 404 µs at the first three rates, in memory, in one site and with `16g`. It was not run beyond memory, so these figures show neither a gain nor a loss.

- **Event loops take 1.4 to 1.5 cores of a node at every rate.** That is half of the nodes' CPU time at 350,000 writes/s.
- **The busiest nodes decide the peak while a third of the cores are idle.** At 350,000 writes/s their workers ran on 1.5 cores, and the mean node's on 0.5. In the first run, such nodes held the largest view partitions, and read their pages from the disk.

| Mean node of each site | Cores at 150,000; 250,000; 350,000 writes/s | Disk MB/s at 350,000: read; written | Ranges led | Pages a second |
| --- | --- | --- | --- | --- |
| RocksDB, site 1 | 2.43; 2.90; 3.22 | 69; 66 | 14 | 433 |
| RocksDB, site 2 | 2.50; 3.10; 3.44 | 77; 65 | 16 | 543 |
| Tablets | **1.99; 2.42; 2.78** | 58; 46 | 21 | 868 |

So tablets took 16 to 19% less CPU time, although they did more of the work. Only RocksDB had range stores, some of which were still being filled.

### Jobs and faults

All but the load ran beside 200,000 writes/s. The limits are the bytes that a job must move, at each machine's measured rate of synchronous writes.

| Phase | Took, s | Limit | Half, 90%, last machine | Nodes, other, stolen, disk, idle, % | Failed requests |
| --- | --- | --- | --- | --- | --- |
| Load: 205,000 rows/s | 176 | 44 | 176, 176, 176 | 36, 22, 3, 3, 35 | 0 |
| Two machines of different sites are destroyed; the timeout of 60 s and the restore | 106 | 2.3 | 77, 97, 99 | 38, 21, 3, 2, 35 | **211,964** |
| Build of a view, with two crashes: 300,000 base rows/s | 119 | 2.0 | 59, 106, 106 | 41, 21, 2, 2, 33 | 9,475 |
| Repair of injected drift: 923 GB | 125 | 55 | 86, 115, 125 | 42, 21, 2, 3, 32 | 252 |
| A site is killed, for 50 s | | | | | **923,746** |
| It returns | 240 to 370 until healthy | | | | **1,515,031,** with 251,847 refused reads |

One machine was last in the build and the repair, with the median's work and 58% of its cores busy with its node, against a mean of 42. The repair found the drift; that of 0.5.0 had not left its first phase after 297 s.

| Symptom | Evidence |
| --- | --- |
| The deaths failed requests for 35 s | Nearly all were the drivers' own timeouts. The machines vanished without closing their connections, and the Java driver ignores `DOWN` until its heartbeat fails. About 1,000 writes failed in the cluster |
| The site's loss failed 8% of the writes throughout | The most frequent logged cause was a full disk: with a site down, one full replica stops its range. The coordinators' limit came next. Free space was 2 to 8 GB before the event, so **it must be repeated with less data** |
| The returned site's views were stale for over four minutes | About 12 of 1,024 feeds on each examined node had no proof since the restart, while 72 replicas moved off full disks. We guess that they waited for a source in their own site, and that each recovered feed prolonged that wait |
| Reads failed from 250,000 writes/s on | All as `ReadTimeout`, which is the form that a repeated refusal now takes. Unlike in the first run, writes were unaffected up to 350,000 |
