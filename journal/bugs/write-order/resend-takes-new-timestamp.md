# A resend after `Unprepared` replaced its session's next write

**Found by** an independent model tester (history), as a lead.

**How it showed.** A stock Java session pipelined two writes to each row, in bursts of 100 pairs, while two nodes were killed and started in turn. The first write remained in 59 of 9,500 rows.
With Node batches whose statement only one node had prepared, it remained in 37 of 100.

**Cause.** The driver prepares the statement again, and resends the request with a new timestamp. The same follows a [challenge](../../design/late-attempts.md).

**Fix.** That resend comes to the node that asked for it, which keeps the first timestamp (`ResendTimestamps`). An equal request of the session takes it, if it follows the PREPARE and its own timestamp is at most 2 s higher.
No log entry has a new meaning, so it needs no feature version.

The request may instead be a new, equal write, if the resend was abandoned or is still on its way. So it keeps its own issue time, and is refused rather than lose to a write that may have been acknowledged before.

**Tests.** `RetriedWriteOrderTest.resendAfterUnpreparedKeepsItsFirstTimestamp`, and five tests of resends in `RequestTrackerTest`.

**Cost.** An overtaken resend is `Invalid`: 41 of 8,200 Java pairs and 38 of 100 Node pairs, with none reversed. Beside two crashes, none of 99,000 awaited writes was `Invalid`, of which 63,000 were by 8 threads on 4 rows.
A new write that is taken for the resend stores a timestamp that is up to 2 s lower.

**Still open.** The [retry after `Unavailable`](../../design/java-driver-retries.md#only-for-sessions-that-pipeline). By reading, a conditional resend is still tested and applied after the next write.
In a run with steady instead of bursty pairs, 1 of 53,339 was reversed, against 2 of 50,946 before. Its cause was not recorded; the driver also retries a failed socket write.
