# A restored grant opened an unrelated table

**Found by** an independent model tester (access).

**How it showed.** `restore --skip-views` brought a role with a grant on a view. The cluster had a table of that name, which the role then read and truncated.

**Cause.** `RestoreSource.listRoles` kept a grant if the schema after the restore had its name, whatever had put it there.

**Fix.** It keeps a grant only on a table or view that this restore adds, or on a keyspace of the backup.

**Test.** `RestoredRoleTest.grantOnASkippedViewDoesNotReachATableOfThatName`.

**Cost.** None.
