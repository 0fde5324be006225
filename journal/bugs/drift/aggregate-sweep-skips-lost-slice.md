# A sole survivor serves totals that omit a lost slice

**Fixed. Found by** an independent model reviewer, [from reading](../../design/changed-tests-review.md#the-audit-by-slices), and then reproduced in the simulation.

**How it shows.** A range has three replicas and two witnesses, and one follower has silently lost all rows of one [slice](../../design/slice-digests.md): 10 of 2,000.
An aggregate view is created, and both intact replicas die before the chains are compared. The survivor's view then returns a count of 1,990 for 37 s of simulated time,
until the paced scan of all rows finds the drift. With one lost row beside intact ones, every read is refused, as it should be.

**Cause.** `AggregateSweep` lists keys across partitions, but `RowBuffer.listKeys` notes only the partition at the start of the interval. The audit therefore checks the slices
of the rows that the sweep found, and not an emptied slice between them. A partition that is alone in its slice is enough.
`DriftedReadModelTest` exempts all sweeps, because a missing row "only leaves cells in the views which no read returns". That holds for the sweep of a dropped column, but not for this one.
From reading, `deletePartialRows` has the same gap.

**Fix.** A step of that sweep notes its whole table, which a sole survivor then scans once. So two deaths during an aggregate build refuse view reads for as long as that scan takes.
Noting only the token interval of each step would avoid that, and was not tried. The model still exempts all sweeps.

**A wrong guess.** The first test passed, because the paced scan of its small table ended before the first read. It now has a second table of 36 MB and slow workers.

**Test.** `SurvivorAggregateSweepTest.survivorServesNoTotalsOfASweepThatPassedOverALostSlice`.
