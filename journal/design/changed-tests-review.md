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
