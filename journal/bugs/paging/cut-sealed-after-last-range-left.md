# A cut was sealed on a node that had given up its ranges

**Found by** the simulation: `--scenario sites --seed 4069 --workload cuts`, during the work on 0.6.0. The code was the same in 0.5.0.

**How it showed.** A read of several view partitions returned one row twice, at its old and its new key. It could equally have omitted a row.

**Cause.** A leaving node opened its snapshot of the cut, and released its last ranges of the view before the seal. The wait for the cut's cursors then had no feed left to wait for, and the
recorder had no frames. The seal asks `ViewGate` whether a range has been given up since the snapshot, but the gate deletes those records with the node's last range of the view.

**Fix.** A range that is not complete now counts as given up. One that is complete again has started a build, which is recorded.

**Test.** `ViewGateTest.reportsARangeAsGivenUpAfterTheNodeHasReleasedItsLastRangeOfTheView`.
