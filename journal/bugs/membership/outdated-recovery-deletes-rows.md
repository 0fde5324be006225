# A survivor deleted its rows before it found a recovery outdated

**Found by** an independent model tester (operator).

**Symptom.** The metadata was recovered on a survivor that had missed a `CREATE TABLE`. A survivor with that table exited with 2, as documented, but with a slow disk it had deleted 151 of about 200 rows by then.

**Cause.** It voted and replicated while it read its log to check the recovery. So an outdated replica caught up, became the leader and proposed the recovered schema, which lacks the table.

**Fix.** Invariant: range groups exchange messages only between nodes of one metadata epoch, and none while a node checks a new one (`RecoveryFence`). A Raft batch states its sender's epoch unless that is 0, in a form that 0.4.0 ignores.
Until feature version 7 is active, a batch without an epoch is accepted, since 0.4.0 states none.

| Rejected | Why |
| --- | --- |
| Apply no schema of a later epoch | The entry stays in the log, and is applied after the second recovery |
| Refuse to append it | It stays in the outdated leader's log, which can commit it later |

**Test.** `OutdatedMetadataRecoveryTest.survivorThatLearnsOfAnOutdatedRecoveryLateKeepsItsRows`. It passed without the fix until it had further members: a leader proposes nothing while no majority confirms its clock.

**Cost.** After `recover-metadata`, a survivor serves its ranges only once it has read its log. In a cluster that was ever recovered, each Raft batch has about 10 bytes more.
