# A second `recover-metadata` dropped a table without a refusal

**Found by** an independent model tester (disks).

**How it showed.** The recovered survivor had missed one schema change, so the newer survivor exited. A table was created and written, and the recovery was repeated on the newer survivor. The others adopted its schema, without that table.
With two new tables, they refused it and kept their data.

**Cause.** Both branches had the same schema version, of different changes. [Only the role version](../security/outdated-recovery-restores-role.md) was compared with the point at which they diverged. The range map had the same gap.

**Fix.** Invariant: a node adopts no recovery that lacks a change of its own branch. `RecoveryHistory.hasChangeOnOtherBranch` compares all three versions. The node exits with its data intact, and says how to keep either branch.

**Tests.** `OutdatedMetadataRecoveryTest.secondRecoveryDropsNoTableThatFollowedTheFirst` and `secondRecoveryRevertsNoVotersThatFollowedTheFirst`.

**Cost.** Branches are not merged, so the nodes of one must be emptied.

**A regression of that fix,** found by an independent model tester (layouts). Every placement version counted at first. A first survivor that idled for 60 s cancelled the moves to dead targets, so the runbook's repeated recovery was refused,
and both remedies erased the only copy of 5 to 9 of 32 ranges. A placement now counts only if it has other voters and a higher version than in the other recovery
(`secondRecoveryReplacesAPlacementChangeThatKeptTheVoters`). If both branches have moved one range, the one with the higher version wins, as before the fix.
