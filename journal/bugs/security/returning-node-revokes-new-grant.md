# A returning node revokes a grant that followed the second recovery

**Found by** an independent model tester of recoveries. Open; no fix was attempted.

**How it showed.** Node 1 missed a `REVOKE` and was recovered. Node 2 reported it and exited, and was recovered in turn. The permission was granted again. When node 1 started, the grant disappeared without a log line, in 2 of 2 runs.

**Cause** (from the code). A regression of the [fix for a third survivor](third-survivor-undoes-missed-revocation.md). Node 1 carries over the revocation that it had committed for node 2, although node 2's recovery already has it.
That fix stays, because a dropped role that returns is worse than a denial of access.

**Test.** `OutdatedMetadataRecoveryTest.returningSurvivorKeepsAGrantThatFollowsTheSecondRecovery` is expected to fail.

**Untried:** omitting the revocations that the roles of the other recovery's point already have.

**Since feature version 8,** a recovery [suspends all roles](recovery-suspends-roles.md) instead, which ends this.
