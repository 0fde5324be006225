# A cursor continued in another history

**Found by** an independent model tester (operator).

**How it showed.** A stopped cluster was copied, ran on, and was later replaced by that copy. A consumer's cursor from the time between then skipped about 200 of 500 new inserts.

**Cause.** A cursor named only an epoch and a log index. The copy had the same epoch, and reached that index with other writes.

**Fix.** From feature version 7 on, a cursor has the position and the time of the last change before it, also in an `end` or `start` row. A replica that retains that position requires the same change there.
So a cursor expires if its consumer has seen a change that the copy lacks, and otherwise returns all new ones. Older cursors stay valid, and the next read replaces them.

**Rejected.** The delta chain is known only as far back as the change log reaches, which is much shorter than a stream's retention. A Raft term can repeat in the copy.

**Not covered.** A replica that has trimmed exactly up to the cursor's position cannot compare the time.

**Test.** `ReplacedClusterCursorTest`, and `ChangeStreamTest.aCursorContinuesOnlyInAHistoryThatHasItsLastChange`.

**Cost.** A cursor is about 15 characters longer, and each poll reads the head of one more record.
