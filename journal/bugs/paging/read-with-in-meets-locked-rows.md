# A read with a clustering `IN` and no key list meets locked rows (open)

**Found by** the simulation, in 1 of 200 new seeds at 4a40b14e: `scripts/simulate --scenario dead_node --seed 9400118 --workload transactions`.

**How it showed.** Under constant logged batches on its partition, a read of two rows ended in `Unavailable`: "An unfinished logged batch has locked rows of this page". No answer was wrong.

**Cause.** The read began 0.3 s after a node had died, and listed no keys, as a coordinator of 0.4.0 does. A replica then cannot know which rows the page needs, so it waits only 0.4 s for the partition's batches,
and refuses a later request for a row that was still locked. The query layer starts such a page again twice, but the simulated client did not.

**Wrong guess.** The first report placed the read before any fault, and took it for one with a key list.

**Change.** While a member is stopped, the simulated client restarts a read without a key list as the query layer does, and the seed then has no failed request. A read with a key list still gets one attempt. The server is unchanged.

**Why it is open.** Without the list, a longer wait would also delay the reads of rows that no batch has locked. It ends with `upgrade --finalize`.

**Tests.** In `RetainedPartitionReadTest`, `laterReadIsRefusedWhileTheBatchIsStalled` has the refusal, and `stalledBatchDoesNotDelayTheReadOfAnotherRowWithoutAKeyList` is expected to fail.

## A snapshot that is lost with its node

`scripts/simulate --scenario dead_node --seed 9603860 --workload archive` failed at 29f830aa. At the node's death, a read of two rows got "The snapshot of this page has expired, or its replica is unreachable". No answer was wrong.

By the code, a CQL client would not have seen this first failure. It is `Unavailable` in a retained snapshot, which `RangeScanner` takes for a lost snapshot, and the page starts again up to twice within its deadline
(`PartitionIsolationTest.restartsThePageIfItsSnapshotIsLost`). The simulated client calls the layer below, and starts again only after locked rows.
It is unchanged, so whether a second attempt succeeds in that seed is untested.
