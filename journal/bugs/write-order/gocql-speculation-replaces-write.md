# A speculative execution of gocql replaced another client's later write

**Found by** an independent model tester (clients).

**How it showed.** A wrote 1 with speculative executions, and was acknowledged. B then wrote 2. A's delayed attempt arrived, and the row ended as 1: in 8 of 18 trials with packet loss, and 9 times in 50 s on a busy machine without a fault.

**Cause.** gocql takes a new timestamp for each attempt, and has no client id. The only check for such an attempt needed a known delay of over 50 ms, and skipped logged batches.

**Fix.** Every call of gocql blocks, so a resend passes no later write, and its attempts are marked as `BLOCKING`. `SpeculationCheck` challenges one if the range has an equal write of that writer, followed by a foreign write
that may have been applied since the attempt was sent. gocql does not answer for a call that has returned. The same trials replaced none.

**Wrong guess:** that this holds for batches. `executeBatch` uses the batch's context and not the attempt's, so it answered the challenge, and 6 of 12 logged batches still replaced the write. A batch now gets `WriteTimeout` instead.
The existing hash of a write's values collides for integers that are 225 apart, which timed out 9 of 8,854 requests of a client without speculation. These attempts now have a stronger one.

**Still open.** A logged batch is checked only when it is prepared, so it can still replace a foreign batch that is prepared later and ranked before it. That is the likely cause of 1 replaced write in 38,900 requests on a busy machine.
Before the check included unfinished writes, three such runs had 8 in 48,800. None replaced anything by a single write or an unlogged batch. The answer to a challenge can itself be late. A range that has also evicted the foreign write sees no conflict. A batch that is over 2 s late and first on its connection passes for a slow clock's.

**gocql's retries** are not recognized, and cannot be. A retry calls the same function as the application's next `Exec`, with a new timestamp, and is awaited. So it has that call's bytes and answers every error as it does. Only refusing every repeated
statement would stop a second append. gocql retries nothing by default.

**Tests.** `SpeculativeBatchTest`, `ChallengedWriteTest.speculationOfABlockingDriverIsChallengedAfterAnotherClientsWrite`, and `RequestTrackerTest.batchOfGocqlIsChallengedOnlyIfItsClockIsSlow`.

**Cost.** For gocql and drivers that send no name, after `upgrade --finalize`: a write that repeats its own recent values while another client changes those cells takes two more round trips. A batch then times out, as it does if it meets any other challenge with a correct clock. On 40 hot rows, that timed out 61 of 19,436 requests of a speculating client, and none of another.
