# A repeated metadata recovery reused versions

**Found by** an independent model tester (access).

**How it showed.** After `recover-metadata` was repeated on a newer survivor, a role logged in on all nodes after its acknowledged drop.

**Cause.** Both recoveries added the same gap, so the second started below the versions of the first. `RoleLease` adopts only higher versions.

**Fix.** The gap of the metadata, schema and placement versions is multiplied by the increase of the epoch. The gap of table ids is unchanged,
because they have 32 bits. So the id of a table that was created between the recoveries, and is lost with the first, can be used again.

**Test.** `RevocationTest.dropHoldsAfterASecondMetadataRecoveryReplacedTheFirst`. `secondMetadataRecoveryDoesNotReuseTheTableIdsOfTheFirst`
is expected to fail. It shows the reused id; the effect on stored rows was not tested.

**Cost.** Versions are larger numbers after a recovery.
