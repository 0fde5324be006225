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

**Second fix.** The recovered nodes still kept the role, also after the operator had emptied the survivor that was ahead. Invariant: a revocation that a survivor has stored holds on the recovered nodes once they have met.

- Each recovery stores the roles of its point. A survivor that refuses it first sends its peers what it has revoked since that point (`MissedRevocation`), and waits up to 3 s until they have stored that.
- Those apply only to a role of the same id, and keep the roles, grants and passwords that were added since the recovery.
- A recovered group that has restarted commits nothing until `confirm-disks`. So a peer keeps them in its metadata file, outside the replicated state, and enforces them until they are committed.
- That command leaves the role version, so a second recovery on the other survivor still replaces the first.
- A node takes no roles from a lease of a later epoch. The survivor that was ahead had otherwise taken the dropped role back until it exited.

On three processes, the recovered node refused a dropped role and a replaced password after the other survivor's start. Before, it accepted both.

**Limits.** Until it hears of another survivor, the recovered node's input equals that of a history without the drop, so no fix covers that time. Revocations before `upgrade --finalize` are neither counted nor sent.
Both have expected failures in `RevocationTest`. These follow from the code:

- Each start of the refusing survivor repeats its revocations, also of a grant that was given again since.
- Of two missed passwords of one role on two survivors, the first to arrive stays.
- A revocation can miss the grant on a [view that was renamed since the recovery](missed-revocation-on-renamed-view.md), if the reporting survivor knows that view by another name than the recovery did, or has dropped it.

**Failed attempt.** A survivor that was ahead only in its roles adopted the recovery, and submitted a drop of each role that differed from its own. Both tests then passed. But a survivor that returned
later also dropped a role that had been created since the recovery. And it adopts before the drop commits, so a crash in between would lose the only record of the revocation. Four test cases of the exit and the second recovery failed too.
A sound merge needs the roles of the recovery point as its base, and a durable record at all times.

**Follow-up.** An independent model tester (disks) dropped another role between the two recoveries. Both survivors then had equal counts of different changes, so the second recovery undid that drop without a refusal.
A node that has revoked access since a recovery now refuses one from another branch (`secondRecoveryUndoesNoDropThatFollowedTheFirst`). If each survivor has a revocation that the other lacks, one must be emptied.

**Tests.** `OutdatedMetadataRecoveryTest.survivorThatHasStoredTheDropOfARoleDoesNotAdoptThatRoleAgain` and `secondRecoveryOnTheSurvivorThatHasARevocationReplacesTheFirst`. For the second fix, `recoveredNodeDropsARoleWhoseDropAnotherSurvivorHasStored`, `recoveryBesideARunningSurvivorRestoresNoDroppedRole` and `survivorTakesNoDroppedRoleFromTheLeaseOfARecoveredNode` failed before. `MissedRevocationTest` has the rules of the merge.

**Cost.** One more number in the metadata, and a copy of the roles for each recovery, in format version 3 of the file. A survivor with missed revocations exits up to 3 s later.

**Since feature version 8,** a recovery [suspends all roles](recovery-suspends-roles.md) instead, which ends this.
