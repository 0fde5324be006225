# A listed time lacked a large cell

**Found by** an independent model tester (backup).

**How it showed.** Elements of a large collection expired between the restored time and a part of a batch. The restore failed with "the backup is damaged", for about half of the whole seconds.

**Cause.** The cut omits cleanup steps. Only that step's image had the rewritten collection, which the part's image omits as unchanged.

**Fix.** The replay takes every omitted version of a row that has a later selected one. That also covers sweeps and purges.

**Test.** `StalledBatchRestoreTest.restoresLargeCollectionThatExpiryRewritesBeforeStalledPart`.
