# A connector that started at `latest` skipped changes

**Found by** an independent model tester (streams).

**How it showed.** The worker was killed before its first commit of offsets. The restarted task ran, and the changes of the downtime were missing, also between delivered ones.

**Cause.** A task without a stored offset resolved `latest` again, and the position reached Kafka only with the first change.

**Fix.** A table without an offset first sends an empty record with its start position, to a topic of its own. With `latest` it delivers nothing until it reads that offset back. Without exactly-once support the worker commits only every
60 s and when a task stops, so the connector restarts its tasks, after 2 s and then at doubling intervals, until every table has an offset.

**Rejected.** A position in the tasks' settings is replaced whenever the connector restarts, and the connector cannot read the old one. A record in the table's own topic would reach consumers that know only changes.
The connector's role may only read, so it can store nothing in the cluster.

**Test.** `ConnectorIT.aConnectorThatStartedAtLatestDeliversTheChangesOfItsDowntime`, with a real worker that commits once an hour.

**Cost.** One more topic. With `latest` and without exactly-once support, the first change comes a few seconds later, after a restart of the tasks.
