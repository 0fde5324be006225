# A dry run blocks view builds from intact tables

**Found by** an independent model tester (views), as a regression of [dry-run-source.md](dry-run-source.md). On a single node, `repair --dry-run` reported
drift in one table, which was then dropped. After `TRUNCATE` of another table, that table's view refused reads until a `repair`.

**Cause.** The drift mark covered all tables of the replica, including later ones. `TRUNCATE` creates a table and builds its views.

**Open.** `BuildAfterDryRunTest.buildsFromATableCreatedAfterTheDryRun` and `buildsFromAnIntactTableCreatedBeforeTheDryRun` are expected to fail.
