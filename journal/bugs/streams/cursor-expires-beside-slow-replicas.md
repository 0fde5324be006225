# A cursor expired while the replicas that had its changes were slow

**Found by** reading the code, and then reproduced in a simulated cluster.

**How it showed.** One replica had trimmed its stream, and the requests to the other two were dropped. The read failed with "The cursor has expired", which ends a consumer. The same cursor returned all changes once they answered.

**Cause.** Each replica trims its own log, so its expiry only asks for another attempt. But `ShardCoordinator.handleRetry` counted attempts, not the replicas that had answered, and `Call.createFailure` returned the last refusal at the deadline.

**Fix.** A call records which replicas have reported the expiry. It is final once each reachable replica has, and is otherwise `Unavailable`, which consumers retry.

**Rejected.** Waiting for unreachable replicas too: beside a dead node, a consumer would never learn of a real expiry. So a cursor still expires if only a stopped node has its changes.

**Tests.** `StreamRetentionTest.cursorDoesNotExpireWhileTheReplicasThatHaveItsChangesAreSlow` failed before. `cursorExpiresBesideADeadReplica` guards the rejected option.

**Short pauses.** An independent model tester (clients) paused the only replica with the changes for 2 s, and `changes --follow` stopped, because a node is unreachable after one second of silence.
The expiry now waits until each replica without an answer has been unreachable for 20 s, and then says that the cursor may work again. A real expiry is reported that much later after a node's death or the coordinator's start.
`cursorDoesNotExpireWhileTheReplicasThatHaveItsChangesArePaused` failed before.

That delay first [included the coordinator's own isolation](reconnection-expires-cursor.md).
