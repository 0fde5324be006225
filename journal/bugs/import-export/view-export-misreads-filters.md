# `export` of a view misreads two rare filters

**Found by** an independent model tester (export). The first case is fixed. The second is open; no fix was attempted.

**How it showed.** Both exports exited with 0. Release 0.4.0 and `--scan-view` give the view's rows.

| Filter | Rows of the view | Exported |
| --- | --- | --- |
| `n NOT IN ()` | 136 | 0 |
| `p IN (1.0, 2) AND p IN (1.00, 2)`, on a `decimal` partition key | 40 | 76 |

**Cause.** `export` derives these views from their base table, and [tests the filters itself](selective-view-export-timeout.md). `BaseScanFilter.bindFilter` turned each relation without operands into `IN ()`.
And a view compares the bytes in each restriction of a fully named partition key, while `BaseScanFilter` sends only the first to the server, and compares the second numerically.

**Fix.** Only a relation whose operands an empty table has left unevaluated becomes `IN ()`.

**Tests.** `BusyViewExportIT.baseTableScanAppliesAnEmptyNotIn`. `baseTableScanAppliesTwoRestrictionsOfADecimalKey` is expected to fail.
