# One tree of memory accounts

## Problem

Each heap exhaustion had got its own limiter. A review counted 17, whose limits added up to about twice the heap of a small node.
They relied on never being full together, and nothing checked or showed their sum.

## Options

Only the last was built, so the others have no measurements.

| Option | Result |
| --- | --- |
| Halve every limit | Refuses large requests that succeed on an otherwise idle node |
| One counter for the node | Every request of every shard writes one cache line. Clients can hold the memory that apply needs to answer them |
| A tree with guarantees and borrowing | Chosen |

## Design

- The root is the heap without the stores' write buffers and cache indexes, less an eighth (at least 28 MiB) for what is not counted.
- The maxima are the old limits, restated as shares of the root: a twelfth of the heap became 15%, and a sixth 30%. The guarantees
  add up to 58%, and are estimates that no measurement has tuned.
- An account borrows in blocks of about a thousandth of the root. Within its guarantee or its block, it writes only its own counter.
- Nothing is taken back by a callback. Caches leave 20% of the root free and waiting work 8%, so their limits fall first, and each cache shrinks at its next check.
- Work that is alone in its account runs at any size. That excludes cycles of waits, and keeps the largest requests working. In exchange, the root is no hard bound.
- `MemoryChecker` samples the sum every 10 ms of a simulation, and requires that all accounts but the log cache return to zero.

Three accounts count without enforcing. Rows that arrive in chunks are limited to the size of one write. The statement cache keeps its fixed size, because clients would prepare again just when the node is busy. Large entries get
permits by their maximum of 100 MiB, and count at their actual size: counting the maximum would end all borrowing on a `512m` node for every entry above 4 MiB.

Outside the tree are `ApplyBudget`, the intents of transactions, metadata, traces and the move history (4 MiB each for the last two), socket buffers, the stores, and the keys of the large cells of a peer copy's part (a sixteenth of a write buffer for each stream).

## The classes around the accounts

A second review counted about a dozen classes that wrap an account. `ProposalQuota` only forwarded its calls, and was removed. The others count in their accounts, and each adds one rule:

| Class | Rule |
| --- | --- |
| `MemoryQueue` | Waiting in arrival order |
| `PlanMemory`, `PlanMemoryQueue` | A refused statement drops its syntax tree, and starts again in its connection's order |
| `ResultMemory` | Pages end early, before anything is refused |
| `PendingResultMemory` | A result that does not fit loses its rows, and is read again |
| `BucketMemory` | A read of unknown size reserves what a similar one took |
| `ReferenceMemory` | The view rows of a waiting read count in a second account |
| `LargeEntryPermits`, `OversizedChunkPermits` | Work that cannot stop is admitted by a fixed size |
| `SchemaQuota`, `EntryBudget` | Priority and pacing among the ranges of a shard |

## Mistakes that the review found

- The cache indexes were a 32nd of the stores, which keep growing after the heap has stopped at 8 GiB. With `memory` 256g the root was negative.
- The counters of different shards were allocated next to each other. They are now padded; the gain was not measured.
- Caches first left 12% free. After a run in which 12 clients' unpaged reads were refused twice, and never by 0.3.0, that became 20%.
  Later runs showed the same refusals in 0.3.0, so the change has no measured gain.

## Are large requests refused earlier?

Three nodes and a Python client shared four cores of a busy machine. Clients sent one request at a time to one node for 4 s.
The table has the fewest of the tried clients at which the node refused a request for its memory or load. Rates varied up to twofold between runs.

| Request | Clients tried | `512m`, 0.3.0 | `512m`, accounts | `1g`, 0.3.0 | `1g`, accounts |
| --- | --- | --- | --- | --- | --- |
| Write of 2 MB | 2, 6, 16 | 16 | 16 | 16 | 16 |
| Batch of 5,000 rows | 2, 8, 24 | 24 | 24 | 24 | 24 |
| Batch of 200 rows | 16, 128 | 128 | 128 | None | None |
| Unpaged read of 12 MB | 1 to 4 | 4 | 4 | None | None |
| Unpaged read of 4 MB | 2, 4, 8, 12 | 12: 0, 6 and 1 refusals in three runs | 12: 2, 3 and 2 | None | None |
| Unpaged read of 600 KB | 16, 64 | None | None | None | None |
| Paged read of 8 MB | 8, 32 | None | None | None | None |
| `IN` of 100 partitions with `ORDER BY` | 4, 16 | 4 | 4 | 16 | 16 |
| Buckets with references | 4, 16, 64, 256 | 256 | 256 | None | None |

On `512m`, both versions also refused up to 2% of the reads of several MB because "the connection has reached its share", although it had one request at a time.
That limit is not an account, and the cause was not examined.
