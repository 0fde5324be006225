# Continuous schema changes kept a backup from ending

**Found by** an independent model tester (operator tools), in the code. Saturated nodes with a schema change every second later repeated the last phase.

**Cause.** A cut was repeated if its snapshots differed from the schema version that the driver had read before them.

**Failed fixes.** Failing the job after 40 such cuts only reported the problem. Synchronizing the schema again after the batches had drained shortened the window, and held the batches for longer.

**Fix.** The manifest takes the schema from after the snapshots. Ids of tables and columns are never reused, so that schema fits older rows, as it does in a restore of a time.
Three changes still repeat the cut, before any row is copied, because they state something about stored rows: a restore's publication, a table's upgrade, and the start or end of an archive.

**Test.** `BackupLimitsTest.backupEndsAlthoughTheSchemaChangesDuringEveryCut`.
