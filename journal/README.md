# Journal

Why the system is as it is. An entry in `design/` records one decision: the problem, every option with its numbers, and what
failed. An entry in `bugs/` records one bug and its fix. Entries describe the code of their time; the [manual](../README.md#documentation)
describes today's.

## Design

### Replication and failures

- [Log-ordered against leaderless base replicas](design/log-ordered-replicas.md)
- [An own Raft core](design/raft-core.md)
- [One group-committed log for all Raft groups](design/raft-log.md)
- [The metadata group](design/metadata.md)
- [Replica placement and moves](design/placement.md)
- [Failover latency](design/failover.md)
- [Planned events and grey failures](design/planned-events.md)
- [Old disks](design/old-disk-detection.md)
- [Forgotten votes](design/forgotten-votes.md)
- [Five replicas](design/five-replicas.md)
- [Witnesses](design/witnesses.md)
- [Three sites](design/sites.md)
- [Rolling upgrades](design/rolling-upgrades.md)
- [A restart beside a death](design/restart-beside-a-death.md)
- [The fenced survivor](design/fenced-survivor.md)
- [Partial proofs](design/partial-proofs.md)
- [The replacement's log](design/replacement-log.md)
- [Leadership follows health](design/leadership-by-health.md)
- [Cluster time](design/cluster-time.md)
- [Stopped clocks](design/stopped-clocks.md)
- [Two clocks that differ](design/uncertain-time.md)
- [Restoring a dense node under load](design/dense-restore.md)
- [Range stores for base data](design/range-stores.md)
- [The six tests of a dense node's restore](design/restore-tests.md)
- [The change stream](design/change-stream.md)
- [One view store, or one for each span](design/view-stores.md)
- [Restoring view replicas from a peer](design/peer-copy.md)
- [One transfer for snapshots and peer copies, and early promotion](design/bulk-transfer.md)

### Views

- [One stream and one proof for each pair of shards](design/feed-streams.md)
- [Catch-up under saturation](design/catch-up.md)
- [A stopped range is not overload](design/stopped-range-lag.md)
- [A late source is not view lag](design/late-sources.md)
- [Range-scoped repair](design/range-scoped-repair.md)
- [Buckets for hot view partitions](design/buckets.md)
- [Indexes as hidden views](design/indexes.md)
- [Renaming and swapping views](design/view-swap.md)
- [Views that reference large cells](design/view-references.md)
- [View filters that an expiry can satisfy](design/view-filters.md)
- [Nullable clustering columns](design/nullable-clustering.md)
- [Aggregate views](design/aggregate-views.md)
- [Subscriptions to a view partition](design/subscriptions.md)
- [A trial of aggregate views and nullable clustering columns](design/view-features-trial.md)
- [A trial of subscriptions and view builds](design/subscriptions-trial.md)
- [A paged read lost or repeated a row that stayed in its view partition](design/paged-view-reads.md)
- [Restarts of a view read](design/read-restarts.md)
- [One snapshot for each page of a view partition](design/page-snapshots.md)
- [View reads fail on saturated nodes](design/view-reads-under-saturation.md)
- [Holding writes in front of saturated event loops](design/dispatch-window.md)

### Writes and CQL

- [Write order](design/write-order.md)
- [The order of list writes](design/list-order.md)
- [Copying a row in one log entry](design/row-copy.md)
- [An overtaken write undid later ones](design/overtaken-writes.md)
- [Writes that a driver resends](design/resent-writes.md)
- [The Java driver's retry reverses a client's writes](design/java-driver-retries.md)
- [Asking the driver whether a late attempt is awaited](design/late-attempts.md)
- [A client jar for what no server can tell apart](design/client-jar.md)
- [Logged batches and conditional writes](design/logged-batches.md)
- [Concurrent logged batches left half of each](design/concurrent-logged-batches.md)
- [Logged batches as transactions](design/transactions.md)
- [Real-time order of batches without clocks](design/reserved-ranks.md)
- [Late writes without backdating](design/late-writes.md)
- [Counters](design/counters.md)
- [Expiry, multi-cell columns and dropped columns](design/expiry-and-multi-cell-columns.md)
- [Schema changes that a node misses, and view functions that change](design/schema-changes.md)
- [Reading base rows beyond memory](design/base-reads.md)
- [Resident base rows](design/resident-rows.md)
- [Memory for the caches of a `1g` node](design/cache-memory.md)
- [Point reads, and rows that stay resident](design/point-reads-and-residency.md)
- [The CQL parser and its cost](design/cql-parser.md)
- [Matching Cassandra's write semantics](design/cassandra-compatibility.md)
- [SELECT clauses, schema changes and the wire path](design/select-and-wire.md)
- [Grants on a single table](design/table-grants.md)
- [Native protocol version 5, and tracing](design/protocol-version-5.md)
- [Scans, paging and prepared statement ids](design/scans-and-prepared-statements.md)
- [Further bounds that counted keys and not their bytes](design/count-only-bounds.md)
- [Advertising the range map as a token ring](design/token-advertising.md)
- [Reading whole ranges](design/bulk-reads.md)
- [Memtable or file ingestion for copied rows](design/bulk-writes.md)
- [A view build sorts its rows once for each flush](design/deferred-rows.md)
- [Restoring past the Raft logs](design/bulk-restore.md)
- [One node with many small rows](design/dense-node.md)
- [Large cells on the new data path](design/large-cell-rates.md)
- [Wrong answers that no server can fix](design/indistinguishable-histories.md)

### Storage

- [Row layout on RocksDB](design/row-layout.md)
- [A write buffer in front of RocksDB](design/write-buffer.md)
- [One memory layer for writes and cached rows](design/resident-store.md)
- [A trial of the resident store on real processes](design/resident-store-trial.md)
- [The resident store as the only memory layer](design/resident-store-default.md)
- [Which base rows stay in memory](design/row-replacement.md)
- [A second trial of the resident store on real processes](design/resident-store-second-trial.md)
- [A trial of the upgrade, tablets and scans by token ranges](design/upgrade-tablets-scans-trial.md)
- [Blob files](design/blob-files.md)
- [Queued reads of blocks](design/block-reads.md)
- [The disk tier below the memory layer](design/disk-tiers.md)
- [Loading rows while their entries replicate](design/row-loads.md)
- [Whole filters for base rows, and what else RocksDB's tier could gain](design/whole-filters.md)
- [Tablets: rows outside RocksDB](design/tablets.md)
- [Disk reservations](design/disk-reservations.md)
- [Equal large cells share a record](design/shared-large-cells.md)
- [Change log packs](design/change-log-packs.md)
- [A cache of merged view rows, on one replica](design/interval-cache.md)
- [Compaction of view rows](design/view-compaction.md)
- [Pacing flushes and compactions](design/flush-pacing.md)
- [Data beyond memory](design/beyond-memory.md)
- [Measuring the redesign on separate machines](design/locality-measurements.md)

### Load and memory

- [Admission control](design/admission-control.md)
- [Admission by cost](design/admission-by-cost.md)
- [Writes at three and ten times the peak](design/overload-goodput.md)
- [Why overload fed itself beyond memory](design/overload-beyond-memory.md)
- [One scan for equal view reads](design/shared-reads.md)
- [Admission at the range](design/local-admission.md)
- [Measurements of overload](design/overload-measurements.md)
- [Backpressure and priorities for clients](design/client-backpressure.md)
- [One statement exhausted the heap of all replicas](design/apply-memory.md)
- [One tree of memory accounts](design/memory-accounts.md)
- [Larger apply batches on followers](design/apply-pacing.md)
- [Pacing builds, scrubs and restores](design/maintenance-pacing.md)
- [What a build, a restore and a repair cost a large cluster](design/maintenance-bursts.md)
- [Jobs beside a slow node](design/stragglers.md)
- [A slow node costs no more than a dead one](design/slow-nodes.md)
- [Expiry that keeps up with the inserts](design/expiry-credit.md)
- [Large clusters before 0.3.0](design/scale-before-0.3.0.md)
- [The whole fault sequence on the design of 0.4.0](design/scale-sequence.md)
- [Start time, idle cost and the memory limit](design/footprint.md)
- [Garbage collection](design/garbage-collection.md)
- [A miscompiled key with compact object headers](design/compact-header-miscompilation.md)
- [Encoded state and rows in apply](design/encoded-apply.md)
- [Apply on encoded rows](design/row-image.md)
- [Shortening the path of a write through apply](design/apply-path.md)
- [The sole survivor's audit, and digests of token slices](design/slice-digests.md)
- [How a node's threads share two CPUs](design/cpu-sharing.md)
- [The cost of a hot row, and of pages in protocol version 5](design/hot-rows-and-pages.md)
- [Less inlining by default](design/compiler-inlining.md)
- [JVM options do not lower the cost of a write](design/jvm-options.md)

### Speed and scale

- [Where the main job's time goes](design/main-job-profile.md)
- [The main job on 60 machines](design/sixty-machines.md), and [in three sites beyond memory](design/sixty-machines-three-sites.md)
- [Release 0.5.0 beyond memory](design/data-path-baseline.md)
- [The first stage of the new data path against 0.5.0](design/data-path-stage-1.md)
- [Why the cheaper editor saved no CPU time](design/data-path-stage-1-profile.md)
- [The second stage of the new data path against 0.5.0](design/data-path-stage-2.md)
- [The third stage of the new data path against 0.5.0](design/data-path-stage-3.md)
- [The baseline](design/baseline.md)
- [Speed of the write path](design/speed.md)
- [The write figures before release 0.1.0](design/speed-before-0.1.0.md)
- [The figures of commit 2a0f581](design/speed-after-0.1.0.md)
- [The figures of releases 0.2.0 and 0.3.0](design/speed-before-0.4.0.md)
- [Release 0.4.0 against 0.3.0](design/speed-before-0.5.0.md)
- [Release 0.5.0 against 0.4.0 and 0.3.0](design/speed-before-0.6.0.md)
- [Large clusters, hot partitions and failover on 0.4.0](design/scale-0.4.0.md)
- [Measurements of single features](design/feature-measurements.md)
- [Shapes other than `nilo`](design/breadth.md)
- [Threading model and transport](design/threading-model.md)
- [Changing machines](design/changing-machines.md)
- [Thread priorities and task order](design/thread-priorities.md)
- [The event loop's CPU time, and a regression of view lag](design/event-loop-cost.md)
- [Fewer messages for a write, and longer turns](design/packets-and-turns.md)
- [Pacing turns and syncs by the load](design/pacing-by-load.md)
- [Applying entries on the event loop](design/inline-apply.md)
- [What runs on the loop, and what the slowest writes wait for](design/threads-of-a-node.md)
- [Real-time scheduling of the loops and the log writer](design/real-time-scheduling.md)
- [Encoded frames, and view work on the loop](design/encoded-frames.md)
- [Requests, feeds and pages: what shortening their paths gained](design/requests-feeds-pages.md)
- [Sending one witness its entries late](design/deferred-witnesses.md)
- [One RPC layer](design/rpc-layer.md)
- [Feeds and metadata at 300 nodes](design/scaling.md)

### Operations

- [Backup and restore](design/backup.md)
- [A standby cluster](design/standby.md)
- [A trial of the standby and of bulk restores](design/standby-trial.md)
- [Point-in-time restore](design/point-in-time-restore.md)
- [Undoing DROP and TRUNCATE](design/undrop.md)
- [Import and export](design/import-export.md)
- [Moving from Cassandra under writes](design/online-migration.md)
- [Metrics, the status page and partition reports](design/monitoring.md)
- [The status page](design/status-page.md)
- [The audit log, the slow request log and the monitoring role](design/audit-and-slow-request-log.md)
- [Rotating the certificate authority, and using another one](design/certificate-rotation.md)
- [The launcher, the demo and the tests on real processes](design/launcher-and-demo.md)

### Testing

- [Which tests check each promise](design/promises-and-tests.md)
- [Whole-cluster simulation](design/simulation.md)
- [A review of the checks that had been relaxed](design/simulation-checks.md)
- [The benchmark's record and checker](design/benchmark-checker.md)
- [Fault testing on real processes](design/chaos.md)
- [Runs of the fault tests](design/fault-test-runs.md)
- [The fault tests of 0.4.0](design/fault-tests-0.4.0.md)
- [An independent check of the rules for two failures](design/two-failure-checks.md)
- [What clients see of two failures, and which checks enforce the rules](design/two-failure-rules.md)
- [Runs of 30 minutes, and Cassandra under a memory limit](design/long-runs.md)
- [Faults on separate machines](design/real-machine-faults.md)
- [Weakened checks outside the simulation](design/weakened-checks-on-processes.md)
- [A check of the upgrade to 0.6.0 and of its fixes](design/upgrade-and-fix-check-0.6.md)
- [Checks that were loosened up to 0.4.0](design/restored-checks.md)
- [Leads that needed no change to the code](design/reviewed-leads.md)
- [Review of the data path](design/review-findings.md)
- [A review of the tests that changed after 0.5.0](design/changed-tests-review.md)

## Bugs

Each file is named for its symptom.

| Directory | Subject |
| --- | --- |
| [`bugs/backup`](bugs/backup) | Backups and their restore |
| [`bugs/batches`](bugs/batches) | Logged batches |
| [`bugs/clocks`](bugs/clocks) | Wrong and stopped clocks, expiry and staleness |
| [`bugs/cql`](bugs/cql) | Statements, types, schema changes and the shell |
| [`bugs/disk-space`](bugs/disk-space) | Full disks and space estimates |
| [`bugs/drift`](bugs/drift) | Replicas that differ or are damaged |
| [`bugs/import-export`](bugs/import-export) | `import`, `export` and `compare` |
| [`bugs/membership`](bugs/membership) | Elections, joins, removals and recovery |
| [`bugs/memory`](bugs/memory) | Exhausted heaps, descriptors and event loops |
| [`bugs/paging`](bugs/paging) | Paged view reads and their snapshots |
| [`bugs/repair`](bugs/repair) | Builds, rebuilds, repairs and their jobs |
| [`bugs/security`](bugs/security) | Roles, logins and credentials |
| [`bugs/views`](bugs/views) | View keys, filters and references |
| [`bugs/write-order`](bugs/write-order) | Retried, late and overtaken writes, lists and large deletes |
