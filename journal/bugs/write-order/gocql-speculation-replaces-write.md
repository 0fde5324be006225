# A speculative execution of gocql replaced another client's later write

**Found by** an independent model tester (clients).

**How it showed.** A wrote 1 with speculative executions, and was acknowledged. B then wrote 2. A's delayed attempt arrived, and the row ended as 1: in 8 of 18 trials with packet loss, and 9 times in 50 s on a busy machine without a fault.

**Cause.** gocql takes a new timestamp for each attempt, and has no client id. The only check for such an attempt needed a known delay of over 50 ms, and skipped logged batches.

**Fix.** Every call of gocql blocks, so a resend passes no later write, and its attempts are marked as `BLOCKING`. `SpeculationCheck` challenges one if the range has an equal write of that writer, followed by a foreign write
that may have been applied since the attempt was sent. gocql does not answer for a call that has returned. The same trials replaced none.

**Wrong guess:** that this holds for batches. `executeBatch` uses the batch's context and not the attempt's, so it answered the challenge, and 6 of 12 logged batches still replaced the write. A batch now gets `WriteTimeout` instead.
The existing hash of a write's values collides for integers that are 225 apart, which timed out 9 of 8,854 requests of a client without speculation. These attempts now have a stronger one.

**A bug of the narrower rule for batches,** found by another tester: if both executions were delayed by over 100 ms, and the client had no timely write in that range, 44 of 48 replaced the later write.
Neither estimate of the issue time shows such a delay. The client's timestamp now counts for an attempt that its connection shows as delayed.

**Still open.** A logged batch is checked only when it is prepared, so it can still replace a foreign batch that is prepared later and ranked before it. That is the likely cause of 1 replaced write in 38,900 requests on a busy machine.
Before the check included unfinished writes, three such runs had 8 in 48,800. None replaced anything by a single write or an unlogged batch. The answer to a challenge can itself be late. A range that has also evicted the foreign write sees no conflict.

**gocql's retries** are not recognized, and not all can be. A retry calls the same function as the application's next `Exec`, with a new timestamp, and is awaited. So it has that call's bytes and answers every error as it does. Only refusing every repeated
statement would stop a second append. gocql retries nothing by default.

A second model checked that by reasoning. It holds for a retry after the client's own timeout, while the answer is in transit: the nodes then see two awaited calls, and a refusal would fail sequential programs without a fault.
It is **only a cost** if a node has answered the first attempt with `WriteTimeout`, or could not deliver its answer. Refusing an equal write from that address for a short time is left to try.

## Regressions of that fix

**Found by** an independent model tester (write order).

**Awaited batches timed out.** Up to 72% of the batches of a client without speculation did, if it repeated its values while another client wrote those cells. With a clock that was 50 ms slow, 29 of 30 did without any overlap.
The check needed no delay, and took an equal write of any age for another attempt. That is harmless only where the driver answers the challenge. The first measurement missed it, because its values never repeated.

A batch is now `BLOCKING_BATCH`. It is challenged only if it is 50 ms late, and was sent before the equal write was applied, or that is still queued. Its issue time is bounded from above by its connection's
least latency and by its writer's other writes in the range, so a slow clock is no delay. The options, on four busy cores:

| Equal write that counts | Awaited batches that timed out | The same, with node pauses of 150 ms | Replaced by a speculation under packet loss |
| --- | --- | --- | --- |
| Any, without a delay (the tester's run) | 403 of 1,071 | Not run | 0 of 18 |
| Applied up to 50 ms before the batch was sent | 0 of 2,256 | 4 of 2,336 | 0 of 18 |
| Proposed after it was sent | 0 of 2,290 | 0 of 2,268 | 0 of 18 |
| **Applied after it was sent, or queued** | 0 of 3,812 | 0 of 7,054 | 0 of 18 |

With speculations after 40 ms on 40 hot rows and saturated cores, the second and third rule each let 3 logged batches replace a write, in about 12,500 requests. So the margin of 50 ms showed no gain.

**What remains.** A speculative batch passes if it is under 50 ms late, or was sent between the other attempt's apply and its answer: the range sees the same for an awaited repetition.
A late batch still times out beside an equal one of another goroutine, which looks like its other attempt. So does a batch in flight during a `TRUNCATE` (7 of 8,182): with a challenge, a speculation whose call has returned would restore its rows.

**One answer confirmed every equal request for 10 s,** so a speculation after contention replaced a write in 7 of 16 trials. The challenge of a blocking driver now confirms one request, and 0 of 8 were replaced.
Concurrent equal requests may need a further challenge. The Java driver's challenges still confirm all equal requests.

**The client's raw timestamp was the wrong evidence,** as a further tester (clients) showed. After a step of its clock, 35 to 39 of 40 awaited batches timed out, as did all 20 delayed ones of a slow clock. A speculation still replaced the write
from a fast clock (24 of 24) and on a new connection (40 of 40). A batch now also counts as late if it lags 50 ms more than an equal write, which no offset or earlier step changes, and was sent before that one was applied.
Its connection's least latency gives that time (`Attempt.steadyIssueMicros`), and the raw timestamp counts only before the connection's first answer. None of 240 awaited batches then timed out, and 88 of 112 speculations were stopped.
The other 24 were first on their connections, and from a fast clock or over 2 s late.

**That rule let two executions with nearly equal delays pass,** as its author suspected. With delays of 200 to 600 ms that differed by 20 to 40 ms, 24 of 24 speculations replaced the later write. A batch that its connection shows as delayed now counts
as late by `steadyIssueMicros` alone, and 0 of 21 did. A backward step gives the range the same timestamps and arrivals as that shared delay, so the timeout was chosen over the loss: 36 and 39 of 40 awaited batches time out again after a step.
By reading, that lasts until the connection's windows have rolled over. A slow clock with a delay still has none in 40.
On new connections, equal delays pass for a slow clock, and 23 of 23 replaced the write. By reading, so does a delay that has lasted for both windows.

**The first batch on a connection timed out if its clock was slow,** because its raw timestamp seemed to precede the equal write. No request is sent before its connection is open, so that time now bounds it.
With a new session for each batch, a clock that was 500 ms slow and delays of 80 ms, 19 of 501 batches timed out before, and 0 of 642 after. A connection that was open before the equal write gains nothing.

**A first batch that was over 2 s late passed for a slow clock's,** so the coordinator challenged it, and the driver resent it. The range now answers such a batch with a timeout. 8 of 8 speculations replaced the write before, and 0 of 8 after.

**A fast clock on a new connection remains** (16 of 16 replaced). Two histories have the same timestamps and arrivals. In one, the clock leads by 300 ms, and executions that are 50 ms apart are delayed by 200 and 900 ms.
In the other, it leads by 100 ms, and of two awaited calls 50 ms apart only the second is delayed, by 700 ms. The other client's write precedes that call, so a refusal would be outside the race.

**Rejected by reasoning, for the step:** measuring the clock by a challenge. The difference between the timestamps of a batch and its resend bounds the delay whatever the offset is.
But the resend cannot be told from another goroutine's equal batch, and one that misses its challenge is a timely write that replaces the later one.

**That timeout also meets awaited batches,** as an independent model tester (write order) showed: 3 of 30 from a clock that was 1.9 or 3 s slow, if every second one was delayed by 80 or 150 ms. None did before.
It stays, because the challenge lost writes. `delayedBatchOfASlowClockIsRepeatedOnANewConnection` is expected to fail.

**A false message,** from the same tester: 736 of 938 refusals of equal writes beside conditions blamed an earlier attempt "with the same timestamp", although gocql sent one. A blocking driver now gets the cause with the same error code, and 0 of 269 had that text.
The first guess, `mayBeDuplicate`, left 177 of 238: they were challenges that `WriteStages` replaces behind a later write. `ChallengedWriteTest.refusalOfAnOvertakenBlockingWriteNamesItsCause` shows it.

A [retry policy](gocql-retries-stopped-batch.md) and a [truncation](gocql-speculation-restores-truncated-row.md) have their own entries.

**Tests.** `SpeculativeBatchTest`, whose `awaitedBatchIsRepeatedAfterAStep` and `equalWritesOfTwoGoroutinesAreNotChallenged` are expected to fail; `RequestTrackerTest.firstBatchOfGocqlIsIssuedAtItsTimestampButNotBeforeItsConnection`; the tests of `ChallengedWriteTest` for blocking drivers and batches, with two expected failures; `RequestTrackerTest.batchOfGocqlIsChallengedOnlyIfItsClockIsSlow` and `challengeOfGocqlConfirmsOnlyOneRequest`.

**Cost.** For gocql and drivers that send no name, after `upgrade --finalize`: a single write that repeats its own recent values while another client changes those cells takes two more round trips. Two clients of 64 goroutines on one row reached 3,300 to 4,200 writes/s, against 17,100 with 0.4.0. A batch times out if it meets any challenge with a correct clock.

## Conditions of the open cases

- **A speculative execution replaces a later write.** gocql: a batch that is late by under 50 ms or was sent while the answer to its first execution was in transit, a batch on a connection without a recent timely request, if its clock is fast or its first execution was as late, a logged batch on a busy machine, an execution that 2,048 writes of its range overtake, or one whose resend is late too.
- **A batch gets `WriteTimeout` as a possible speculative execution.** gocql and drivers that send no name: a batch that is over 50 ms late while another client writes its cells, if an equal batch from its address was unfinished or 2,048 writes of its range overtake it, or if its clock is slow and it is the first on a connection that was open before an equal batch, even if that one has been answered. Without a delay, a repeated batch after a backward step of its clock, for about 20 s.
