# One burst of batches stalled a range for up to two minutes

**Found by** an independent model tester (stress).

**How it showed.** After thousands of conditional writes to a partition, 400 batches of 128 rows each occupied every replica's apply for 47 to 108 s.

**Cause.** To find the last condition that a part could have invalidated, each prepare narrowed its row masks again for every recent condition, against all writes since: 268 million steps.

**Fix.** [The new votes](../../design/late-writes.md) do not narrow, so they are linear in the recent writes. The range now serves as soon as the burst is answered. Before feature version 7, the old rule must keep its outcomes.

**Test.** None of its own, because tests assert no timing. The tester's script was rerun.

**Cost.** A late batch that sets a null is refused after a condition on its row's existence, even if it also stores a value.
