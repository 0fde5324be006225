# Asking the driver whether a late attempt is awaited

## Problem

A late attempt of a write has the bytes of a new write from a slow clock. Release 0.3.0 told them apart by estimating the delay, with windows of
100 ms, 500 ms, 2 s, 10 s, 1 minute, 100 s and 15 minutes. Each window had a wrong answer on one side and a false refusal on the other: three and five known issues.
A review found three more, which Cassandra applications meet without any fault.

| Program, on three local nodes | 0.3.0 | Now |
| --- | --- | --- |
| First attempts of inserts with `now()` arrive under 2 s late, after their retries and a `TRUNCATE` | 10 of 10 rows return | 0 |
| Batches and `IN` statements with a timestamp that is an hour old meet a newer value | 4 of 4 replace it | 0; all `Invalid` |
| A busy client deletes at another client's event time plus 1 | `Invalid` | Applied |
| 16 threads of a Java session update hot rows | 9 of 115,720 `Invalid` | 0 of 120,864; 1 of 119,639 beside a build on the same cores |
| A Java write is held for under 50 ms after it took its timestamp | 50 of 50 `Invalid` | 0 |
| 16 threads of a Python session update 8 rows | 2 of 15,360 `Invalid` | 0 |
| A Python client that is 30 s slow shares an address with a busy one | 200 of 200 writes time out | 0 |
| The same client changes tables that the other has just created | 10 of 10 time out | 0 |
| Python's unlogged batches during 20 truncations | 11 of 1,044 time out | 11 of 686 |

These are single runs on a busy machine. In the last row, the statement restarted for the new table, and its range knew the resend hash from the old one.
A partly applied statement is now a timeout with any driver (`ResendGuardTest.onlyAttemptOfAnUnloggedBatchSucceedsAcrossATruncation`, expected to fail).

## The signal

The earlier arguments assumed one delivery. But a driver resends only a request that its application still awaits. So a range can refuse an attempt with a
*challenge*, and apply the resend. In an exhaustive model of 205 programs with one late attempt, applying it made all wrong, refusing failed 141, and the challenge did neither.

| Error as the challenge | Java 4.19, Node 4.10 | Python 3.25 | Verdict |
| --- | --- | --- | --- |
| `Unavailable` | Once, on the next node | The same | Fails on one node, and the resend needs replicated state to be recognized. It also claims that nothing was applied |
| `Unprepared` | Always, after a PREPARE on that connection | The same, also for a resend | Chosen for prepared statements: the PREPARE proves the answer |
| `ReadTimeout` with enough answers and no data | Once, on the same node, whether idempotent or not | The same | Chosen for text statements of Java and Node |
| `WriteTimeout` of type `BATCH_LOG` | Only if idempotent | Once, on the same node | Chosen for Python and unknown drivers |

The resend reaches the same node, so the challenge lives in that node's memory (`Challenges`), and the ranges keep none.
A challenge to Python belongs to its connection, because all sessions of a host are one writer. While they shared it, 554 of 800 equal increments from eight sessions with equal timestamps timed out; now none does.

Python's single retry is a second signal. A resend after a broken connection has used it, so only a first attempt answers. That separates
a slower clock at one address, or an equal statement in the same microsecond, from a resend. Python's speculative executions do answer after their request has finished. So a write
whose hash its own host has stored, or whose connection shows a delay, still times out.

## When a range asks

| Doubt | Evidence |
| --- | --- |
| The attempt may precede a truncation or drop | `AttemptMarks`: its time is not above its writer's latest one before that change, or is 2 s before the change |
| It was in flight during that change, and the marks cannot know its other attempts | Its key is generated, it has `USING TIMESTAMP`, or the range may have had an equal write of its writer. The last also needs a delay on its connection, so that a slow clock may repeat its writes after a `TRUNCATE` |
| A slower clock may have replaced another attempt of it | It meets another client's lower timestamp, and its writer's later writes are evicted. A stored timestamp that was old when it was written has replaced no higher one, so event times usually need no challenge |
| It has waited in the cluster for 2 s | It meets another client's higher timestamp. That was `Invalid`, with a message that blamed the client's clock |
| It is old, and no stamp would stop it | It would restart the TTL of a value with its own timestamp, or has conditions and is a minute late. The first version missed both, which the deleted limit of one minute had covered |
| An ordered session may have given up on it | A later write of its writer is in its partition |
| It may be Python's resend | Only the bounds of evicted hashes match, or the hash of another host |
| A schema statement may have been repeated | The rule of `StatementHistory`, unchanged. The challenge's time replaces that of the connection, so no stored format changed |

Timestamps that are over a day from the cluster time are taken as deliberate. Otherwise a test that writes at timestamp 1000 would be challenged for good after one `TRUNCATE`.

Rejected without a trial:

- **Challenging every timestamp before the truncation.** It would close the first open case below. But the Java driver resends with new timestamps, so pipelined writes in flight would be reordered without any fault.
  For that reason an overtaken write of such a driver gets a plain timeout.
- **Acknowledging a write from before the truncation without effect.** A client that repeats a fixed timestamp after a `TRUNCATE` would lose its write.
- **Taking a reused stream id as proof that a request is current.** It is exact for drivers, but a client or proxy that replays a backlog one request at a time reuses its id too.

## Several partitions

A refusal in one partition leaves the others applied, so 0.3.0 never refused such a statement for its age. Letting it lose would silently drop a slow clock's
writes. Now a statement whose timestamp is old, or whose table changed in the last seconds, is first run in all its partitions without effect (`WriteKind.CHECK`). That doubles its commits.
A refusal that only the second round meets is a `WriteTimeout`. A logged batch is judged by its age on arrival, because it may wait for others.

## Overlapping writes

A timestamp below one that its connection had answered counted as a step of the clock. The default generators of Java, Node and Python never step back, so for them it is a preempted thread.
Trusting the driver's name for the full 2 s would silently lose the writes of a custom generator after a step. So a delay of up to 100 ms is accepted, which is less than ntpd's smallest step. A
longer one waits up to 200 ms for a timely request on the connection, which no stepped clock sends.

**Wrong guess:** that this was the only cause. It fixed the 50 held writes, but 16 of 118,192 under load were still refused, with timestamps 40 µs to 5 ms below the stored one.
The likely cause is that on a busy machine, a connection's least latency exceeds a whole write on another, and the allowance for it had shrunk to 0.5 ms. A session with a `CLIENT_ID` and such a driver now keeps 100 ms, and none was refused. Python
cannot have that: a second clock behind its address [would lose writes](../bugs/write-order/shared-address.md).

On cold, overloaded nodes, 4 of 95,633 writes were still refused, all in the first session. No delay exceeded a limit, so the least latency of a connection was itself above 100 ms. A
connection that pipelines now counts the apparent lag of its clock as possible latency, within the same 2 s. Its very first request, and a longer delay, can still be refused.

## Declared timestamps

The [client jar](client-jar.md) sends its generator's id, the timestamp, and the time since the submission. The node then estimates nothing: a lower timestamp is an earlier write.
A fixed timestamp alone had turned reversed pairs into refusals, because a retry looked old. So the age rule uses the time of the attempt, as it does for the stock driver.
The generator's id is the writer, because two processes can be given one `CLIENT_ID`.

## Still open

- A speculative execution with a new timestamp, from the last 2 s before a truncation, is not challenged if neither its connection nor any recent write of its session in that range shows the delay. For this case and the next, see the [arguments](indistinguishable-histories.md).
- Two late attempts of a text statement with one timestamp look like a challenge and its answer, if the second reaches the node after the first was answered.
- The conditions among evicted writes are known only for the whole range. So a declared retry that meets its client's later value after 2,048 other rows is `Invalid` if any of those had a condition.

Fixes for the first two were built and run once on three nodes. Neither was kept.

| Prototype | Result |
| --- | --- |
| Challenge a Java write that repeats an earlier one, if its timestamp precedes the truncation | A clock that was 1 s slow truncated and refilled a table. 110 of 160 pipelined pairs failed, as did 2 of the first 82 awaited writes, against none before. The likely cause of the timeouts is that a challenge from before the previous truncation confirms the request |
| Python's answer must echo a consistency level | The default policy confirmed 20 of 20 writes. Without retries, the documented resend confirmed none, against 20 before |

## The time windows that remain

Each was set to zero or made endless, and the unit tests were run. None could be deleted: a challenge needs a reason to ask, stock drivers declare no delay, and entries of format 4 keep their outcomes.
No test noticed the change of the four marked *, so those tests are new or stricter.

| Window | Purpose | Change | A test that then fails |
| --- | --- | --- | --- |
| `AttemptMarks`, 2 s | A slow clock writes after a truncation | Zero | `writesAfterATruncationAndDeliberateTimestampsAreNotChallenged` |
| `AttemptMarks`, 1 day | Deliberate timestamps | Endless | The same |
| `AttemptCheck`, 2 s | Attempts in flight during a truncation | Zero | `attemptWithAGeneratedKeyIsChallengedIfItWasSentJustBeforeATruncation` |
| `AttemptCheck`, 1 minute | The marks take over from evicted writes | Endless | `conditionalWriteIsChallengedIfItsConnectionShowsADelayOfMinutes` |
| `OvertakeCheck`, 50 ms | Java's speculative executions | Endless | `speculativeExecutionWithANewTimestampDoesNotUndoAnotherWriter` |
| `EvictedHashes`, 2 minutes | Python's resends | Zero | `recognizesAResendFromAnotherAddress` |
| `EvictedWrites`, 2 minutes | A corrected clock writes again | Endless | `futureTimestampInAnIdleRangeStopsRefusingTheCorrectedClock` |
| `EvictedWrites`, 100 ms | Tells a corrected clock from a fast one | Either | `delayedWriteOfAFastClockDoesNotUndoAnotherWriterAfterTheEviction` |
| `ClientClock`, 100 ms | A delay or a step of the clock | Endless | `assumesNoLongDelayForAClientThatWaitsForEachAnswer` |
| `ClientClock`, 2 s and 64 ms | The same for pipelined writes | Zero | `assumesADelayUpToTheToleranceForAClientThatPipelines` |
| `ClientClock`, 1 minute | An unknown delay | Either | `reportsADelayOfMinutesButNotACorrectionOfTheClock` |
| `ClientClock`, 10 s and 10 ms | Sampling the clock's offset | Endless | `forgetsTheOffsetFromBeforeAStep` |
| `RequestTracker`, 200 ms* | A preempted thread | Zero | `longerFallIsADelayOnlyIfTheNextRequestIsTimely` |
| `SettledSchema`, 3 s* | Checks several partitions first | Zero | `changeSettlesOnlyAfterTheTimestampsBeforeItHaveBecomeOld` |
| `StatementHistory`, 100 ms | Repeated schema statements | Zero | `refusesAnAttemptThatArrivesAfterItsQuickRepetition` |
| `ListEditLog`, 30 s | Bounds a list's history | Endless | `historyOfManyWritersIsBoundedAndStillRefuses` |
| `WriteOrder`, 1 day* | A stamp's time wraps around | Endless | `copyLosesToARecentWriteButNotToAnOldOneWithTheSameOrigin` |
| `RecentWrites`, 30 s | Eviction, which stored outcomes depend on | Either | `RecordedLogTest` |
| `ReplacedTableCheck`, 2 minutes | Only format 4 | Zero | `firstAttemptTimesOutAfterItsRetryWasTruncated` |
| `EvictedListEdits`, 30 s* | Only format 4 | Endless | `evictedRemovalRefusesAnyOvertakenAppendAfter30SecondsInFormat4` |

## Cost

`LateRequestDetector` and `IssueSchema` are deleted, with the stall and silence tracking of `ClientClock`. The rules of format 4 stay for its stored entries.
From the encoding, a write takes 3 more bytes in the Raft log (19 with `USING TIMESTAMP` or a declaration) and 12 in the change log, and a checkpoint up to 25 KB more. Throughput was not measured.

A retry policy that ignores challenges turns them into timeouts. That is new for a clock that is over 2 s slow, for as long after a `TRUNCATE`.
An attempt that its client has abandoned is no longer dropped merely for being a minute late. Its outcome was unknown, and a newer value still refuses it.

## Tests

`ChallengedWriteTest`, `AttemptMarksTest`, `RequestTrackerTest`, `DriverChallengeTest`, `ResendGuardTest` and `ResentStatementIT`.

## Conditions of the open cases

- **A write times out after a `TRUNCATE`.** Drivers that never retry, if the write was in flight or their clock is over 2 s slow; a batch of gocql that was in flight, or that repeats a truncated one with a slow clock and a delay of 50 ms as the first on its connection.
