# A Python resend without a timestamp was applied twice

**Found by** an independent model tester, in an earlier release. It was a known issue, and [two prototypes](../../design/resent-writes.md#without-driver-timestamps) had been discarded for their cost.

**How it showed.** With `use_client_timestamp = False`, a connection broke under 300 inserts with `now()`, and the table had 600 rows.

**Cause.** The driver resends every statement. Without a timestamp the resend equals a repeated statement, so it had no resend hash.

**Fix.** Such a write has a hash without a time, and takes the path of increments: a known hash is challenged, which the default retry policy answers only in a first attempt. The answer echoes the
error's consistency level, so that no equal new write is taken for it. The same run now leaves 300 rows, and 300 timeouts.

**Tests.** `ResendGuardTest.resendWithoutATimestampIsChallenged` and `RequestTrackerTest.pythonWriteWithoutATimestampHasAHashUnlessItEchoesAnOpenChallenge`. They replace an expected failure that sent two writes without hashes, which no range can tell apart.

**Cost.** A range that has evicted such hashes challenges every such write, so it takes two commits, and three with several partitions. The default policy failed none of 11,000. With `FallthroughRetryPolicy` and no timestamps,
299 of 300 identical writes and 2,951 of 5,000 distinct ones timed out. Such an application must turn timestamps on.
