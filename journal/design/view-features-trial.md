# A trial of aggregate views and nullable clustering columns

An independent model tester, which wrote none of the code, ran [aggregate views](aggregate-views.md) and [nullable clustering columns](nullable-clustering.md) against
the promises of [cql.md](../../docs/cql.md#aggregate-views). The expected answers are model-labelled. **It saw no lost write, wrong answer or crash.**

Five node processes ran on one shared machine, with 16 ranges and 1 GiB each, and the Python driver. Build A is 7748c4ed with one shard for each node, and build B is 51f3fc02 with two.

## Two checkers

**Random views.** A Python model derives each view from the rows of the base table. Definitions vary in key, order, filters, aggregates and buckets. Writes include nulls, zero-length values,
extreme numbers, TTLs, older timestamps, conditions, logged batches, and range and partition deletes. Queries use `=`, `IN`, `IS NULL`, slices, tuples, filtering, `ORDER BY`, `LIMIT` and pages from one row.
A `SERIAL` answer is compared only if the base table is equal before and after it. This checker trusts the base table. It reported the injected drift below.

**A recorded history.** Each of 120 rows stores its version in its own 16 bits of a `varint`, so a sum shows which version of which row is in the group. Each read is checked against the times at which
writes were sent and acknowledged: every row once, in the group and position of its version, within its staleness bound, and expired neither early nor late (with a tolerance of 1.1 s).
Another 60,000 rows move and expire beside them, and the counts must add up. With deliberately wrong bounds, it reported stale rows, and early and late expiries.

## What held

| Promise | Build | Check |
| --- | --- | --- |
| Exact rows, order and totals | A, B | 23,760 answers of 458 random views, 3,336 of them from runs beside the faults below |
| One page counts each row once; pages return each row once; `max_staleness` and `SERIAL` | A, B | 8,554 reads of totals and 2,326 of nullable views, beside 29,441 logged batches, in three runs. Ten further scans had the warning, which allows missing or repeated rows |
| The same under faults | A, B | Two of those runs: kills of one, two and all nodes, pauses of 11 s, an empty disk, `remove-node`, rebuilds, new views and `ALTER`. Each final state was exact, and a dry-run repair found no drift |
| An expiry counts at its second | A | 40 expiries, and 7,206 reads between two base reads. None was early. All `SERIAL` reads and all reads of the nullable view were exact. 12 other reads of totals lagged, by about 22 ms at most |
| Paging while rows expire | B | 72 reads with pauses of 0.5 to 4 s, twice: 38 returned each row once, 10 had the warning, and 24 got `[EXPIRED_PAGE]`. In the timed run, none failed before 8 s |
| Builds beside writes and large deletes | B | 12 views over a table that began with up to 200,000 rows, with a kill, a pause, a kill of all nodes or a `TRUNCATE` soon after their creation; then the 12 views of the undropped table |
| Repair | B | Missing, extra and stale rows in both kinds of view and in the base table, also with 200 writes between the base damage and the repair |
| `TRUNCATE`, `undrop`, restore, import, export | A, B | Eight views after each step and after further writes: a continuous backup restored `--as`, an undropped table and keyspace, and `import --keep-writetime`. Ten exports equalled the model on B |
| Types, refusals, limits | A | Every summed type, with overflow of the argument's type; floating-point sums, static columns, counters, `buckets`, 33 aggregates, and partition keys without a filter; scales of ±256 and ±257; oversized earlier values, also expiring ones |
| Schema | A | Replay of `DESCRIBE`, the driver's metadata, renames, a swap, a new field of a grouped user type, and dropping the column that kept a row alive |
| Large rows | A, B | References with buckets and an expiring key; 28 nullable columns with different TTLs beside 6 MiB, or 300 cells of 1,000 bytes; 600 rows with 32 sums of 256 bytes and different TTLs |
| Upgrade | B | On three nodes with 0.5.0's data, both features are refused until `upgrade --finalize`. Ten views built after it were exact |
| A read's cost | A | The median was 2.4 ms for a group of one row, 2.0 ms for 120,000 rows with 3,000 future expiry seconds, and 1.7 to 3.1 ms during and after their mass expiry. Each is 40 reads on a busy machine |

The nodes' logs had no error or exception.

## Surprises

- **A row with an oversized earlier value can make a healthy group unreadable.** With `d = 1e-999` from before the view, `UPDATE ... SET g = 'a'` is accepted, and reads of group `'a'` are `Invalid` until `d` is corrected. The error names the group, but not the row.
- **Equal decimals of different scales are one group in a clustering column, and its key varies between reads.** With `1` and `1.00` stored, ascending reads returned `1.00` and a descending one `1`. The totals were right. In a partition key they are separate groups.
- An earlier key value of 3,000 bytes, where the limit is 2,048, was answered correctly, although the manual says that the read is `Invalid`. One of 70,000 bytes was refused.
- A range delete of 399 of the rows with 32 sums got `WriteTimeout` after 1.8 s. A `SERIAL` read of the view then had 354 groups where the table had 201 rows. The manual allows that: views follow a large delete's steps.
- Four reads that began just after `CREATE MATERIALIZED VIEW`, beside a backup, were `Unavailable` after 1.8 s. Their messages were not recorded, and a repetition without the backup had none.

Since then, such a group's key has no trailing zeros in its fraction, and the manual says that an earlier oversized value *can* make its current group unreadable. The error still names no row, because a partial row
only counts them. Refusing the move would make a write depend on a stored value, and a logged batch's part cannot be refused. The large delete and the reads during a build behave as documented, and are unchanged.

## Mistakes of the trial

The first drift run damaged no view row, because the chosen node held none, and the first comparison of exports mistook `"0x"` for a wrong zero-length value. Both were corrected and run again.

## Not reached

Network partitions, clock faults, power loss, five replicas, witnesses, sites, `recover-range`, `restore --at`, a whole-cluster restore, a rolling upgrade, other drivers and permissions.
Nor drift that all replicas share in their partial rows, or the targets for speed: 10 million rows in a group, the CPU time of a write, and a hot group at the full rate. The load was at most a few thousand row writes a second.
