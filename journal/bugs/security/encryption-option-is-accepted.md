# A table option that asks for encryption was accepted

**Found by** an independent model tester (a new user's trial).

**How it showed.** `compression = {'class': 'EncryptingLZ4Compressor', ...}` gave no warning, `DESCRIBE` showed the cipher, and `grep` found the values on disk.

**Cause.** Every option of Cassandra is recorded without an effect, so that schema dumps load.

**Fix.** The coordinator refuses a statement with a map option that names a cipher, key or encrypting class (`EncryptionOptions`), also in `extensions`, which ScyllaDB uses. It reads only the statement, so a stored option stops no apply and no other `ALTER`.
`status` names stored ones, and every other option without an effect gets a warning.
A restore drops the option. Only its job knows the schema of an archived time, and a job has no field for a notice, so the restored table carries the job's id in a hidden option.

**Rejected.** Refusing every unknown compressor would stop dumps of clusters with compression plugins.

**Tests.** `SchemaStatementTest.refusesEncryptionInEveryStatement` and `warnsOfEachOptionWithoutEffect`, `RestorePlanTest.dropsAndReportsEncryptionOptionsOfTablesAndViews`, `ClusterHintsTest.namesTableWhoseOptionAsksForEncryption`.
