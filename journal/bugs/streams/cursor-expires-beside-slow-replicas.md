# A cursor expires while the replicas that have its changes are slow (open)

**Found by** reading the code, and then reproduced in a simulated cluster.

**How it showed.** One replica had trimmed its stream, and the requests to the other two were dropped. The read failed with "The cursor has expired", which ends a consumer. The same cursor returned all changes once they answered.

**Cause,** from the code. Each replica trims its own log, so its expiry only asks for another attempt. But `ShardCoordinator.handleRetry` counts attempts, not the replicas that have answered, and `Call.createFailure` returns the last refusal at the deadline.

**Why it is open.** No fix was tried. The expiry should be final only once each reachable replica has reported it, and otherwise be `Unavailable`.

**Test.** `StreamRetentionTest.cursorDoesNotExpireWhileTheReplicasThatHaveItsChangesAreSlow` is expected to fail.
