package io.rangeview.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.task.Steps;
import io.rangeview.backup.task.TaskEnvironment;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.schema.Removal;
import io.rangeview.schema.Removals;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.storage.Store;
import io.rangeview.storage.space.DiskLevel;
import io.rangeview.storage.space.DiskPriority;
import io.rangeview.storage.space.DiskReservations;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the retained rows of this node, and releases {@link Removal}s: the metadata leader those that are older than its retention, and any
 * replica the oldest while its disk is nearly full. It runs on shard 0, and has no timer while nothing is retained.
 */
public final class RemovalMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(RemovalMonitor.class);
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long MEASUREMENT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The time in which the local replicas usually apply a release. */
    private static final long APPLY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The time in which the space of a release returns, and may make the next one unnecessary. */
    private static final long RELEASE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final TaskEnvironment environment;
    private final Duration retention;
    private final BooleanSupplier isMetadataLeader;
    private final Steps steps;

    private List<Table> retainedTables = List.of();
    private boolean isRunning;
    private boolean isMeasuring;
    private long measuredSchemaVersion;
    private long nextMeasurementNanos;
    private long nextReleaseNanos;
    private volatile Map<Integer, Long> retainedBytesByTableId = Map.of();

    public RemovalMonitor(TaskEnvironment environment, Duration retention, BooleanSupplier isMetadataLeader) {
        this.environment = environment;
        this.retention = retention;
        this.isMetadataLeader = isMetadataLeader;
        this.steps = new Steps(environment.runtime());
        this.nextReleaseNanos = environment.runtime().getNowNanos();
    }

    /** Returns a recent estimate. Any thread may call this. */
    public Map<Integer, Long> getRetainedBytesByTableId() {
        return retainedBytesByTableId;
    }

    public void handleMetadataChange(ClusterMetadata metadata) {
        if (retainedTables.stream().anyMatch(table -> metadata.schema().findStoredTable(table.id()) == null)) {
            reclaimSpace();
        }
        retainedTables = metadata.schema().listRetainedTables();
        if (!isRunning && !metadata.schema().removals().isEmpty()) {
            isRunning = true;
            var _ = steps.repeatStep(this::checkRemovals);
        }
    }

    /** A deletion frees nothing before its flush, for which an idle store waits a minute. */
    private void reclaimSpace() {
        environment.baseStore().reclaimNextRangeDeletions();
        var _ = steps.awaitDelay(APPLY_DELAY_NANOS)
                .thenCompose(_ -> steps.runOnWorker(() -> {
                    environment.baseStore().flush();
                    return true;
                }));
    }

    private CompletableFuture<Boolean> checkRemovals() {
        ClusterMetadata metadata = environment.database().getMetadata();
        List<Removal> removals = metadata.schema().removals();
        if (removals.isEmpty()) {
            isRunning = false;
            retainedBytesByTableId = Map.of();
            return completedFuture(false);
        }
        measureIfDue(metadata.schema());
        if (metadata.schema().getMode().findWriteRefusal() != null) {
            return steps.awaitDelay(CHECK_INTERVAL_NANOS);
        }
        List<Removal> expiredRemovals =
                removals.stream().filter(this::isExpired).toList();
        CompletableFuture<?> release = awaitTruncations(expiredRemovals)
                .thenCompose(areRecorded -> areRecorded && !expiredRemovals.isEmpty()
                        ? releaseRemovals(expiredRemovals, "undrop_retention has passed")
                        : releaseRemovals(selectRemovalsForSpace(metadata), "the disk is nearly full"));
        return steps.awaitResult(
                        release.thenCompose(_ -> replaceUnknownTimes(removals)).handle((_, _) -> true))
                .thenCompose(_ -> steps.awaitDelay(CHECK_INTERVAL_NANOS));
    }

    /** Yields whether the {@link TruncationBarrier} has passed within its timeout. */
    private CompletableFuture<Boolean> awaitTruncations(List<Removal> removals) {
        CompletableFuture<?> barrier =
                TruncationBarrier.awaitTruncations(environment.database(), listBaseTables(removals));
        return barrier.state() == Future.State.SUCCESS
                ? completedFuture(true)
                : steps.awaitResult(barrier.handle((_, failure) -> failure == null));
    }

    private static List<Table> listBaseTables(List<Removal> removals) {
        return removals.stream()
                .flatMap(removal -> removal.listBaseTables().stream())
                .toList();
    }

    private CompletableFuture<Boolean> replaceUnknownTimes(List<Removal> removals) {
        OptionalLong nowMicros = environment.database().findClusterTimeMicros();
        if (!isMetadataLeader.getAsBoolean()
                || nowMicros.isEmpty()
                || removals.stream().noneMatch(removal -> removal.timeMillis() == Removal.UNKNOWN_TIME_MILLIS)) {
            return completedFuture(false);
        }
        long nowMillis = TimeUnit.MICROSECONDS.toMillis(nowMicros.getAsLong());
        return environment.database().changeSchema(schema -> Removals.replaceUnknownTimes(schema, nowMillis));
    }

    private boolean isExpired(Removal removal) {
        OptionalLong nowMicros = environment.database().findClusterTimeMicros();
        return isMetadataLeader.getAsBoolean()
                && nowMicros.isPresent()
                && removal.timeMillis() != Removal.UNKNOWN_TIME_MILLIS
                && Duration.ofMillis(TimeUnit.MICROSECONDS.toMillis(nowMicros.getAsLong()) - removal.timeMillis())
                                .compareTo(retention)
                        >= 0;
    }

    /** Selects all removals shortly before writes are refused, and otherwise the oldest whose space the disk lacks for its normal level. */
    private List<Removal> selectRemovalsForSpace(ClusterMetadata metadata) {
        DiskReservations disk = environment.disk();
        if (disk.getLevel() == DiskLevel.NORMAL
                || metadata.findHeldRanges(environment.runtime().nodeId()).isEmpty()) {
            return List.of();
        }
        List<Removal> removals = metadata.schema().removals();
        if (!disk.hasSpace(DiskPriority.BULK)) {
            return removals;
        }
        long nowNanos = environment.runtime().getNowNanos();
        if (nowNanos - nextReleaseNanos < 0) {
            return List.of();
        }
        nextReleaseNanos = nowNanos + RELEASE_INTERVAL_NANOS;
        int count = 0;
        for (long missingBytes = disk.computeBytesBelowNormalLevel();
                missingBytes > 0 && count < removals.size();
                count++) {
            for (Table table : removals.get(count).tables()) {
                missingBytes -= retainedBytesByTableId.getOrDefault(table.id(), 0L);
            }
        }
        return removals.subList(0, count);
    }

    private CompletableFuture<Void> releaseRemovals(List<Removal> removals, String cause) {
        if (removals.isEmpty()) {
            return completedFuture(null);
        }
        List<Table> tables = listBaseTables(removals);
        Set<Integer> tableIds = tables.stream().map(Table::id).collect(Collectors.toSet());
        return environment
                .database()
                .changeSchema(schema -> Removals.releaseTables(schema, tableIds))
                .thenAccept(isChanged -> {
                    if (isChanged) {
                        LOGGER.info(
                                "Released the retained rows of {}, because {}",
                                tables.stream().map(Table::getQualifiedName).toList(),
                                cause);
                    }
                });
    }

    private void measureIfDue(Schema schema) {
        long nowNanos = environment.runtime().getNowNanos();
        if (isMeasuring || (schema.version() == measuredSchemaVersion && nowNanos - nextMeasurementNanos < 0)) {
            return;
        }
        isMeasuring = true;
        measuredSchemaVersion = schema.version();
        nextMeasurementNanos = nowNanos + MEASUREMENT_INTERVAL_NANOS;
        environment
                .runtime()
                .backgroundWorkers()
                .submit(() -> measureTables(schema.listRetainedTables()), bytesByTableId -> {
                    retainedBytesByTableId = bytesByTableId;
                    isMeasuring = false;
                });
    }

    private Map<Integer, Long> measureTables(List<Table> tables) {
        if (!tables.stream().map(Table::id).allMatch(retainedBytesByTableId::containsKey)) {
            environment.baseStore().flush(); // The estimate omits the unflushed writes.
        }
        return tables.stream().collect(Collectors.toUnmodifiableMap(Table::id, this::estimateBytes));
    }

    private long estimateBytes(Table table) {
        Store store = environment.baseStore();
        return Math.min(
                store.getDiskBytes(),
                store.estimateRowBytes(RowKeys.getTokenKeyRange(table.id(), Long.MIN_VALUE, Long.MAX_VALUE)));
    }
}
