# `upgrade --finalize` missed a hung disk in an idle cluster

**Found by** an independent model tester (operator tools).

**How it showed.** With one node's file system frozen for 75 s and no writes, the command ended the rollback window, and waited for that disk.

**Cause.** [The check](finalize-beside-stalled-disk.md) read `DiskStallDetector`, which times only pending operations.

**Fix.** Before the command changes anything, each member must complete a durable write to its data directory within 10 s. The status request has a further field for that.

**Test.** `StatusExchangeTest.nodeWithAHungDiskAnswersAStatusRequestButNoProbe` and `ClusterStatusBuilderTest.finalizesAnUpgradeOnlyWhileNoDiskIsStalled` failed without the probe.
On three processes with a frozen file system, the command was refused through each node, and succeeded after the thaw.

**Cost.** One small file write on each node. The refusal takes 10 s, also for a write that fails.
