# Restarted peers do not wait for an isolated node's long role lease

**Found by** an independent model tester.

**How it showed.** One of three nodes was cut off while a view had a `max_staleness` of an hour. The value was lowered to 8 s, and the
other two nodes restarted. `DROP ROLE` was then acknowledged, but the role could still log in on the isolated node. Without the restarts the drop times out.

**Cause.** Grants are kept in memory. `RoleLease.getRemainingGrantNanos` assumes that those of an earlier process had the current duration.

**Open.** No fix was tried. The metadata could record when the leases of the longer duration end.

**Test.** `RevocationTest.restartedPeersWaitForALeaseFromBeforeMaxStalenessWasLowered` is expected to fail.
