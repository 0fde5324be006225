package io.rangeview.backup.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.ArchiveCursor;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.LayerMerger;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.space.DiskPriority;
import io.rangeview.table.entry.SchemaCache;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.snapshot.RangeScan;
import io.rangeview.table.state.RangeState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the {@link Task}s that drivers give this node. */
public final class TaskExecutor {
    private static final long DISK_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final TaskEnvironment environment;

    /** A standby's steps replace its primary's writes, so its own readers must not throttle them. */
    private final TaskEnvironment unpacedEnvironment;

    private final LocalReplicas replicas;
    private final List<RunningLoad> runningLoads = new ArrayList<>();
    private @Nullable LocalCut cut;

    private record RunningLoad(long jobId, Steps steps) {}

    public TaskExecutor(TaskEnvironment environment, LocalReplicas replicas) {
        this.environment = environment;
        this.unpacedEnvironment = environment.withPriority(MaintenancePriority.UNPACED_COPY);
        this.replicas = replicas;
        environment.database().addMetadataListener(environment.runtime().loop(), this::closeCutIfUnused);
    }

    public CompletableFuture<TaskResult> executeTask(Task task, Steps steps) {
        return switch (task) {
            case Task.CopyRange(String location, int range, long cutId) ->
                openScan(range, cutId)
                        .thenCompose(scan ->
                                new RangeCopy(environment, replicas, steps, location, scan).copyRange(cutId != 0));
            case Task.VerifyRange verify ->
                runReader(verify.location(), verify.image(), verify.cut(), steps, reader -> verifyImage(reader, steps));
            case Task.ArchiveRange archive -> new RangeArchiver(environment, replicas, steps, archive).archiveRange();
            case Task.FindUnarchivedParts(int range, ArchiveCursor cursor) ->
                RangeArchiver.findUnarchivedParts(replicas, range, cursor);
            case Task.FindCut find ->
                new CutFinder(environment, steps, find).findCut().thenApply(TaskResult::fromCut);
            case Task.LoadRange load ->
                runLoad(
                        load.jobId(),
                        steps,
                        runReader(
                                load.location(),
                                load.image(),
                                load.cut(),
                                steps,
                                reader -> new RangeLoad(environment, steps, load, reader).loadRange()));
            case Task.LoadReplica load ->
                runLoad(
                        load.jobId(),
                        steps,
                        new ReplicaLoad(
                                        environment,
                                        replicas,
                                        steps,
                                        load,
                                        (source, consumer) -> runReader(
                                                load.location(), source.image(), source.cut(), steps, consumer))
                                .loadReplica());
            case Task.SeedStandby(
                    String location,
                    RangeImage image,
                    int rangeCount,
                    int range,
                    Task.StandbyStep step) ->
                runReader(
                        location,
                        image,
                        null,
                        steps,
                        reader -> new StandbyLoader(environment, steps, step)
                                .replaceRows(
                                        reader,
                                        new RangeLayout(rangeCount),
                                        range,
                                        new TreeSet<>(image.tableDigests().keySet())));
            case Task.CheckImages check ->
                new StandbyReplay(unpacedEnvironment, steps, check.span()).checkImages(check.seriesStart());
            case Task.ApplyImages apply ->
                new StandbyReplay(unpacedEnvironment, steps, apply.span())
                        .applyImages(apply.tableIds(), new StandbyLoader(unpacedEnvironment, steps, apply.step()));
            case Task.ApplyDeletes apply ->
                new StandbyLoader(environment, steps, apply.step())
                        .loadDeletes(apply.cursor().pendingDeletes());
            case Task.ReadDigests(int range) -> openScan(range, 0).thenApply(TaskExecutor::readDigests);
            case Task.CheckDiskSpace(long rowBytes) -> dropResult(checkDiskSpace(rowBytes));
            case Task.MonitorDiskSpace _ -> dropResult(monitorDiskSpace(steps));
            case Task.CancelLoads(long jobId) -> {
                runningLoads.stream()
                        .filter(load -> load.jobId() == jobId)
                        .forEach(load -> load.steps().cancelSteps());
                yield completedFuture(TaskResult.EMPTY);
            }
            case Task.HoldBatches(long cutId, int timeoutFactor) -> {
                closeCut();
                cut = new LocalCut(cutId, replicas, timeoutFactor);
                yield dropResult(environment.database().getBatchGate().holdBatches(timeoutFactor));
            }
            case Task.FindDrainedRanges(long cutId, List<Integer> ranges) ->
                getCut(cutId).findDrainedRanges(ranges, steps);
            case Task.OpenSnapshots(long cutId, List<Integer> ranges) ->
                dropResult(getCut(cutId).openSnapshots(ranges));
            case Task.CheckBatchLogs(long cutId) -> dropResult(getCut(cutId).checkBatchLogs());
            case Task.ReleaseBatches _ -> {
                environment.database().getBatchGate().releaseBatches();
                yield completedFuture(TaskResult.EMPTY);
            }
        };
    }

    /** Lets {@link Task.CancelLoads} end {@code result}. */
    private CompletableFuture<TaskResult> runLoad(long jobId, Steps steps, CompletableFuture<TaskResult> result) {
        var load = new RunningLoad(jobId, steps);
        runningLoads.add(load);
        return steps.awaitResult(result).whenComplete((_, _) -> runningLoads.remove(load));
    }

    /** Passes a reader of {@code image} and the changes of {@code cut} to {@code consumer}, once the node has the memory for that. */
    private CompletableFuture<TaskResult> runReader(
            String location,
            RangeImage image,
            @Nullable RangeCut cut,
            Steps steps,
            Function<ImageReader, CompletableFuture<TaskResult>> consumer) {
        CompletableFuture<Map<String, Long>> listing = image.layers().isEmpty()
                ? completedFuture(Map.of())
                : environment
                        .storage()
                        .listFiles(location, image.layers().getFirst().getDirectory());
        return listing.thenApply(sizesByName -> LayerMerger.estimateHeapBytes(image, sizesByName))
                .thenCompose(heapBytes -> cut == null
                        ? environment
                                .memory()
                                .runTask(
                                        heapBytes,
                                        () -> consumer.apply(new ImageReader(
                                                environment, steps, location, LayerMerger.createForRows(image))))
                        : new ArchiveReplay(environment, steps, location, image, cut).runReader(heapBytes, consumer));
    }

    private CompletableFuture<TaskResult> verifyImage(ImageReader reader, Steps steps) {
        var layout = environment.database().getMetadata().getLayout();
        Map<Integer, Long> bytesByRange = new TreeMap<>();
        return steps.repeatStep(() -> reader.readRows().thenApply(rows -> {
                    for (RowMutation row : rows) {
                        bytesByRange.merge(
                                layout.getRange(RowKeys.getToken(row.key())), countValueBytes(row), Long::sum);
                    }
                    return reader.hasMoreRows();
                }))
                .thenApply(_ -> new TaskResult(null, List.of(), 0, 0, bytesByRange));
    }

    private static TaskResult readDigests(RangeScan scan) {
        try (scan) {
            RangeState state = scan.getState();
            Map<Integer, Long> digests = new TreeMap<>();
            state.getSchema()
                    .listSchemaTableIds()
                    .forEach(tableId -> digests.put(tableId, state.getTableDigest(tableId)));
            return new TaskResult(null, List.of(), 0, 0, digests);
        }
    }

    private static long countValueBytes(RowMutation row) {
        byte[] record = row.record();
        long byteCount = record == null ? 0 : record.length;
        for (RowMutation.LargeValue largeValue : row.largeValues()) {
            byteCount += largeValue.value().length;
        }
        return byteCount;
    }

    private CompletableFuture<RangeScan> openScan(int range, long cutId) {
        return cutId == 0
                ? replicas.openSnapshot(range).thenCompose(snapshot -> replicas.openScan(snapshot, new SchemaCache()))
                : getCut(cutId).takeScan(range);
    }

    private LocalCut getCut(long cutId) {
        if (cut == null || cut.getId() != cutId) {
            throw LocalCut.createEndedFailure();
        }
        return cut;
    }

    private void closeCutIfUnused(ClusterMetadata metadata) {
        if (metadata.jobs().stream()
                .noneMatch(job -> job.getKind() == JobKind.BACKUP && job.state() == JobState.RUNNING)) {
            closeCut();
        }
    }

    private void closeCut() {
        if (cut != null) {
            cut.closeCut();
            cut = null;
        }
    }

    private static CompletableFuture<TaskResult> dropResult(CompletableFuture<?> future) {
        return future.thenApply(_ -> TaskResult.EMPTY);
    }

    private CompletableFuture<?> checkDiskSpace(long rowBytes) {
        String shortage = environment.disk().findShortage("restore", rowBytes);
        return shortage == null
                ? CompletableFuture.completedFuture(true)
                : CompletableFuture.failedFuture(BackupException.createInvalid(shortage));
    }

    /** Runs until it is cancelled, or fails at the reserve. */
    private CompletableFuture<?> monitorDiskSpace(Steps steps) {
        return steps.repeatStep(() -> environment.disk().hasSpace(DiskPriority.BULK)
                ? steps.awaitDelay(DISK_CHECK_INTERVAL_NANOS)
                : CompletableFuture.failedFuture(BackupException.createInvalid(
                        "the restored rows do not fit: the free disk space fell below the reserve")));
    }
}
