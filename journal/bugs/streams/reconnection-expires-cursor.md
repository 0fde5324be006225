# A cursor expired as its coordinator reconnected

**Found by** an independent model tester of streams.

**How it showed.** Only node 3 had the changes. Node 1 was isolated for 22 s, and reconnected to node 2 half a second before node 3. Reads in between got "The cursor has expired", which ends a consumer.

**Cause.** The [delay of 20 s](cursor-expires-beside-slow-replicas.md) started when the replica became unreachable, and so included the coordinator's own isolation.

**Fix.** Invariant: a replica's absence counts only while the coordinator reaches a majority. The expiry also needs 20 s of `Connectivity.getMajorityDurationNanos`. The tester's script then showed only `Unavailable`, one closed connection and rows.

**Test.** `StreamRetentionTest.isolationOfTheCoordinatorDoesNotCountTowardTheExpiryDelay` failed before.

**Cost.** Beside a dead replica, a real expiry is `Unavailable` for 20 s after each loss of the majority.
