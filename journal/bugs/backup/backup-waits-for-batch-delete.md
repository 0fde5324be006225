# A backup waited for the large delete of a logged batch

**Found by** an independent model tester (transactions), from the code.

**How it showed.** In the simulation, a backup ended only after the last of 100 delete steps. Each cut until then counts towards the 40 after which a backup fails; that failure itself was not reproduced.

**Cause.** An applied part stays an intent until its delete ends, and a cut took every part for unapplied.

**Fix.** A cut passes such a part, as the archive did already. The backup stores the unfinished delete, and a restore finishes it.

**Test.** `SlowBatchBackupTest.backupDoesNotWaitForTheDeleteStepsOfAnAppliedBatch`.

**Cost.** None.
