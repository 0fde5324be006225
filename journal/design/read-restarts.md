# Restarts of a view read

## Problem

A review counted six classes that could repeat a view page. `StoredTableReader` and `MovingRowPager` had two restarts each, and those of the former began a new scan timeout.
`ViewReader` had 650 lines, two wait queues, and repeated reads from wrapped callbacks. No place listed the causes or bounded their sum.

## Decision

| Side | Loop | Deadline |
| --- | --- | --- |
| Coordinator | `StoredTableReader` runs attempts, and `PageAttempt` derives the next from the failure, without I/O | The scan limit, from the first attempt |
| Replica | `GatedRead` alternates between `ProofWaitQueue` and `ViewSnapshotReader` | One for all required proofs, from the read's arrival |

Two outcomes changed. A restarted scan has only the rest of its 60 s. And a page that has verified the earlier rows, and then ends without a snapshot, verifies them again.

## Rejected, without being built

| Option | Why |
| --- | --- |
| One deadline of `request_timeout` for all reads of a page | An aggregate or a filter may take a minute, in many reads |
| The scan limit as each read's deadline | A silent range must fail a read before the driver's timeout, so that the client sees the cause |
| Restart the page whenever a replica declines | It would discard the finished reads, and those of all other buckets |
| Let the coordinator wait for proofs | Each wait would cost a round trip, and only the replica sees a proof arrive |
| Plan again inside the page's loop | Writes and schema statements need the same restart, so it stays in `QueryProcessor` |
