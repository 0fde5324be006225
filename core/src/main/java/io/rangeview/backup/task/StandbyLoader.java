package io.rangeview.backup.task;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.WriteKind;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.command.StandbyImages;
import io.rangeview.table.edit.PendingDelete;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;

/** Sends changes of the primary through the logs of their ranges in the standby. A row is never split, because clients read its table. */
record StandbyLoader(TaskEnvironment environment, Steps steps, Task.StandbyStep step) {
    private static final int MAX_PARALLEL_ENTRIES = 4;

    CompletableFuture<TaskResult> loadRows(ImageReader reader) {
        return steps.repeatStep(
                        () -> reader.readRows().thenCompose(this::loadRows).thenApply(_ -> reader.hasMoreRows()))
                .thenApply(_ -> TaskResult.EMPTY);
    }

    /** {@code rows} are in key order. */
    CompletableFuture<TaskResult> loadRows(List<RowMutation> rows) {
        return writeEntries(groupRows(rows));
    }

    /** Makes the standby's rows in {@code sourceRange} of the primary those of {@code reader}, which has only tables of {@code tableIds}. */
    CompletableFuture<TaskResult> replaceRows(
            ImageReader reader, RangeLayout sourceLayout, int sourceRange, SortedSet<Integer> tableIds) {
        long firstToken = sourceLayout.getFirstToken(sourceRange);
        long lastToken = sourceLayout.getLastToken(sourceRange);
        RangeLayout layout = getLayout();
        Deque<KeyRange> remainingKeys = new ArrayDeque<>();
        for (int tableId : tableIds) {
            for (int range = layout.getRange(firstToken); range <= layout.getRange(lastToken); range++) {
                remainingKeys.add(RowKeys.getKeyRange(tableId, layout, range)
                        .intersect(RowKeys.getTokenKeyRange(tableId, firstToken, lastToken)));
            }
        }
        return steps.repeatStep(() -> reader.readRows()
                        .thenCompose(rows -> writeEntries(addReplacedKeys(groupRows(rows), remainingKeys)))
                        .thenApply(_ -> reader.hasMoreRows()))
                .thenCompose(_ -> writeEntries(remainingKeys.stream()
                        .map(keys -> createReplacement(List.of(), keys))
                        .toList()));
    }

    /** Returns entries that cover {@code remainingKeys} up to the last row of {@code entries}, and removes those keys. */
    private List<StandbyImages> addReplacedKeys(List<StandbyImages> entries, Deque<KeyRange> remainingKeys) {
        List<StandbyImages> replacements = new ArrayList<>();
        for (StandbyImages entry : entries) {
            byte[] lastKey = entry.rows().getLast().key();
            while (!remainingKeys.getFirst().contains(lastKey)) {
                replacements.add(createReplacement(List.of(), remainingKeys.removeFirst()));
            }
            KeyRange keys = remainingKeys.removeFirst();
            replacements.add(createReplacement(entry.rows(), keys.withEnd(KeyRange.getSuccessor(lastKey))));
            remainingKeys.addFirst(keys.withStart(KeyRange.getSuccessor(lastKey)));
        }
        return replacements;
    }

    private StandbyImages createReplacement(List<RowMutation> rows, KeyRange keys) {
        return new StandbyImages(step.epoch(), rows, keys, List.of(), List.of());
    }

    CompletableFuture<TaskResult> loadHeaderEdits(List<StandbyImages.HeaderEdit> edits) {
        return writeEntries(edits.stream()
                .map(edit -> new StandbyImages(step.epoch(), List.of(), null, List.of(edit), List.of()))
                .toList());
    }

    CompletableFuture<TaskResult> loadDeletes(byte[] encodedDeletes) {
        return writeEntries(new ByteReader(encodedDeletes)
                .readList(PendingDelete.Remainder::readFrom).stream()
                        .map(delete -> new StandbyImages(step.epoch(), List.of(), null, List.of(), List.of(delete)))
                        .toList());
    }

    private List<StandbyImages> groupRows(List<RowMutation> rows) {
        List<StandbyImages> entries = new ArrayList<>();
        for (int start = 0; start < rows.size(); ) {
            int end = RangeLoad.findEntryEnd(rows, start, getLayout());
            entries.add(new StandbyImages(step.epoch(), rows.subList(start, end), null, List.of(), List.of()));
            start = end;
        }
        return entries;
    }

    private CompletableFuture<TaskResult> writeEntries(List<StandbyImages> entries) {
        return steps.runForEach(entries, MAX_PARALLEL_ENTRIES, images -> {
                    var write = new EncodedWrite(WriteKind.STANDBY_IMAGES, step.schemaVersion(), images.toBytes());
                    int range = getLayout()
                            .getRange(RowKeys.getToken(images.listKeys().getFirst()));
                    return new RangeLoad.Entry(range, write, images.rows().size()).writeEntry(environment, steps);
                })
                .thenApply(_ -> TaskResult.EMPTY);
    }

    private RangeLayout getLayout() {
        return environment.database().getMetadata().getLayout();
    }
}
