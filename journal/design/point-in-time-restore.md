# Point-in-time restore

## The problem

Undoing one wrong `UPDATE` meant restoring the last backup, and so losing every correct write since. The Raft log cannot serve as an archive: it holds commands,
which replay only on the exact state of their range. So apply appends the new version of each row to an image log, and a job copies that log.

## The cut

The parts of a transaction are applied at different times in different ranges, and a row's image includes all earlier changes of that row. Only the last option was built.

| Option | Verdict |
| --- | --- |
| A backup's cut every second | It holds logged batches back each time |
| A prefix of each range's log | With overlapping transactions, no set of prefixes near the time need be whole |
| Leave out each divided transaction, and what follows it | Loses acknowledged writes that follow an applied part |
| Add the missing parts by transaction id | Needs the ids of all parts near the time, from all ranges |
| Add all transactions up to the time of the latest one that has begun to apply, with what precedes them in their rows | Chosen. The ranges agree on one number, and repeat until it no longer rises |

The price is that a write up to 250 ms after the time can be included, because a part may be prepared that long after its transaction's time.

An entry joins the cut only if the outcome of a selected one depends on it. Five bugs broke that rule: [a part without rows](../bugs/backup/restored-time-has-partial-batch.md),
[a shared header](../bugs/backup/restored-time-has-later-range-delete.md), [a later schema](../bugs/backup/restored-time-has-later-column-drop.md),
[an omitted large cell](../bugs/backup/expired-element-makes-time-unrestorable.md), and [a transaction from before a step of the clocks](../bugs/backup/restore-after-clock-step.md).

A round's end must precede every transaction that the round divides. A margin of time would fail for a prepare that commits late. So a second pass asks every range
for its unarchived parts, which depends on no clock.

**Wrong guess.** The first version kept a partition's order only among entries *applied* within those 250 ms. Seed 100 of `--scenario network --workload archive` had a partition delete
that waited for locks for longer, and then a part that wrote a row which the delete had found absent. The restore had the part without the delete. Queued writes now record their arrival.

**A delete is not idempotent.** A restore finishes the range deletes that its cut has begun, and was assumed to do no harm if it repeated a step. But a step also removes what was written after the delete.
In two of the simulation's seeds, a part wrote a row just after the last step, and the restore deleted it again. The replay now follows every step, also those outside the cut, and excludes such rows.
Each step names what its predecessor left, so a delete that was unfinished in the backup is followed too. Before, it counted as unfinished until the range had no other.

**A schema entry can hold rows.** A range had no majority for 25 s, and then applied all schema changes of that time in one entry, with the first rows of a column drop's sweep. A stalled part followed one of those rows, so the cut took that schema, and a table that was truncated 1.15 s after the requested time came back empty. The first fix refused such a time, and missed two cases:

- A part that follows a column's drop loses that column even if no sweep has touched its row, which gave a wrong answer. [See below](#a-column-drop-before-a-stalled-part).
- A step of a sweep joins a thousand unrelated rows in one entry. Selecting it for the part's row would also select the later writes of all the others. That was found by reading.
  A test did not reproduce it, because a write cleans its own row; it needs writes between the restored time and the range's schema entry.

Steps of sweeps, expiry and purges are now marked, and never selected. The part's image already has their effect on its row, so the cut needs only their digest deltas.
A late schema entry is treated alike, so a late `TRUNCATE`, or a drop on another table, no longer causes a refusal.

### A column drop before a stalled part

Such a part's value for the column was nowhere in the archive, so the table was refused. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Hold the schema entry back until the part is applied | Stalls all later schema changes of a healthy range |
| Archive the part's effect in advance, at the schema entry | Depends on which of the undecided parts before it will commit |
| Archive the part's operations, and apply them in the restore | A second apply path, over the layers of a backup |
| Let an archived range store and write the column's cells until the earlier parts are gone, and only then sweep | Chosen. No request can name the column, and `ALTER TABLE` already waits for those parts |

## Roles

The first version let the archiver sample the roles into its memory. A pause, or a restart while the location was unreachable, lost the changes in between, and a restore brought a dropped role back.

| Option | Verdict |
| --- | --- |
| Store only the time of the last change, and refuse the unobserved times | One `GRANT` during an outage would make all earlier times of the outage unrestorable |
| Send the roles through every range's log, like the schema | A `GRANT` would need all ranges, and every replica would store the password hashes |
| Keep each version of the roles in the metadata | Quadratic in a script of grants |
| Keep an undo log in the metadata, with only the grants that changed | Chosen. It is trimmed with the image logs, and a round stores it with the current roles in one file |

**A wrong answer.** The undo log took the metadata leader's time even if its clock was unsynchronized. With clocks an hour ahead a restore brought a dropped role back, and with clocks an hour behind it included later changes.
Refusing role statements without a cluster time would also refuse an urgent `DROP ROLE`. So the entry says whether its time is synchronized. If not, the change lies between the adjacent synchronized entries, and only that interval is refused.

## Other decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Replay | An external sort into further layers of the backup, so each row is loaded once, and the digests are checked before anything changes | Writing each version through the logs costs as much as the writes did, and needs a fence against abandoned tasks |
| Layout | A series for each backup, so a gap, a daily backup and pruning are one mechanism | One endless log, whose listing grows without a limit |
| Finding gaps | The log's own links, and the sum of the digest deltas against the range's digests | The delta chain, which the change log forgets |
| An unmounted directory | Each write is followed by a read of the owner file | Trusting the write, which recreates the directory on the local disk |
| Pruning | Only layers that an obsolete manifest names | All unreferenced files, which a former driver could take from a later backup. So the files of abandoned attempts stay |

## Measurements

Three `1g` nodes and the client shared three cores of a busy machine, with the location on the same disk. Restores are without views, on the idle cluster.

| `nilo` | Writes | Largest lag | Archive | Backup alone | Backup and changes | `--verify-only` with changes |
| --- | --- | --- | --- | --- | --- | --- |
| `projected`, 20,000 rows, 32 ranges | 5,485/s for 90 s, overloaded | 16 s | 319 MiB | 5.7 s | 6.2; 3.8; 4.3 s | 0.8 s |
| `small`, uniform keys, 200,000 rows, 4 ranges | 4,086/s for 60 s, closed loop | 14 s | 98 MiB | 12.1 s | 11.0; 11.3; 10.1 s | 1.5 s |

The backup alone ran first, on cold code. A restore sorts and merges twice, once to verify, so the replay takes at most twice the last column: 20 to 56 times faster than the writes.
Loading the rows takes the rest. With that, the first restore is 15 to 24 times faster than its writes, and the second only 5 to 6 times. No range needed an intermediate merge.

At 3,000 writes/s, in three alternating pairs of 20 s, a write took 690, 607 and 619 µs of CPU time without the archive, and 672, 595 and 573 µs with it, so its cost is below the noise.
Write p99 was 1,569 (still warming up), 60 and 60 ms without, and **169, 84 and 113 ms with it**. A round copies all ranges at once and is not paced, which may be the cause.

### Small rows

Three `2g` nodes with 16 ranges on two cores took 610,000 writes to 200,000 `small` rows in 60 s. Restores of the last time, without views, alternately:

| Variant | Seconds |
| --- | --- |
| Unchanged | 10.4, 12.1, 9.4 |
| Without clients, the maintenance budget charges only bytes, and no rows | 10.7, 12.9, 10.4 |
| That, and eight entries in flight for each range instead of one | 9.9, 10.8, 11.0 |
| `--verify-only`, which replays and merges all changes | 0.7 |

The guess was that pacing or round trips limit an idle restore. Neither variant gained, and neither was kept. The whole restore stays 5 to 6 times faster than its writes, against a target of 10.
Reading and replaying took 12% of the CPU time. The rest stores each row three times: apply 19%, flushes and the row cache 15%, the event loop 13% and garbage collection 21%.
So the time follows the table's size, and only rows that bypass the logs would shorten it.

Two changes followed, each judged by its share of a profile of all nodes (879,000 writes, three busy cores, 24 to 29 s of CPU time for one restore):

| Change | Its CPU time before, and after | Verdict |
| --- | --- | --- |
| Apply finds an entry's rows absent with one seek, not one read each | 4.6 s, 2.1 s | Kept |
| The sorter buffers in a hash map and sorts once, not in a tree | 1.9 s, 2.0 s | Not kept |

`scripts/benchmark-changes restore --key-distribution uniform` then ran on 32 AMD EPYC cores, while three other clusters loaded the same disk. The times include about 1 s for the command's start.

| 60 s of writes | Writes | Seconds | Times as fast |
| --- | --- | --- | --- |
| Six cores, without the seek | 1,327,000 | 7.4, 6.2, 15.9 | 3.8 to 9.6 |
| Six cores | 1,378,000 | 8.1, 6.0, 11.4 | 5.2 to 10.0 |
| Two cores, shared with the writer | 414,000 | 12.9, 8.1, 7.1 | 4.7 to 8.5 |

The seek's gain is below that noise, and **small rows still miss the target**. Untried: keeping the sorted runs of the verification for the load (about 9% of the CPU time), keeping restored rows out of the row cache (7%),
and starting the maintenance budget at a high rate on a node without clients.

## Checks

100 seeds of `--workload archive` from seed 200 passed, with 261 restored times. `chaos --archive` passed six rounds, with an emptied disk, an old disk and a restart of all nodes.

`chaos --seed 35 --archive --change-stream --rows 5000 --rate 200 --ranges 32` passed all 20 faults on six nodes. It rebuilt the table from 212,393 changes, and restored four random times.
An earlier run had failed in the check itself: it drew the moment between a view's drop and its creation, and expected the view. Such a time is no longer drawn.
150 seeds of `--workload stream` from seed 100 passed.
