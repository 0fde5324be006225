# A drifted sole survivor misses a write that failed only on it

**Open. Found by** an independent model reviewer, [from reading](../../design/changed-tests-review.md), and then reproduced in the simulation.

**How it shows.** A range has three replicas and two witnesses, and one follower lacks a row. An update sets a column and `list[0]` of that row. The two intact replicas apply it,
and it is acknowledged. Both die before the drifted follower has compared its chain with theirs. A `SERIAL` read there then succeeds, without the row. After an append instead, the read is refused.

**Cause.** The list index is out of bounds on the survivor, and a refused write leaves the chain unchanged. `ChainVerifier.startEntryAudit` [omits the scan](sole-survivor-serves-misapplied-write.md)
if the chain equals the last confirmed one. `SliceCheck` does require a whole scan after a refused write, but runs only if another entry has changed the chain.

**A wrong guess.** The first test dropped all chain messages. The leader then does not acknowledge a write by list index, so the test drops only the survivor's.

**Possible fix, not tried.** Scan whenever an unconfirmed entry is a refused write.

**Test.** `SurvivorRefusedWriteTest.survivorServesAnUpdateThatFailedOnAMissingRowOrRefusesReads`. It reads the base table; views were not tested.
