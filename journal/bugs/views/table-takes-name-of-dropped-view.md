# A cut-off node served a dropped view as a new table

**Found by** an independent model tester (views), in the code. It was not shown on real processes.

**Cause.** Only a new view waited for the `StalenessDecrease` of its name. A table did not, and a restore published its names without any wait.

**Fix.** A table waits for it if the former bound was above the default, also in `undrop` and in the retry of a `CREATE TABLE IF NOT EXISTS`. A restore ends only once none of its names has such a decrease.

**Regression.** At first a table also waited for the default bound, and an independent model tester (paging) got `WriteTimeout` beside one dead node. So a cut-off node can still serve the dropped view for the rest
of those 8 s, as it can when a new view takes the name.

**Tests.** `OldViewKeyTest.tableWithTheNameOfADroppedViewWaitsForAnIsolatedNode`, `RestoredViewBoundTest`, `SchemaStatementTest`.

**Cost.** While a node is down, such a `CREATE TABLE` gets `WriteTimeout`, and such a restore keeps running, for up to the dropped view's `max_staleness`. The tables are usable meanwhile.
