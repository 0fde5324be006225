# The documented dual write was `Invalid` on every retry

**Found by.** An independent model tester (clients).

**How it showed.** With 16 threads on 100 rows, 12 of 9,600 writes were refused in all four attempts. Cassandra had them.

**Cause.** The recipe passed the timestamp through the driver, and took it before Cassandra's round trip. Another thread's later write was often acknowledged first, which a node cannot tell from a clock that went back.

**Fix.** The recipe has `USING TIMESTAMP`, which is never refused for its age, and orders cells as Cassandra does. That alone would have been wrong: an append, prepend or assignment with `USING TIMESTAMP` that arrived after its own copy doubled the list, because only driver timestamps were matched. A copy now marks its list elements in their stamp's origin, and such a write skips marked elements with its timestamp and value.

**Rejected, and what remains.** Letting the late driver timestamp lose would silently drop the writes of a client whose clock steps back ([undecidable](../../design/write-order.md#one-writer-with-falling-timestamps)). So `setQueryTimestamp` can still be refused, with a message that names `USING TIMESTAMP`. Matching unmarked elements would merge two appends with one timestamp, which Cassandra keeps. A timestamp more than a day from the cluster time is not matched, as it may be a constant. Concurrent appends to one list can still have another order in each cluster, which `compare` finds.

**Test.** `TransferTimesIT.listWriteWithUsingTimestampThatFollowsItsCopyIsStoredOnce`. `distinctAppendsWithOneUsingTimestampAreAllStored` guards the other direction. `listWriteWithADistantTimestampThatFollowsItsCopyIsStoredOnce` is expected to fail: it sends the target the same requests as that test, and [needs another answer](../../design/indistinguishable-histories.md#other-systems-data).

**Cost.** The application's statements change during the move. A list write with `USING TIMESTAMP` scans the list's stamps once more. Stamps do not grow.
