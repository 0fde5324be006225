# A second `recover-metadata` drops a table without a refusal (open)

**Found by** an independent model tester (disks).

**How it showed.** The recovered survivor had missed one schema change, so the newer survivor exited. A table was created and written, and the recovery was repeated on the newer survivor. The others adopted its schema, without that table.
With two new tables, they refused it and kept their data.

**Cause.** Both branches had the same schema version, of different changes. `hasRevocationOnOtherBranch` compares [only the role version](../security/outdated-recovery-restores-role.md) with the point at which they diverged.
The version of the range map probably has the same gap, which was not run.

**Why it is open.** No fix was tried. That comparison could cover all three versions.

**Test.** `OutdatedMetadataRecoveryTest.secondRecoveryDropsNoTableThatFollowedTheFirst` is expected to fail.
