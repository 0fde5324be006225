# An index query scans the rest of a partition, and schema statements wait needlessly

**Found by** an independent model tester (answers).

**How it showed.** With 300 matches in a partition of 1.5 million rows, a query took 520 ms instead of 10 to 30. With a node down, `DROP INDEX IF EXISTS` and `CREATE TABLE` timed out after the drop of a table with a lagging index. Both are new since 0.4.0.

**Cause.** A batch of candidates that ends inside a partition is extended to its end. A dropped table or renamed column counts as a decrease of `max_staleness`, which `DROP INDEX` awaits for the whole keyspace.

**Fix.** A batch leaves a split partition to the next batch. If that partition is its first, the lookup continues in it, and the scan starts only beyond
4,096 to 8,192 candidates. A page that the first candidates fill skips that continuation. The queries take 9 to 18 ms.

A decrease is keyed by table, column and target. A statement waits only if a column of that name exists afterwards, and is new, has a new index or has a new
decrease. A repeated `DROP INDEX IF EXISTS` finds its table by the decrease under the dropped index's own name. `CREATE INDEX` after a `DROP INDEX` that
timed out now waits too.

**Failed attempt.** One repeated lookup with a larger limit still scanned if a read returned fewer entries than its limit.

**Tests.** `IndexOverheadTest`. The simulation's index workload continues lookups, and checks that none splits a partition.

**Cost.** A filtered page in a partition with many matches reads up to 8,192 index entries. A partition with more matches is still scanned from there on.
A new table or column with the names of a dropped, lagging one still waits for all nodes, because a cut-off node would answer for it by the old index.
