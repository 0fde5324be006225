# What clients see of two failures, and which checks enforce the rules

## Two deaths, by the size of the range

Six nodes with witnesses hold one range of `small` rows. `bench` sends uniform writes, pages and `SERIAL` view reads, and checks them. The leader and a second replica get SIGKILL at once. Each row is one run.

| Rows | Build | Machine | Writes/s | Writes stopped | Refused reads | Copy | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 400,000 (160 MB) | 687f4bbf | 14 shared cores, load average 120 | 3,000 | 6 s, and fewer for 5 s more | **2,996**, as `Overloaded` | 21 s | 0 |
| 1,000,000 (400 MB) | 687f4bbf | 6 cores, shared disk | 2,000 | 3.5 s, and a third of them for 2 s later | 0 | 15 s | 0 |
| 500,000 (200 MB) | The same, with half the slice size | The same | 2,000 | 3 s | 0 | 8 s | 0 |
| 2,800,000 (1.1 GB) | 82c770ae | The same | 2,000 | 5.5 s | 0 | 28 s | 0 |

**At the target of 5 GB, only writes have [met their limit](#a-survivor-that-lags).** The first attempt hit the driver script's own timeout while loading, at 12.66 of 13 million rows. By then one replica had 262,144 slices, and two still had 65,536.

The sizes assume 400 bytes a record. The survivor served within about a second each time. Writes then wait for the replacement, which is chosen after 2 s.
In the third run the dead nodes returned, a replica and a witness were stopped, the leader was killed, and the two restarted: no read failed, and writes waited for the leader.

With `projected` rows in 16 ranges, on an idle machine, no `SERIAL` view read failed after two deaths, with 50,000 rows or with 1,500,000 (10 GB).

### A survivor that lags

A later attempt loaded 13 million rows (8.6 GiB stored) at 52,000 a second, on an idle machine, and killed two replicas 20 s afterwards, without waiting for a healthy `status`. The survivor had applied only 12.2 million entries.
**View reads were refused for all 50 s that were observed, and writes for about 32 s.** The cluster was not healthy 75 s after the two had returned, and the final check failed without naming a violation. Its logs were not kept.

A load at the peak rate is limited by the faster two replicas, so the third falls behind: after 1.5 million rows, one view replica lagged by 48 s. `status` reports that. In that run an up-to-date replica survived, on cores at a load
average of 80: writes stopped for 4 s, and 310 reads were refused as `Overloaded` when they resumed.

A second attempt, at 45dc795f, loaded at 44,000 a second and then waited under 3,000 writes a second. **The cluster was still not healthy 170 s after the load,** when the script killed the two anyway. With 12 GiB in the survivor's base
store, it served alone after 1 s, and **writes stopped for under 4 s. View reads were refused from the first second through all 35** (61,527 with the lag probes). So the survivor's view replica was probably the one that had not caught up;
the problems of `status` were not printed. The running checks found no violation, and the final check was cut off. Refused reads from a healthy start are still not measured at this size: load below the peak rate for that.

With 700,000 rows, signals kept the survivor stopped for most of the load. After the two deaths, writes resumed for good at 31 s and view reads at 45 s, without an operator, and the final check found no violation.

## A crash beside a death

The manual of 0.5.0 said that a range waits if a replica restarts within 4 s *after* a death. The present one says that it does if a replica crashes within 4 s before or after. That is no regression: 0.5.0 waited in all those cases, and more.
Three nodes; one run each, with 16 reads and 16 writes 16 s later.

| Node 3 crashes, and restarts after the death of node 1 | 0.5.0 | Now |
| --- | --- | --- |
| 7 s before the death | No read, no write | All reads, no write |
| 2 s before | None | None |
| 2 s after | None | None |
| It has just returned at the death | All | All |

## The audit on real processes

A model tester who wrote none of the audit ran six nodes with witnesses and one range of 30,000 rows in 256 slices. Six threads updated rows, and two checked `SERIAL` view reads against the acknowledged writes. Two replicas were killed
for 14 s, and returned. No run had a wrong read, each cluster became healthy without an operator, and the table and view were right after a repair. One run each; the checker was not tried on a build without the audit.

| The survivor | During the outage |
| --- | --- |
| Is intact | 3,104 reads, none refused; 6 of 3,061 writes failed |
| Is being moved by `remove-node` | No request failed |
| Has release 0.5.0, beside five nodes of this one | No read refused; 12 of 2,238 writes failed |
| Lacks 60 rows, and restarts once | Finds its drift, and refuses all requests |
| Has skipped three writes just before | Likewise |
| Has 60 stale rows, and this release beside replicas of 0.5.0 | Likewise |
| Returns from a copy of its disk that is 4 s old | Sets it aside. All requests are refused |

## Two syncs in turn

While a voter of three is excluded, the leader [sends only what it has synced](fenced-survivor.md). Both builds ran side by side, on three cores each and one busy disk, at 1,000 writes/s. These are the median write latencies of three rounds, in ms.

| Build | Three voters | One excluded |
| --- | --- | --- |
| 0.5.0 | 2.8, 3.3, 3.4 | 3.8, 3.6, 5.3 |
| With the rule | 2.9, 2.6, 3.0 | 4.7, 4.6, 6.4 |

So the rule costs about 1 ms on that disk. The median of each second's p99 was 21 to 29 ms, against 16 to 24.

## Sixteen outages

Most scenarios have nine nodes of 512 MiB, and 200 writes, 50 base reads and 50 view reads a second, from a checking client that picks coordinators at random and times out after 2 s. "Java" is `bench` at 300 writes/s.
They ran once each, on 687f4bbf or its next commit, on 14 cores that other work kept over 90% busy. No run had a violation. The earlier figures are from aa2b96b8, on mostly idle cores and before witnesses. Only one scenario ran on 0.5.0.
Nine or more nodes now get witnesses, so three scenarios also ran without. Shares are those of the lasting state, without the requests in flight at a fault.

| Failure | Failed writes, base reads, view reads | At aa2b96b8 |
| --- | --- | --- |
| Two of 12 nodes die | 11 writes in the first 1.2 s, and then 0, 0, 0 | 3 to 15%, 3%, all |
| A node dies beside another's restart | 0, 0, 0 | |
| The same without witnesses | **7.1%** if it dies as the other starts, 0, 0 | 8%, 7%, all |
| A node dies while a rack is stopped, and the rack returns | **27%** until `confirm-disks`, 0, 0. View reads failed until 6 s after the rack's start | |
| The same without witnesses | **32%**, 0, 0 | 32%, 35%, all |
| A link breaks, and one end dies; with and without witnesses | 0, 0, 0 | 1.4%, 1.1%, all |
| Power loss, and one node stays down | **52%, 55%, all**, until `confirm-disks`. With witnesses, a node votes in more ranges | 31%, 33%, all |
| All disks fill | Inserts are refused; no node exits, and no read fails | 95%, 95%, all |
| A rack reaches only its clients | **9.2%, 9.0%, 6.1%** | 9.5%, 7%, 8% |
| The same, Java | 29 of 33,000 writes | 30 of 27,000 |
| A node is paused, cut off or crashed for 5 s of every 10 | 0.6%, 0.4% and 0.01% of the writes | 2.1%, 1.2%, 0.06% |
| A node loses 30% of its packets, and dies | 0.6 to 4.5% of the writes during the loss, and none after the death | 1 to 2%, and none |
| A frozen disk | 0, 0, 0 | The same |
| 30 ms between racks, and a kill | 1 write | 3 writes |
| A restart of all racks in turn, Java | 0 | 1 write |
| A rack stops without closing its connections, Java | 27 requests within 3 s | 30 |
| Six nodes restart into half of their peak, on six cores of their own | At 9,800 writes/s, **requests fail until 35 s** after the start, and 3,400 more at 77 s, whose cause was not found | At 10,800, until 43 s. 0.5.0 on such cores: at 8,800, until 31 s |
| 15 minutes at 500 writes/s | No error; 430 MiB resident in the middle third, and 431 in the last | 413 and 415 MiB |

## The cluster simulation without each rule

Random faults seldom make a survivor wrong, so six scenarios do that, and `SurvivorChecker` tests three rules from the stores and logs.

| Removed | Scenario | Failing seeds | By |
| --- | --- | --- | --- |
| A fenced survivor is verified | `old_survivors` | 6 of 6 | Stale reads and proofs |
| Witnesses keep what only a replacement has logged | `replacement_logs` | 7 of 8 | `SurvivorChecker` |
| The audit of rows | `drifted_survivors` | 5 of 8 | `SurvivorChecker` |
| The audit of later entries | `drifted_survivors` | 1 of 8 | `SurvivorChecker` |
| A bare majority | `outdated_survivors` | 4 of 6 | `ProofChecker` |
| The reports of a majority | `outdated_survivors` | 5 of 6 | `ProofChecker` |
| The leader sends only synced entries | `interrupted_leaders` | 4 of 6 | `FenceFaults`, from the survivor's commit index |
| A survivor serves the end of its log | `interrupted_leaders` | 2 of 6 | `ProofChecker`, and a stale `SERIAL` read |
| A fenced survivor proves no expiry | `interrupted_leaders`, workload `expiries` | 4 of 4 | A lease that was read as expired, and returned |
| A replacement syncs before the answer | `stalled_replacements` | 1 of 6 | `SurvivorChecker` |
| A partial proof serves no `SERIAL` read | `unfinished_batches`, workload `transactions` | 1 of 6 | A history that is not strictly serializable |

The last seven had failed no run under random faults, with two seeds each. `FenceFaults` has the sequence that each needs, and the same seeds pass with all rules. The workload `ledger` missed the last rule in 6 seeds,
and `expiries` missed its rule until it watched leases for longer than an outage. `ClusterSimulationTest.survivorsKeepEachRule` runs one seed that failed for each, but any change to the schedule can blunt a fixed seed.

**A wrong guess.** The first `old_survivors` passed without its rule. Any fourth node reveals the old disk, and a restarted replica serves only if its store has applied its whole log. So the scenario has three nodes, and flushes before the copy.

`drifted_survivors` at once found [a stall](../bugs/drift/drifted-survivor-strands-returning-replicas.md).

**Open.** `witness_two_dead_nodes` requires every read whose name starts with "read of" to succeed, which includes the batch workloads' reads of two stops. Just before 687f4bbf, seed 2 with `archive` failed so:
a read met the locks of an unfinished batch 1.3 s after the deaths, which the README lists. The scenario was not changed.

**Open.** Shortly after 1846032e8, `witness_mixed` with seed 100 needed `confirm-disks`, which the simulation does not accept for its faults. Two of five replicas died while a third had a full disk, and the others had continued without it.
That seems to be the documented wait for an excluded replica, but the simulation does not count a full disk as an outage. Neither was changed. The other 36 runs of six survivor and witness scenarios passed.
