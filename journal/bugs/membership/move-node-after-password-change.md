# `move-node` accepted the copy of a running node after a password change

**Found by** an independent model tester (operator tools).

**How it showed.** The copy had a newer `admin-password` than its running original, and took that node's id with exit code 0.

**Cause.** `NodeMover.isRunning` took every failed request for a stopped node, also status 401.

**Fix.** A node that refuses the password may be the original, so the command refuses and names both remedies.

**Test.** `CopiedClusterTest.copyCannotTakeTheIdOfANodeThatRefusesItsPassword` failed before.
