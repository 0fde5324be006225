# `upgrade --finalize` started beside a hung disk

**Found by** an independent model tester (operator tools).

**How it showed.** `status` said that a node counts as down, but the command ended the rollback window, and waited until that disk returned.

**Cause.** The check took any node that answers for one that can mark its directory.

**Fix.** The command is refused while a node reports a stalled disk, and names it.

**Test.** `ClusterStatusBuilderTest.finalizesAnUpgradeOnlyWhileNoDiskIsStalled`.

**Cost.** None. An [idle node](finalize-beside-idle-hung-disk.md) did not report a hung disk.
