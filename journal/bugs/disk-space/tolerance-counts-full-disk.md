# `status` counted a replica on a full disk

**Found by** an independent model tester (layouts).

**How it showed.** Beside a full disk, `status` tolerated one more failure. That failure stopped all reads and writes.

**Cause.** The replica still reported that it served, although it dropped new entries.

**Fix.** `FailureTolerance` counts no replica on a full disk.

**Test.** `FailureToleranceTest.replicaOnAFullDiskDoesNotCount`.
