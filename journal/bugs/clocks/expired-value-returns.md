# A condition found a value live that a read had found expired

**Found by** an independent model tester (transactions, and leads).

**How it showed.** A logged batch renewed 25 of 40 leases that a read had returned without an owner. With one clock 5% fast, so did a conditional update, for 26
of 92.

**Cause.** A read used a second that not every condition had reached. It raised its time to that of its snapshot, after it had waited only for the intents of
its start. And it took that time from the coordinator, while a condition takes the leader's.

**Fix.** Two certain cluster times differ by at most `ClusterClock.MAX_SKEW_MICROS`, 150 ms. A base read may hide a value only if it began that long after the
expiry, and show it only if it began that long before, in a snapshot of an earlier second. If it meets an expiry in between, it starts again after that window
(`ExpiryWindow`). A view read likewise needs a proof from 150 ms after the expiry, and at `SERIAL` it also waits for an expiry of the next 150 ms.

**Rejected.** Returning the leader's time with the read index changes a Raft message, and still needs a time that is monotonic across leaders. Making only
conditions wait leaves two reads that disagree. Treating the window as an uncertain time would delay every `ttl()`. The first test of the batch passed without
the fix, because the renewal overtook the batches for which the reads waited.

**Tests.** `LeaseRenewalTest.readAndConditionAgreeOnAnExpiryAlthoughTheirClocksDiffer` and `readHidesNoLeaseThatABatchInABusyRowRenews`.

**Cost.** A read of a value within 150 ms of its expiry waits for up to 300 ms. So does, around the start of each second, a page that needs several reads of a
partition in a range with a due expiry, or that retains a snapshot of a view with recent expiries. `ttl()` falls 150 ms early.

**What remains.** The rule assumes that skew. While clocks differ by more, or a node's time is uncertain, a read uses the coordinator's time as before.
