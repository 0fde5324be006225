# A second recovery in the same history undoes a missed revocation

**Found by** an independent model tester of recoveries. Open; no fix was attempted.

**How it showed.** Node 1 missed a `DROP ROLE` and was recovered. Nodes 3 and 4 joined it, and node 3 stopped. Node 2 reported the drop, and nodes 1 and 4 refused the role.
After `recover-metadata` on node 3, all three accepted it, in 2 of 2 runs. With an ordinary `DROP ROLE` in place of the report, node 3 refused it.

**Cause** (from the code). A committed [missed revocation](outdated-recovery-restores-role.md) leaves the role version, and the [fix for a third survivor](third-survivor-undoes-missed-revocation.md) allows for that only on another branch.
Node 3's recovery descends from node 1's epoch with an equal role version, so `RecoveryHistory.listMissedRevocations` finds nothing.

**Test.** `OutdatedMetadataRecoveryTest.secondRecoveryOnALaterMemberKeepsACommittedMissedDrop` is expected to fail.

**Since feature version 8,** a recovery [suspends all roles](recovery-suspends-roles.md) instead, which ends this.
