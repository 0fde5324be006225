# A resend after `Unprepared` replaced its session's next write (open)

**Found by** an independent model tester (history), as a lead.

**How it showed.** A stock Java session pipelined two writes to each row, in bursts of 100 pairs, while two nodes were killed and started in turn. The first write remained in 59 of 9,500 rows.
With Node batches whose statement only one node had prepared, it remained in 37 of 100.

**Cause.** The driver prepares the statement again, and resends the request with a new timestamp. The same follows a [challenge](../../design/late-attempts.md).

**Failed attempt (b3574a7b, reverted).** The node that had asked for the resend kept the first timestamp. An equal request of the session took it, if it followed the PREPARE and its own timestamp was at most 2 s higher.
It kept its own issue time, so that a new, equal write would be refused rather than lose. No pair was then reversed, and 41 of 8,200 Java pairs and 38 of 100 Node pairs were `Invalid`.

An independent model tester (write order) found two regressions, on three nodes without a fault:

| Stock Java session | Before | With the attempt | Reverted |
| --- | --- | --- | --- |
| Pipelines 0, 1, 0, 1, 0, 1 with `setQueryTimestamp`, prepared on one node: wrong rows | 0 of 1,351 | **46 of 1,301** | 0 of 156 |
| The same beside `ALTER TYPE` | 0 of 802 | 2 of 795 | 0 of 298 |
| 8 threads await writes to 4 rows, beside `TRUNCATE` or `ALTER TYPE`, or prepared on one node: `Invalid` in a run | 0 | **5 to 18** | 0 |
| Pipelines with the driver's timestamps, prepared on one node | 191 wrong rows | 336 of 2,130 writes `Invalid` | 157 of 444 rows wrong |

A new, equal write that arrived between the PREPARE and the resend took the old timestamp. Its own was never stored, so it lost to a write that was concurrent or arrived later. That also happened with the client jar, and to Node batches with `timestamp`.
And every write of another thread during the PREPARE refused a true resend.

**Wrong guess:** that the refusal covers each mistaken match. No part was kept: the node cannot tell the resend from an equal write, so without the refusal the loss widens.

**Test.** `RetriedWriteOrderTest.resendAfterUnpreparedKeepsItsFirstTimestamp`, which is expected to fail. The [retry after `Unavailable`](../../design/java-driver-retries.md#only-for-sessions-that-pipeline) is open too.
