# A read with a clustering `IN` waits for other rows, or is refused

**Found by** an independent model tester (answers).

**How it showed.** Beside conditional batches on other rows, its median rose from 8 to 400 ms. Beside another table's TTLs, its p90 rose from 10 to 220 ms. With a frozen coordinator of batches on its rows, 1 to 3% of such reads were `Unavailable`. Release 0.4.0 did none of this, but could miss a batch.

**Cause.** The first request does not name the later keys. So it waits briefly for the whole partition and for any expiry of the range, and a later request that meets a lock restarts the page without a wait.

**Fix.** The first request of a partition lists all its key ranges in `subranges`, which a forward read of 0.4.0 intersects with its keys and so ignores. The replica waits for the intents on those ranges as for any read, and refuses other keys of that snapshot. Near an expiry of the range, it reads the listed rows once more, and starts again only if one of them expires.

**Tests.** `RetainedPartitionReadTest`, `LeaseRenewalTest.readOfAKeyListWaitsOnlyForExpiriesOfItsKeys` and `SnapshotKeyListTest`. The simulation's read of two stops lists its keys every second time. The read without a list keeps an expected failure. In the tester's scripts, 0 of 1,831 reads were refused, and 5 and 0 of 500 took over 50 ms.

**Cost.** The first request grows by up to 256 KiB of keys. A longer list is sent as one span, so that read also waits for the rows in between. A read whose ranges hold over 1,000 further rows or 1 MiB starts again if a second begins during its confirmation, and any row of the range then expires. Until the upgrade is finalized, a reversed read lists no keys, because 0.4.0 would return its rows in ascending order. It then waits and is refused as before, and so is a read that a 0.4.0 node coordinates.
