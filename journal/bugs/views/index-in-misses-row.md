# A lookup of several values missed a row that changed between them

**Found by** an independent model tester (views).

**How it showed.** With `state IN (...)` on an indexed column, 6 of 159 answers lacked a row that matched at every moment.

**Cause.** Each value's entries are in another view range, and are read at another time.

**Fix.** A filter with several values uses an index only if its column is in the primary key, which no write changes. Otherwise the query uses another indexed
filter, or scans. It already needed `ALLOW FILTERING`. That holds with a `max_staleness` too, where the replicas of two values could differ by the whole bound.

**Rejected.** Reading the entries twice makes a miss rarer, but a row can change twice. Reading them at equal feed positions, or keeping removed entries until
all replicas have the write, would be exact, but needs versions of entries that the view store lacks.

**Tests.** `IndexLookupTest.findsARowThatChangesBetweenTheValuesOfAnInList`.

**Cost.** Such a query scans the table. One query for each value still uses the index.
