# Drift that `repair --view` had fixed failed each later dry run

**Found by** two independent model testers, in unreleased code.

**How it showed.** `repair --view` reported and fixed four base ranges. Each `repair --dry-run` then reported them again and exited with 1, until a repair of all views.
After a fix for base ranges, the same happened with four view segments that a dry run had found.

**Cause.** A failed attempt to fix [the status page's credit of a repair with other tables' drift](../views/status-page-statements.md). The unreported drift names no table, so the attempt let only a repair of all views
count and clear it. But the drift that an operator's own repair or dry run finds is recorded there too.

**Fix.** The attempt is undone, because the wrong credit is the lesser bug. Each completed repair of an operator reports and clears all unreported drift, as in 0.4.0.

**Tests.** `RepairTotalsTest.dryRunFindsNoDriftAfterARepairOfTheDriftedView` and `dryRunFindsNoBaseDriftAfterARepairOfOneView`; the first failed before. On three processes, both testers' dry runs then exited with 0.

**Failed attempts.**

- Excluding each repair with `--view` failed two cases of `PeerCopyTest`, whose cluster has one view.
- A repair of one view removed the base ranges that it had reported. The counts of segments and rebuilt rows stayed, and cannot be divided among the views.

**Untried:** unreported drift for each table, which changes the metadata's format.
