package io.rangeview.backup.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.BackupFile;
import io.rangeview.backup.format.Layer;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.table.apply.RangeState;
import io.rangeview.table.apply.RowRestorer;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.replica.CheckedRead;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.snapshot.RangeScan;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Brings the image of one range at a location up to a snapshot, by adding a layer to its checkpoint or replacing all. */
final class RangeCopy {
    private static final int FULL_LAYER_FILE_BYTES = 4 << 20;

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
    private final List<Layer> layers = new ArrayList<>();
    private Layer newLayer;

    private record EncodedFile(byte[] content, int rowCount, boolean hasMoreRows) {}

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
        String layerId =
                HexFormat.of().toHexDigits(environment.runtime().random().nextLong());
        this.newLayer = new Layer(directory + "/" + layerId, 0, 0, 0);
    }

    /** Copies the rows, and closes the scan. */
    CompletableFuture<TaskResult> copyRange() {
        return steps.awaitResult(environment.storage().listFiles(location, directory))
                .thenCompose(this::readCheckpoint)
                .thenCompose(checkpoint -> steps.runOnWorker(() -> openSource(checkpoint)))
                .thenCompose(source -> steps.repeatStep(() -> copyFile(source)))
                .thenCompose(_ -> writeCheckpoint())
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

    private RowSource openSource(Optional<RangeImage> checkpoint) {
        RangeImage image = checkpoint.orElse(null);
        if (image != null && image.tableDigests().equals(getTableDigests())) {
            layers.addAll(image.layers());
            return _ -> false;
        }
        if (image != null && image.layers().size() < MAX_LAYER_COUNT && isInChangeLog(image)) {
            layers.addAll(image.layers());
            return new ChangedRows(scan, image.index());
        }
        return rows -> scan.scanChunk(FULL_LAYER_FILE_BYTES, (key, record, row, loader) -> {
            if (!InternalTables.isInternal(RowKeys.getTableId(key))) {
                rows.add(RowMutation.createUpdate(key, record, List.of(), row.cells(), loader));
            }
        });
    }

    private boolean isInChangeLog(RangeImage image) {
        return image.epoch() == state.getEpoch()
                && image.index() <= state.getPosition().index()
                && Objects.equals(scan.getChangeLog().findChain(image.index()), image.chain());
    }

    private CompletableFuture<Boolean> copyFile(RowSource source) {
        return steps.runOnWorker(() -> CheckedRead.run(() -> encodeFile(source)))
                .thenCompose(read -> {
                    if (read.value() == null) {
                        String cause = String.valueOf(read.driftCause());
                        replicas.reportDrift(state.getKeyspace().range(), cause);
                        throw BackupException.createUnavailable(cause);
                    }
                    return writeFile(read.value());
                });
    }

    private EncodedFile encodeFile(RowSource source) {
        List<RowMutation> rows = new ArrayList<>();
        boolean hasMoreRows = source.readRows(rows);
        return new EncodedFile(newLayer.encodeNextFile(rows), rows.size(), hasMoreRows);
    }

    private CompletableFuture<Boolean> writeFile(EncodedFile file) {
        if (file.rowCount() == 0) {
            return completedFuture(file.hasMoreRows());
        }
        String name = newLayer.getFileName(newLayer.fileCount());
        newLayer = newLayer.withNextFile(file.content().length, file.rowCount());
        return environment
                .storage()
                .writeFile(location, name, file.content())
                .thenCombine(
                        environment.paceChunk(file.content().length, file.rowCount()), (_, _) -> file.hasMoreRows());
    }

    private CompletableFuture<TaskResult> writeCheckpoint() {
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
                layers);
        byte[] file = BackupFile.encodeJson(checkpointName, image);
        return steps.awaitResult(environment.storage().writeFile(location, checkpointName, file))
                .thenApply(_ -> new TaskResult(image, List.of(), newLayer.byteCount(), newLayer.rowCount()));
    }

    private Map<Integer, Long> getTableDigests() {
        Map<Integer, Long> digests = new TreeMap<>();
        for (Table table : state.getSchema().getSchema().tables()) {
            if (!table.isView()) {
                digests.put(table.id(), state.getTableDigest(table.id()));
            }
        }
        return digests;
    }
}
