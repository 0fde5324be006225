# A restored table was hidden by a system keyspace

**Found by** earlier testing, which left an expected failure.

**How it showed.** A table of a keyspace `system_traces`, which 0.3.0 allowed, could be neither read nor dropped after its restore.

**Cause.** Statements resolve that name to the system keyspace first.

**Fix.** `HiddenKeyspace` renames it to `restored_system_traces`, with its types. A refusal would have prevented the restore of the backup's roles.

**Test.** `HiddenKeyspaceRestoreTest`.

**Cost.** Grants on that keyspace's tables are not restored.
