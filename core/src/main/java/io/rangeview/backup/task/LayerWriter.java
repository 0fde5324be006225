package io.rangeview.backup.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.Layer;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.space.DiskPriority;
import io.rangeview.table.replica.CheckedRead;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Writes one new {@link Layer}, on the node's maintenance budget. It encodes a file while the previous one is being written. */
final class LayerWriter {
    /** A record file is written if it is at least this many times smaller than the file with the large cells. */
    private static final int MIN_RECORD_FILE_RATIO = 3;

    private final TaskEnvironment environment;
    private final Steps steps;
    private final String location;
    private final Consumer<String> driftListener;
    private Layer layer;
    private boolean isScratch;
    private CompletableFuture<?> previousWrite = completedFuture(true);

    private record Chunk(Map<String, byte[]> filesByName, Layer extendedLayer, boolean hasMoreRows) {}

    /** @param driftListener receives the cause if the stored rows are damaged */
    LayerWriter(
            TaskEnvironment environment,
            Steps steps,
            String location,
            String directory,
            Consumer<String> driftListener) {
        this.environment = environment;
        this.steps = steps;
        this.location = location;
        this.driftListener = driftListener;
        String layerId =
                HexFormat.of().toHexDigits(environment.runtime().random().nextLong());
        this.layer = Layer.createEmpty(directory + "/" + layerId);
    }

    /** Returns a writer to the node's own disk, which writes no record files and fails at the disk's reserve. */
    static LayerWriter createForScratch(TaskEnvironment environment, Steps steps, String directory) {
        LayerWriter writer = new LayerWriter(environment, steps, environment.scratchLocation(), directory, _ -> {});
        writer.isScratch = true;
        return writer;
    }

    CompletableFuture<Layer> writeLayer(RowSource source) {
        return steps.repeatStep(() -> copyChunk(source))
                .thenCompose(_ -> previousWrite)
                .thenApply(_ -> layer);
    }

    private CompletableFuture<Boolean> copyChunk(RowSource source) {
        if (isScratch && !environment.disk().hasSpace(DiskPriority.BULK)) {
            throw BackupException.createInvalid(
                    "the sorted changes do not fit: the free disk space fell below the reserve");
        }
        return source.fetchInput()
                .thenCompose(_ -> steps.runOnWorker(() -> CheckedRead.run(() -> encodeChunk(source))))
                .thenCombine(previousWrite, (read, _) -> {
                    Chunk chunk = read.value();
                    if (chunk == null) {
                        String cause = String.valueOf(read.driftCause());
                        driftListener.accept(cause);
                        throw BackupException.createUnavailable(cause);
                    }
                    startWrite(chunk);
                    return chunk.hasMoreRows();
                });
    }

    private Chunk encodeChunk(RowSource source) {
        List<RowMutation> rows = new ArrayList<>();
        boolean hasMoreRows = source.readRows(rows);
        if (rows.isEmpty()) {
            return new Chunk(Map.of(), layer, hasMoreRows);
        }
        String name = layer.getFileName(layer.fileCount());
        byte[] file = Layer.encodeFile(name, rows);
        Map<String, byte[]> filesByName = new TreeMap<>(Map.of(name, file));
        if (!isScratch && rows.stream().anyMatch(RowMutation::changesLargeCells)) {
            addRecordFile(rows, file.length, filesByName);
        }
        int lastTableId = RowKeys.getTableId(rows.getLast().key());
        return new Chunk(filesByName, layer.withNextFile(file.length, rows.size(), lastTableId), hasMoreRows);
    }

    private void addRecordFile(List<RowMutation> rows, int rowFileBytes, Map<String, byte[]> filesByName) {
        List<RowMutation> records = rows.stream()
                .map(row -> new RowMutation(row.key(), row.record(), List.of(), List.of()))
                .toList();
        if (MIN_RECORD_FILE_RATIO
                        * records.stream().mapToLong(RowMutation::getByteCount).sum()
                <= rowFileBytes) {
            String name = layer.getRecordFileName(layer.fileCount());
            filesByName.put(name, Layer.encodeFile(name, records));
        }
    }

    private void startWrite(Chunk chunk) {
        List<CompletableFuture<?>> futures = new ArrayList<>();
        chunk.filesByName()
                .forEach((name, file) -> futures.add(environment.storage().writeFile(location, name, file)));
        Layer extendedLayer = chunk.extendedLayer();
        futures.add(environment.paceChunk(
                extendedLayer.byteCount() - layer.byteCount(), extendedLayer.rowCount() - layer.rowCount()));
        previousWrite = steps.awaitResult(CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new)));
        layer = extendedLayer;
    }
}
