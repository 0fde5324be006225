# A Python resend without a timestamp is applied twice

**Found by** an independent model tester, in an earlier release. It was a known issue, and [two prototypes](../../design/resent-writes.md#without-driver-timestamps) had been discarded for their cost.

**How it showed.** With `use_client_timestamp = False`, a connection broke under 300 inserts with `now()`, and the table had 600 rows.

**Cause.** The driver resends every statement. Without a timestamp the resend equals a repeated statement, so it has no resend hash.

**Failed attempt** (39e8e6b5). Such a write got a hash without a time, and a known hash was challenged, which the default retry policy answers only in a first attempt. The answer echoed the
error's consistency level, so that no equal new write was taken for it. The same run left 300 rows. But a range that had evicted such hashes challenged every such write, and with `FallthroughRetryPolicy`
2,951 of 5,000 distinct writes timed out.

Another independent model tester then lost writes without any fault: the answer to a challenge follows its connection's later writes. The pipelined values 1, 2, 1, 3 left 1 in 50 of 50 rows. That is worse
than a duplicate after a broken connection, so the change was undone.

**Untried.** Giving the answer the position of the challenged request, as a timestamp from its connection.

**Test.** `ResentWriteTest.doesNotApplyAResendWithoutADriverTimestamp` is expected to fail.
