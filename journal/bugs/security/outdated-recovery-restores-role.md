# `recover-metadata` on an outdated survivor brings a dropped role back

**Found by** an independent model tester (operator tools).

**How it showed.** Node 1 was down during `DROP ROLE`, and three of five nodes then lost their disks. After the recovery on node 1, node 2 adopted the older roles, and the dropped role logged in there.

**Cause.** `RecoveryPoint` has the versions of the schema and the range map, but none of the roles, so node 2 does not refuse the older state.

**Fix.** **Open.** No fix was tried. The recovery point and the order of epochs both need the version of the last role change, which changes their formats.

**Test.** `OutdatedMetadataRecoveryTest.survivorThatHasStoredTheDropOfARoleDoesNotAdoptThatRoleAgain`, which is expected to fail.
