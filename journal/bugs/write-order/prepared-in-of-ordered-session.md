# An ordered session ordered a prepared `IN` by one key only

**Found by** an independent model tester (streams).

**How it showed.** An ordered session got a write to partition a, a prepared `UPDATE ... WHERE id IN (?, ?)` of a and b, and a write to b. The third was sent at once, and the
second replaced it, in 100 of 100 rounds.

**Cause.** The jar took `getPartitionKeyIndices()` for the server's statement that a write has one partition. The server sends no indexes for `IN`, but the
driver then derives them from its schema metadata: it takes one variable with the name of each key column, also one that sets another column.

**Fix.** The indexes count only if the parsed statement has one write, in which each of those markers is the only term of its column. The verdict is cached for each prepared statement.

**Test.** `ClientJarIT.preparedWriteWaitsForAPartitionThatTheDriversKeyIndexesOmit`.

**Cost.** One parse for each prepared statement, and one lookup for each write.
