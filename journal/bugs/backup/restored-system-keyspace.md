# A restored table was hidden by a system keyspace

**Found by** earlier testing, which left an expected failure.

**How it showed.** A table of a keyspace `system_traces`, which 0.3.0 allowed, could be neither read nor dropped after its restore.

**Cause.** Statements resolve that name to the system keyspace first.

**Fix.** `HiddenKeyspace` renames it to `restored_system_traces`, with its types. A refusal would have prevented the restore of the backup's roles.

**Follow-up.** The grants kept the old name, so those on tables were omitted and those on the keyspace named the system keyspace. They are now renamed too.
The command also said nothing of the new name. The job's status now has a `notice`, which `restore` prints. No job records the rename, so any later restore of a whole backup has that notice while the keyspace exists.

**Tests.** `HiddenKeyspaceRestoreTest`, and `RestoredGrantTest`, which failed before.
