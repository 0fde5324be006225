# Kafka refuses two kinds of record (open)

**Found by** an independent model tester (clients).

**How it shows.** The task fails, also after a restart, and no later change arrives. The offset stays before the refused record. With exactly-once support, the status of a task with a large record can stay `RUNNING` for over 20 s.

| Record | Cause | Why it is open |
| --- | --- | --- |
| A `truncate`, on a compacted topic with `StringConverter` | Its key is null | 0.4.0 documents that null key, so consumers may test for it. The connector cannot see the topic's policy or the worker's converter |
| A small update of a row of 600 kB | It has both rows, and so exceeds 1 MB | A connector cannot raise the limits of the producer or the topic. A record without its large values would give consumers wrong rows |

No fix was built.

**Tests.** `ConnectorIT.deliversATruncationToACompactedTopicWithStringKeys` and `deliversASmallUpdateOfARowOf600Kilobytes` are expected to fail.
