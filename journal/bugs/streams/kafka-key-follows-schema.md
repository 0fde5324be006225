# A schema change gives a row another Kafka key

**Found by** an independent model tester (clients). **Open.**

**How it shows.** After `RENAME` of a key column, or `ALTER TYPE ADD` on a clustering column's type, 20 rows had 40 keys. On four partitions, 16 and 12 of them had changes in two, so those are unordered, and compaction keeps the old key.

**Cause.** A key is a struct with the current names and fields, and Kafka hashes its bytes.

**Not fixed.** A key without names would change the key of every existing topic. Keeping the first names needs the key's former layouts in the connector's offset, and the value's `key` would then differ from it. Neither was tried.

**Test.** `ConnectorIT.aRowKeepsItsKeyWhenAKeyColumnIsRenamed`, an expected failure.
