# An index query scans the rest of a partition, and schema statements wait needlessly

**Found by** an independent model tester (answers).

**How it showed.** With 300 matches in a partition of 1.5 million rows, a query took 520 ms instead of 10 to 30. With a node down, `DROP INDEX IF EXISTS` and `CREATE TABLE` timed out after the drop of a table with a lagging index. Both are new since 0.4.0.

**Cause.** A batch of candidates that ends inside a partition is extended to its end. A dropped table or renamed column counts as a decrease of `max_staleness`, which `DROP INDEX` awaits for the whole keyspace.

**Fix.** **Open.** No fix was tried.

**Test.** `IndexOverheadTest`, whose two tests are expected to fail.
