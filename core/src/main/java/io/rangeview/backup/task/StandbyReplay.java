package io.rangeview.backup.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.LayerMerger;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.row.RowMutation;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the archived changes of one range of the primary that follow a standby's cursor and are in a {@link RangeCut}. */
final class StandbyReplay {
    /** As in {@link ArchiveReplay}. */
    private static final int SEGMENT_COPY_COUNT = 4;

    private final TaskEnvironment environment;
    private final Steps steps;
    private final Task.ArchiveSpan span;
    private final RangeCut cut;
    private final OmittedVersions omittedVersions;

    StandbyReplay(TaskEnvironment environment, Steps steps, Task.ArchiveSpan span) {
        this.environment = environment;
        this.steps = steps;
        this.span = span;
        this.cut = span.cut();
        this.omittedVersions = new OmittedVersions(cut);
    }

    /** Reads all files, changes nothing, and returns the cursor at the end of the span. */
    CompletableFuture<TaskResult> checkImages(StandbyState.@Nullable Cursor seriesStart) {
        var tracker = new CursorTracker(span, seriesStart);
        return runWithSegments(chain -> readSegments(chain, tracker::addSegment, () -> completedFuture(true))
                .thenApply(_ -> TaskResult.fromSpanEnd(tracker.finishSpan())));
    }

    /** Gives {@code loader} the last version of each row of the tables with {@code tableIds}. */
    CompletableFuture<TaskResult> applyImages(Set<Integer> tableIds, StandbyLoader loader) {
        var tables = new RangeImage(0, 0, 0, 0, Map.of(), new byte[0], List.of(), true).selectOrAddTables(tableIds);
        var sorter = new RowSorter(environment, steps, tables);
        return runWithSegments(chain -> readSegments(
                        cut.laterIndexes().isEmpty() ? List.of() : chain.reversed(),
                        (_, elements) -> elements.reversed().forEach(omittedVersions::scanElement),
                        () -> completedFuture(true))
                .thenCompose(_ -> readSegments(
                        chain,
                        (_, elements) -> elements.forEach(element -> addVersion(element, tableIds, sorter)),
                        sorter::spillIfFull))
                .thenCompose(_ -> sorter.hasRuns() || !cut.laterIndexes().isEmpty()
                        ? sorter.finishLayers()
                                .thenCompose(layers -> loader.loadRows(new ImageReader(
                                        environment,
                                        steps,
                                        span.location(),
                                        LayerMerger.createForIncrement(tables.withContent(
                                                tables.tableDigests(), tables.pendingDeletes(), layers)))))
                        : loader.loadRows(sorter.takeBufferedRows()))
                .thenCompose(_ -> loader.loadHeaderEdits(omittedVersions.listHeaderEdits()))
                .whenComplete((_, _) -> sorter.deleteFiles()));
    }

    private void addVersion(ArchiveSegment.Element element, Set<Integer> tableIds, RowSorter sorter) {
        if (element.index() <= span.cursor().index()
                || !(element.change() instanceof ArchivedChange.RowVersion version)) {
            return;
        }
        RowMutation row = version.mutation();
        if (tableIds.contains(RowKeys.getTableId(row.key()))
                && (element.index() <= cut.prefixIndex()
                        || (omittedVersions.hasSelectedVersion(row.key(), element.index())
                                && !omittedVersions.tryAddHeaderVersion(row, cut.containsEntry(element.index()))))) {
            sorter.addVersion(row);
        }
    }

    /** Passes the segments after the cursor's to {@code task}, once the node has the memory. A chain without that segment is read whole. */
    private CompletableFuture<TaskResult> runWithSegments(
            Function<List<ArchiveSegment>, CompletableFuture<TaskResult>> task) {
        long previousSegmentId = span.cursor().segmentId();
        return new SegmentLister(environment, steps, span.location(), cut.directory())
                .listSegments(cut.lastSegment(), previousSegmentId, false)
                .thenCompose(sizesByName -> steps.runOnWorker(() -> cut.lastSegment()
                                .listChainAfter(previousSegmentId, cut.directory(), sizesByName.keySet()))
                        .thenCompose(chain -> {
                            LongSummaryStatistics sizes = chain.stream()
                                    .mapToLong(segment ->
                                            sizesByName.getOrDefault(segment.getFileName(cut.directory()), 0L))
                                    .summaryStatistics();
                            long heapBytes = SEGMENT_COPY_COUNT * Math.max(0, sizes.getMax())
                                    + RowSorter.estimateHeapBytes(sizes.getSum());
                            return environment.memory().runTask(heapBytes, () -> task.apply(chain));
                        }));
    }

    /** Runs {@code consumer} on a worker, and then {@code nextStep}, for each of {@code segments}. */
    private CompletableFuture<Boolean> readSegments(
            List<ArchiveSegment> segments,
            BiConsumer<ArchiveSegment, List<ArchiveSegment.Element>> consumer,
            Supplier<CompletableFuture<?>> nextStep) {
        return steps.runForEach(segments, 1, segment -> {
            String name = segment.getFileName(cut.directory());
            return steps.awaitResult(environment.storage().readFile(span.location(), name))
                    .thenCompose(file -> steps.runOnWorker(() -> {
                        consumer.accept(segment, ArchiveSegment.decodeFile(name, file));
                        return true;
                    }))
                    .thenCompose(_ -> nextStep.get());
        });
    }
}
