# Base drift that `repair --view` had fixed failed each later dry run

**Found by** an independent model tester (streams).

**How it showed.** `repair --view` reported and fixed four base ranges. Each `repair --dry-run` then reported them again and exited with 1, until a full repair.

**Cause.** A regression of [counting automatic fixes only in a repair of all views](../views/status-page-statements.md). The drift that an operator's repair finds is also recorded as unreported, and a repair of one view no longer cleared it.

**Fix.** Such a repair removes the base ranges that it reports itself.

**Test.** `RepairTotalsTest.baseDriftThatARepairOfOneViewHasReportedIsNotCountedAgain` failed before.

**Cost.** An earlier automatic fix of another table in the same range is not reported separately. In the simulator, a repair that started before the range's automatic rebuild had ended reported that range again.
