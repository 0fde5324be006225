# `undrop` returned two fields of a user type exchanged

**Found by** an independent model tester (operator tools).

**How it showed.** After `DROP TABLE`, `DROP TYPE`, a new type of that name, and renames that exchange its two fields, `{x: 1, y: 2}` came back as `{y: 1, x: 2}`.

**Cause.** `ALTER TYPE RENAME` also changed each retained type with the same name and field names, although that type had been dropped.

**Fix.** From feature version 7, a removal lists the types that were dropped after it, alone or with their keyspace, and no rename reaches those. The rows then come back with `T_old`.

**Test.** `AlterTest.renamesRetainedFieldsOnlyUntilTheirTypeIsDropped`. On real processes, the tester's statements now give `{x: 1, y: 2}`.

**Cost.** One field in the schema's removals. A type that was dropped and created again before `upgrade --finalize` is still taken for the old one.
