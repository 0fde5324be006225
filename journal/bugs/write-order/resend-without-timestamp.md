# A Python resend without a timestamp is applied twice

**Found by** an independent model tester, in an earlier release. It was a known issue, and [two prototypes](../../design/resent-writes.md#without-driver-timestamps) had been discarded for their cost.

**How it showed.** With `use_client_timestamp = False`, a connection broke under 300 inserts with `now()`, and the table had 600 rows.

**Cause.** The driver resends every statement. Without a timestamp the resend equals a repeated statement, so it has no resend hash.

**Failed attempt** (39e8e6b5). Such a write got a hash without a time, and a known hash was challenged, which the default retry policy answers only in a first attempt. The answer echoed the
error's consistency level, so that no equal new write was taken for it. The same run left 300 rows. But a range that had evicted such hashes challenged every such write, and with `FallthroughRetryPolicy`
2,951 of 5,000 distinct writes timed out.

Another independent model tester then lost writes without any fault: the answer to a challenge follows its connection's later writes. The pipelined values 1, 2, 1, 3 left 1 in 50 of 50 rows. That is worse
than a duplicate after a broken connection, so the change was undone.

**Failed attempt with positions.** Each connection became a monotonic writer with timestamps from the node's clock, and the answer took the challenged request's timestamp. On three local nodes, one run each:

| Without a fault, except in the first row | Without it | With it |
| --- | --- | --- |
| The connection breaks under 300 inserts: rows | 600 | 300, all timed out |
| Pipelined values 1, 2, 1, 3, and the same as appends: wrong rows of 30 | 0 | 0 |
| Four pipelined conditional writes, the third equal to the first: wrong rows of 30 | 0 | **30** |
| `FallthroughRetryPolicy`: failures of 300 identical inserts | 0 | **299** |
| The same with 5,000 distinct ones | 0 | **2,993** |

A condition is tested where it arrives, so no timestamp restores its position. Exempting conditional writes, and ignoring evicted hashes, would clear the third and last rows at the price of their duplicates.

The fourth row cannot be cleared. A resend under the default policy and a repeated statement under a policy that never retries have equal bytes, and a connection can break at the client's end alone. Both drivers repeat the request after
`Unprepared`, and every other error fails the second application. So a node either applies the resend, or fails ordinary work without a fault.

**Test.** `ResentWriteTest.doesNotApplyAResendWithoutADriverTimestamp` is expected to fail.
