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

Each figure is one run. Each cluster had three nodes with one exclusive core each and cold JVMs, the primary 16 ranges and the standby 32, at a directory on the same disk.
The load was `bench --profile small --key-distribution uniform --rate max`, with its reads on the primary only. 4 GB of disk ended each load within a minute, so these are no sustained rates.

| Question | Result |
| --- | --- |
| Following the primary's peak of 10,000 to 19,000 writes/s, on 150,000 rows | A lag of 7 to 17 s. The standby used 61 CPU seconds while the primary used 121 |
| The same on 300,000 rows, mostly their inserts, before steps were unpaced and sorted in memory | A lag of 10 to 16 s, and 69 against 136 CPU seconds. So those two changes show no gain here; they are for a standby that serves reads, which was not measured |
| A catch-up on 46 s of the peak: 300,000 inserts and 240,000 updates of them | 21 s including the promotion, with 58 against 130 CPU seconds. So an hour's outage at the peak would take about 50 minutes while that load goes on, and less where a step merges more versions |
| That catch-up's profile | JIT compilation 33%, views 14%, garbage collection 11%, apply 11%. Reading, checking and sorting the archive took 4% |
| Following a few writes for 50 s, with a day's 8,640 files in each range's directory, side by side | 26.0 CPU seconds with listings, and 10.5 with lookups |
| `standby start` on 200,000 rows with two views, side by side | 20.4 s and 841 MB of disk through the logs, and 18.7 s and 657 MB with the bulk load. The views took about 8 s of both. So small a load shows mostly the JVMs' start |
| `drill standby --rows 10000 --rate 1000`, on shared cores | The switchover paused the writes for 7.0 s. The failover took 0.2 s, and lost 1.4 s. No wrong row |
| `fence` and `standby promote` just after the peak | 9.4 s and 1.6 s |

**Wrong guess.** Reading each segment two or three times looked like the main cost, and is under 4% of it. A cache of the files was therefore not built.

## Simulation

`StandbyRun` attaches a standby of a random shape, with faults of its own, to any scenario and workload except the large ones and `archive`. After a switchover its rows and write times must equal the fenced primary's,
and after a failover those of a restore at the reported time. A repair must then find no drift. It checks no read before the promotion.
Promoting before the fence was applied failed both switchovers of `StandbySimulationTest`. Omitting the completion of batches failed neither failover, because a round rarely ends within a batch; `StandbyTest` scripts that case.

## Limits

- Nothing was measured beyond memory, on S3 under load, or for more than a minute. The hour's outage ran only in the simulation.
- Images get no backpressure from lagging views, so a standby can refuse view reads shortly after a catch-up.
- Each poll lists the series' round files, of which a day has 8,640.
