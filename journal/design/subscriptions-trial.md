# A trial of subscriptions and view builds

A model that wrote none of the feature tested it on real processes, with its own checker. It found no wrong answer. The machine was shared, at a load average of about 60.

## The promises

| | The design or the manual says | Result |
| --- | --- | --- |
| 1 | At each `end`, the copy equals what a read could have returned during that query, with expiries | No violation in 562,072 ends, 237,892 of them at `SERIAL` |
| 2 | A fault, a slow client, `TRUNCATE`, `undrop`, `ALTER` or a rebuild may cause a `reset`, and never a gap or `Invalid` | 2,525 resets, first ones included, and no `Invalid` in 631,860 queries |
| 3 | A cursor can be repeated, through any node | Held for 11,255 discarded results and 2,264 returns to an older cursor with its copy |
| 4 | Only the last row has a cursor, and there is no paging state | Held in every result |
| 5 | Without faults, only changed rows are sent | Only resets were counted. In 130 s before the first faults there were 13: 12 after pauses of over 30 s, and one [on cold nodes](#other-findings) |
| 6 | A query without changes returns `end` after 1 s | 1.03 s |
| 7 | Each query is authorized | A `REVOKE` during the wait gave `Unauthorized`, and `DROP ROLE` closed the connection. Neither query got the next write |
| 8 | Subscribers' memory is accounted | 8,000 waiting queries and 4,000 snapshots, whose sockets were then reset, left `waiting_subscriptions` at 0. The later release of their watches was not observed |
| 9 | Subscribers never delay writes, and 10,000 have a p99 of 100 ms | [Not shown](#the-cost-of-many-subscribers) |

## Method

Three runs of 3 to 10 minutes, at 8dd7e71e9, at 0df08c13c with the change below, and at 239f5d730. Each had six nodes with two shards, of 1 GiB or 512 MiB.

- **Views.** Eleven: plain, filtered by `IN` and by `IS NULL`, nullable, bucketed, two of totals, two with references, and two with a key suffix, of which one also has references and buckets.
- **Writes.** 12 writers had 253,746 row writes acknowledged, to 180 rows with skewed rates: inserts, deletes, moves that keep a large cell, TTLs of rows and of a key column, and logged batches.
- **Subscribers.** 66: Python 3.25 with prepared and plain statements and pages of 1 to 5,000 rows, the Java driver, and the client jar. All rotated their coordinators. The Python ones also paused for up to 35 s.
- **Faults.** 34, each beside a rebuild, repair, `ALTER`, `TRUNCATE`, `undrop` or a pause of the writers: 5 kills, 5 pauses, 5 empty disks, 5 isolations, 4 one-way partitions, 4 kills of all nodes, 3 stops and 3 replacements.

At each `end`, the checker requires of each base row, present or absent, a version that had started by the end of the query, and that no acknowledged write had replaced at its start, or 8 s earlier without `SERIAL`.
An expiry may be 1 s off. No base row may appear twice. Each row adds its version to 16 bits of its own in a `varint`, so a sum of totals decodes into rows and versions, and is checked likewise.
The checker does not require one common instant for different rows; `SubscriptionTest` checks that for the rows of a batch.

With every 200th upsert removed from the first record, it reported 65 of the 66 subscribers, and with every 200th delete, 54.

## View builds

Beside those runs, four views of another table of 30,000 or 80,000 rows were created, rebuilt and dropped in turn under live writes: plain, bucketed, filtered with references, and totals.
A fourth run had 300,000 rows on four nodes, and a fault 1 to 5 s after each of six builds or rebuilds began: three kills, two empty disks and a pause.
In all 33 comparisons, every view and a subscriber's copy of one of its partitions equalled the table. No dry-run repair found drift.
By their size the frames qualify as [deferred rows](deferred-rows.md), but no counter shows that they were.

## Other findings

- A `SERIAL` query of totals on cold nodes took 2 s and returned a `reset`. Probably its replica got no proof in time. The manual now names overload as a cause.
- Cursors of another partition, view or selection cause a `reset`. Truncated, empty and huge ones, and those of a table's stream, are `Invalid`. 720 with a changed byte and a valid checksum caused no other error.
- Beside 500 waiting queries of its own, a low-priority role got a write after a median of 24 ms, and at worst 1.2 s. A normal client stayed below 34 ms.
- Beside two clients that sent 2,000 queries for 400 rows each and read nothing, one of 30 notifications of the same partition took 860 ms. The median was 21 ms.

## The cost of many subscribers

Three nodes shared four cores, with 600,000 rows of the profile `small` and 5,000 subscriptions, which is the target's number for each node. **None of these latencies is a benchmark**, and the run of 10,000 on an idle machine was not repeated.

At 12,500 writes/s, the subscribers raised the young collections from about 250 ms to about 900 ms in 10 s, summed over the nodes. Pauses in over 1% of the time set the write p99.
Each change of a watch was two tree entries, a boxed number and a key, for 30 s. `ChangedKeys` now keeps them in primitive arrays.

| | Trees | Arrays |
| --- | --- | --- |
| Alone in a JVM, 1,667 watches with skewed keys, three alternating runs: µs for a change and its reads | 6.9, 7.8, 7.4 | 1.2, 1.2, 1.0 |
| The same: ms of young collections | 4,953, 5,623, 4,815 | 297, 288, 245 |
| The cluster at 8,500 writes/s, three runs each: µs of collection and card refinement for a write. Without subscribers it is 6.2 to 8.2 | 12.9, 11.1, 11.5 | 7.1, 6.1, 6.2 |
| The first two of those, with the client on two cores: p99 in ms of writes; of subscribers | 66, 49; 93, 67 | **337, 165; 508, 208** |
| The third, with four sessions and more cores for the client | 44; 76 | 41; 66 |

The worse runs seem to be the client's. In one of them a driver thread ran or waited for a core 90% of the time, and the nodes' own p99 was at most 32 ms for writes and 16 ms for view reads, while the client saw up to 260 ms.
The arrays remove the subscribers' share of the collections, but **a lower p99 is not shown**. The benchmark's subscribers share the writers' sessions, so the next measurement should record the nodes' `request_duration_seconds` too.

A wrong guess: each tick of the poller starts its reads together, and over 64 unfinished reads limit each connection to one. Eight groups with staggered ticks gave no gain
in one pair of runs with a saturated client (a subscriber p99 of 574 against 198 ms), and were dropped. At 12,500 writes/s without them, under 1% of one node's reads waited 10 ms for their connection's window once it was warm.
In the first 5 s after the subscribers started, 41% did. That fits compilation as the cause of the slow start, which remains.

## Changed tests

| Test | Review |
| --- | --- |
| `PartitionWatchTest` | The refusal of a position rightly became a search. The change had also dropped the check that the memory returns, which is back |
| `SubscriptionIT` | The two removed refusals are features now. It tests key suffixes, and `ViewEqualityTest` references |
| `subscribersCountEachRowOnceAtEachEnd` | The same check at each `end`, of more views, and one more required event. Totals get two in five of the queries instead of all |
| `ViewStoreSalvageTest` | The same bounds for a file of one range. For a file of all four, the copied bytes cannot tell a salvage from a whole copy, but the check for a second set-aside store still does |
