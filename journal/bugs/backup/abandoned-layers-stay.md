# The files of an abandoned backup are never deleted (open)

**Found by** reading the code, and then reproduced in a simulated cluster.

**How it showed.** A backup was cancelled within a layer, while its location failed. Three later backups with `--keep` left that layer's files. If the copy reaches its checkpoint, the next backup uses the layer.

**Cause.** `BackupPruner` deletes only layers that an obsolete manifest names.

**Why it is open.** Deleting every layer without a manifest or checkpoint is not safe, even if the driver confirms its job after the listing. A delayed task can still write a checkpoint or manifest that names such a layer,
and the location has no conditional write that could fence it. That would exchange wasted space for a backup that cannot be restored. No fix was built.

**Test.** `AbandonedBackupTest` is expected to fail.
