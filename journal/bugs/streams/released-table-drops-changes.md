# The release of a truncated table dropped the changes of a large delete

**Found by** an independent model tester (streams), in the fix of [a batch during TRUNCATE](batch-during-truncate.md).

**How it showed.** With `undrop_retention: 0s`, an acknowledged delete of 150,000 rows just before a `TRUNCATE` had 1,536 changes.

**Cause.** The release waited for the schema barrier, which covers the parts of batches but no deletes. The remaining steps then found no table.

**Fix.** The end of the retention and `undrop --release` wait until every range has recorded the truncation (`TruncationBarrier`). A range refuses reads of the stream until then, so the barrier reads the `latest` cursors, and needs no new message.
While it fails, the metadata leader still releases tables for a nearly full disk, which the earlier wait had prevented.

**Rejected.** Deletes in the schema barrier would make `TRUNCATE` and unrelated schema statements time out. A leader that holds back the releasing schema would block the range's other tables, and on a full disk could wait without end.

**Still open.** A nearly full disk, 16 later truncations and the schema's limits release a table without waiting. The range would have to keep a table that its schema no longer has. That was not attempted.
`ChangeStreamTest.recordsTheRestOfADeleteWhoseTruncatedTableIsReleasedEarly` is expected to fail.

**Test.** `StreamReleaseTest`.

**Cost.** `undrop --release` of a truncated table with a stream is refused while a range cannot serve that stream.
