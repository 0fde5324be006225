# The streams' size included the archive's backlog

**Found by** an independent model tester ([status page](../views/status-page-statements.md)).

**How it showed.** `change_stream_bytes` rose in a cluster that had a continuous backup and no stream.

**Cause.** The trimmer published the sum of all image logs, which share one limit.

**Fix.** That gauge and the evicted bytes count only streams. An eviction from the archive shows as its gap.

**Test.** `ArchiveBacklogMetricTest`.
