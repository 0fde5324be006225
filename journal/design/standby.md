# A standby cluster

## The problem

With two regions, only a restore of hours survived the loss of one, and the range and shard counts were permanent. A second cluster that applies the
[archive](point-in-time-restore.md) solves both, and the primary needs no new protocol.

## Invariants

| | Invariant | Enforced in |
| --- | --- | --- |
| S1 | At a recorded position, the standby's rows equal a prefix of each of the primary's logs, byte for byte | `StandbySteps.finishStep` compares the digests before it records one |
| S2 | Nothing is undone: a step applies only the prefixes of a cut that exists, and never leads to an earlier time than a step that has started | `StepPlanner` |
| S3 | No image applies after one of a later attempt, or after the promotion | `StandbyApplier`, `StandbyEpoch` |
| S4 | Only images change a standby's rows | `ModeGate`, `StandbyTransitions`, `RowCleaner` |
| S5 | A range applies no client write after its fence entry, apart from the parts of batches prepared before it | `Schema.withMode` makes all plans stale |
| S6 | Of a promotion after a fence and the lift of that fence, at most one succeeds | `StandbyFiles` |

S4 includes expiry and sweeps, because an image omits its unchanged large cells, and so needs them to be stored.

## Options

Only the chosen ones were built, so the others have reasons and no numbers.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a step sends | The last version of each changed row, through the restore's external sort. Entries are then idempotent and unordered, and a catch-up writes at most the table's size | Every version in log order needs a cursor for each pair of ranges, and costs as much as the writes did |
| Abandoned tasks | One epoch in each range, as an internal record that digests and snapshots cover | A schema version for each step logs the whole schema every 10 s |
| The position | In the metadata, changed by compare-and-set | Job progress, which a former driver can overwrite |
| A damaged file | A first pass reads all files, so a step that has begun can end. Each file is read at least twice | One pass leaves some ranges ahead, in a state that cannot be promoted |
| The schema | The primary's content and ids, with the standby's own versions | The primary's versions, which collide with the standby's own changes |
| Refusing writes | The coordinator checks the mode, and a change of the mode makes plans stale. Apply is unchanged, and the barrier of `ALTER TABLE` drains the batches | A check in apply would need its own handling of retries, intents and queued writes |
| A fence's end | A time after that barrier, plus the clocks' tolerance, in a file of the location | A connection between the clusters |
| The lock-out | The standby writes an owner file, which every released archiver already treats as another cluster's | A cluster epoch in each round |
| The next series | Its digests at the standby's cursors must equal the standby's. That also finds gaps | Comparing times, which depends on clocks |
| A gap | Each entry replaces an interval of keys with the backup's rows, so the first load and a gap are one mechanism | Only the backup's new layers would be cheaper, but they lack a row that was written and deleted since the previous backup |
| A failover | Two more steps: the cut's later entries, and then its unfinished deletes as ordinary pending deletes | Stepping back to a time without a batch in flight, which may not exist under load |

A lift and a promotion that race can both fail. The promotion's owner file then stays, and the operator promotes with `--accept-data-loss` or starts a new location.

**Wrong guess.** An entry first stopped early by the size of its view deltas. That size is capped for each batch of entries, so replicas would have stopped at different rows. Only the `ApplyBudget` counts now.

## Measurements

One run: two clusters of three `1500m` nodes, with 8 and 16 ranges, each on six cores of a busy machine. `bench --profile small --key-distribution uniform --totals` loaded
100,000 rows, and then wrote 8,000 a second for 40 s. The lag was 5 to 14 s, and once 20 s, while the rows were loaded. After the load, `fence` took 4.9 s and `standby promote` 1.4 s.
The exports of the table and its three views were equal in both clusters.

## Not built

- The first load and `restore` still pass through the Raft logs, not the bulk writer. A new driver repeats that load, and skips equal rows only in apply.
- The highest rate that a standby sustains, and its catch-up after a long outage, are not measured. Each round lists every range's directory, and opens a snapshot of every range.
- Images get no backpressure from lagging views, only the maintenance budget's.
- `scripts/simulate` and `chaos` draw no switchover or failover. `StandbyTest` scripts both on two simulated clusters.
- After `recover-range` on the standby the digests differ, and only a new standby helps.
