# The connector's start record failed transformations

**Found by** an independent model tester (streams), in the fix of [the start position](connector-start-position.md).

**How it showed.** `HeaderFrom` and `ValueToKey` failed the task of a new connector. With `errors.tolerance = all` and `latest` it ran and delivered nothing. A `RegexRouter` sent an empty record to the table's topic. All worked in 0.4.0.

**Cause.** The empty record passes through the user's transformations, which expect a change.

**Fix.** `earliest` sends no start record, as in 0.4.0: a restart there skips nothing that is retained. With `latest` and transformations, the record has the schemas of a change, with a key and both rows. `StartRecord` overrides
`newRecord` to keep its topic. If the record is dropped anyway, the task fails and names the remedy.

**Rejected.** Delivering without a committed position would bring the gap back. `commitRecord` cannot report the drop: an exactly-once worker calls it only when it commits a transaction, and a dropped record starts none.
So the task checks whether the worker has read the record's offset. Without transformations the record has only a key, the name of its table, so that a schema registry sees no schemas of several tables in one topic.

**Test.** `ConnectorIT.transformationsOfChangesRouteOnlyChangesToTheirTopic` and `aDroppedStartRecordFailsTheTask`.

**Cost.** With `latest`, a filter that selects by topic or content must exempt the start topic. With `earliest`, changes that expire before the first commit give no error, as in 0.4.0.
