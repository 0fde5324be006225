package io.rangeview.backup.task;

import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.Layer;
import io.rangeview.backup.format.LayerMerger;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns the archived changes of a {@link RangeCut} into further layers of its backup's image, so that a restore loads each row once. */
final class ArchiveReplay {
    /** A segment is in memory as a file and decoded, beside the next file. Its rows then pass through a merger's chunks. */
    private static final int SEGMENT_COPY_COUNT = 4;

    private static final int MAX_PARALLEL_READS = 16;
    private static final long PARALLEL_READ_BYTES = 1 << 20;

    private final TaskEnvironment environment;
    private final Steps steps;
    private final String location;
    private final RangeImage image;
    private final RangeCut cut;
    private final RowSorter sorter;
    private final Map<Integer, Long> tableDigests;
    private final ReplayedDeletes deletes;
    private final OmittedVersions omittedVersions;

    /** {@code image} has a digest for each table to restore. */
    ArchiveReplay(TaskEnvironment environment, Steps steps, String location, RangeImage image, RangeCut cut) {
        this.environment = environment;
        this.steps = steps;
        this.location = location;
        this.image = image;
        this.cut = cut;
        this.deletes = new ReplayedDeletes(image.pendingDeletes());
        this.omittedVersions = new OmittedVersions(cut);
        this.sorter = new RowSorter(environment, steps, image);
        this.tableDigests = new HashMap<>(image.tableDigests());
        tableDigests.replaceAll(
                (tableId, digest) -> digest + cut.cleanupDigestDeltas().getOrDefault(tableId, 0L));
    }

    /** Passes a reader of the resulting rows to {@code consumer}. It needs {@code imageHeapBytes} for the backup's own layers. */
    CompletableFuture<TaskResult> runReader(
            long imageHeapBytes, Function<ImageReader, CompletableFuture<TaskResult>> consumer) {
        return steps.awaitResult(environment.storage().listFiles(location, cut.directory()))
                .thenCompose(sizesByName -> {
                    LongSummaryStatistics sizes = sizesByName.values().stream()
                            .mapToLong(Long::longValue)
                            .summaryStatistics();
                    long heapBytes = imageHeapBytes
                            + SEGMENT_COPY_COUNT * Math.max(0, sizes.getMax())
                            + RowSorter.estimateHeapBytes(sizes.getSum());
                    return environment
                            .memory()
                            .runTask(
                                    heapBytes,
                                    () -> steps.runOnWorker(() ->
                                                    cut.lastSegment().listChain(cut.directory(), sizesByName.keySet()))
                                            .thenCompose(chain -> scanLaterSegments(chain)
                                                    .thenCompose(_ -> replaySegments(chain, sizesByName)))
                                            .thenCompose(_ -> sorter.finishLayers())
                                            .thenCompose(layers -> consumer.apply(new ImageReader(
                                                    environment,
                                                    steps,
                                                    location,
                                                    LayerMerger.createForRows(createImage(layers)),
                                                    omittedVersions)))
                                            .whenComplete((_, _) -> sorter.deleteFiles()));
                });
    }

    private CompletableFuture<Boolean> scanLaterSegments(List<ArchiveSegment> chain) {
        List<ArchiveSegment> unreadSegments = new ArrayList<>(cut.laterIndexes().isEmpty() ? List.of() : chain);
        return steps.repeatStep(() -> {
            if (unreadSegments.isEmpty()) {
                return CompletableFuture.completedFuture(false);
            }
            String name = unreadSegments.removeLast().getFileName(cut.directory());
            return steps.awaitResult(environment.storage().readFile(location, name))
                    .thenCompose(file -> steps.runOnWorker(() -> {
                        List<ArchiveSegment.Element> elements = ArchiveSegment.decodeFile(name, file);
                        elements.reversed().forEach(omittedVersions::scanElement);
                        return elements.getFirst().index() > cut.prefixIndex();
                    }));
        });
    }

    /** A quiet range has a small segment for each round, so several are read at once. */
    private CompletableFuture<Boolean> replaySegments(List<ArchiveSegment> chain, Map<String, Long> sizesByName) {
        Queue<String> remainingNames = new ArrayDeque<>(chain.stream()
                .map(segment -> segment.getFileName(cut.directory()))
                .toList());
        return steps.repeatStep(() -> {
            List<String> names = new ArrayList<>();
            long byteCount = 0;
            while (!remainingNames.isEmpty() && names.size() < MAX_PARALLEL_READS && byteCount < PARALLEL_READ_BYTES) {
                names.add(remainingNames.remove());
                byteCount += sizesByName.getOrDefault(names.getLast(), 0L);
            }
            return replayFiles(names)
                    .thenCombine(environment.paceChunk(byteCount, 0), (_, _) -> !remainingNames.isEmpty());
        });
    }

    private CompletableFuture<?> replayFiles(List<String> names) {
        return Steps.collectResults(names.stream()
                        .map(name -> environment.storage().readFile(location, name))
                        .toList())
                .thenCompose(files -> steps.runForEach(
                        IntStream.range(0, names.size()).boxed().toList(),
                        1,
                        index -> steps.runOnWorker(() -> {
                                    ArchiveSegment.decodeFile(names.get(index), files.get(index))
                                            .forEach(this::replayElement);
                                    return true;
                                })
                                .thenCompose(_ -> sorter.spillIfFull())));
    }

    private void replayElement(ArchiveSegment.Element element) {
        boolean isInPrefix = element.index() <= cut.prefixIndex();
        if (element.change() instanceof ArchivedChange.RowVersion(long digestDelta, RowMutation row)) {
            if (tableDigests.containsKey(RowKeys.getTableId(row.key()))
                    && (isInPrefix || omittedVersions.hasSelectedVersion(row.key(), element.index()))) {
                replayVersion(row, digestDelta, isInPrefix, cut.containsEntry(element.index()));
            }
        } else if (element.change() instanceof ArchivedChange.DeleteStep step) {
            if (isInPrefix) {
                deletes.addPrefixStep(step);
            } else {
                deletes.addLaterStep(step, cut.containsEntry(element.index()));
            }
        }
    }

    /** {@link #tableDigests} already has the delta of a version that is not selected. */
    private void replayVersion(RowMutation row, long digestDelta, boolean isInPrefix, boolean isSelected) {
        int tableId = RowKeys.getTableId(row.key());
        if (!isInPrefix && omittedVersions.tryAddHeaderVersion(row, isSelected)) {
            tableDigests.merge(tableId, isSelected ? 0 : -digestDelta, Long::sum);
            return;
        }
        tableDigests.merge(tableId, isSelected ? digestDelta : 0, Long::sum);
        sorter.addVersion(row);
        if (!isInPrefix && isSelected && row.record() != null) {
            deletes.addLaterRow(row.key());
        }
    }

    private RangeImage createImage(List<Layer> newLayers) {
        return image.withContent(
                tableDigests,
                deletes.encodeRemainders(),
                Stream.concat(image.layers().stream(), newLayers.stream()).toList());
    }
}
