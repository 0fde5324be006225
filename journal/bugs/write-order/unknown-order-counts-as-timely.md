# An unknown order counted as timely

**Found by** independent model testers (order, history).

**How it showed.** A late batch of the client jar undid a later write if 2,400 other rows had reached its range meanwhile. Two pipelined appends of a new Python session were stored in reverse order in 13 of 120 lists.

**Cause.** A vote reported only retained overtakes. A connection without `CLIENT_ID` took its least latency for the offset of its clock, so the delay of its first requests was invisible, and its lower timestamp passed for another host's slower clock.

**Fix.** An evicted overtake makes a batch late, and the stamps and bounds of evicted writes count as foreign writes. A single write of the jar then has the batch's rule. A list edit below a timestamp that its address has stored in the last 2 s is refused.
[The design](../../design/late-writes.md) has the rules and the costs.

**Failed attempt.** Refusing the edit only on a connection that pipelines or has under 8 samples spared the awaited appends of hosts with different clocks behind one address, and passed the script. But a checker whose
connections were always a little late still got wrong lists in 31 of 4,467 histories.

**Tests.** `LateWriteTest.lateBatchIsRefusedIfAnotherClientHasWrittenItsOtherPartition`, `ChallengedWriteTest.retryOfAMonotonicWriterLosesToItsLaterWriteAndToWhatFollowedThat`, `ListOrderTest.appendThatMayBeDelayedOrOfAnotherHostBehindTheAddressIsRefused`.

**Cost.** An append from the slower of two clocks behind one address is `Invalid` until that clock has passed the stored timestamp, or for 2 s. So is an assignment. A tester saw up to 0.9% of one Python session's pipelined appends refused on a busy machine, where about as many lists had been misordered.
