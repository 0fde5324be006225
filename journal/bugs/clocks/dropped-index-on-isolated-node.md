# A cut-off node omitted rows by an index that was dropped

**Found by** an independent model tester (views).

**How it showed.** An index with a `max_staleness` of one hour was replaced by one without it while a node was cut off. Both statements succeeded, and 15 s
after a later write that node returned no row.

**Cause.** Decreases of staleness were keyed by the index's name, which no query uses, and only statements on views waited for them.

**Fix.** A schema change records a decrease under the base table's name if any indexed column may lag less than before. A missing index, and one without
`max_staleness`, count as 0. `DROP INDEX`, `CREATE INDEX`, a `CREATE TABLE` of that name and their retries wait for it. [A later fix](../views/index-overhead.md) keys it by column.

**Rejected.** Computing it in `Schema.withContent` could give another result on a node of the previous release that applies the same metadata entry. So the
coordinator adds it to the schema that it proposes.

**Tests.** `OldViewKeyTest.dropOfALaggingIndexWaitsForAnIsolatedNode` and `dropOfAnIndexWithoutMaxStalenessWaitsForNoNode`.

**Cost.** While a node is unreachable, such a statement is committed but gets `WriteTimeout`, as for a view.
