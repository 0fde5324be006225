# A node without a majority refused a referenced value that it held

**Found by** an independent model tester (views).

**How it showed.** With `max_staleness = '1h'`, the last of three nodes answered a view's small columns, but refused its unchanged referenced value.

**Cause.** In isolation, the coordinator continued only view reads. A cell read needs no majority either, because a hash identifies its value.

**Fix.** A cell read continues while a replica of its range is reachable.

**Test.** `IsolatedViewReadTest.returnsAReferencedValueThatTheNodeHolds`.
