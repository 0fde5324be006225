# `recover-metadata` on an outdated survivor brought a dropped role back

**Found by** an independent model tester (operator tools).

**How it showed.** Node 1 was down during `DROP ROLE`, and three of five nodes then lost their disks. After the recovery on node 1, node 2 adopted the older roles, and the dropped role logged in there.

**Cause.** `RecoveryPoint` had the versions of the schema and the range map, but none of the roles, so node 2 did not refuse the older state. Revoked grants and changed passwords returned likewise.

**Fix.** From feature version 7, the metadata counts the entries that drop or alter a role, or remove a grant. The count is part of the recovery point and of the epoch. So
[a survivor that is ahead exits](../membership/outdated-metadata-recovery.md), and a second recovery on it replaces the first. Grants that the recovery itself adapts to a
newer schema do not count, since they would hide a missed revocation.

**Rejected.** The metadata version needs no new field. But it rises with each report of a job, so nearly every other survivor would refuse, and the 31-bit epoch would overflow.
The first version also counted new roles and grants, whose loss gives nobody access. A node that had created a role after the first recovery then refused the second, and had to be emptied
(`RevocationTest.dropHoldsAfterASecondMetadataRecoveryReplacedTheFirst`).

**Limit.** The recovered node accepts the old roles until the operator repeats the recovery. The command prints the role version, so comparing the survivors first avoids that.
Until it hears of another survivor, its input equals that of a history without the drop, so no fix covers that time. Afterwards, one could. Stopping the recovered nodes would let any
long-absent node stop a serving cluster. `recoveredNodeDropsARoleWhoseDropAnotherSurvivorHasStored` and `recoveryBesideARunningSurvivorRestoresNoDroppedRole` are expected to fail.

**Failed attempt.** A survivor that was ahead only in its roles adopted the recovery, and submitted a drop of each role that differed from its own. Both tests then passed. But a survivor that returned
later also dropped a role that had been created since the recovery. And it adopts before the drop commits, so a crash in between would lose the only record of the revocation. Four test cases of the exit and the second recovery failed too.
A sound merge needs the roles of the recovery point as its base, and must commit before the survivor adopts. That was not built.

**Follow-up.** An independent model tester (disks) dropped another role between the two recoveries. Both survivors then had equal counts of different changes, so the second recovery undid that drop without a refusal.
A node that has revoked access since a recovery now refuses one from another branch (`secondRecoveryUndoesNoDropThatFollowedTheFirst`). If each survivor has a revocation that the other lacks, one must be emptied.

**Tests.** `OutdatedMetadataRecoveryTest.survivorThatHasStoredTheDropOfARoleDoesNotAdoptThatRoleAgain` and `secondRecoveryOnTheSurvivorThatHasARevocationReplacesTheFirst`.

**Cost.** One more number in the metadata. A recovered metadata file has format version 3 once a role has changed. Changes before `upgrade --finalize` are not counted.
