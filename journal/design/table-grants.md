# Grants on a single table

## Problem

Release 0.3.0 granted permissions only on keyspaces. Cassandra's `GRANT ... ON TABLE` failed, and the consumer of one table's change stream could read its whole keyspace.

## Decisions

The options were compared by reasoning; none was timed.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a grant names | The table's name | Its id: `TRUNCATE` and a restore give a table a new one |
| A dropped table | Its grants are removed in the same metadata entry | Keeping them lets a later table of that name inherit them |
| Views | `SELECT` on a table covers its views, and a view can have a grant of its own | Only the table's grant: a role could not be limited to a view's rows and columns |
| A [swap](view-swap.md) | Grants stay with the names, so the application continues | Moving them with the views locks the application out |
| A rename | Grants move to the new name | The first version took the rename for a drop, and revoked them |

Tests: `RoleTest` and `RoleTransitionsTest`.
