# A cut-off node served a dropped view as a new table

**Found by** an independent model tester (views), in the code. It was not shown on real processes.

**Cause.** Only a new view waited for the `StalenessDecrease` of its name. A table did not, and a restore published its names without any wait.

**Fix.** Every new name waits for it, also in `undrop` and in the retry of a `CREATE TABLE IF NOT EXISTS`. A restore ends only once none of its names has one.

**Tests.** `OldViewKeyTest.tableWithTheNameOfADroppedViewWaitsForAnIsolatedNode`, `RestoredViewBoundTest`, `SchemaStatementTest`.

**Cost.** While a node is down, such a `CREATE TABLE` gets `WriteTimeout`, and such a restore keeps running, for up to the dropped view's `max_staleness`. The tables are usable meanwhile.
