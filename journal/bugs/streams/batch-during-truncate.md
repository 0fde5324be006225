# A batch during TRUNCATE was missing from the stream

**Found by** an independent model tester (streams).

**How it showed.** With 15 truncations under logged batches, 59 of 586 acknowledged batches were wholly and 16 partly missing from the stream.

**Cause.** A part that is prepared before the range's schema entry runs after it, in the retained table. That table had no stream. The later steps of a large delete ran there too.

**Fix.** The rule: a range records a truncation after every write that precedes it. While the old table has a part or an unfinished delete, the range defers the record (`DeferredTruncations`,
in the checkpoint). The old table meanwhile records its changes, the new one keeps them in a [backlog](writes-after-truncate-refused.md), and reads of that range's stream are retried. An expired `undrop_retention` releases
such a table only after the ranges have applied their parts. It needs feature version 7.

**Rejected.** A range cannot abort a prepared part by itself. Changes with the old generation after the `truncate` row would be dropped by the client jar of 0.4.0, and misapplied by other consumers.
Holding back the schema entry would block the range's other tables.

**Checked elsewhere.** The archive logs the rows of retained tables. A queued write of the old table is refused as stale, and runs again on the new one.

An [early release](released-table-drops-changes.md) of the old table expires the cursors.

**Test.** `TruncatedStreamTest`, and `ChangeStreamTest.recordsATruncationAfterTheRestOfAnEarlierDelete`. Both fail without the deferral.

**Cost.** A range's stream cannot be read after a `TRUNCATE` until the earlier batches and deletes in it have finished.
