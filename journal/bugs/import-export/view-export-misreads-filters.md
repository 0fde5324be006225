# `export` of a view misreads two rare filters

**Found by** an independent model tester (export).

**How it showed.** Both exports exited with 0. Release 0.4.0 and `--scan-view` give the view's rows.

| Filter | Rows of the view | Exported |
| --- | --- | --- |
| `n NOT IN ()` | 136 | 0 |
| `p IN (1.0, 2) AND p IN (1.00, 2)`, on a `decimal` partition key | 40 | 76 |

**Cause.** `export` derives these views from their base table, and [tests the filters itself](selective-view-export-timeout.md). `BaseScanFilter.bindFilter` turned each relation without operands into `IN ()`.
And a view compares the bytes in each restriction of a fully named partition key, while `BaseScanFilter` sends only the first to the server, and compares the second numerically.

**Fix.** The client no longer reads the filters. It selects `view_ttl('name')` from the base table, which evaluates the view's stored `ColumnFilter`s and gives null for a row that the view lacks. That deleted `BaseScanFilter`.
A selector keeps each request to one page of base rows, which a restriction would not.

**Rejected.** A selector that the replicas evaluate with `ViewFunction` would also share the code for expiries, but needs a new feature version, and so the old filter until then.

**Cost.** A view that names its base partitions now takes a scan of the whole table too. An export fails if its view is swapped meanwhile.

**Tests.** `BusyViewExportIT.baseTableScanAppliesAnEmptyNotIn`. `baseTableScanAppliesTwoRestrictionsOfADecimalKey`, and `ViewFilterTest.selectsSameRowsInViewAndBaseTable`.
