# `confirm-disks` covered a later restore

**Found by** an independent model tester (leads).

**Symptom.** An operator ended a wait for node 3 with `confirm-disks`, and node 2 was cut off soon after. Nodes 1 and 3 then acknowledged 100 writes. When node 3 had died
and node 1 was restored from an earlier backup, nodes 1 and 2 answered without those writes.

**Cause.** Node 2 kept its excuse for node 3 until it reached that node or saw its exclusion. Nothing tied the excuse to the disks that the operator had vouched for.

**Fix.** A group drops its excuses when a member's Raft header shows another incarnation, before it handles that batch's messages (`QuorumWait.handlePeerStart`).
A disk can only be replaced between two starts. An expiry was rejected, because no duration is both long enough for an election and too short for a restore.

**Test.** `OldDiskTest.confirmationDoesNotCoverALaterRestoreOfAConfirmedNode`. Its first version passed without the fix, because the simulated isolation did not cover a node that started later.

**Cost.** If a replica restarts between the command and the exclusion that follows it, the operator must run the command again.
