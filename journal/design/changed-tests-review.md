# A review of the tests that changed after 0.5.0

An independent model reviewer, which wrote none of these changes, read the diff of every existing test and checker from 9eeab846 to 1b78fb74.
The verdicts come from reading. Tests that only follow a signature, add cases or lose their `@ExpectedFailure` are not listed.

## Weaker

| Test | Change | Result |
| --- | --- | --- |
| `MovingRowPagingTest` | Two scans expect a warning instead of `EXPIRED_PAGE` | **Stays weaker.** The product changed: such a scan now follows the rule of all other scans |
| `RowCacheTest.ignoresOtherFamilies` | The test's sink checks the family itself | **Open.** It no longer reaches the flush's check |
| `MovingRowPagingTest`, `CutPagingTest` | The token queries were altered to avoid a shared cut | The former queries are tested for their rows again, but not for an expired cut with a crossing, or for the release of snapshots |
| `BatchApplierTest` | Both tombstone limits use overlapping ranges | The former inputs are restored, in entry format 7 |
| `OutdatedMetadataRecoveryTest` | Three expected failures were rewritten for version 8 | Restored for version 7, which still has those bugs |
| `PacedSnapshotTest` | The expected failure moved from 30 to 50 ms | 30 ms is a passing case now |
| Raft's `SimulatedReplica` | No redundancy check at a learner's log base; with fencing, only leaders' commit indexes counted | Narrowed to a learner without a snapshot; followers count again |
| `SendOrderChecker` | One fenced range exempted all ranges of its node | Narrowed to that range, which stays exempt for the rest of the run |

## As strict, or about replaced behaviour

- `ClusterSimulationTest`: `replacementLogsKeepEveryPromise` failed because no random seed reached its state. All seeds still run with all checks, and a directed run must reach the state. As strict, though only 5 s of random faults precede that run's recovery.
  A second review agreed, but found that `scripts/simulate` could neither replay that run nor ever start so. Every fourth seed of both scenarios now does, so the test's directed run has seed 3 instead of 0.
- `RevocationTest` and `OutdatedMetadataRecoveryTest` accept a suspended role for a dropped one. That is version 8's promise, and the tests of merging run on version 7.
- `ConnectorIT`, `ClusterHintsTest`, `SelectClauseTest`, `ConditionalWriteTest`, `ValueSample` and `SimulatedStore` are as strict or stricter.
- Deleted with their mechanisms: the shedding of clients (`NodeReturnTest`, `ClientSheddingTest`), writes that give way to reads (`ConcurrencyLimiterTest`), and pacing by cluster size (`TurnPacerTest`).
- `TurnPacerTest`'s other numbers follow the new constants: pacing starts at 8,000 messages a second instead of 15,000.
- `ApplyBenchmark` has another workload, so its figures are not comparable with those of 0.5.0's version of it.

## [Slice digests](slice-digests.md)

Two defects were found, each reproduced by a test and then fixed:

1. **A cancelled audit could pass the next one.** If an expiry ended an audit whose last step was still on a worker, that step let the survivor serve before the next slice check.
   The view then got deltas from a drifted slice (`viewGetsNoDeltaOfAnExpiryInADriftedSlice`, 2 of 9 timings). Only a scan of all rows now lifts the restriction to one chain.
2. **A refused write marked no slice.** `SET list[0]` fails on a missing row and leaves the chain unchanged, while the intact replicas apply it. It now forces the whole scan (`SliceCheckTest`).

The tests of an entry between the two scans, and of the refusal of writes, fail without the code that they cover.
Reading found no outcome that depends on slices, none stored before version 8, and no path that changes a table's digest without its slices. A wrong guess: expiry of a missing row is not missed, because apply reports it as drift.

**[Fixed later](../bugs/drift/sole-survivor-misses-refused-write.md):** if all unconfirmed entries are refused writes, the chain is unchanged and the survivor scans nothing, as in 0.5.0. It can then miss the write of defect 2.

## From d568f192 to the resident store

Another independent model reviewer read the diff of every existing test and checker from d568f192 to b9e17537, and `RandomView`.
It did not read the three storage benchmarks or the recordings of version 8. Verdicts come from reading, unless they name a result. Added cases and changed signatures are not listed.

| Weakened test | Change | Result |
| --- | --- | --- |
| `ScanCacheTest`, uniform reads | 23% fewer keys under the same bound | The former key count is restored, and **fails**: 1,574 hits, where over 2,000 are required |
| `IntervalCacheTest`, short scans evict long ones | Not ported | Restored, and **fails** |
| `RowCacheTest`, rows that fit only if nearly all are compressed | Deleted | Ported at half the size, and **fails**: 6,933 of 6,990 rows stay |
| `RowCacheTest`, frequent rows stay; no needless compression | Deleted | Both are ported, and pass |
| `MaintenanceBudgetTest`, the straggler test | Deleted with its rule, but its first assertion did not depend on that | That assertion is restored, and passes |
| `SliceDigestTest` | A flush before the restart | Removed again, and it passes |
| `BufferedStoreTest`, two tests of scans over deleted rows | Deleted, and nothing replaces the mechanism | **Not restored.** The known issue about deleted first rows has no test |
| `RowCacheLoaderTest`: a load during flushes, a second load, the end at a full cache; `RowCacheTest`: growth, shrinking, bulk loads, old dictionaries | Deleted | **Not restored.** The resident store's tests cover a first load and borrowed pages, and its model test changes the capacity, but none asserts these cases |
| `SliceDigestChecker` | Compares 32 bits of the stored record, and nothing if that is absent or behind the trimmed change log | **Restored later.** It also compares the digests in memory, which an audit uses, and requires a record beside them. Those have 32 bits |

The three failures cost speed, not correctness. Only that of the uniform reads remains, as an expected failure with a known issue.
`RowCacheTest` has since ported the cases of the loader, growth, shrinking, bulk loads and old dictionaries to the resident store, with bounds for its record size. They have had no review.

**Following an intended behaviour:** `ConcurrencyLimiterTest` (the queue depends on latency), `InlineBudgetTest` (new constants), `UnreplaceableReplicaTest` (one entry fewer, still an exact count),
`NodeHealthTest` (a node of two is slow only if it is behind), `ViewFilterTest` (`GROUP BY` exists), `SliceCheckTest` and two cases of `SliceDigestTest` (the audit by reads),
`RangeRecovery` (a witness has no rows to keep), `ResidentStoreTest` and `StoreOverRocksTest` (excerpts and large values are in pages), and `ResidentModelTest` (no attachments).
The other deleted tests of `storage.buffer` covered internals that are gone.

**As strict or stricter:**

- `PacedSnapshotTest`'s expected failure still includes 50 ms, which fails by itself again, and a fix must now pass six latencies.
- `FencedViewResumptionTest`, `FrameRowsTest`, `RetainedSnapshotMemoryTest`, `SpilledSnapshotTest`, `TabletFaultTest`, `DriftDetectorTest`, `DeltaCollectorTest`, `RangeStateTest`, `DigestingRange` and `ClusterSimulationTest`.
- `TabletCrashTest` has half as many bulk overwrites, and as many bulk insertions instead, under the same checks.
- `SimulatedStore` and `ResidentMirror` now lose in a crash what the real memory layer would. Their checkpoints no longer start by age.
- `RandomView` also draws nullable clustering columns, and still draws views without any. `Ledger`'s permit view has a nullable key column, and `LedgerClients` also rejects a repeated lease.

### The audit by slices

Apply reads rows only through `RowBuffer`, also on the event loop and for partial rows, whose tables the audit includes. Key listings stay within one partition, except those of sweeps and of the exempt expiry index.
That exception gives [a wrong total](../bugs/drift/aggregate-sweep-skips-lost-slice.md).

### [Direct writes](raft-log.md#direct-writes) of the Raft log

Reading found no loss of a synced entry: a rewritten block keeps its earlier bytes, so atomic sectors suffice, as with the page cache. The simulated disk does not use `BlockWriter`,
so `DirectLogRecoveryTest` now recovers 60 copies of a real segment with random sectors of the next frame lost. It fails if the block's earlier bytes are not kept.
Its second case fails without the seal at close, which `FileRaftLogTest` and `BlockWriterTest` did not notice.

The deferred seal widens the time in which damage looks like a torn write. A probe copied a live segment, as a kill would leave it, and flipped a bit in the last synced entry:

| Copy taken | Recovery dropped the entry without an error |
| --- | --- |
| 3 ms after the sync | 10 of 10 |
| After 200 ms without a request | 0 of 10 |
| After 200 ms with an empty sync request every 5 ms | 10 of 10 |

So the 20 ms counted from the last request, not from the last frame. That is fixed, as is a second cause: a frame got no seal if an empty request arrived during its sync. `DirectLogRecoveryTest` covers both. A loss needs a kill and damage of that frame. The lower sync count should then reveal it, which the probe did not test.

## From 443b6f5a to fbe62359

A third independent model reviewer read the diff of every existing test and checker in that range, and the later edits of four tests that are new in it. It ran nothing.
No recording of versions 6 and 7 and no stored-data fixture has changed.

| Weaker test | Change | Verdict |
| --- | --- | --- |
| `ViewStoreSalvageTest` | Expects a quarter of the store for each range of the damaged file, instead of one quarter | The reason is valid, as compactions join files, and the tolerance is equal. **But for a file with all four ranges it accepts a copy of everything.** It should require a file with fewer |
| `ConfigurationFileTest` | Expects `-Xmx` of at least 216 MiB | Follows the product. Its bound on the sum of the shares does not cover those 48 MiB of a `512m` node, with which the sum would fail |
| `RowCacheTest`, one pass over other rows | The pass overwrites rows instead of inserting them | Follows the product: a load now displaces the hot rows. No test bounds that |
| `RowCacheTest`, added memory | Two passes instead of one | Changed to pass after a change of the product, which may now evict during the first. It costs only speed |
| `TokenRangeScanTest` | Another client, or a repeated range after a move, no longer must read the current rows | Intended: they share a cut, within `max_staleness`. The former expected failure passes with stricter assertions. Another order of the same ranges still fails |
| `MovingRowPagingTest` | Its query with `LIMIT` selects the whole ring | The former query is tested for its rows, but not for an expired cut with a crossing, or for the release of snapshots |
| `SimulatedStore` | Hides deferred rows. Its mirror gets them as plain writes, and checks no read of the store meanwhile | Stricter for the view protocol, weaker for the memory layer. **No simulation runs `DeferredRows` or `MergedCheckpoint`**. `DeferredRowsTest` covers them, and since this review `ResidentModelTest` too |

**Following an intended behaviour, and as strict:** `TurnPacerTest` (exact values; a new row covers the former busy share of 1), `CostSchedulerTest` (bounds of ±8% and ±7% of the share, as before),
`PartitionWatchTest` and `SubscriptionIT` (supported cases), `StandbyTest` (a mismatch now causes a reload), `Clients` (a fence's errors, only while fenced) and `ClusterHealth` (a standby's job never ends).

**As strict or stricter:**

- `SliceDigestChecker` also compares the digests in memory. `SendOrderChecker`, `SurvivorChecker` and `ExpiryClients` have further checks, and runs with a standby check the transactions' history again.
- `TabletStoreTest` damages bytes whatever their value, and requires a salvage in place. `RestoreCommandTest` keeps its former assertions.
- `DriftedSurvivorRecoveryTest` fills the log through another range, with the same writes and assertions, and adds two restarts.
- `ResidentModelTest`, `TabletCrashTest` and `SimulatedTablets` draw more cases, so their fixed seeds run other schedules under the same checks.

### Five changes of the product

| Change | Result of reading |
| --- | --- |
| Bulk restore | **One loss, since fixed:** [a majority without the rows skips their seal](../bugs/backup/majority-skips-applied-seal.md). Before version 8 is active, no seal or load record is written, and the checkpoint's new fields are empty |
| Deferred build rows | None. A group with hidden rows is never merged or complete, the collector of hidden rows needs an open gate, and a cleared group defers only after a flush |
| One seek for absent rows | None. Memory decides only whether the store is asked by a seek or by key, and the batch's own mutations are consulted first |
| Shared view reads | None. The members are fixed before the gate is checked and the snapshot is opened, and the latest arrival decides |
| Both witnesses deferred | None. It changes when entries are sent, and neither the commit rule nor a message |
