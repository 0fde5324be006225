# Witnesses

## Problem

[Five replicas](five-replicas.md) survive any two failures, but store and apply each base row five times. Only the majority needs five nodes.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where "two syncs on full replicas" is enforced | In the commit rule; before the answer | Before the answer. In the commit rule, a sole survivor could commit neither its first entry nor its successor's promotion |
| The range map | Witnesses in slots 3 and 4; a list of their own | A list. Reads, feeds, snapshots, repairs and backups choose among `replicas`, and stay right unchanged |
| A witness's membership after its entry is trimmed | A record in the base store; never trimming that entry; a value in the Raft log | In the log, where it is ordered before the trim. The store needs a flush, and an untrimmed entry pins the shared segments |
| A new witness's log | From the commit index; from the base of the leader's log | From the base, which has what the slowest replica lacks |
| At the log's size limit | Keep all that any replica lacks; keep all that fewer than two replicas hold | The latter. All groups share the segments, so one dead replica would fill the disks of its witnesses. A replica that far behind needs a snapshot, and is one of the two failures |
| The second copy after two deaths | Mark both nodes as dead at once; move only the ranges with one live replica | The latter. Two simultaneous reboots would otherwise move two whole shares |
| Between five replicas and witnesses | Convert in place; exchange with a further node | Exchange. No node changes its role within a membership change, and the range keeps five voters. Five nodes pass through four voters |
| Copies of a sole survivor | Exclude them from majorities until an old replica returns; audit the source | Audit, as for every unconfirmed source: its rows match their digests, and it has missed no update. The old replicas may never return. The survivor and such a copy can therefore outvote a returning replica |

Neither the commit rule nor the size limit loses a write within two failures. A committed entry is on three disks, and no witness drops it before two replicas hold it. A replica behind the trimmed log cannot
catch up from a witness, so its range waits and serves no old rows. A copy spreads drift only if the survivor has misapplied an unconfirmed entry just as both other replicas died.
To let a returning replica win then would undo conditional writes that were acknowledged since.

## What failed

- **A witness kept the leadership** while every full voter was ineligible (`RaftSimulationTest`, seed 109). It now hands over to an ineligible one too.
- **A removed witness stayed in the list** of the final membership. 500 seeds passed; a scripted test found it.
- **Transactions stalled the proofs.** A sole survivor refused a prepare with a retry, so the other parts stayed undecided for the request's timeout, and proofs wait for those.
  Reads that need a new proof, after an expiry or between pages, failed in 4 of 16 seeds. A final `Unavailable` made it 9 of 24, because the coordinator then did not abort an earlier attempt
  of that part. With a final timeout, none of 24 failed.
- **A write with an old `USING TIMESTAMP` looked like a missed update,** so the survivor refused all reads (1 of 8 double faults on real processes). The first fix made such writes no candidates. It weakened the audit
  of every layout, and missed a statement's own timestamp in a batch, unset values and a resent chunk of a restore. Now the change log states that an entry was merged with the stored rows,
  and only a sole survivor's audit accepts that. It cannot find a merge that wrongly changes nothing, just as it cannot find one that changes the wrong cell.
- **A survivor that had failed its audit was copied after `node_down_timeout`,** because a source needs no audit where no third voter can answer. Without witnesses, an operator has accepted the loss by then.
  The range now waits for a returning replica or `recover-range --keep`. Treating a trimmed change log as a failed audit there too stalled 2 of 32 seeds of `witness_drift` and `witness_mixed`,
  in which both other replicas needed a snapshot.
- **A survivor whose change log no longer reached its last match refused all reads.** It remembers its last unmerged write since it opened, which proves the same unless it has restarted since that match.
  So trimming also audits the unmatched entries that it deletes, and stores how far they passed in the same write (`MERGED_INDEX`). A field in the checkpoint was not built: replicas copy that record, and it would need a new format.

## Results

500 seeds of the Raft simulation with witnesses pass, and 24 of each of the six `witness_*` scenarios. Three seeds of `witness_mixed` needed `confirm-disks`, for a loss beside an outage.

Of 33 single changes that each remove a rule for witnesses from the Raft core, 22 failed no scenario of `WitnessTest`. `WitnessMessageTest` now fails for each of those.
Five rounds of `chaos` on seven nodes (`lost-node`, `range-majority`, `old-disk`, `dead-and-restart`, `skipped-write`; seed 1) pass with witnesses and with five replicas.

The CPU time is that of `projected` on 50,000 rows at 15,000 writes/s, at 0f4b01ae. Each run had a new cluster of nine nodes with three cores each on one machine, and used 6 to 8 of those 27 cores.
A figure is the mean of the run's last 30 s, after 40 s of warm-up. It includes the checked reads, and excludes the JIT compiler's threads, which still took 16 to 116 µs.

| Run | Layout | µs for each write | Write p99 in the last 20 s, ms | Seconds that the cores waited for their host |
| --- | --- | --- | --- | --- |
| 1 | 3 replicas | 454 (ended 10 s early) | 29 to 34 | 760 |
| 2 | 3 replicas and 2 witnesses | 435 | 15.7 | 682 |
| 3 | 5 replicas | 461 | 12.1 | 21 |
| 4 | 5 replicas | 415 | 10.9 | 1 |
| 5 | 3 replicas and 2 witnesses | 359 | 10.2 | 1 |
| 6 | 3 replicas | 357 | 10.3 | 7 |

The host was busy in runs 1 and 2, so they compare only with each other. Witnesses cost -4% and +1%, which is within the noise, and five replicas 16% and 29% against run 6.
The limit for a default was 20%, so new clusters of nine or more nodes get witnesses. Larger clusters, a real network and `full` are not measured. They may pay more, as fewer entries share a packet.

An earlier measurement on four saturated cores gave 7% for both layouts. Saturation caps the figures and enlarges the batches, so it was void.

## Removing guards

Outside the Raft core, 24 guards for witnesses, five replicas, disk proofs, full disks, stopped ranges and sites were removed in turn. They are a sample, not all. Scripted tests failed for 19.

| Guard whose removal failed no test | Now |
| --- | --- |
| A full node is bypassed only if each view range keeps a replica with space | `FullDiskTest` |
| A contradicted leader is no sole survivor | `DriftDetectorTest` |
| A survivor with a trimmed change log is not copied after a missed update | `TrimmedSurvivorTest` |
| Sites that return together do not wait for their own sources | `SiteTest` |
| An empty disk erases the proof | No test can fail: its version includes no other either |
