# A check of the upgrade to 0.6.0 and of its fixes

An independent model tester, who wrote none of the code, ran commit 5ab7ca8f and release 0.5.0 as real processes, with the Python driver 3.25. The nodes had 512 MiB
and shared three cores of a machine whose load average was 60 to 100, so no time here is a benchmark. Each case ran once unless it has a count.

## The upgrade

`scripts/test-upgrade` passed at 300 writes a second instead of its default of 1,000, with six nodes, a rollback, a kill and the finalization.
It checked 56,107 reads without a violation, and found no drift. One of 145,377 writes had an unknown outcome.

A second cluster of four nodes began on 0.5.0, with 20,000 rows, a view and a continuous backup. Two nodes were then upgraded, and later a third. Rows were compared with the client's model.

| In the mixed cluster | Result |
| --- | --- |
| A view build under writes; two rebuilds; four dry-run repairs | Right rows, no drift |
| Two backups; a restore by each release's command through the other's node | Right rows |
| An empty disk on a node of each release. `remove-node` was not tried | Healthy again, no drift |
| A view scan by 24 token ranges, without writes | Right rows |
| 10,500 prefix deletes in one partition | The last 500 are `Invalid`, as on 0.5.0 |
| `status` and `jobs`, by both commands on both nodes | All answer |
| `export` of a view | Right row count with the old command. The new one failed; see below |
| All nodes back on 0.5.0, one after a kill | Right rows in the table and both views, no drift, no error in any log. 0.5.0 restores a time from the archive that both releases wrote |

Before the finalization, those 10,000 deletes took over four minutes, and the archive grew to 3.2 GiB. By reading, each one rewrites the partition's header. A cluster of only 0.5.0 was not measured.

## What failed

1. **An unfinished scan by token ranges makes the client's later scans wrong, without a warning.** A client read the sixth of eight ranges of a view whose rows moved, and then scanned all
   eight in order. Five of five such scans were wrong, with 583 to 595 of 600 ids; the two before were right. `ScanTable` takes the ranges 6, 1, ..., 5 for one scan, so each later scan changes its cut at range 6.
   By reading, that lasts until the client pauses for 10 minutes. 0.5.0 shares no cut at all, so this is an incomplete fix and no regression.
   The server cannot tell that sequence from a scan that starts at range 6 and wraps around. Starting a scan at the minimum token would break scans in random order, so no rule was added.
   `TokenRangeScanTest.scansAfterAnUnfinishedOneReturnEachRowOnceOrWarn` is expected to fail.
2. **The new `restore --at latest` restores only the backup through a node of 0.5.0, and exits with 0.** It lacked the last 3,000 writes, and its output names only the backup. The command sends no time for `latest`.
   If it sent the word, that node would refuse it. The changelog now states the limit; the code is unchanged, and has no test for it.
3. **The new `export` of a view fails in a mixed cluster**, as the changelog says, but with wrong advice: `unknown or unsupported function view_ttl; continue with --resume`.
4. **A damaged archive fails the default restore**, also if its backup is intact. That is safe, but the error does not name `--backup`.

## The fixes

The numbers are those of the list of 20 bugs that this release set out to fix.

| | Bug | Tried | Result |
| --- | --- | --- | --- |
| 1 | `restore` ignored the archive | 23 copies of a location, taken under logged batches, most during pauses and kills; five damaged archives; an archive that spans the upgrade | No torn batch, lost write or later write. Each damage exits with 1. **The step back to an earlier time never occurred, so it is still untested.** Finds 2 and 4 |
| 2 | Encryption options | Tables, views and `ALTER`; a table and a view that 0.5.0 had stored | Refused; `status` names both, its advice works, and `restore` drops them with a warning. A compaction class `com.cryptofirm.Strategy` is refused too |
| 3 | `LOGIN = false` | Roles of 0.5.0, before and after the finalization | 0 of 9 reads succeed afterwards. A new password and another role are unaffected, and the session returns with `LOGIN = true` |
| 4 | Scans omitted moved rows | 5 to 1,500 ranges under moves: paged, shuffled, concurrent, filtered, `SERIAL`; 26 scans during four pauses and four kills | Right or with the warning (12 and 14 of the 26), except find 1. The oldest row was 7.7 s stale with `max_staleness` 8 s, 1.7 s with 2 s, and never stale at `SERIAL` |
| 5, 6 | ScyllaDB's Python drivers | No | |
| 7 | Ambiguous timestamps | 13 values in CSV; numbers, strings and lists in JSON; both epoch formats; an export's import | Ambiguous values are refused by their line |
| 8 | Short filtered pages | Filters, `GROUP BY` and `DISTINCT` on 600,000 rows, alone and 16 at once. Not with the Node driver | One page alone, and right counts. At once, the slowest page took 1.5 to 2.2 s (three runs), against 0.6 to 1.9 s on 0.5.0 (two runs). So a loaded node leaves little margin to the Java driver's 2 s |
| 9 | `export` of a view | Eight filters, with NaN, -0.0, decimal scales, Unicode, a tuple and `CONTAINS` | Keys equal to the view's. Find 3 |
| 10 | Revocations after `recover-metadata` | A revocation that the only survivor had missed | Roles are refused until `confirm-roles` |
| 11 | Kafka tombstones | No | |
| 12 | Late list writes | 36 orders of two clients, and 600 sequential edits, against a model | None wrong; 5 late writes refused |
| 13, 14 | Driver wrappers; bad sectors | No | |
| 15 | Removed elements | A map through which 60,000 keys had passed | Right content, and 52 sequential edits a second |
| 16 | Prefix deletes | 1,500 inserts, range deletes and batches with random timestamps, on descending text and `varint` keys with zero bytes; continued in a table restored from the archive. Not beyond 10,000 under version 8 | Equal to the model in both directions |
| 17 | `export` without directory read permission | JSON, TSV, `--part`, an existing file, a relative path, `import` | Exit code 0 with a warning; 1 in a read-only directory |
| 18 | A lone unpaged result | 29 to 59 MiB | Right up to 51 MiB, and `Invalid` with the limit at 59 |
| 19 | Misleading messages | `IN` on an index, `OR`, `OFFSET`, eight file names | They name the alternative. A `JOIN` after a table alias gets a plain syntax error |
| 20 | Closed connections in a minority | No | |

## The remaining fixes, tried later

Another model tester, on real processes, one run each. Find 1 is [fixed](../bugs/paging/row-moving-between-partitions.md#token-ranges), except after a statement on the last range, and find 4's error names `--backup`.
For find 3, `export` asks each node whether it knows `view_ttl`, and otherwise reads the view with a warning. That gave 5,000 of 5,000 rows with three, two and no nodes of 0.5.0; no automated test has an old node.

| | Tried | Result |
| --- | --- | --- |
| 5, 6 | ScyllaDB's drivers 3.24.5, 3.24.8, 3.25.3, 3.26.9, 3.29.4, 3.29.12 and 3.29.13 from their sources, at once. Pipelined reads of up to 158 KB, with timeouts of 2 and 30 s, across a pause of all nodes for 9 s | No wrong row in 50,660 reads. All got protocol 4, also 3.29.13, probably through the probe of another driver on its address |
| 11 | A real broker and worker; 1,800 updates, TTLs, batches, and column, conditional and range deletes; a kill of the worker | 3,714 records and 1,301 tombstones. The last record of each key gave exactly the 158 expected rows |
| 13 | 600 pipelines of up to seven text and prepared updates, appends, deletes, conditions and logged batches | With the wrappers, none ended wrong. Without, 274 did in Node and 1 in Python. **13 and 10 had an error with the wrappers,** such as the known refusal of a late batch beside a condition; 71 and 57 without |
| 14 | `EILSEQ` in the view store; `EREMOTEIO` with `EBADMSG` for buffered reads; `ENODATA` for direct reads alone | The node replaced the file without an exit |
| 20 | Two of three nodes killed. Updates, conditions, batches and reads under the names of the Go, C# and Rust drivers | 48 of 48 `Unavailable`, and no closed connection |
