# No time was restorable after the cluster time had been ahead

**Found by** the simulation: `--scenario timing --seed 9100910 --workload archive` at 16d7522e.

**How it showed.** A listed time failed with "the archive does not hold all logged batches".

**Cause.** Two of three clocks were ahead for a second, so the cluster time was 112 s ahead, and a batch got that time. The cut's bound was the highest time of any earlier batch. So each time of the next 112 s needed the archive up to that bound, and once that existed, the cut took all batches up to it.

**Fix.** A transaction whose time is over 250 ms after the restored one raises no bound. The cut selects its parts by that exact time, which needs feature version 7; before, the time is refused. If such a batch pulls in a much later write without a step of the clocks, the time is refused too. A restore uses the covering round with the lowest end, because one that was written during the step may precede the restored time.

**Limits.** Over 100,000 such batches refuse the time. Until the cluster time reaches such a batch again, a restore reads the last round, which can lack a part that has been stalled ever since the step.

**Test.** `ArchiveTest.omitsLaterBatchAfterClusterTimeWasAhead`, `CutSelectorTest`.
