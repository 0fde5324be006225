# Restoring past the Raft logs

## Problem

A restore sent every row through its range's log. Each replica wrote it there, applied it one row at a time, and wrote it again.

## Design

Each replica reads its range from the backup, and ingests table and blob files. One log entry, the seal, then adds the digests to the range's
state. `table.load` lists the invariants. A standby's seeding shares the code.

The logs remain for feature version 7, while a continuous backup runs (its archive would lack the rows), for a cluster with over four times the
backup's ranges (each replica reads a whole source range), and for rows that a restore must edit.

| Rejected | Why |
| --- | --- |
| Falling back to the logs if a continuous backup starts meanwhile | Staging the tables again races with a late seal. The restore fails instead |
| Loading all ranges at once | Many small ranges starved clients' writes (`SaturatedNodeTest`). A node now loads two ranges for each shard, within the maintenance budget |

## Measurements

One node on six cores of a busy machine, 7.5 million rows of 130 bytes in 16 ranges, without views. One cluster for each line, and its first restore:

| Build | Seconds | CPU µs a row | Written bytes a row |
| --- | --- | --- | --- |
| Through the logs | 27.1 | 9.4 | 469 |
| Past the logs, but through the memory layer | 11.1 to 13.1, on three clusters, one with 8 million rows | 5.1 to 7.0 | 179 to 318 |
| Table files | **6.4** | 3.0 | 140 |

The second line was a mistake that only a profile showed: a range reported the default bulk write size, which is below a table file's minimum.

Three nodes on those cores restored 200,000 rows of 6.4 KB in **6.9 s instead of 12.4**, and wrote 20 KB a row instead of 40. Their large cells pass through the
memory layer, into blob files. So small rows reach the required three times, and large ones do not.

On three real nodes, we killed one node during a restore, then all, and then kept one down until the end. Each scrub afterwards found no drift.

## Limits

- A range waits for every reachable replica, so a slow node delays the restore.
- A replica that was down gets the rows as a full snapshot.
- An ingestion aborts a running move of that range to a range store, which starts again.
- `import` still uses CQL.
