# The release of a truncated table dropped the changes of a large delete

**Found by** an independent model tester (streams), in the fix of [a batch during TRUNCATE](batch-during-truncate.md).

**How it showed.** With `undrop_retention: 0s`, an acknowledged delete of 150,000 rows just before a `TRUNCATE` had 1,536 changes.

**Cause.** The release waited for the schema barrier, which covers the parts of batches but no deletes. The remaining steps then found no table.

**Fix.** The end of the retention and `undrop --release` wait until every range has recorded the truncation (`TruncationBarrier`). A range refuses reads of the stream until then, so the barrier reads the `latest` cursors, and needs no new message.
While it fails, the metadata leader still releases tables for a nearly full disk, which the earlier wait had prevented.

**Rejected.** Deletes in the schema barrier would make `TRUNCATE` and unrelated schema statements time out. A leader that holds back the releasing schema would block the range's other tables, and on a full disk could wait without end.

**A release that cannot wait.** A nearly full disk, 16 later truncations, the schema's limits and `undrop` take the old table away at once, and the stream silently lacked the rest. The range now notes that in its deferred
truncation, and starts the stream's log again just before the `truncate`. Every earlier cursor gets "expired", and a consumer that starts again reads the `truncate`, which covers what it missed.
A gap in the middle of the log would have kept more changes, but would also have failed each consumer from `earliest` until the retention ended. Keeping the table in the range would defeat a release for space.

**The archive had the same hole.** A committed part of a released table was logged without rows, so a time between the commit and the release restored half a batch. Its entry now has a `DiscardedPart`, and such a time is refused.
A large delete is whole, because a restore replays its remainders.

**Test.** `StreamReleaseTest`, `ChangeStreamTest.expiresTheCursorsOfAStreamThatLacksTheRestOfADelete`, `StalledBatchRestoreTest.refusesTimeOfBatchWhoseTableIsReleasedBeforeItsSecondPart`.

**Cost.** `undrop --release` of a truncated table with a stream is refused while a range cannot serve that stream. After an early release, a lagging consumer also loses that range's unread changes, and an undecided part expires the cursors although it may abort.
