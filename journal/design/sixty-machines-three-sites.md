# The main job on 60 machines in three sites, beyond memory

## The question

[The run of 0.5.0](sixty-machines.md) had one site, and its small cells fitted the memory. Since then the memory layer, the pacing of jobs, the health of nodes and the return of a rack have been rewritten.
One machine cannot show what that does at full size: 60 idle nodes take a third of its cores.

Do 60 machines of 8 cores in three sites take 500,000 writes/s beyond memory, also with one site down? Do under 0.01% of the requests fail through two deaths, a build with crashes, a repair of drift,
and a site's loss and return? Where does the time go?

The smallest cluster for that is the target's 60 servers and 30 clients, for about 33 minutes. Nine small machines first check the scripts.

## Method

- 60 virtual machines of 8 AMD EPYC cores in three sites, with round trips of 5, 8 and 10 ms. Each had one node of `3g` with three shards and TLS, in a cgroup of 3,840 MiB. 1,024 ranges, with witnesses.
- `scripts/scale-test`: `nilo`, `projected`, 36 million constant rows, which are 724 GB of replicas. A node's small cells took about 1.9 GB, and its memory held 1.16 GB of rows.
- The 30 fastest of 33 further machines sent the load, each to its own site, with a failover to the others. The network is a user-space tunnel.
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
| The hottest view pages missed the memory | The replicas of the largest partitions had 8 to 25% hits, and other nodes 45 to 60%. A miss took 1.5 ms, so pages took 0.8 cores there, and packing leaves 0.5 | In the memory layer |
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
