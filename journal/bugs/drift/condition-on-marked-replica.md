# Conditions are answered from a replica that a dry run has marked

**Found by** an independent model tester (answers).

**How it showed.** After `repair --dry-run`, one node refused reads of the table, but applied `INSERT ... IF NOT EXISTS` of the rows that it lacked. With two such replicas of three, those acknowledged inserts were later lost.

**Cause.** `WriteProposer` refuses only damaged tables, not marked ones, and a marked replica's delta chain counts as a confirmation.

**Fix.** **Open.** No fix was tried. A marked replica should confirm no outcome that depends on that table's rows.

**Test.** `ConditionAfterDryRunTest`, which is expected to fail.
