# A write or `TRUNCATE` that timed out took effect after its successor

**Found by** independent model testers (streams, history, transactions).

| How it showed | Cause | Fix |
| --- | --- | --- |
| An ordered session's batch was applied in its other partitions | The only part that knew of the successor skipped its challenge, because it was superseded | Only a whole write skips it |
| Its write with `USING TIMESTAMP` or `setQueryTimestamp` was applied | Successors were found by their write timestamps | Every write has a sequence number, also without driver timestamps, which each part checks against the applied writes and the intents. A write does not pass a stalled part of its session |
| Its inserts with a timeout of 300 ms returned after its `TRUNCATE` | Only an attempt from over 2 s before a removal was challenged | Every attempt of the jar from before 2 s after a removal is |
| Its `TRUNCATE` removed a later row | Only another schema statement superseded it | The table's next write first records a statement that changes nothing, and then plans with the latest schema |
| Its `DROP TABLE`, `DROP KEYSPACE` or `ALTER TABLE DROP` removed a later row or value | Only a `TRUNCATE` was fenced | The same fence, also by a keyspace's name |
| After a `TRUNCATE` that got `Unavailable`, the table's writes needed the metadata group, as did those of its namesakes in other keyspaces | Every failure but `Invalid` counted as unknown, and only the table's name was compared | A statement that every node refused needs no fence, and the keyspace is compared if the write states it |
| Increments of any driver returned after a `TRUNCATE` | They had no timestamp, and lost their attempt with it | They keep the attempt. One that answers a challenge claims its resend hash first |

**Rejected.** If the jar repeated the `TRUNCATE` until it succeeded, it could remove other clients' rows twice. A deadline in the request bounds the proposal, but not the moment at which the ranges apply it.

**Tests.** `TimedOutRemovalIT`, `TruncationTrackerTest`. The `...OrderedSession...` cases of `LateWriteTest`, `ChallengedWriteTest.declaredAttemptIsChallengedAfterATruncationHoweverShortItsDelay`, `ClientJarIT.truncationThatTimedOutDoesNotFollowItsSuccessor` and
`writeWithATimestampOfTheApplicationDoesNotFollowItsSuccessor`, and `ResendGuardTest.incrementCountsAfterATruncationOnlyIfItWasConfirmedSince`, which replaces a test that asserted the wrong answer.

**Cost.** For 2 s after a truncation, each write of the jar to that table takes one or two more round trips. An ordered write has 16 more bytes in its entry. After such a statement with an unknown outcome, the next writes to its table or keyspace need the metadata group, which alone decides that outcome.
