# After `recover-metadata`, the grant on a dropped table opened its successor

**Found by** an independent model tester (clients), from an earlier tester's reading. Release 0.4.0 has it too.

**How it showed.** The survivor's ranges had a `DROP TABLE` and a `CREATE TABLE` of one name, and its metadata neither. After the recovery, a role of the old table read the new one.

**Cause.** The recovery commits several schema versions at once, and grants follow names.

**Fix.** It revokes a grant if the name's table has another id and the name may have been dropped meanwhile. Drops are known by a hash of the name, so a truncated table can rarely lose its grants too.

**Follow-up.** The schema did not record the drop of a keyspace, so a grant on a keyspace that was dropped and created again in those versions stayed. On three processes, its role read the new table.
Such drops are now recorded in further hash buckets of the same map, which 0.4.0 carries along. The role then got `Unauthorized`.

**Limit.** A drop that a node of 0.4.0 has executed leaves no record, and the survivor's input then equals that of a history in which only the tables were dropped.

**Tests.** In `RevocationTest`, `recoveryKeepsTheGrantOnATruncatedTableButNotOnADroppedOne` and `recoveryKeepsTheGrantOnAnAlteredKeyspaceButNotOnADroppedOne` failed before.
