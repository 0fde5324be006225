# A dry run blocks view builds from intact tables

**Found by** an independent model tester (views), as a regression of [dry-run-source.md](dry-run-source.md). On a single node, `repair --dry-run` reported
drift in one table, which was then dropped. After `TRUNCATE` of another table, that table's view refused reads until a `repair`.

**Cause.** The drift mark covered all tables of the replica, including later ones. `TRUNCATE` creates a table and builds its views.

**Fix.** The mark lists the tables of the scanned snapshot, so it does not cover a table that is created or truncated later. It has no cost.

**Test.** `BuildAfterDryRunTest.buildsFromATableCreatedAfterTheDryRun`.

**What remains.** The scan stops at the first drift, so the mark still covers intact tables that existed then.
`buildsFromAnIntactTableCreatedBeforeTheDryRun` is expected to fail. With drift in all three simulated replicas, the dry run reported it and failed after two minutes (`endsADryRunThatFindsEveryReplicaDrifted`).
