# A second recovery on a third survivor undid a missed revocation

**Found by** an independent model tester of access, from the code. A simulation confirmed it; it was not run on real processes.

**How it showed.** Two survivors had missed a `DROP ROLE`. The first was recovered, and committed the drop that another survivor reported. A recovery on the second then had the higher epoch, by its member number, and the role returned.

**Cause.** A committed [missed revocation](outdated-recovery-restores-role.md) leaves the role version, so the first node adopted that recovery, and carried over only uncommitted revocations.

**Fix.** A node that adopts a recovery of another branch carries over, as pending revocations, what its roles have lost since its own recovery.

**Test.** `OutdatedMetadataRecoveryTest.secondRecoveryOnAThirdSurvivorKeepsACommittedMissedDrop` failed before, in one of its two orders.
