# A paged `IN` is told to start again although no row has moved

**Found by** an independent model tester, as regressions of [one cut for all pages](row-moving-between-partitions.md#across-pages). Both fail the read, and give no wrong result.

## A reader that deletes its rows

**How it showed.** A reader deleted each page's rows. Beside inserts into another view, which evicted the history, it got `EXPIRED_PAGE` after 10,000 of 15,000 rows.
With one insert into its own partitions for each page, it got that after 80,000 of 90,000.

**Cause.** The paging state lists 2,048 removed rows. Beyond that, the comparison of rows refused at once, and an insert among the later keys needs all changes since the overflow.

**Fix of the first case.** The comparison now requires that each later row of the new cut is one of the previous cut, for up to 250,000 later rows. It reads those keys three times.
`CutPagingTest.workerContinuesWithoutHistoryIfNoRowHasEnteredTheLaterKeys` failed before, and `comparisonShowsACrossingAfterUnlistedRemovals` covers the refusals.

**Open.** The second case still failed after 85,000 rows. Without the history, a new row cannot be told from a processed one that returns. Filtering the list by row on the replica would move the limit
from its 2 MiB to the log's 8 MiB, and was not tried. `workerContinuesWithoutHistoryAfterAnInsert` is expected to fail.

## Soon after a node's loss

**How it showed.** After one insert among the earlier keys and the stop of the node that had the snapshot, the next page was refused in 4 of 4 runs. With `PER PARTITION LIMIT`, which has no digest,
another independent model tester needed no write.

**Cause.** Another replica's history counted only once its proofs had passed the lost snapshot by the clock margin (`SealedCut.queryHistory`).

**Fix.** A serial cut has every write that was committed before its request, so it needs no clock to cover the lost one. A page that would be refused now tries one. The testers' reads then continued.
Waiting for the margin was rejected, because it exceeds a driver's timeout.

**Tests.** `ViewCutTest.provesThatNoRowHasMovedSoonAfterTheLossOfASnapshot`, `CutPagingTest.takesASerialCutIfTheSnapshotsAreLostAndTheReplicasMayLag`.

**Cost.** A refusal comes one cut later, and in an outage up to a `request_timeout` later.

## Conditions of the open cases

- **A read with `IN` that deletes the rows it has read is told to start again.** Views whose partition key can change, after over 2,048 such deletes, once the replicas' history no longer covers them all, if a row enters the unread keys or those have over 250,000 rows.
