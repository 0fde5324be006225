# Six misleading messages

A model that tried the product as a new user met these.

| Input | Result | Now | Test |
| --- | --- | --- | --- |
| `IN` on an indexed column | Advice to scan the table | Advice to send one query for each value. Using the index would [miss rows](../../design/indexes.md) that move between the values | `IndexStatementTest` |
| `export` to `out.parquet` or `out.jsonl.gz` | Plain CSV under that name | Refused. `--format` overrides another format's extension, but no compression's. `import` still goes by the content | `RangeviewCommandTest` |
| `export` to `s3://lake/t.jsonl` | "no such file or directory" | It says that only backups support S3 | `RangeviewCommandTest` |
| `restore` of a table with views | "phase 4 of 4, 0 of 0 units" for half of its time | Phases have names, and the last one counts the units of the builds that began after the restore | `RestoreProgressTest` |
| `demo` | A view with fewer rows than its table, unexplained | It names the null drivers | None |
| `CREATE UNIQUE INDEX`, `RENAME TO`, `OR`, joins | "unexpected 'UNIQUE'" | The same syntax error, with the feature and its alternative | `SyntaxTest` |
