# Import and export

## Duplicate keys

The last row of a key must win while 1,000 writes are in flight to different nodes and some are retried.

| Option | Why not |
| --- | --- |
| Wait for a key's earlier write | A write that timed out can still be applied after its successor |
| `USING TIMESTAMP` | A client with a slow clock would lose against stored rows, silently |
| Driver timestamps in file order, kept on retry | The first choice. The server later began to [refuse a timestamp that has fallen](write-order.md) |
| A new timestamp for each attempt, and the key's later writes repeated after it | Chosen. Without failures nothing waits |

120,000 lines on 62,219 keys with a static column were imported while a node paused for 5 s. With kept timestamps, 143 valid lines were
rejected. With new ones none was, and the table equalled the file's last values, also when a node was killed.

## Batches and parallel parsing

Three nodes and the command on 8 cores, a million rows without views, one run each on one cluster. Seconds: elapsed, client CPU, server CPU.

| | One row a partition | 200 partitions, sorted |
| --- | --- | --- |
| Before, on another cluster | 24, 39, 115 | 17, 31, 61 |
| Parallel parsing, and no regular expression for plain fractions | 24, 35, 99 | 17, 31, 64 |
| Also unlogged batches of 63 consecutive rows (kept) | 18, 27, 81 | 13, 22, 54 |
| The same with `--concurrency 4000` | 17, 27, 75 | 8, 20, 29 |
| Batches alone, under a profiler, on the first cluster | 29, 37, 130 | 16, 30, 51 |

Neither change gains much alone. Batches are not grouped by range, because the server logs each partition by itself anyway. The default concurrency
stays, for the sake of other clients. A restore of the first table takes 36 µs of server CPU a row, which bounds what a bulk write path could gain.
With `--keep-writetime`, rows that have lists are not batched, because each needs a read.

## Checkpoints

Writes leave the window in file order, so an import's checkpoint is one line number. A resumed import parses up to that
line again instead of seeking, because a byte offset depends on the decoder's state; skipping 87,000 lines took about 1 s.
An export's checkpoint is a synced file length and one paging state for each token interval.

An import of 1,000,000 rows was killed with SIGKILL and resumed, with a node killed and restarted meanwhile. Its export
was killed and resumed too. The sorted exports of the table and of a view had the checksum of the sorted input.

## CSV

- FastCSV reports whether a field was quoted, which tells null from empty text. It reads an unclosed quote to the end of
  the file without an error, which would store the rest of the file in one cell. The reader appends a marker line that no
  decoded file can hold, and fails if a quoted field ends with it.
- The formula escape is an apostrophe. Stripping every leading apostrophe on import would damage `'s-Hertogenbosch` in a
  file from elsewhere, so only one that precedes a formula prefix is stripped. That still damaged `'-' means unknown`. A new marker in the
  file would not cover the exports of 0.3.0, and an option alone would break one of the two cases by default. So the apostrophe is stripped only
  where the quoting is that of an export: some but not all names, and all text of the row. A spreadsheet that saves an export drops those
  quotes, so a kept apostrophe gets a notice that names `--apostrophes`. A foreign file still loses it if it has [the quotes of an export](../bugs/import-export/import-strips-apostrophe.md).
- A script wrote 79 variants of a CSV file and 56 of a JSON Lines file, as people and spreadsheets save them. One was
  misread silently: in a file that quotes every field, null became empty text. A fully quoted header now switches that.
  Bare `NaN` in JSON, which Python writes, was rejected and is now accepted. Extra columns, ambiguous dates and numbers,
  and total rows are still rejected, with their cause.
- In the C locale the JVM replaced the non-ASCII bytes of `shell -e`, and the row was stored so. The launcher now sets
  `C.UTF-8`.

## Where the time goes

All runs shared an oversubscribed machine. Importing 1,000,000 narrow rows into a table with two views took 28 to 72 s.
In the fastest run the nodes used 160 µs of CPU a row and the client 37 µs, of which the parsing thread had 9.5 µs. The
guess that regular expressions for dates and numbers would limit the import was wrong: they take under half of that
thread, which was idle for two thirds of the run. They were left as they are.

The worst gap was the fixed cost: four rows took seconds.

| Change | Four rows, CPU seconds in user mode, three runs |
| --- | --- |
| Neither | 6.1 |
| Class archive only | 3.8 to 3.9 |
| Class archive, and the driver's Java clock instead of its native one | 2.9 to 3.1 |
| Later, alternating, with the Java clock: without and with the archive | 4.7 to 5.1, and 3.0 to 3.4 |

The first three rows are exports and the last is imports. Using only the C1 compiler gave 3.2 to 3.5 s in place of 6.1,
but was not kept, because large files need C2.

## Moving TTLs, and cqlsh's files

| Option | Outcome |
| --- | --- |
| Remaining seconds in the file | Rejected: every value would live longer by the time between export and import |
| One expiry for each row | Rejected: a static value or a later `UPDATE` has another TTL than its row |
| One expiry for each column, and one `INSERT` for each TTL | Kept, as `--keep-ttl`. Checked from Cassandra 5.0.9 with scalar, static and collection columns |
| Reading the backslash escapes of cqlsh's `COPY TO` | Not built, because no cqlsh was available to check it against. The reason to use `COPY TO` was that `export` could not log in without TLS, and `--no-tls` removes it |

## Speed of release 0.2.0

A new cluster (`cluster start --nodes 3 --memory 4g`) and the command share one virtual machine with 8 AMD EPYC cores and one disk.
Each figure is the range of three whole commands, start-up included, after [`archive-classes`](../../docs/cli.md#the-launcher).

| File | Import, s | Its own CPU time | Export, s | Its own CPU time |
| --- | --- | --- | --- | --- |
| 4 rows | 1.2 to 1.5 | 2.7 to 3.1 | | |
| 1,000,000 rows, 188 MB, two views | 32 to 35 | 26 to 29 | 3.5 to 4.0 | 12 to 15 |
| 1,000,000 rows, 53 MB, sorted into 200 partitions | 13 to 14 | 25 to 27 | | |
| 60,000 rows with a 6.4 KB blob, 770 MB | 6.8 to 8.2 | 15 to 19 | 3.4 to 4.0 | 8 to 10 |
| 100,000 rows of 100 columns, 73 MB | 5.1 to 5.6 | 11 to 14 | | |
| The same in JSON Lines with `--keep-writetime`, 670 MB | 12 to 13 | 31 to 33 | 4.3 to 4.6 | 13 to 14 |

The nodes set the pace of most imports: the second file takes 190 s of their CPU time.
