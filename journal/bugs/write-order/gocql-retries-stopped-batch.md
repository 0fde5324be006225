# gocql's retry policy resends a stopped batch (open)

**Found by** an independent model tester (write order).

**How it showed.** With `SimpleRetryPolicy`, a speculation after 100 ms and a node's pause of 700 ms, 17 of 60 rows lost a later acknowledged write. Release 0.4.0 lost 18. Without the policy, none did.

**Cause.** The late execution gets `WriteTimeout`. `executeBatch` uses the batch's context, so the executor runs on after the call has returned, and resends the batch to the next host with a new timestamp. That is a timely write.

**No error stops it.** In gocql 1.3.2, `queryExecutor.do` exempts only `context.Canceled`, `context.DeadlineExceeded` and `ErrNotFound`, which no response to a batch causes. `SimpleRetryPolicy` retries all others,
`Unprepared` is resent without a policy, and a missing response becomes an error too.

**Failed attempt: acknowledge the stopped batch without effect.** A build did so for each refusal as a possible speculative execution, with the real driver:

| Case | Refusal | Acknowledgement |
| --- | --- | --- |
| The pause, with the policy: later writes lost | 17 of 60 (the tester's run) | 0 of 60 |
| Awaited batches of a slow clock, half of them delayed, without speculation or policy | 12 of 120 time out | **12 of 120 are acknowledged and not stored** |

The range sees the same for a speculation and for such an awaited repetition, so each [false refusal](gocql-speculation-replaces-write.md) becomes a loss with the driver's defaults. By reading, a backward step of the clock does that on measured connections too.

**Not run:** refusing equal batches of that writer for some time after a refusal. The resend goes to another node, so the range must record it. It would also refuse the application's own retry, and a policy's backoff can outlast it.

**Workaround.** `batch.WithContext(ctx)`, with `ctx` cancelled after the call, lost 0 of 60.

**Test.** `SpeculativeBatchTest.retryOfAStoppedSpeculationReplacesNoWrite` is expected to fail.
