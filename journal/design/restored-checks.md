# Checks that were loosened up to 0.4.0

A model that had written none of these changes read each one. It restored the check, replaced it with one as strict, or says here why the present one stays.
[Two](simulation-checks.md) [earlier](weakened-checks-on-processes.md) reviews cover the older ones.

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
  No fix was tried: old entries must keep their outcome.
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
| `SlowClientTest` | **As strict.** Its results fell from 63 to 35 MiB with the largest that the node sends. That refusal is an expected failure in `LoneRequestMemoryTest` |
| `keepsIndexesExact` | **As strict.** The first seed keeps all its checks. Only the requirement that it creates an index moved to a second seed |
| `DriftDetectorTest` | **Stricter.** Five voters need two matches instead of one |
| `ResumedRestoreTest` | **Unchanged** since it was added |
