# The only attempt of a conditional batch was taken for a duplicate

**Found by** the simulation: scenario `large_dead_node`, seed 8300373, workload `archive`, at 7d47d748.

**Cause.** One part's condition had failed, which leaves a record that stops the write's other attempts. The batch had waited for over a second and was aborted, so its coordinator ran it again. That run met the record.

**Outcome.** For a stock driver the answer is a challenge, which the driver answers. The simulated clients of transactions did not; they now do, and the seed passes.

**Still open.** With the client jar, the answer is `WriteTimeout`. The record does not say which coordinator left it, and another attempt may have reported the failed condition. No fix was tried.

**Test.** `LateWriteTest.onlyAttemptOfABatchIsAnsweredIfItIsAbortedAfterItsConditionHasFailed`, which is expected to fail.
