# `move-node` refuses for a password file that the node does not use

**Found by** an independent model tester (operator tools). Open; no fix was attempted.

**How it showed.** In a cluster without `require_credentials`, `admin-password` had mode 0644, and the old address dropped packets. The command exited with 1, and asked for `chmod 600`. With that mode, or a refused connection, it succeeded.

**Cause.** A regression of [the stricter check for a running original](move-node-skips-check.md). `NodeMover.isRunning` skips the credentials only after a refused connection, and not after a timeout or a proxy's error.
The check stays, because a copy that takes its original's id is worse.

**Test.** `CopiedClusterTest.stoppedNodeMovesDespiteTheModeOfAnUnusedPasswordFile` is expected to fail.
