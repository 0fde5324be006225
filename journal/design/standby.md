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
| S6 | Of the promotions at one location and a lift of its fence, at most one succeeds | `StandbyFiles` |
| S7 | No read is served from the start of a backup's load until the step after it has ended | `StandbyState.findReadRefusal` |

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
| A digest mismatch | Repeat the step once, and then reload the newest backup. One drifted replica or a recovered range's last step needs no reload | Stopping for good, as at first, also blocked every promotion |
| The first load | `BulkLoad` into staged tables with the primary's ids, as in a restore. A new driver skips the sealed ranges | The logs, which remain for a reload, and for over four times the primary's ranges |
| A catch-up | Steps of five minutes of the archive | One step merges more versions, but a failed driver repeats all of it |
| Pacing | None for steps, apart from the store's stalls. They replace the primary's writes | The maintenance budget falls to its minimum beside clients' reads |
| Finding new segments | A lookup by name prefix for each, from the round's last segment back to the cursor | A listing, three or four times a round, of a directory that gains at least 8,640 files a day: about 35 S3 requests for each range and round. Naming the segments in the round's file would need a primary of version 8 |

**The first race of a lift and a promotion was wrong.** The promotion wrote its owner file, and then looked for a lift. If the lift had just succeeded, the promotion failed, and its file locked the running
primary out of its archive for good. Deleting that file is unsafe beside a second request of the same standby. So each request now writes a claim of its own, and only the winner writes the owner file.

## A promotion during a reload

The rows are then of no single time, and there is no second copy to return to, so the promotion waits. The verification before a reload changes nothing, so a promotion cancels it.
Loading only the rows that differ would not bound the wait: an hour's gap at 150,000 writes/s changes up to a quarter of 2 billion rows. Only a second set of tables would, at twice the disk space.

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
