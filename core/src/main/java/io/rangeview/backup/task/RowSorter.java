package io.rangeview.backup.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.Layer;
import io.rangeview.backup.format.LayerMerger;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * An external merge sort of row versions that keeps the latest of each row. Its runs are {@link Layer}s in the node's scratch location.
 * One thread uses it at a time.
 */
final class RowSorter {
    private static final String DIRECTORY_PREFIX = "sort-";
    private static final int BUFFER_BYTES = 12 << 20;
    private static final int ROW_OVERHEAD_BYTES = 128;
    private static final int MERGE_FAN_IN = 16;

    private final TaskEnvironment environment;
    private final Steps steps;
    private final RangeImage image;
    private final String directory;
    private final NavigableMap<byte[], RowMutation> bufferedRows = new TreeMap<>(Arrays::compareUnsigned);

    /** Oldest first, and so by descending level. */
    private final List<SortedRun> runs = new ArrayList<>();

    private long bufferedBytes;

    /** {@code level} is the number of merges that its rows have passed. */
    private record SortedRun(Layer layer, int level) {}

    /** {@code image} names the tables of the rows. */
    RowSorter(TaskEnvironment environment, Steps steps, RangeImage image) {
        this.environment = environment;
        this.steps = steps;
        this.image = image;
        this.directory = DIRECTORY_PREFIX
                + Long.toHexString(environment.runtime().random().nextLong());
    }

    static boolean isScratchFile(String name) {
        return name.startsWith(DIRECTORY_PREFIX);
    }

    /** Covers the buffer with one more segment, and later the open files of the runs. */
    static long estimateHeapBytes(long inputBytes) {
        return 2 * Math.min(BUFFER_BYTES, 2 * inputBytes);
    }

    /** Adds the next version of a row, and gives it the unchanged large cells of the buffered one. */
    void addVersion(RowMutation version) {
        bufferedBytes += ROW_OVERHEAD_BYTES + version.getByteCount();
        bufferedRows.merge(version.key(), version, (older, newer) -> {
            RowMutation merged = inheritLargeValues(older, newer);
            bufferedBytes += merged.getByteCount() - older.getByteCount() - newer.getByteCount() - ROW_OVERHEAD_BYTES;
            return merged;
        });
    }

    CompletableFuture<?> spillIfFull() {
        return bufferedBytes < environment.faults().getChunkSize(BUFFER_BYTES) ? completedFuture(true) : spillRows();
    }

    boolean hasRuns() {
        return !runs.isEmpty();
    }

    /** Returns the rows that no run has, in key order. */
    List<RowMutation> takeBufferedRows() {
        List<RowMutation> rows = new ArrayList<>(bufferedRows.values());
        bufferedRows.clear();
        bufferedBytes = 0;
        return rows;
    }

    /** Returns layers that hold all rows, oldest first. */
    CompletableFuture<List<Layer>> finishLayers() {
        return spillRows().thenApply(_ -> runs.stream().map(SortedRun::layer).toList());
    }

    /** Also runs after the task was cancelled. A node deletes what is left when it starts. */
    void deleteFiles() {
        var _ = deleteFiles(_ -> true);
    }

    private CompletableFuture<Boolean> deleteFiles(Predicate<String> nameFilter) {
        String location = environment.scratchLocation();
        return environment
                .storage()
                .listFiles(location, directory)
                .thenCompose(sizesByName -> new Steps(environment.runtime())
                        .runForEach(
                                sizesByName.keySet().stream().filter(nameFilter).toList(),
                                4,
                                name -> environment.storage().deleteFile(location, name)));
    }

    private static RowMutation inheritLargeValues(RowMutation older, RowMutation newer) {
        if (older.largeValues().isEmpty() || newer.record() == null) {
            return newer;
        }
        List<RowMutation.LargeValue> values = new ArrayList<>(older.largeValues());
        BitSet replacedColumnIds = new BitSet();
        newer.removedLargeColumnIds().forEach(replacedColumnIds::set);
        newer.largeValues().forEach(value -> replacedColumnIds.set(value.columnId()));
        values.removeIf(value -> replacedColumnIds.get(value.columnId()));
        values.addAll(newer.largeValues());
        return new RowMutation(newer.key(), newer.record(), values, List.of());
    }

    private CompletableFuture<Boolean> spillRows() {
        if (bufferedRows.isEmpty()) {
            return completedFuture(true);
        }
        bufferedBytes = 0;
        Queue<RowMutation> sortedRows = new ArrayDeque<>(bufferedRows.values());
        bufferedRows.clear();
        return writeLayer(rows -> moveFileRows(sortedRows, rows)).thenCompose(layer -> {
            runs.add(new SortedRun(layer, 0));
            return steps.repeatStep(this::mergeLastRuns);
        });
    }

    /** Yields whether the last runs had one level, and are now one run of the next. */
    private CompletableFuture<Boolean> mergeLastRuns() {
        int startIndex = runs.size() - MERGE_FAN_IN;
        int level = runs.getLast().level();
        if (startIndex < 0 || runs.get(startIndex).level() != level) {
            return completedFuture(false);
        }
        List<SortedRun> lastRuns = runs.subList(startIndex, runs.size());
        List<Layer> layers = lastRuns.stream().map(SortedRun::layer).toList();
        lastRuns.clear();
        LayerMerger merger =
                LayerMerger.createForIncrement(image.withContent(image.tableDigests(), image.pendingDeletes(), layers));
        return writeLayer(new MergedRows(
                        new ImageReader(environment, steps, environment.scratchLocation(), merger), new ArrayDeque<>()))
                .thenCompose(mergedLayer -> {
                    runs.add(new SortedRun(mergedLayer, level + 1));
                    return deleteFiles(name -> layers.stream().anyMatch(layer -> name.startsWith(layer.prefix())));
                });
    }

    private CompletableFuture<Layer> writeLayer(RowSource source) {
        return LayerWriter.createForScratch(environment, steps, directory).writeLayer(source);
    }

    /** Moves the rows of one file, and returns whether {@code source} has more. */
    private static boolean moveFileRows(Queue<RowMutation> source, List<RowMutation> rows) {
        for (long byteCount = 0;
                byteCount < RowSource.INCREMENT_FILE_BYTES && !source.isEmpty();
                byteCount += rows.getLast().getByteCount()) {
            rows.add(source.remove());
        }
        return !source.isEmpty();
    }

    private record MergedRows(ImageReader reader, Queue<RowMutation> pendingRows) implements RowSource {
        @Override
        public CompletableFuture<?> fetchInput() {
            return pendingRows.isEmpty() ? reader.readRows().thenAccept(pendingRows::addAll) : completedFuture(true);
        }

        @Override
        public boolean readRows(List<RowMutation> rows) {
            return moveFileRows(pendingRows, rows) || reader.hasMoreRows();
        }
    }
}
