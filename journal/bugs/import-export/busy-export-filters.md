# `export` of a busy view refused filters that it accepts at rest

**Found by** an independent model tester (paging). The [base table scan](../clocks/token-scan-staleness.md) failed for overlapping restrictions such as
`day IN (0, 2) AND (day, stop) > (0, 1)`, for key lists with a product above 10,000, and for `tags CONTAINS 'a'` if any element had a TTL. No file was wrong.

**Cause.** The scan appended the view's whole clause to a `SELECT`, which has stricter rules. It also could not tell which elements keep a view row alive.

**Fix.** `BaseScanFilter` sends only the restrictions that a `SELECT` accepts together, and tests the others on the returned rows with the views' own `ColumnFilter`.
The server evaluates their operands. A view row expires with the last element or field that satisfies each filter.

**Rejected.** Accepting overlaps in `SELECT`: its refusal is tested behaviour. Evaluating operands in `system.local`: a type hint resolves user types only in the table's keyspace.

**Test.** `BusyViewExportIT.baseTableScanReturnsTheRowsAndExpiriesOfEachFilter` compares twelve filters with their export at rest.

**Cost.** The scan also transfers each collection under `CONTAINS`, each filtered user type that is not frozen, and the rows that only the client rejects. It later came to [test nearly all filters in the client](selective-view-export-timeout.md).
