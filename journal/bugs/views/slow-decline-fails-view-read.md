# A view read failed although its coordinator could have answered

**Found by** `SaturatedNodeTest`, when unrelated changes gave its 30 seeds other traces. It had passed by chance: 11 of 300 seeds failed before those changes.

**How it showed.** On saturated nodes, as a partition began or ended, a read failed with "last confirmed 2054 ms ago", although `max_staleness` was 8 s.

**Cause.** The first replica took 0.6 to 0.9 s to decline for its lag. The next attempt went to the next slot, whose node was silent or saturated, and used up the timeout.

**Fix.** A read that has waited that long goes to the coordinator's own replica, if that is within `max_staleness`. None of 500 seeds failed.

**Failed attempt.** Doing so only for the second attempt left 2 of 300 seeds, in which a later attempt was the slow one.

**Test.** `SaturatedNodeTest.viewReadsAreAnsweredDuringAndAfterThePartitionOfOneNode`, unchanged.

**Cost.** Such a read may miss a fresher replica. A coordinator without a replica of the range gains nothing.
