# A recovery revokes the grants on a keyspace that was never dropped

**Found by** an independent model tester of access. It is a regression of [the revocation on a replaced keyspace](recovered-grant-opens-successor.md).

**How it showed.** The schema versions that the survivor's metadata had missed dropped the keyspace `c0`. After `recover-metadata`, a role had lost its grant on `an`.

**Cause.** The schema records drops by a hash bucket of the name, which two names share once in 1,024.

**Fix.** The drop of a keyspace also records the drop of each of its tables. So the grants stay if one of its tables has no such record. On three processes, the role then kept its grant.

**Open.** A keyspace that had no table, or whose tables may all have been dropped, still loses its grants in such a collision. The survivor's input then equals that of a history in which both keyspaces were dropped and one was created again.
To tell them apart, the stored schema would need a version for each keyspace. The error denies access, and a new `GRANT` repairs it.

**Tests.** In `RevocationTest`, `recoveryKeepsTheGrantOnAKeyspaceInTheHashBucketOfADroppedOne` failed before. `recoveryKeepsTheGrantOnAnEmptyKeyspaceInTheHashBucketOfADroppedOne` is an expected failure.
