# A survivor that was removed in its absence sent no revocations

**Found by** an independent model tester of access.

**How it showed.** `recover-metadata` ran on a node that had missed revocations. The survivor that had them started after `node_down_timeout` or its `remove-node`, set its data aside and rejoined. Six of six revoked roles kept their access.

**Cause.** A node that a snapshot lists as removed skipped the check of the recovery, which also [sends the revocations](outdated-recovery-restores-role.md).

**Fix.** It sends them before it installs that snapshot. On four processes, all six roles were then refused.

**Test.** `OutdatedMetadataRecoveryTest.survivorThatWasRemovedInItsAbsenceSendsItsRevocations` failed before.

**Cost.** Such a node learns of its removal up to 3 s later.

**Open,** without an attempt. It sends them once. If no peer stores them in those 3 s, it logs the roles' names and sets its data aside, and the roles keep their access.
`OutdatedMetadataRecoveryTest.removedSurvivorRepeatsRevocationsThatAreLostForFiveSeconds` is expected to fail.

**Since feature version 8,** a recovery [suspends all roles](recovery-suspends-roles.md) instead, which ends this.
