# A late delete won where it would have been refused

Found by an independent model tester (drivers).

## Symptom

A partition's `DELETE` timed out on a paused node. The client repeated it and wrote 600 new rows. The node resumed, and its old
attempt removed all 600. With 500 rows it was refused. In a second case, a client pipelined `DELETE`, `INSERT` and `DELETE`, and the row
remained in 10 to 16 of 300 partitions.

## Cause

`WriteOrder.withoutRefusal` turned every refusal into a win. A delete of several steps used it from its first step, although nothing was
stored by then. And every range delete used it to drop the tombstones that it covers, so the late first `DELETE` replaced the third
statement's tombstone with its own older one, which the `INSERT` then beat. The parts of a logged batch had the same rule.

## Fix

From entry format 4, the first step can be refused, and what cannot be refused loses. A later step that keeps a cell for that reason marks the
delete, which then ends in `WriteTimeout`: an acknowledgement would be wrong if the client's clock had really gone back.

One refusal still becomes a win: that of a timestamp over 2 s old against another client's higher one. Losing there would leave rows behind
an ordinary delete from a slow clock. A late attempt is instead recognized by [its client's later writes](../../design/overtaken-writes.md).

Checking all rows before the first step was not built, because it makes one entry unbounded.

## Tests

`OvertakenWriteTest`: `lateLargeDeleteIsRefusedInItsFirstStepSinceFormat4`, `laterStepOfALateDeleteKeepsLaterWritesAndTimesOut` and
`lateDeleteKeepsTheLaterTombstoneOfItsWriter`. One case of `WriteOrderTest` had required a part to win in this way, and now requires it to lose.

## Cost

A large delete can now be `Invalid`, as a small one always could. A stored pending delete has 13 more bytes; old ones keep the old rule.

## A batch that was under 2 s late

The known issues kept a row for late deletes without a reproduction. `LateDeleteTest` now tries 72 combinations of the delay, what the coordinator knows of it, batches, eviction and another client's write. Four removed the newer row.
All were logged batches that were a second late, where the range had evicted the later write and its row lay beyond the 512 that the batch's check reads. Only an old timestamp made the check distrust evicted writes.

From feature version 7, such a batch is refused if the range has evicted a later write of its client, and one with a higher timestamp in that partition. Letting the later steps lose instead was rejected: they know the issue
only within 2 s, so they would keep rows that an acknowledged delete must remove. The refusal also meets a client that writes alone, since no record says who wrote the evicted rows.
