package io.rangeview.backup.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.BackupException;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.WriteKind;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.table.apply.RowRestorer;
import io.rangeview.table.command.RestoredRows;
import io.rangeview.table.edit.PendingDelete;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Sends the rows of one range of a backup through the logs of their ranges in this cluster. */
final class RangeLoad {
    /** A client's write waits behind these entries, so each is applied within a few milliseconds. */
    private static final int MAX_ENTRY_BYTES = 256 << 10;

    /** The most bytes of a row's large cells in one entry, unless a single cell has more. */
    private static final int MAX_PART_BYTES = 1 << 20;

    /** After this time the driver tries another node, because this one may be cut off from the range. */
    private static final long WRITE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    private static final int MAX_ENTRY_ROW_COUNT = 512;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Three replicas log and store each row, and the reader has charged for one. */
    private static final int WRITE_COST_FACTOR = 2;

    private final TaskEnvironment environment;
    private final Steps steps;
    private final Task.LoadRange task;
    private final RangeLayout layout;
    private final Schema schema;
    private final ImageReader reader;
    private CompletableFuture<?> previousChunk = completedFuture(true);
    private long byteCount;
    private long rowCount;

    record Entry(int range, EncodedWrite write, int rowCount) {
        CompletableFuture<Boolean> writeEntry(TaskEnvironment environment, Steps steps) {
            int entryBytes = write.payload().length;
            return environment
                    .paceWrite((long) WRITE_COST_FACTOR * entryBytes, (long) WRITE_COST_FACTOR * rowCount)
                    .thenCompose(_ -> {
                        long deadlineNanos = environment.runtime().getNowNanos() + WRITE_TIMEOUT_NANOS;
                        return steps.repeatStep(() -> attemptWrite(environment, steps, deadlineNanos));
                    });
        }

        /** Yields whether the write must be repeated. */
        private CompletableFuture<Boolean> attemptWrite(TaskEnvironment environment, Steps steps, long deadlineNanos) {
            long startNanos = environment.runtime().getNowNanos();
            return steps.awaitResult(environment.database().writeRestoredRows(range, write))
                    .thenApply(_ -> {
                        environment.budget().recordReplicatedWrite(startNanos);
                        return false;
                    })
                    .exceptionallyCompose(failure ->
                            BackupException.fromFailure(failure).getKind() == BackupException.Kind.UNAVAILABLE
                                            && environment.runtime().getNowNanos() - deadlineNanos < 0
                                    ? steps.awaitDelay(RETRY_DELAY_NANOS)
                                    : CompletableFuture.failedFuture(failure));
        }
    }

    RangeLoad(TaskEnvironment environment, Steps steps, Task.LoadRange task, ImageReader reader) {
        this.environment = environment;
        this.steps = steps;
        this.task = task;
        this.layout = environment.database().getMetadata().getLayout();
        this.schema = environment.database().getMetadata().schema();
        this.reader = reader;
    }

    CompletableFuture<TaskResult> loadRange() {
        return steps.repeatStep(this::loadChunk)
                .thenCompose(_ -> previousChunk)
                .thenApply(_ -> new TaskResult(null, List.of(), byteCount, rowCount));
    }

    /** Reads a chunk while the previous one is being written, one entry at a time. */
    private CompletableFuture<Boolean> loadChunk() {
        return reader.readRows()
                .thenCompose(rows -> steps.runOnWorker(() -> {
                    List<RowMutation> selectedRows = task.isEditedOnly() ? selectEditedRows(rows) : rows;
                    rowCount += selectedRows.size();
                    return encodeEntries(splitRows(selectedRows));
                }))
                .thenCombine(previousChunk, (entries, _) -> {
                    for (Entry entry : entries) {
                        previousChunk = previousChunk.thenCompose(_ -> writeEntry(entry));
                    }
                    return reader.hasMoreRows();
                });
    }

    private List<RowMutation> selectEditedRows(List<RowMutation> rows) {
        List<PendingDelete.Remainder> deletes = RestoredRows.decodePendingDeletes(reader.getPendingDeletes());
        return rows.stream()
                .filter(row -> RowRestorer.needsEdit(getStagedTable(row), row, deletes))
                .toList();
    }

    private Table getStagedTable(RowMutation row) {
        Table table =
                schema.findTable(Objects.requireNonNull(task.stagedTableIds().get(RowKeys.getTableId(row.key()))));
        if (table == null) {
            throw BackupException.createUnavailable("its schema lacks a staged table");
        }
        return table;
    }

    /** Divides the large cells of each row among parts that all have its record. */
    private static List<RowMutation> splitRows(List<RowMutation> rows) {
        List<RowMutation> parts = new ArrayList<>(rows.size());
        for (RowMutation row : rows) {
            List<RowMutation.LargeValue> values = row.largeValues();
            int start = 0;
            long partBytes = 0;
            for (int index = 0; index < values.size(); index++) {
                int valueBytes = values.get(index).value().length;
                if (index > start && partBytes + valueBytes > MAX_PART_BYTES) {
                    parts.add(new RowMutation(row.key(), row.record(), values.subList(start, index), List.of()));
                    start = index;
                    partBytes = 0;
                }
                partBytes += valueBytes;
            }
            parts.add(new RowMutation(row.key(), row.record(), values.subList(start, values.size()), List.of()));
        }
        return parts;
    }

    private List<Entry> encodeEntries(List<RowMutation> rows) {
        List<Entry> entries = new ArrayList<>();
        for (int start = 0; start < rows.size(); ) {
            int end = findEntryEnd(rows, start, layout);
            byte[] firstKey = rows.get(start).key();
            int stagedTableId = Objects.requireNonNull(task.stagedTableIds().get(RowKeys.getTableId(firstKey)));
            var content = RestoredRows.createWithCoveringDeletes(
                    stagedTableId, rows.subList(start, end), reader.getPendingDeletes());
            var write = new EncodedWrite(WriteKind.RESTORE, task.schemaVersion(), content.toBytes());
            entries.add(new Entry(getRange(layout, firstKey), write, end - start));
            start = end;
        }
        return entries;
    }

    /** An entry holds rows of one table and range. */
    static int findEntryEnd(List<RowMutation> rows, int start, RangeLayout layout) {
        byte[] firstKey = rows.get(start).key();
        long entryBytes = rows.get(start).getByteCount();
        int end = start + 1;
        for (; end < rows.size() && end - start < MAX_ENTRY_ROW_COUNT; end++) {
            byte[] key = rows.get(end).key();
            entryBytes += rows.get(end).getByteCount();
            if (entryBytes > MAX_ENTRY_BYTES
                    || RowKeys.getTableId(key) != RowKeys.getTableId(firstKey)
                    || getRange(layout, key) != getRange(layout, firstKey)) {
                break;
            }
        }
        return end;
    }

    private static int getRange(RangeLayout layout, byte[] key) {
        return layout.getRange(RowKeys.getToken(key));
    }

    private CompletableFuture<Boolean> writeEntry(Entry entry) {
        byteCount += entry.write().payload().length;
        return entry.writeEntry(environment, steps);
    }
}
