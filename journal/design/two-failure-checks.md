# An independent check of the rules for two failures

An independent model tester, who wrote none of the code, ran the [fenced survivor](fenced-survivor.md), the [replacement's log](replacement-log.md), [partial proofs](partial-proofs.md),
[slices](slice-digests.md), the [deferred witness](deferred-witnesses.md) and [two sites](sites.md#two-sites) on real processes. It found one wrong answer, which is fixed, and no lost write, crash or permanent stall.
All clusters shared six cores of a machine with a load average of 75 to 100, so the times are upper bounds. The clients are model-written, and not in the repository.

## The promises

| Promise | Result |
| --- | --- |
| No acknowledged write is lost, also while only a replacement and the witnesses hold it beside the survivor | Held |
| Base reads and `SERIAL` view reads see every acknowledged write, also from two survivors behind a partition. Batches and conditions are strictly serializable, and an increment counts once | Held |
| Once a value was read as expired, no condition finds it live | **Failed** on 3cab9ecc, and held on 80adf315 |
| A fenced survivor serves views and base reads | Held with three replicas, unless the stopped node returned with an old or empty disk. **With five, views took up to 39 s** |
| A survivor that has skipped a write gives no wrong answer | Held |
| A planned stop waits for at most 60 s | Held: the timed stops took 1.6 to 5.4 s |
| Two deaths beside witnesses stop writes for under 10 s | Held at up to 25 MB a range. It was not tried at a real size |
| An upgrade can be rolled back until it is finalized | Held |
| A preferred site continues alone | Held |

## Finds

**[A fenced read hid a lease that was then renewed.](../bugs/write-order/fenced-read-hides-renewed-lease.md)** Reading the diff showed that fenced reads bypass `ReadBarrier`. On three nodes, 9 of 24 leases were absent
at `SERIAL`, and back once the dead node had returned, whether the former leader or the follower survived. Release 0.5.0 refused those reads. No history checker would have found it: those that ran this fault have no TTLs.
After the fix, 17 kinds of read were compared with the final state, among them pages, index lookups, `IS NULL`, references and lists. None differed.

**With five replicas, views return late.** Two nodes stopped, a third died, and the two returned. In four rounds, all view reads succeeded by the first attempt, 10 s after the death, twice, and otherwise after 15 and 39 s.
The survivors had passed their audits after 4 s. The likely cause, which was not confirmed, is that a `Subscription` tries the replicas that cannot serve, each with a longer timeout. It is open, and has no test.

**Logged batches limit what a survivor serves.** Under a workload of batches, most `SERIAL` view reads and index lookups were refused until the range had a leader, as partial proofs intend. Reads within `max_staleness` were answered.

## Runs

| Client | Build | Cluster | Faults | Acknowledged writes | Result |
| --- | --- | --- | --- | --- | --- |
| Chaos | 3cab9ecc | Witnesses | 8 rounds | 54,390 | No violation |
| Chaos | 3512c1b7 | Five replicas | 6 rounds | 27,659 | No violation |
| Chaos | 1b78fb74 | Three replicas | 5 rounds | 19,005 | No violation |
| Features | 3cab9ecc, 1b78fb74 | Three replicas | 18 times a stop or crash, and then a death, pause or broken link of another node. Some with an old or empty disk, `confirm-disks`, or a kill or pause of the survivor | 12,947 | No violation |
| Features | 3cab9ecc | Five replicas | Five such faults, with two stopped nodes | 4,076 | No violation |
| Features | 1b78fb74 | Witnesses, seven nodes | Two such faults. Two deaths, and then a third, old disks, a kill of all, or `remove-node` | 10,301 | No violation |
| Features | 0.5.0 and 3cab9ecc | Witnesses | Two deaths when half upgraded, upgraded, rolled back and finalized; two kills during the finalization | 39,330 | No violation |
| Features | 80adf315 | Two sites, witnesses | The other site is killed, cut off or emptied; the preferred one changes, and is killed | 12,408 | No violation |
| Versions and counters | 3cab9ecc, 80adf315 | Witnesses | 14 double deaths, see below | Not counted | No violation |
| History checker | 3512c1b7 | Witnesses | Six kinds, with TTLs, builds and schema changes, on three saturated cores | 23,732 | No loss. **588 of 3,867 writes failed while a node was dead**, and scans missed or repeated 30 moving rows. The scans that the report listed had the [documented warning](../bugs/paging/row-moving-between-partitions.md#scans) |

The feature client's counts omit its increments and pipelined writes.

The double deaths discarded all snapshot messages, so that the replacement logged for at least 18 s without rows. Then the survivor, the replacement, a witness or all four were killed, and returned with their own, an old or an empty disk.
In five, the survivor had skipped two writes instead, with slices of a table of 50 MB. One wrote 900 MiB meanwhile, so that both witnesses trimmed their first segments while they had to keep entries from them. They were restarted,
the survivor's disk was deleted, and the dead replicas returned: all 7,697 acknowledged increments were there. One run ended in its fifth round, for an error in its client, so it had the checks of each read but no final scan.

**Wrong guess.** After skipped writes, `repair --dry-run` reported a drifted range although that replica had been replaced. It repeats the drift that automatic jobs have fixed until a `repair` reports it, and 0.5.0 does the same.

## Not tried

Power losses, wrong clocks, memory snapshots, a full disk, several shards, a crash between two chunks of a relocation, and the limit of the replacement's log.
Nothing showed whether a given scan used slices, or a given witness was deferred.
