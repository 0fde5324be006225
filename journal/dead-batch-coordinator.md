# Logged batches time out after another batch's coordinator dies

Found by an independent model tester (write order). Open.

## Symptom

A node was killed while it coordinated batches that set `driver` and `depot`. Batches through live nodes that set only `driver` in the same rows got
`WriteTimeout` in 2 of 4 runs. That did not happen before batches had [one order](concurrent-logged-batches.md).

## Cause

A part waits up to 5 s for a checked batch of a lower rank that it does not cover. Its range cannot tell a batch that will never be logged from one whose
logging range is electing a leader.

## Failed attempt

The wait was cut to 1 s, and a part that arrived later lost to the cells written since the first part of a higher rank. The reproduction passed once. But the random
interleavings of `BatchOrderTest`, with one pause of 1.5 s added, left partitions that differed:

| Version | Result |
| --- | --- |
| The short wait, unless a condition or another client's pending batch concerns the awaited one | First difference at seed 49 |
| Also not with its own client's pending batch, and new checks rank above all applied parts | 4 of 18,000 |
| Also refusing a check that its client has overtaken while a part is late | 15 of 90,000 |

In the remaining traces that were read, one client had overlapping batches. The attempt was not kept, because mixed partitions are permanent and the
timeouts end after 5 s. For the same reason the order of batches was not undone.

## Untried

A check could name its logging range. After a short wait, the waiting leader would propose an abort there, which either finds the batch logged or
prevents that for good. This needs a new log entry and replicated state for aborted batches.

## Test

`BatchOrderTest.partStopsWaitingForABatchThatIsNeverLogged`, which is expected to fail.
