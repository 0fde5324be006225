# An acknowledged write of equal values was missing from the stream

**Found by** an independent model tester (clients).

**How it showed.** 300 Python writes of equal values waited at a paused coordinator, while 6,000 later writes of their host reached the range. All were acknowledged, and none had an `update`.

**Cause.** Their resend hashes were below the evicted ones, so each could be a resend. That succeeds if it changes no value, and is not recorded, so that a real resend is not shown twice.

**Fix.** In a table with a stream, storing a new timestamp counts as a change. The write is then challenged, or times out if it was delayed, as one with other values does. A resend that finds its own timestamp still succeeds.

**Test.** `ChallengedWriteTest.equalValuesBelowEvictedHashesAreChallengedIfAStreamWouldMissThem`.

**Cost.** None of the 300 writes is acknowledged now. It needs `upgrade --finalize`.
