# A recovery lost a `REVOKE` on a renamed view

**Found by** an independent model tester of access.

**How it showed.** The recovered node's ranges had the rename of a view, and its metadata did not. Another survivor reported a later `REVOKE` on the new name, but the role still read the view.

**Cause.** The recovery stored the roles from before it moved their grants to the new name, and a [missed revocation](outdated-recovery-restores-role.md) compares names.

**Fix.** It stores the roles after that step. The reporting survivor translates the names of its views, by id, to those of the recovered schema. Without that, a survivor that lacks the rename would revoke the moved grant.
On three processes, the role was then refused.

**Test.** `RecoveryHistoryTest.revocationOnTheNewNameIsApplied` failed before. `survivorWithoutTheRenameDoesNotRevokeTheGrantOnTheView` guards the translation.

**Open,** without an attempt. The stored roles name a view as the recovery did, without its id. So a revocation misses a view that was renamed after the recovery, if the reporting survivor knows it by a third name or has dropped it.
`RecoveryHistoryTest.revocationIsAppliedToAViewThatWasRenamedSinceTheRecovery` is expected to fail.

**Since feature version 8,** a recovery [suspends all roles](recovery-suspends-roles.md) instead, which ends this.
