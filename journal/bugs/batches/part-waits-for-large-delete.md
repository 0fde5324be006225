# One batch beside a large delete stopped the views of all tables

**Found by** an independent model tester (transactions).

**How it showed.** During the delete of a partition with 1.5 million rows, a logged batch wrote one of its rows. Reads of another table's view were refused for 35 s.

**Cause.** An intent waited until every unfinished delete had passed its locks, and the range's proofs, which cover all tables, wait for its parts.

**Fix.** From feature version 7 no intent waits for a delete. Like any write, it is applied over the masked rows. Only if a later step of the delete
would remove its values, a write is refused as `Overloaded`, and so is a part at its check. For a part that is already committed, the entry instead runs a step of that delete which takes
the part's rows first (`PendingDelete.prioritizeRows`). The wait is so bounded by the size of the part.

**A bug of the first fix,** found by another independent model tester: a part of 10,000 rows stalled its range for 23 to 85 s. The delete was split at all those rows
at once, and each step compared every piece with every row. It is now split only at the rows of one step, and both comparisons search sorted keys. Equal clocks suffice for this path.

**Rejected.** Refusing every prepare that overlaps an unfinished delete: ordinary batches would fail for minutes, and a delete can still start after the prepare.

**Tests.** `CommittedPartTest.partWaitsOnlyForItsOwnRowsOfADeleteThatWouldRemoveItsValues`. `largePartSplitsADeleteOnlyByTheRowsOfOneStep` has the stall. `TransactionTest` had asserted the wait, and now asserts its absence.

**Cost.** A queued write from a client whose clock is behind the deleter's gets `Overloaded`, as it does without a queue.
