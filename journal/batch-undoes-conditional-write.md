# A logged batch replaced its client's later conditional write

Found by an independent model tester (write order).

## Symptom

A session pipelined a logged batch that set `depot` and `driver`, and then `SET depot = 3 IF EXISTS`. Both succeeded, and 598 of 600 rows kept the batch's depot.

## Cause

A part that only its own client had overtaken relied on timestamps to lose. The stamps of a conditional write have no writer, so the part won by log order.

## Fix

`OvertakeCheck` positions such a part before the conditional write, as it does a plain write. Conditions are evaluated as before.

## Still open

- If the condition has read a cell of the part, the part still follows it. A logged part cannot be refused, and merging it would falsify the condition's result.
  The conditional write would have to wait for the checked batch, and would time out if that is [never logged](dead-batch-coordinator.md).
- By reasoning: the part also wins if another client's conflicting batch of a lower rank is applied between the conditional write and the part.

## Tests

In `OvertakenWriteTest`: `partKeepsALaterConditionalWriteOfItsWriterThatDoesNotCoverIt`, and `conditionSeesAnEarlierCheckedBatchOfItsWriter`, which is expected to fail.

## Cost

No refusal, wait or format change. As with a [plain write](overtaken-writes.md#still-open), a read can see the conditional write before the part's other cells.
