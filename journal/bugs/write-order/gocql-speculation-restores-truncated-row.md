# A speculative execution of gocql restored rows after a `TRUNCATE`

**Found by** an independent model tester (write order).

**How it showed.** A write and a `TRUNCATE` were acknowledged. The write's speculation arrived 1.2 or 2.6 s late as the first request of its connection, and restored the rows in 24 of 24 trials.

**Cause.** A new connection shows no delay, and without a `CLIENT_ID` the writer's other writes do not measure its clock. So `AttemptCheck` saw no late attempt.

**Fix.** A blocking attempt is stopped if its issue time precedes the removal, and it lags 50 ms more than an equal write before the removal. The clock's offset cancels out of that difference.
A batch that is over 2 s late gets a timeout, because the driver would answer a challenge. It needs feature version 7.

With the real driver, 0 of 24 trials then restored a row. None of 108 equal writes directly after a `TRUNCATE` failed, with clocks that were 0 to 3 s slow.

**Cost,** by reading: an awaited batch of a slow clock times out if it repeats a truncated one, is delayed by 50 ms, and is the first on a connection that was open before the removal.

**Still open.** On a new connection: a fast clock, and by reading two executions with equal delays, or an evicted first execution. A [retry policy](gocql-retries-stopped-batch.md) resends a stopped batch.
The stock Java driver has a similar gap: see [late attempts](../../design/late-attempts.md).

**Tests.** `ChallengedWriteTest.blockingSpeculationOnANewConnectionRestoresNoTruncatedRow`; `blockingSpeculationOfAFastClockRestoresNoTruncatedRow` is expected to fail.

## Conditions of the open cases

- **A speculative execution can restore a row after a `TRUNCATE` or drop.** The stock Java driver, if the execution is late by under 2 s and neither its connection nor its range has had a recent timely request of the session. gocql on a connection without a recent timely request, if its clock is fast, its first execution was as late, or 2,048 writes of its range overtake it.
