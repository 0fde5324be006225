# A drifted sole survivor misses a write that failed only on it

**Found by** an independent model reviewer, [from reading](../../design/changed-tests-review.md), and then reproduced in the simulation.

**How it shows.** A range has three replicas and two witnesses, and one follower lacks a row. An update sets a column and `list[0]` of that row. The two intact replicas apply it,
and it is acknowledged. Both die before the drifted follower has compared its chain with theirs. A `SERIAL` read there then succeeds, without the row. After an append instead, the read is refused.

**Cause.** The list index is out of bounds on the survivor, and a refused write leaves the chain unchanged. `ChainVerifier.startEntryAudit` [omits the scan](sole-survivor-serves-misapplied-write.md)
if the chain equals the last confirmed one. `SliceCheck` does require a whole scan after a refused write, but runs only if another entry has changed the chain.

**A wrong guess.** The first test dropped all chain messages. The leader then does not acknowledge a write by list index, so the test drops only the survivor's.

**Fix.** The audit had inferred what an entry read from what it changed. Now `RowBuffer`, through which apply reads every row, notes the partitions, and the [audit](../../design/slice-digests.md) checks all of them, whatever the outcome was.

**Rejected.** A scan after every refused write would also miss a postponed write or a vote, which have no stored outcome, and its time grows with the range.

**Test.** `SurvivorRefusedWriteTest.survivorServesAnUpdateThatFailedOnAMissingRowOrRefusesReads`. `DriftedReadModelTest` covers the other kinds of entries.
