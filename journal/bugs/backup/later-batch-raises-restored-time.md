# A later batch raised the restored time of all tables

**Found by** an independent model tester (backup).

**How it showed.** A part of a batch was stalled at the restored time. 120 ms later, another batch and then a plain write updated another row of its partition. The restore succeeded with a later batch of an unrelated table, a later column drop, and deletes that were sent 300 ms after that time.

**Cause.** `CutSelector` selects the plain write by its partition, and the later batch by that write's row. The batch's time became the transaction bound of all ranges, from which the 250 ms and the column drops were measured too.

**Fix.** None yet.

**Test.** `CutSelectorTest.raisesNoBoundForLaterBatchThatSelectedWriteFollows`, which is expected to fail.
