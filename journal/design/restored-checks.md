# Checks that were loosened up to 0.4.0

A model that had written none of these changes read each one. It restored the check, replaced it with one as strict, or says here why the present one stays.
[Two](simulation-checks.md) [earlier](weakened-checks-on-processes.md) reviews cover the older ones.

## The simulation

240 runs with these checks passed, at least 150 of them with `transactions` or `archive`. The chunk divisor then still ended after 5 s.

| Check | Verdict |
| --- | --- |
| A tenth of the transaction load after the faults | **Restored** to the full load, with another change: see below |
| Change logs that differ in `isMerged` | **Tightened.** An injected skip excused that flag in all intent entries of the run. It now excuses one entry in the whole cluster |
| The operator repeats a removal | **Tightened.** It repeats only an unacknowledged one. A node that is active after an acknowledged removal fails the run |
| `Overloaded` behind an earlier delete | **Tightened.** That refusal is [documented](../../docs/cql.md#deletes), so it stays excused. But other writes to that partition were excused for any `Overloaded`, and no longer are. `LargeDeleteTest` requires that a delete of ten steps refuses no write after 200 ms |
| A challenge of a transaction | **Answered once,** as drivers and the other simulated clients do. It had counted as a refusal in `large_dead_node` seed 8300373. A second challenge still does |

With only the load restored, 4 of about 30 `archive` seeds never recovered: `operations` 9100015, `dead_node` 9100016, `membership` 9100020 and `view_lag` 9100031. In the first, each snapshot of a range took longer than
the one before: 11, 17, 38 and 85 s. The simulation had divided the chunk size by 1,848, so a copy carried fewer entries a second than the clients wrote. That is the [known limit](../bugs/membership/endless-snapshots.md)
of a replica whose link is slower than the writes, and the divisor is an injected fault that never ended. It now ends if the recovery has not finished 60 s after its start, and the load and the timeout of three minutes stay.
The four seeds pass, and the divisor ends only in `dead_node` and `view_lag`. No check requires a recovery with divided chunks in such a run. A first version ended it after 5 s, in 11 of the 240 runs.
The six seeds of `ClusterSimulationTest` with these workloads also pass if it never ends.

## `chaos`

| Check | Verdict |
| --- | --- |
| Files of unfinished range copies | **Restored.** They are damaged again. If nothing else is, the node must set no store aside, which an installed copy would cause. With `range_store_min_size=1k`, two of six rounds damaged only copies, and passed |
| `view/salvaged` counts as a replaced store | **Right,** because a node writes it only after it has removed damaged files. **Tightened:** on a node without such damage it now fails the round, as a store that was set aside does |
| Damaged view blobs need no new store | **Right.** A flipped bit may be in a value that no row refers to, so no detection can be required. The round checks all reads, requires that the store stays, and ends with a dry run without drift. `DamagedStoreTest` counts the detections |

## Scripted tests

| Check | Verdict |
| --- | --- |
| `SaturatedNodeTest`: a cold node returns | **Restored** to twelve seeds, which all pass |
| `NodeReturnTest` | **Restored** to 3 s until a flapping node accepts writes, and 7 s until leaderships return. Both pass, because the longer wait that had needed 5 s and 12 s is gone |
| `PeerCopyTest`: a source with damaged cells | **Replaced.** The source of a copy is random, so it had up to four copies. Now two runs of one seed each damage another peer and copy once, and together must replace every range. The first version required only one range |
| `StalledBatchRestoreTest`; `chaos --archive` | **Already restored** in c12af56f: unconfirmed range deletes, and a restored time without a view |
| `edge-cases.cql`: `round` | **Restored** with doubles below the limit at which Cassandra saturates. `ExpressionTest` has the same values. The line was not run against Cassandra |

## The batches of 0.3.0

Six expected failures were deleted when transactions replaced that protocol.

- Three show parts that win in only some partitions. They still fail, and batches that an upgrade finds unfinished still take that code. They are back in `BatchOrderTest`, and in the known issues.
  An attempt removed the row limits of `UnfinishedParts` and of the pinned writes. Two of the three tests then passed, but the checkpoint grew without a bound while one part was delayed: 0.27 MB after 4,097 writes to its cells, and 2.7 MB after 40,000.
  It also changes what old entries do, so it was dropped. In two of the three histories, 0.3.0 itself has already raised the rank or forgotten the check, because no later release sends one.
  Only the delayed part can go wrong after the upgrade. A rule of feature version 7 could refuse writes to its partition once the pinned writes are full; it was not built.
- Three show the refusal or acceptance of a `BATCH_CHECK`, which no node has sent since 0.4.0. Transactions got tests of a batch behind a failed condition, and of a home range that is unavailable. These three stay deleted.

## The drills

These stay as they are, and are narrower than before. None was run for this review.

| Drill | Why it stays | What covers the rest |
| --- | --- | --- |
| `drill events` takes 60% of the rate within the service limits, not half of the peak | The drill checks a p99 of 50 ms in each event. A cluster can exceed that at half of its peak without any event, and the result then says nothing about the event | `--rate` takes any number, and `drill failover` still takes half of the peak. No default checks for failed requests during jobs at that load; the known issues list the ones that were seen |
| Fixed rates start after a warm-up | A drill measures its own fault | `SaturatedNodeTest.writesSucceedIfAColdClusterGetsItsLoadAtOnce`, an expected failure |
| With `--sites`, the load uses the first site | A session of the Java driver has one local site | `scripts/test-sites` has a probe in each site |

## Tests that changed after 0.4.0

| Test | Verdict |
| --- | --- |
| `SpeculativeBatchTest` | **It was weaker.** a9436019 delayed the speculative execution by 60 ms. Without that delay it replaces the later batch, so that case is back as an expected failure |
| `ChangeStreamTest` | **As strict about wrong answers.** An expected failure required all deletes of a table that is released early. Its successor accepts their loss, but requires that the cursor expires |
| `CutSelectorTest` | **Stricter about the rows:** no later transaction is selected. It accepts a new refusal, which `StalledBatchRestoreTest.restoresTimeOfWriteThatWaitsForLaterBatchBesideStalledPart` now shows as an expected failure |
| `SlowClientTest` | **It was weaker in one case.** Its unread result fell from 63 to 35 MiB with the largest that the node sends, which no longer overdraws `LARGE_RESULTS`. The test of a small read beside it now requires that account to be empty, and fails if unsent bytes count there. It needs 63 MiB again once `LoneRequestMemoryTest` passes. The test of the eviction still fails without its guard |
| `keepsIndexesExact` | **As strict.** The first seed keeps all its checks. Only the requirement that it creates an index moved to a second seed |
| `DriftDetectorTest` | **Stricter.** Five voters need two matches instead of one |
| `ResumedRestoreTest` | **Unchanged** since it was added |
| The simulation's read without a key list | **It was weaker, and is tightened.** It restarts twice after "has locked rows", as `PageAttempt` of 0.4.0 does, so it hides no refusal that a client would see. It now does so only while a member is stopped, as in both seeds that needed it |
| `ViewCutTest`: a proof soon after a lost snapshot | **It was weaker, and is tightened.** It takes a serial cut, as `CutPager` does before a refusal; `CutPagingTest` requires that step. An ordinary cut still has no such proof. The serial one could have waited for the clock margin, and now has 100 ms |
| `TransactionOrderTest` | **Weaker, and cannot be restored.** 0.4.0 refused no batch of the random interleavings. With two clients, 5 to 17% are now [`Invalid`](late-writes.md). The test now bounds those shares, and `noInterleavingRefusesABatch` is an expected failure. Three scripted tests now require a refusal inside the race. One of them had expected the batch to replace its client's later write |
| `ConcurrentBatchTest` | **It was weaker, and is tightened.** The delayed batch could end with any failure, and now only with `Invalid`. Its success, which 0.4.0 required, is an expected failure |
| `RestartBesideDeathTest` | **Weaker about availability, which is the [cost of a fix](../bugs/membership/disk-proof-accepts-old-disk.md).** Two tests now require a wait where they required a write. A pause of 30 s and the restart after 11 minutes are **restored**. The 5 s added before one restart stay: without them, the write that the copy must lack is refused |
| `ProofFileTest` | **Deleted** with the class that it tested |
| `OvertakenWriteTest` | **As strict.** Two tests required that a conditional write is applied after its client's later write. They now require `Invalid` and the later write's rows |
| `RequestTrackerTest` | **As strict.** A first batch of gocql has an exact issue time in place of 0. No existing test's `Invalid` became a timeout |
| `BusyViewExportIT` | **Stricter.** It keeps the scan of the view, and compares the export from the base table with it |
| `ConnectorIT` | **As strict.** The crash test keeps its exactly-once settings and assertions. The consumer no longer creates topics |
| `StalledBatchRestoreTest` | **As strict.** A dropped column has its real time, as in `ALTER TABLE`. The tests of 0.4.0 also pass with their time of 0 |
| `ArchiveCheck` | **Stricter.** It also restores times at which a view is absent, and accepts a missing view only within 50 ms of its recorded drop and creation |
| `StoredDataFixtureTest`; `PeerCopyTest` | **As strict; stricter.** The first only shares a loop with a new test. For the second, see above |
