# A compacted topic kept deleted rows, and a truncation was unordered

**Found by** a model review of what the connector assumes about Kafka.

**Cause.** Compaction removes a key only after a record with a null value, and a `delete` or `expire` has the whole old row. A `truncate` goes to one partition, so a consumer of several erased later rows or kept earlier ones.

**Fix.** A tombstone follows each, unless `tombstones.on.delete` is false, as in Debezium. Every record has the stream's generation as a header, and every value as a field. It is not in the key, which would defeat compaction.

The two records of a delete need different offsets.

| Offset of the delete | After a crash between the two |
| --- | --- |
| The position after it | The tombstone is lost |
| The position before it | The delete repeats. If a transformation drops tombstones, it does so at every restart, also with exactly-once support |
| **The position before it, and a mark for its range** | Only the tombstone is sent |

**Test.** `ConnectorIT.aTombstoneFollowsEachDeleteAndExpiryAfterARestartAtAnyOffset`.
