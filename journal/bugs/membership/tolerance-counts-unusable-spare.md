# `status` counted a spare node that had no room for a copy

**Found by** an independent model tester (layouts).

**How it showed.** Six nodes with witnesses tolerated two failures, but the only spare was below its placement margin. After two replicas had died, no copy started, and their ranges refused writes.

**Cause.** `FailureTolerance` required only a disk that is not full, and the planner its placement margin.

**Fix.** A spare needs that margin. The size of the replica itself is still not counted.

**Test.** `FailureToleranceTest.spareNodeWithoutRoomForACopyDoesNotCount` failed before.
