package io.rangeview.backup.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.BackupFile;
import io.rangeview.backup.format.Layer;
import io.rangeview.backup.format.LayerMerger;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.apply.RowRestorer;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.snapshot.RangeScan;
import io.rangeview.table.state.RangeState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings the image of one range at a location up to a snapshot, by adding a layer to its checkpoint or replacing all. */
final class RangeCopy {
    private static final Logger LOGGER = LoggerFactory.getLogger(RangeCopy.class);

    /** With its overhead, below half a region of a small heap. The allocation of a larger array can start a collection. */
    private static final int FULL_LAYER_FILE_BYTES = 1792 << 10;

    /** Bounds the memory and the time of a restore. */
    private static final int MAX_LAYER_COUNT = 64;

    private final TaskEnvironment environment;
    private final LocalReplicas replicas;
    private final Steps steps;
    private final String location;
    private final RangeScan scan;
    private final RangeState state;
    private final String directory;
    private final String checkpointName;

    RangeCopy(TaskEnvironment environment, LocalReplicas replicas, Steps steps, String location, RangeScan scan) {
        this.environment = environment;
        this.replicas = replicas;
        this.steps = steps;
        this.location = location;
        this.scan = scan;
        this.state = scan.getState();
        this.directory = RangeImage.getDirectory(
                environment.database().getMetadata().identity().clusterId(),
                state.getKeyspace().range());
        this.checkpointName = directory + "/checkpoint";
    }

    /**
     * Copies the rows, and closes the scan.
     *
     * @param isCut if false, an image that the change log can still bring up to date is left as it is
     */
    CompletableFuture<TaskResult> copyRange(boolean isCut) {
        return steps.awaitResult(environment.storage().listFiles(location, directory))
                .thenCompose(sizesByName -> readCheckpoint(sizesByName)
                        .thenCompose(checkpoint -> updateImage(checkpoint.orElse(null), sizesByName, isCut)))
                .whenComplete((_, _) -> scan.close());
    }

    /** A checkpoint that is damaged, or lacks a file, is not continued. */
    private CompletableFuture<Optional<RangeImage>> readCheckpoint(Map<String, Long> sizesByName) {
        if (!sizesByName.containsKey(checkpointName)) {
            return completedFuture(Optional.empty());
        }
        return steps.awaitResult(environment.storage().readFile(location, checkpointName))
                .thenApply(file -> {
                    try {
                        return Optional.of(BackupFile.decodeJson(checkpointName, file, RangeImage.class))
                                .filter(image -> image.isListed(sizesByName));
                    } catch (BackupException _) {
                        return Optional.empty();
                    }
                });
    }

    private CompletableFuture<TaskResult> updateImage(
            @Nullable RangeImage image, Map<String, Long> sizesByName, boolean isCut) {
        // The first phase replaces an image with many layers, so that the snapshots of the cut are not held that long.
        if (image == null || image.layers().size() >= (isCut ? 2 : 1) * MAX_LAYER_COUNT || reusesTableId(image)) {
            return replaceImage();
        }
        return steps.runOnWorker(() -> image.isChecked() && ChangedRows.canExtendImage(scan, image, getTableDigests()))
                .thenCompose(isInChangeLog -> {
                    if (!isInChangeLog) {
                        return environment
                                .memory()
                                .runTask(
                                        LayerMerger.estimateHeapBytes(image, sizesByName),
                                        () -> extendByComparison(image, sizesByName.keySet()));
                    }
                    return isCut
                            ? addLayer(image.layers(), new ChangedRows(scan, image.index()))
                            : completedFuture(TaskResult.EMPTY);
                });
    }

    private CompletableFuture<TaskResult> replaceImage() {
        return addLayer(
                List.of(),
                rows -> scan.scanChunk(FULL_LAYER_FILE_BYTES, (key, record, row, loader) -> {
                    if (!InternalTables.isInternal(RowKeys.getTableId(key))) {
                        rows.add(RowMutation.createUpdate(key, record, List.of(), row.cells(), loader));
                    }
                }));
    }

    /** An image that was never checked is read whole. One that turns out to be damaged is replaced. */
    private CompletableFuture<TaskResult> extendByComparison(RangeImage image, Set<String> fileNames) {
        List<Integer> changedTableIds = getTableDigests().entrySet().stream()
                .filter(entry -> !image.isChecked()
                        || !entry.getValue().equals(image.tableDigests().get(entry.getKey())))
                .map(Map.Entry::getKey)
                .toList();
        RangeImage changedPart = image.selectTables(changedTableIds);
        LayerMerger merger = image.isChecked()
                ? LayerMerger.createForRecords(changedPart, fileNames)
                : LayerMerger.createForRows(changedPart);
        var source = new ComparedRows(scan, changedTableIds, new ImageReader(environment, steps, location, merger));
        return addLayer(image.layers(), source)
                .whenComplete((_, _) -> source.close())
                .exceptionallyCompose(failure -> {
                    BackupException cause = BackupException.fromFailure(failure);
                    if (cause.getKind() != BackupException.Kind.INVALID) {
                        throw cause;
                    }
                    LOGGER.warn("Copying all of {}/{} again: {}", location, directory, cause.getMessage());
                    return replaceImage();
                });
    }

    /**
     * Layers keep the rows of dropped tables, which would become rows of a new table with the same id. A cluster reuses ids after it
     * has returned to a copy of its disks.
     */
    private boolean reusesTableId(RangeImage image) {
        return getTableDigests().keySet().stream()
                .filter(tableId -> !image.tableDigests().containsKey(tableId))
                .anyMatch(tableId -> image.layers().stream().anyMatch(layer -> layer.mayContainTable(tableId)));
    }

    private CompletableFuture<TaskResult> addLayer(List<Layer> oldLayers, RowSource source) {
        int range = state.getKeyspace().range();
        return new LayerWriter(environment, steps, location, directory, cause -> replicas.reportDrift(range, cause))
                .writeLayer(source)
                .thenCompose(newLayer -> writeCheckpoint(oldLayers, newLayer));
    }

    private CompletableFuture<TaskResult> writeCheckpoint(List<Layer> oldLayers, Layer newLayer) {
        List<Layer> layers = new ArrayList<>(oldLayers);
        if (newLayer.fileCount() > 0) {
            layers.add(newLayer);
        }
        RangeImage image = new RangeImage(
                state.getEpoch(),
                state.getPosition().index(),
                state.getChain(),
                state.getSchema().getSchema().version(),
                getTableDigests(),
                RowRestorer.encodePendingDeletes(state),
                layers,
                true);
        byte[] file = BackupFile.encodeJson(checkpointName, image);
        return steps.awaitResult(environment.storage().writeFile(location, checkpointName, file))
                .thenApply(_ -> new TaskResult(image, List.of(), newLayer.byteCount(), newLayer.rowCount()));
    }

    private Map<Integer, Long> getTableDigests() {
        Map<Integer, Long> digests = new TreeMap<>();
        state.getSchema().listSchemaTableIds().forEach(tableId -> digests.put(tableId, state.getTableDigest(tableId)));
        return digests;
    }
}
