# Indexes as hidden views

## Problem

`CREATE INDEX` was the only missing feature that blocked three of six real applications. An indexed query is a read of the base table, so unlike a view
read it must see every acknowledged write. An index on a collection also breaks the rule that a base row has at most one view row.

## What an entry holds

| Option | Verdict |
| --- | --- |
| An index in each base range, as in Cassandra | Not built. Every lookup would read all 1,024 ranges, and it would need its own build, scrub and repair |
| A view `(column, base key)` with all columns | Not built. It has no write times or static columns, orders rows by value instead of token, refuses values over 64 KiB, and rewrites the row at every update |
| **The hash of the value and the base key; the query reads and tests the base row** | Chosen |

The second test removes most special cases. Equal values such as the decimals 1.0 and 1.00 hash alike, because the hash is of their key encoding. Collisions, expired
values and truncated keys only add candidates. A write that does not change the column costs one bit test. The change log holds 8 bytes for a removed entry.

A catch-up normally deletes one old key of a row. For a collection it deletes every key that the row has left, and sends all its entries if it has gained any.
Logging inserted keys too would avoid that resend, at the price of a larger change log for all writes.

## Large collections

A row can have a million elements before its index exists, so refusing writes cannot bound the entries that apply, a build or a scrub derives from it.

1. **One overflow entry** for a row with over 4,096 elements, which every lookup read in a second request. **This was wrong.** The first run of the simulation failed on 8 of its first 132 seeds: a set crossed
   the limit between the two reads, and its row was in neither. Reading in a fixed order, or the overflow twice, only makes that rarer.
2. **An overflow entry in each of 1,024 groups of terms.** A group has one token, so one request reads both kinds from one snapshot. To bound 1,024 entries of a row, base keys are truncated to 512 bytes and made unique by their SHA-256.

A table in which many rows exceed the limit gets slow lookups.

## While the index cannot answer

The paging state is that of a scan, so each page chooses for itself, also across `CREATE INDEX` and `DROP INDEX`.

- Making `CREATE INDEX` wait for the build would time out on any large table. A query scans a small table instead.
- For `ALLOW FILTERING`, scanning only after the lookup has failed takes longer than a driver waits. Switching to a scan after 300 ms would turn an election into a scan of 2 billion rows.
  So the scan starts then, and is abandoned when the index answers. Overload also makes lookups late, so those scans are limited in number.

## Proofs

`scripts/simulate census 60 1024 1 lookups`: 200 lookups and 100 writes a second on each node, with delays of up to 1 ms and free CPU time. The writes alone take 1,950 messages.
The intervals are microseconds for each of a node's 20 streams. One run each, which the seed determines.

| Interval of a source's rounds | Of probes | Gate delay | One slot | Messages of a node each second: mean | Most | Proof p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 0 (before) | 500 | 200 | No | 53,900 | 54,900 | 11.3; 17.1 |
| 0 | 500 | 200 | Yes | 15,800 | 27,300 | 11.6; 17.1 |
| 400 | 500 | 200 | No | 10,000 | 10,400 | 15.5; 24.7 |
| 400 | 500 | 200 | Yes | 5,000 | 8,800 | 16.2; 26.4 |
| 300 | 500 | 100 | Yes | 5,500 | 9,500 | 14.2; 22.8 |
| **300** | **300** | **100** | **Yes** | **6,300** | **11,900** | **11.6; 18.9** |

We assumed that proofs were already shared, because a node's waiting reads share its probes. But each subscriber probes on its own schedule, so a source ran about 350 rounds a second.

On 24 processes that shared three cores, with 128 ranges, the cluster sent 8,300 messages a second without lookups, 8,600 with 2 a second, 12,100 with 20 and 19,600 with 100. It was already using 1.9 cores
without them, so its latencies mean nothing. At 400 a second the cores were saturated, and 59% of the lookups failed. With `max_staleness`, 400 a second took 10,100 messages, and none failed.

## Latency

A lookup should have a p99 of 20 ms. Under writes it had 22 to 59 ms, about 2.5 times that of the writes beside it, on three nodes that shared two cores. The same code [meets the target](speed-before-0.6.0.md#indexes) with two cores for each node.
It waits for a read index, apply, a chain match, a frame and a view write in every range, and then for two reads.

Follower applies and view writes have the lowest urgency, although a lookup waits for them. Giving them the highest gained nothing that exceeded the noise: with three nodes and the client on three cores,
the last two of three runs had a p99 of 36 and 24 ms against 55 and 32 at 4,500 writes/s, and 29 and 55 against 89 and 51 at 9,000. The writes' p99 differed in the same proportion. It was not kept.

## Values that many rows have

Counting the third of 300,000 rows that had one element took five times as long as counting all rows by a scan (1.6 against 0.3 s), because each candidate opened an iterator. Candidates of one partition now share one, and
it takes twice as long (0.41 against 0.21 s, on warmer nodes). A page does not yet change to a scan when its candidates are that dense.

## Checks

- `scripts/simulate --workload indexes --count 136`: no failure, with 752 new indexes and 110,000 checked lookups. Of six seeds each, five caught a lookup that is not serial, and all caught
  a catch-up that treats a collection like one value, and a scrub that counts one entry of a row.
- `scripts/compare-cql ... 1 64 indexes`: no difference in 34,271 requests. For 39 more, Cassandra 5.0.9's index lacked rows that its own filtering of an unindexed copy found, as Rangeview did.
- ScyllaDB's index tests, with error texts not compared: 177 pass and 9 fail. Four of those expect a refusal or none where Rangeview deliberately differs, and three need fixtures that were not provided.
  Two expect a paging state on every full page, which a scan lacks if its last row is in the last range; they probably met the build. Most needed `system."IndexInfo"`, which we had not planned.
