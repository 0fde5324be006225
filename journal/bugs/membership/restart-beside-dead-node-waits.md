# A restart beside a dead node stops its ranges

**Found by** a model's outage tests on nine nodes. Open.

**How it showed.** A rack stopped, a node of another rack was killed, and the rack started again. With eight nodes up, the dead node's ranges had no leader.
A third of the writes and all view reads failed until `confirm-disks`. The same followed a power loss of all nodes after which one stayed down. No acknowledged write was lost.

**Cause.** A restarted replica counts in a majority only after a leader has caught it up, because its disk may be an old copy. The only other witness of its history is the dead node.

**Failed attempt.** Release 0.4.0 continued after a restart without a reboot, by a [proof of the disk](../../design/restart-beside-a-death.md). That proof [accepted old disks and lost writes](disk-proof-accepts-old-disk.md), so it is deleted,
and that entry has the rejected replacements. The first case is therefore a regression against 0.4.0, which also waited after a power loss.

**Partly fixed.** In the first case, a [fenced survivor](../../design/fenced-survivor.md) now serves views and base reads.

**Tests.** `RestartBesideDeathTest.continuesWhenANodeReturnsFromACleanStopDuringWhichAnotherDied` and `continuesAfterAPowerLossWithoutOneNode` are expected to fail. The other tests of that class guard the safe wait.
