# A standby follows a primary that has discarded its schema

## The bug

A primary that returns to copies of all its disks uses schema versions and table ids again. The archive treats that as a gap, and takes a new backup.
A standby took a schema only if its version was higher than the last that it had applied. So it kept the discarded tables, and ignored the primary's new ones.
The digest check covers only the tables that the standby knows, and the test for an applied fence compares versions too. `fence` and `standby promote` therefore succeeded, without those tables.

It was found by reading `StandbyDriver.startStep` beside `SchemaFingerprint`, and reproduced in `StandbyHistoryTest`.

## The fix

`StepPlanner` reads the manifest of each later backup. If that is over 4 s later than the standby's step, its schema must have a higher version with the same key columns under each known id, or the same version and equal tables.
Otherwise the standby stops and names the manifest. It can still be promoted with `--accept-data-loss`, at the state before the return.

| Option | Why not |
| --- | --- |
| Take the older schema, and reload | Ranges and views assume that an id never gets another definition |
| Check the schema of each step's target | The primary's version overtakes the standby's later, and the standby would then continue. A manifest never changes |

## What remains

If the first backup after the return already has a higher version, and a reused id has the same key columns, the standby cannot tell the histories apart. It takes the new definition,
but does not rebuild a view whose filter differs. The archiver takes that backup within about a minute. A complete fix needs an identifier of the history in each schema.
The expected failure shows that the switchover is not refused; the view's wrong rows follow from the code.
