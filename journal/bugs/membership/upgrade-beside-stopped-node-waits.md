# An upgrade beside a node that has just stopped waits

**Found by** an independent model tester (disks).

**How it showed.** One node of a 0.4.0 cluster was stopped with SIGTERM, and another was upgraded 15 s later. All ranges waited for the first until `confirm-disks`.

**Cause.** A 0.4.0 leader excludes a voter only 2 minutes after a SIGTERM, and relies on a disk proof meanwhile. 0.5.0 accepts no such proof, because it survived a return to an old disk.

**Fix.** None: this is a cost of removing the proof. Without it, the upgraded node cannot be told from an old copy whose later writes only the stopped node holds.
The upgrade steps say to wait for the exclusion. The wait ends when the stopped node starts.

**Test.** `RestartBesideDeathTest` asserts the wait beside a voter that is not excluded.
