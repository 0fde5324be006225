# A node with a full disk delayed each of its reads

**Found by** an independent model tester (core).

**Symptom.** Through a node that the others had bypassed, a read of one row took 0.47 s, and an index query of 62 pages 86 s.

**Cause.** A coordinator preferred its own replica even if its node counted as slow, which was the only test that included a full disk. That replica appends nothing, so it waited for its read index until the attempt timed out.

**Fix.** `ReplicaSelector` avoids its own node for a full disk, as all other coordinators already did.

**Test.** `FullDiskTest.bypassedNodeSendsItsReadsToOtherReplicas`.

**Cost.** None.
