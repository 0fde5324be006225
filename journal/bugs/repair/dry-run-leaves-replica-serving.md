# A base replica answered after a dry run had found its drift

**Found by** an independent model tester (views).

**How it showed.** After `repair --dry-run` had found that one node lacked 20 of 400 rows, a scan and an index query through it counted 380, and `status` was
healthy.

**Cause.** Only copies of views tested the [mark](dry-run-source.md) of the dry run.

**Fix.** Base reads, and reads of the current row behind a view's reference, ask `BaseReplica.findDamageRefusal`, which covers damaged and marked tables. The
coordinator then asks another replica. `status` reports the range as damaged until the mark is gone.

**Rejected.** Replacing the replica at once would make a dry run a repair.

**Tests.** `PeerCopyTest.readsNoBaseReplicaThatTheDryRunFoundDrifted`. Four tests of dry runs waited for a healthy cluster, and now allow exactly this report.

**Cost.** If every replica of a range is marked, as on one node, the table refuses reads in that range until it is repaired.
