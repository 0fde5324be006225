# A drifted replica beside only witnesses served a misapplied write

**Found by** an independent model tester (leads).

**How it showed.** A follower lacked a row, and applied an update of it. Both other replicas died before their chains reached it. The view then had the shipment in two depots.

**Cause.** The audit of a sole survivor listed only skipped writes. A write to a drifted row is merged like any other, and only the table's digest shows the drift.

**Fix.** Invariant: a sole survivor serves no unconfirmed change until a scan has matched its rows with their digests. If its chain equals the last confirmed one, no row has changed since, and it omits
the scan until the chain changes. A failed scan makes it a damaged replica, which refuses that table.

**Rejected.** Logging the confirmed chain for the witnesses would not cover the last entries, which are the ones in question.

**Test.** `SoleSurvivorDriftTest`.

**Cost.** If a range loses two replicas during writes, or its survivor restarts, its reads are refused for one scan of the range. So are view reads, once that exceeds `max_staleness`.
That scan was paced like a restore, and read the large cells, whose hashes the digest covers anyway. On six nodes with 200,000 rows, `SERIAL` view reads failed for 7.5 s in 0.5.0.
None failed with an unpaced scan of the small cells and [slice digests](../../design/slice-digests.md), in one run each.
