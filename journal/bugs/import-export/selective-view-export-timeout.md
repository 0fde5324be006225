# One request of a selective view's export scanned a whole token interval

**Found by** a model's lead on d798b103, which derives a view's rows from its base table: 1 row of 4 million took 7.8 s. The timeout itself was inferred from the code, not reproduced.

**Cause.** The scan sent the view's filters to the server, which ends no page before its first match (`PageBuilder`). At 2 billion rows, each of the 1,024 intervals has 2 million.
A request that needs over 20 s for them times out, and so does each retry.

**Fix.** `BaseScanFilter` sends only restrictions that name whole partitions, and tests all others on the returned rows. So a request scans one page of rows.

**Test.** `BusyViewExportIT.eachRequestForASelectiveViewScansOnePageOfTheBaseTable`. On a real node, 11 filters over 18 column types gave the same file as `--scan-view`.

**Cost.** The selected and filtered columns of every base row reach the client, and no index is used. One row of 600,000 took 5.1 and 5.5 s on loopback, against 4.5 and 4.9 s. `--scan-view` avoids that.

**Rejected.** Empty pages from the server: the Python driver takes one for the last.
