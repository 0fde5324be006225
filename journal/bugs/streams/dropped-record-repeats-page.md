# The connector repeated a page whose last record was filtered

**Found by** an independent model tester (clients).

**How it showed.** With exactly-once support and transformations that drop deletes, five inserts before a delete reached the topic again at each restart of the task.

**Cause.** Only a page's last record had the position after it, and the worker stores no offset of a dropped record.

**Fix.** Every other record adds its range and cursor to the position before the page. Offsets of 0.4.0 have neither, and mean what they did.

**Rejected.** A whole position in each record costs one cursor for each range of the cluster.

**Test.** `ConnectorIT.repeatsNoChangeOfAPageWhoseLastRecordATransformationDrops`.

**Cost.** One small map for each record.
