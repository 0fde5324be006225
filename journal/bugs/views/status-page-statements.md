# The status page says untrue things

**Found by** an independent model tester (status page).

**How it showed.** With a node down, sizes shrank but were labelled "on all nodes". The size of the change streams includes the archive's backlog. The page stays "Healthy" beside a backup whose verification has failed, gives no cause for a view that refuses reads for an oversized key, counts a built row once for each replica, credits a repair with drift in other tables, and shows a lag beyond its histogram as 4.1 s.

**Cause.** Each figure is a counter or a job total that covers more, or less, than its label says.

**Fix.** The two labels now say "on the live nodes". A failed verification turns the banner amber until a later backup, restore or verification of its location succeeds, or the job leaves the history. A build's row count says that it is summed over the replicas. A hint names a view that refuses reads for an oversized key. A quantile in the histogram's unbounded bucket is that bucket's mean, from the sum of all values.

**Open:** `JobScheduler` adds drift that no job has reported to the next repair, whatever its tables (`RepairTotalsTest.repairOfOneViewCountsNoDriftOfAnother`). [An attempt to fix that](../repair/repaired-drift-fails-dry-run.md) was undone.

**Test.** `StatusPageBrowserTest.doesNotLabelATotalAsOfAllNodesWhileOneIsDown`. `FailedVerificationBannerTest`. `ArchiveBacklogMetricTest` and `OmittedRowStatusTest`. `MeasuredLagTest`.

The [backup card](../backup/stalled-archive-has-green-card.md) and the [gap of an emptied location](../backup/gap-omits-lost-times.md) have their own entries.
