# Conditions were answered from a replica that a dry run had marked

**Found by** an independent model tester (answers).

**How it showed.** After `repair --dry-run`, one node refused reads of the table, but applied `INSERT ... IF NOT EXISTS` of the rows that it lacked. With two such replicas of three, those acknowledged inserts were later lost.

**Cause.** `WriteProposer` refused only damaged tables, not marked ones, and a marked replica's delta chain counted as a confirmation.

**Fix.** A marked replica neither answers nor confirms a condition on that table. As the leader, it refuses a write with a condition or a list index before the proposal, and starts its replacement unless it is the only voter.
If it applies a condition that another leader has proposed, it starts its replacement before it reports that batch's chain. No format changes.

**Rejected.** A refusal alone would fail conditions for good while one marked replica of three leads, and would let two marked followers outvote an intact leader.

**Plain writes.** Two marked replicas also outvoted the third after a plain write to a row that both lacked, in all three positions of the leader. Now a marked replica never sends a majority chain, and starts its
replacement at the first mismatch with an undamaged voter. That covers every kind of entry. Replacing it at each write to the table was rejected: a dry run under load would then be a repair.

**View deltas.** Two marked replicas confirmed each other's deltas while the third was down, and an independent model tester (disks) showed a row under two keys. Now a marked replica rejects the feeds of that table's views, as a
damaged one does, before it releases another delta (`MarkedReplicaFeedTest`). So those views are refused while all reachable replicas of a range are marked, also on a single node.
(`MarkedReplicaFeedTest`, which is expected to fail). No fix was tried. A marked replica could report a failed audit, and ignore the matches of peers that do; a range whose replicas are all marked must then still be repairable.

**Tests.** `ConditionAfterDryRunTest`, with one node, and with one, two and three marked replicas of three. The simulation's `allowDriftMarks` accepted any wait for damaged rows. It now accepts only that of a named machine, while it stores that range's marks.

**Cost.** The first condition after a dry run replaces the marked replicas of its range, and waits for that if they are a majority. A marked sole replica refuses conditions, list indexes, and updates of elements whose key has four bytes, which look the same without the schema.
