# `upgrade --finalize` describes a full disk as a hung one

**Found by** an independent model tester (operator tools). Open; no fix was attempted.

**How it showed.** One node had no free byte. After 10 s, the command said that its disk "has not completed a write", and advised to repair the disk or remove the node. With 60 KiB free, it succeeded.

**Cause.** A node sends no response if the [test write](finalize-beside-idle-hung-disk.md) fails, so `UpgradeOperations` cannot tell a lack of space from a stall.

**Test.** `ClusterStatusBuilderTest.refusalOfAFinalizationNamesAFullDisk` is expected to fail.
