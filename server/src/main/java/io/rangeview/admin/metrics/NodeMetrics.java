package io.rangeview.admin.metrics;

import static java.util.Objects.requireNonNull;

import io.rangeview.admin.BackupStatus;
import io.rangeview.admin.CqlStatistics;
import io.rangeview.admin.DiskStatistics;
import io.rangeview.admin.JobStatus;
import io.rangeview.admin.StandbyStatus;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.flow.MaintenanceLimit;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.metrics.Access;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.metrics.LatencyHistogram;
import io.rangeview.metrics.RefusalCause;
import io.rangeview.metrics.TableLatencies;
import io.rangeview.node.NodeStatus;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.Stage;
import io.rangeview.runtime.StageTimes;
import io.rangeview.schema.Table;
import io.rangeview.storage.CacheUsage;
import io.rangeview.storage.StoreStatistics;
import io.rangeview.view.subscriber.SegmentCounts;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Converts one node's state into metrics at each scrape, so the request path never calls the metrics library. No label
 * has a range, a peer or a partition key. {@code docs/monitoring.md} lists the metrics.
 *
 * @param reachableNodeCount the members that this node hears from, itself included
 */
public record NodeMetrics(
        ClusterMetadata metadata,
        NodeStatus status,
        Map<Integer, TableLatencies> latenciesByTableId,
        CqlStatistics cql,
        DiskStatistics disk,
        List<StageTimes> stageTimes,
        MemoryAccounts memory,
        List<JobStatus> jobs,
        long reachableNodeCount) {
    public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private static final double MILLIS_PER_SECOND = 1000;

    /** {@code refused_requests} includes those of these that reached a client. */
    private static final Set<Counter> COORDINATOR_REFUSALS =
            Set.of(Counter.OVERLOADED_REQUESTS, Counter.UNAVAILABLE_REQUESTS, Counter.TIMED_OUT_REQUESTS);

    public byte[] encodeText() {
        MetricSet metrics = new MetricSet();
        addProcessMetrics(metrics);
        addRequestMetrics(metrics);
        latenciesByTableId.forEach((tableId, latencies) -> addTableMetrics(metrics, tableId, latencies));
        addCounters(metrics);
        addReplicaMetrics(metrics);
        metadata.schema().getViews().forEach(view -> addViewMetrics(metrics, view));
        addJobMetrics(metrics);
        addMaintenanceMetrics(metrics);
        addDiskMetrics(metrics);
        addStageMetrics(metrics);
        addResourceMetrics(metrics);
        addMemoryMetrics(metrics);
        return metrics.encodeText();
    }

    private void addRequestMetrics(MetricSet metrics) {
        status.latencies()
                .forEach((access, latencies) -> metrics.addHistogram(
                        "request_duration_seconds",
                        "Latency of the successful requests that this node coordinated.",
                        latencies,
                        "operation",
                        formatConstant(access.name())));
        cql.errorCounts()
                .forEach((code, count) ->
                        metrics.addCounter("cql_errors", "Error responses to CQL clients.", count, "code", code));
        metrics.addGauge("cql_connections", "Open CQL connections.", cql.connectionCount());
        metrics.addGauge("cql_requests_in_flight", "CQL requests without a response.", cql.inFlightRequestCount());
    }

    private void addProcessMetrics(MetricSet metrics) {
        NodeStatus.ProcessState process = status.process();
        metrics.addInfo("build", "The version of this node.", "version", process.version());
        if (process.certificateExpiryMillis() != 0) {
            metrics.addGauge(
                    "certificate_expiry_timestamp_seconds",
                    "Unix time at which the first certificate of this node's chain expires.",
                    process.certificateExpiryMillis() / MILLIS_PER_SECOND);
        }
    }

    private void addTableMetrics(MetricSet metrics, int tableId, TableLatencies latencies) {
        Table table = metadata.schema().findTable(tableId);
        if (table != null) {
            addTableHistogram(metrics, table, Access.TABLE_WRITE, latencies.writes());
            addTableHistogram(metrics, table, table.isView() ? Access.VIEW_READ : Access.TABLE_READ, latencies.reads());
        }
    }

    private static void addTableHistogram(MetricSet metrics, Table table, Access access, LatencyHistogram latencies) {
        if (latencies.countRequests() > 0) {
            String[] labels = {"table", table.getQualifiedName(), "operation", formatConstant(access.name())};
            metrics.addHistogram(
                    "table_request_duration_seconds",
                    "Latency of the successful requests to one table or view.",
                    latencies,
                    labels);
        }
    }

    private void addCounters(MetricSet metrics) {
        for (RefusalCause cause : RefusalCause.values()) {
            metrics.addCounter(
                    "refused_requests",
                    "Requests of clients that were refused or timed out.",
                    status.getRefusalCount(cause),
                    "cause",
                    formatConstant(cause.name()));
        }
        for (Counter counter : Counter.values()) {
            if (counter == Counter.CHANGE_STREAM_BYTES) {
                metrics.addGauge("change_stream_bytes", "Size of the retained changes.", status.getCounter(counter));
            } else if (!COORDINATOR_REFUSALS.contains(counter)) {
                long value = status.getCounter(counter);
                String name = formatConstant(counter.name());
                metrics.addCounter(name, "Count of " + name.replace('_', ' ') + " on this node.", value);
            }
        }
    }

    private void addReplicaMetrics(MetricSet metrics) {
        metrics.addGauge(
                "cluster_nodes", "Members of the cluster.", metadata.members().size());
        metrics.addGauge("cluster_reachable_nodes", "Members that this node hears from.", reachableNodeCount);
        metrics.addGauge("base_replicas", "Base replicas on this node.", countReplicas(_ -> true));
        metrics.addGauge(
                "witnesses",
                "Ranges of which this node is a witness.",
                status.replicas().stream().filter(NodeStatus.Replica::isWitness).count());
        metrics.addGauge(
                "witnesses_caught_up",
                "Witnesses that have caught up since their start.",
                status.replicas().stream()
                        .filter(replica -> replica.isWitness() && replica.isServing())
                        .count());
        metrics.addGauge(
                "base_replicas_serving", "Base replicas that serve.", countReplicas(NodeStatus.Replica::isServing));
        metrics.addGauge(
                "base_replicas_leading",
                "Base replicas that lead their range.",
                countReplicas(replica -> replica.leaderId() == status.nodeId()));
        metrics.addGauge(
                "base_replicas_without_leader",
                "Base replicas that know no leader.",
                countReplicas(replica -> replica.leaderId() == ShardRuntime.NO_NODE));
        metrics.addGauge(
                "unapplied_entries",
                "Committed log entries that the serving base replicas have not applied.",
                status.replicas().stream()
                        .filter(NodeStatus.Replica::isServing)
                        .mapToLong(replica -> Math.max(0, replica.commitIndex() - replica.appliedIndex()))
                        .sum());
    }

    private void addViewMetrics(MetricSet metrics, Table view) {
        NodeStatus.View report = status.findView(view.id());
        if (report == null) {
            return;
        }
        String[] labels = {"view", view.getQualifiedName()};
        metrics.addHistogram(
                "view_lag_seconds",
                "Time from a write's proposal until this node has stored its view rows.",
                report.lag().total(),
                labels);
        metrics.addGauge(
                "view_lag_bound_seconds",
                "Age of the oldest freshness proof of this node's complete view replicas.",
                report.oldestProofAgeMillis() / MILLIS_PER_SECOND,
                labels);
        metrics.addGauge(
                "view_max_staleness_seconds",
                "The lag bound at which a view replica refuses reads.",
                requireNonNull(view.view()).maxStalenessMillis() / MILLIS_PER_SECOND,
                labels);
        metrics.addGauge("view_replicas", "View replicas on this node.", report.heldRangeCount(), labels);
        metrics.addGauge(
                "view_replicas_fresh",
                "View replicas that are complete and fresh.",
                report.readableRanges().size(),
                labels);
        metrics.addGauge(
                "view_omitted_rows",
                "Base rows whose view key is too long.",
                report.omittedRows().size(),
                labels);
        metrics.addCounter(
                "view_refused_reads", "View reads that no replica served.", report.refusedReadCount(), labels);
        for (SegmentCounts.Condition condition : SegmentCounts.Condition.values()) {
            metrics.addGauge(
                    "view_unreadable_segments",
                    "Segments on this node that close their view replica to reads.",
                    countSegments(report, condition),
                    "view",
                    view.getQualifiedName(),
                    "state",
                    formatConstant(condition.name()));
        }
    }

    private void addJobMetrics(MetricSet metrics) {
        for (JobStatus job : jobs) {
            if (!job.hasEnded()) {
                metrics.addGauge(
                        "job_progress_ratio",
                        "Completed fraction of an unfinished job, across the cluster.",
                        job.computeCompletedFraction(),
                        "id",
                        Long.toString(job.id()),
                        "kind",
                        formatConstant(job.kind()),
                        "view",
                        Objects.requireNonNullElse(job.view(), ""),
                        "state",
                        formatConstant(job.state()));
            }
        }
        addLastRepairMetrics(metrics);
        addBackupMetrics(metrics);
    }

    private void addMaintenanceMetrics(MetricSet metrics) {
        NodeStatus.MaintenanceState maintenance = status.maintenance();
        metrics.addGauge(
                "maintenance_budget_bytes_per_second",
                "The limit on restores, builds, scrubs and cleanup.",
                maintenance.bytesPerSecond());
        metrics.addCounter(
                "maintenance_charged_bytes",
                "The cost of that work, in the unit of its limit.",
                maintenance.chargedBytes());
        for (MaintenanceLimit limit : EnumSet.complementOf(EnumSet.of(MaintenanceLimit.NONE))) {
            metrics.addGauge(
                    "maintenance_throttled",
                    "1 for the cause that has held back that work in the last second.",
                    maintenance.limit() == limit ? 1 : 0,
                    "cause",
                    formatConstant(limit.name()));
        }
        metrics.addGauge("slow", "1 while the node is much slower than its peers.", maintenance.isSlow() ? 1 : 0);
        metrics.addGauge(
                "behind_replicas",
                "The replicas of a slow node that are seconds behind, and count as failed.",
                maintenance.behindRanges().size());
        metrics.addGauge(
                "expiry_lag_seconds",
                "Age of the oldest expired row that the base replicas have not removed.",
                maintenance.expiryLagMillis() / MILLIS_PER_SECOND);
    }

    private void addBackupMetrics(MetricSet metrics) {
        BackupStatus backup = BackupStatus.fromMetadata(metadata, System.currentTimeMillis());
        metrics.addGauge(
                "last_backup_end_timestamp_seconds",
                "Unix time at which the latest backup completed, or 0.",
                backup.lastBackupEndTimeMillis() / MILLIS_PER_SECOND);
        metrics.addGauge(
                "failed_backups",
                "Backups that have failed since the last complete one.",
                backup.failures().size());
        BackupStatus.Archive archive = backup.archive();
        metrics.addGauge(
                "archive_lag_seconds",
                "Age of the latest time that the continuous backup can restore, or 0 without one.",
                archive == null ? 0 : archive.lagMillis() / MILLIS_PER_SECOND);
        metrics.addGauge(
                "archive_last_gap_timestamp_seconds",
                "Unix time at which the latest gap of the continuous backup ended, or 0.",
                archive == null ? 0 : archive.gapEndTimeMillis() / MILLIS_PER_SECOND);
        StandbyStatus standby = backup.standby();
        metrics.addGauge(
                "standby_lag_seconds",
                "Age of the time through which a standby has applied every write, or 0 for another cluster.",
                standby == null ? 0 : Objects.requireNonNullElse(standby.lagSeconds(), 0.0));
    }

    /** The series exist before the first repair too, so that an alert on its age fires if none ever completes. */
    private void addLastRepairMetrics(MetricSet metrics) {
        Optional<JobStatus> repair = jobs.stream()
                .filter(JobStatus::hasCompletedFullRepair)
                .max(Comparator.comparingLong(JobStatus::endTimeMillis));
        metrics.addGauge(
                "last_repair_end_timestamp_seconds",
                "Unix time at which the latest full repair completed, or 0.",
                repair.map(JobStatus::endTimeMillis).orElse(0L) / MILLIS_PER_SECOND);
        metrics.addGauge(
                "last_repair_drifted_base_ranges",
                "Drifted base ranges that the latest full repair reported.",
                repair.map(job -> job.driftedBaseRanges().size()).orElse(0));
        metrics.addGauge(
                "last_repair_drifted_segments",
                "Drifted segments that the latest full repair reported.",
                repair.map(JobStatus::driftedSegments).orElse(0L));
    }

    private void addDiskMetrics(MetricSet metrics) {
        StoreStatistics stores = disk.stores();
        metrics.addHistogram(
                "log_sync_duration_seconds", "Time to write and sync a frame of the log.", disk.logSyncs());
        metrics.addGauge(
                "flush_limit_bytes_per_second", "The limit on flushes and compactions.", stores.flushBytesPerSecond());
        metrics.addGauge(
                "compaction_pending_bytes",
                "Estimated bytes that compactions have yet to rewrite.",
                stores.pendingCompactionBytes());
        metrics.addGauge("blob_bytes", "Size of the files of large cells.", stores.blobBytes());
        metrics.addGauge("blob_live_bytes", "Their part that was in use at the latest count.", stores.liveBlobBytes());
        metrics.addCounter(
                "blob_relocated_bytes", "Large cells that garbage collection has copied.", stores.relocatedBlobBytes());
        CacheUsage rowCache = stores.rowCache();
        metrics.addCounter(
                "row_cache_hits", "Reads of a flushed base row that found it in memory.", rowCache.hitCount());
        metrics.addCounter("row_cache_misses", "Those that searched the table files.", rowCache.missCount());
        metrics.addGauge("row_cache_bytes", "Memory of the cached base rows.", rowCache.usedBytes());
        CacheUsage viewCache = stores.viewCache();
        metrics.addCounter("view_cache_hits", "View scans that needed no table file.", viewCache.hitCount());
        metrics.addCounter("view_cache_misses", "View scans that needed table files.", viewCache.missCount());
        metrics.addGauge("view_cache_bytes", "Memory of the cached view rows.", viewCache.usedBytes());
    }

    private void addStageMetrics(MetricSet metrics) {
        metrics.addGauge("event_loops", "Event loop threads.", stageTimes.size());
        for (Stage stage : Stage.values()) {
            String[] labels = {"stage", formatConstant(stage.name())};
            long totalNanos = stageTimes.stream()
                    .mapToLong(times -> times.getTotalNanos(stage))
                    .sum();
            long runCount = stageTimes.stream()
                    .mapToLong(times -> times.getRunCount(stage))
                    .sum();
            metrics.addCounter(
                    "stage_seconds",
                    "Time in a stage of the event loops' turns, or of sampled writes.",
                    totalNanos / 1e9,
                    labels);
            metrics.addCounter("stage_runs", "The runs that make up that time.", runCount, labels);
        }
    }

    private void addMemoryMetrics(MetricSet metrics) {
        metrics.addGauge(
                "memory_accounts_max_bytes", "The heap that all memory accounts share.", memory.getRootBytes());
        for (MemoryUse use : MemoryUse.values()) {
            String[] labels = {"group", formatConstant(use.getGroup().name()), "account", formatConstant(use.name())};
            metrics.addGauge(
                    "memory_account_used_bytes", "Heap that the account holds.", memory.sumUsedBytes(use), labels);
            metrics.addGauge(
                    "memory_account_limit_bytes",
                    "Heap that the account may hold now.",
                    memory.sumLimitBytes(use),
                    labels);
        }
    }

    private void addResourceMetrics(MetricSet metrics) {
        Runtime runtime = Runtime.getRuntime();
        metrics.addGauge("disk_used_bytes", "Size of the base and view stores.", status.diskBytes());
        metrics.addGauge(
                "disk_retained_bytes",
                "Estimated size of the dropped and truncated rows that undrop can bring back.",
                status.retainedBytesByTableId().values().stream()
                        .mapToLong(Long::longValue)
                        .sum());
        metrics.addGauge("disk_free_bytes", "Free space on the data directory's volume.", status.freeDiskBytes());
        metrics.addGauge(
                "disk_used_ratio", "Used fraction of the data directory's volume.", status.computeDiskUsedFraction());
        metrics.addGauge(
                "disk_writable_bytes",
                "Free space that writes may take before the disk counts as full.",
                Math.max(0, status.process().disk().writableBytes()));
        metrics.addGauge(
                "heap_used_bytes", "Java heap in use, garbage included.", runtime.totalMemory() - runtime.freeMemory());
        metrics.addGauge("heap_max_bytes", "The limit of the Java heap.", runtime.maxMemory());
        // Each of G1's collectors reports only its pauses.
        List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
        metrics.addCounter(
                "gc_pauses",
                "Pauses of all threads for garbage collection.",
                collectors.stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                        .sum());
        metrics.addCounter(
                "gc_pause_seconds",
                "Time in those pauses.",
                collectors.stream()
                                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                                .sum()
                        / MILLIS_PER_SECOND);
        ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .ifPresent(duration -> metrics.addCounter(
                        "cpu_seconds",
                        "User and system time of the process.",
                        duration.toMillis() / MILLIS_PER_SECOND));
    }

    private long countReplicas(Predicate<NodeStatus.Replica> predicate) {
        return status.replicas().stream()
                .filter(replica -> !replica.isWitness())
                .filter(predicate)
                .count();
    }

    private static long countSegments(NodeStatus.View report, SegmentCounts.Condition condition) {
        long segmentCount = 0;
        for (SegmentCounts.Block block : report.unreadableSegments()) {
            if (block.condition() == condition) {
                long countPerViewRange = block.segmentCounts().stream()
                        .mapToLong(Integer::longValue)
                        .sum();
                segmentCount += countPerViewRange * block.viewRanges().size();
            }
        }
        return segmentCount;
    }

    private static String formatConstant(String constant) {
        return constant.toLowerCase(Locale.ROOT);
    }
}
