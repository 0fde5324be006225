# A delete and an insert appeared as one update

**Found by** an independent model tester (streams).

**How it showed.** A row was inserted again while the delete of its partition of 20,000 rows ran in steps. The stream had one `update` from the deleted row, and neither `delete` nor `insert`.

**Cause.** Opening a row applies the unfinished deletes and removes dropped columns. `StreamRecorder` compared the result with the stored row, and separated only an expiry from the write.

**Fix.** It derives the row after each earlier cause (expiry and dropped columns, then unfinished deletes), and records each difference as a change of its own. A delete keeps the `batch_id` of its batch.
Images have the same positions on all replicas, so it needs feature version 7.

**Checked elsewhere.** The archive logs row versions and the steps of deletes, not operations.

**Test.** `ChangeStreamTest.recordsAnUnfinishedDeleteBeforeTheWriteThatFindsIt` and `recordsTheDropOfARowsLastValueBeforeTheWriteThatFindsIt`. Both fail with the old rule.

**Cost.** A write to such a row opens it up to three times.
