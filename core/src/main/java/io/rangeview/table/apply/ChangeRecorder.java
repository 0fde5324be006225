package io.rangeview.table.apply;

import io.rangeview.codec.ScratchBuffer;
import io.rangeview.request.RequestException;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.StagedTables;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.changelog.ColumnMask;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.changelog.SegmentChange;
import io.rangeview.table.edit.MemoryCosts;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.edit.PendingDeleteMask;
import io.rangeview.table.edit.RowBuffer;
import io.rangeview.table.edit.RowEditor;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.image.ImageAppender;
import io.rangeview.table.image.ImageLog;
import io.rangeview.table.internal.ExpiryIndex;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.state.RangeState;
import io.rangeview.table.stream.StreamAppender;
import io.rangeview.table.stream.StreamRecorder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns edited rows into store writes, change log entries and view deltas, for one batch of entries. */
final class ChangeRecorder {
    private final RangeState state;

    private final RowBuffer buffer;
    private final DeltaCollector deltas;
    /** With the next two, null until it is needed. */
    private @Nullable ImageAppender images;

    private @Nullable StreamRecorder streams;

    private @Nullable StreamAppender streamAppender;
    private long index;
    private List<RowChange> rowChanges = List.of();

    /** The change of one record, which is charged to the {@link ApplyBudget} and not stored yet. */
    private record PreparedChange(
            RowMutation mutation,
            RowChange rowChange,
            long oldCleanupSeconds,
            long newCleanupSeconds,
            List<StreamRecorder.RowEdit> streamEdits) {
        PreparedChange withStreamEdits(List<StreamRecorder.RowEdit> edits) {
            return new PreparedChange(mutation, rowChange, oldCleanupSeconds, newCleanupSeconds, edits);
        }
    }

    ChangeRecorder(RangeState state, RowBuffer buffer, ScratchBuffer deltaBuffer) {

        this.state = state;

        this.buffer = buffer;
        this.deltas = new DeltaCollector(buffer.getBudget(), deltaBuffer);
    }

    /** Starts the entry at {@code entryIndex}, and returns the list that will collect its row changes. */
    List<RowChange> startEntry(long entryIndex) {
        index = entryIndex;
        rowChanges = new ArrayList<>(1);
        return rowChanges;
    }

    /**
     * Records the edits of {@code partition}, and takes its rows.
     *
     * @throws RequestException if the write exceeds a limit; nothing is recorded then
     */
    void recordPartition(PartitionEditor partition) {
        recordPartition(partition, true);
    }

    /** @param mayChangeValues as in {@link StreamRecorder#prepareEdits} */
    void recordPartition(PartitionEditor partition, boolean mayChangeValues) {
        try {
            List<PreparedChange> changes = prepareChanges(partition, mayChangeValues);
            for (int changeIndex = 0; changeIndex < changes.size(); changeIndex++) {
                PreparedChange change = changes.get(changeIndex);
                for (int editIndex = 0; editIndex < change.streamEdits().size(); editIndex++) {
                    getStreams().recordEdit(change.streamEdits().get(editIndex));
                }
                recordMutation(change.mutation(), change.rowChange());
                recordExpiry(change.mutation().key(), change.oldCleanupSeconds(), change.newCleanupSeconds());
            }
            deltas.commitDeltas();
        } catch (RequestException refusal) {
            deltas.rollBackDeltas();
            throw refusal;
        }
    }

    /** Records nothing, and throws what {@link #recordPartition} would. */
    void checkPartition(PartitionEditor partition) {
        try {
            prepareChanges(partition, true);
        } finally {
            deltas.rollBackDeltas();
        }
    }

    private List<PreparedChange> prepareChanges(PartitionEditor partition, boolean mayChangeValues) {
        List<PreparedChange> changes = new ArrayList<>(1);
        List<PartitionEditor.HeaderChange> headers = partition.listHeaderChanges();
        for (int headerIndex = 0; headerIndex < headers.size(); headerIndex++) {
            PartitionEditor.HeaderChange header = headers.get(headerIndex);
            RowMutation mutation = new RowMutation(header.key(), header.newRecord(), List.of(), List.of());
            changes.add(
                    prepareChange(mutation, createRowChange(mutation, header.oldRecord(), List.of(), Map.of()), 0, 0));
        }
        buffer.getBudget().releaseWriteBytes();
        PendingDeleteMask streamMask = partition.getTable().getStreamId() == ChangeStreams.NO_STREAM
                ? null
                : PendingDeleteMask.createForEntry(state.getPendingDeletes(), buffer, partition.getTable());
        PartialRowRecorder partialRows =
                partition.getTable().getAggregates().isEmpty() ? null : createPartialRowRecorder();
        for (RowEditor row = partition.takeFirstRow(); row != null; row = partition.takeFirstRow()) {
            prepareRow(row, partition, streamMask, mayChangeValues, partialRows, changes);
        }
        partition.releaseHeader();
        if (partialRows != null) {
            partialRows.prepareChanges((mutation, oldRecord, segmentChange) ->
                    changes.add(preparePartialRow(mutation, oldRecord, segmentChange)));
        }
        return changes;
    }

    PartialRowRecorder createPartialRowRecorder() {
        return new PartialRowRecorder(state, buffer, deltas, index);
    }

    /** Records the changes that {@code source} passes to its argument. No limit may apply to the current entry. */
    void recordPartialRows(Consumer<PartialRowRecorder.ChangeSink> source) {
        source.accept((mutation, oldRecord, segmentChange) -> recordMutation(
                mutation, preparePartialRow(mutation, oldRecord, segmentChange).rowChange()));
        deltas.commitDeltas();
    }

    private PreparedChange preparePartialRow(
            RowMutation mutation, byte @Nullable [] oldRecord, SegmentChange segmentChange) {
        return prepareChange(mutation, createRowChange(mutation, oldRecord, List.of(segmentChange), Map.of()), 0, 0);
    }

    private PreparedChange prepareChange(
            RowMutation mutation, RowChange rowChange, long oldCleanupSeconds, long newCleanupSeconds) {
        long byteCount = MemoryCosts.estimateChange(mutation, rowChange);
        if (oldCleanupSeconds != newCleanupSeconds) {
            int indexChangeCount = oldCleanupSeconds == 0 || newCleanupSeconds == 0 ? 1 : 2;
            byteCount += indexChangeCount * MemoryCosts.estimateLoggedKey(mutation.key());
        }
        buffer.getBudget().chargeBytes(byteCount);
        return new PreparedChange(mutation, rowChange, oldCleanupSeconds, newCleanupSeconds, List.of());
    }

    /** Replaces a record that has no cells, and so no view rows. Null stands for no record. */
    void recordInternal(byte[] key, byte @Nullable [] oldRecord, byte @Nullable [] record) {
        RowMutation mutation = new RowMutation(key, record, List.of(), List.of());
        recordMutation(mutation, createRowChange(mutation, oldRecord, List.of(), Map.of()));
    }

    /**
     * Stores a whole row with exactly the bytes of {@code image}, and derives all that follows from it, as for a write. The caller
     * adds it to the {@link RangeState#getRowBounds}.
     *
     * @param image has each large value that the stored row lacks. Its record is null to remove the row without a tombstone
     * @param oldRecord the stored record
     */
    void recordImage(BaseTable table, RowMutation image, byte @Nullable [] oldRecord) {
        byte[] key = image.key();
        // Nothing is derived from a staged table until it is published.
        if (table.hasDerivedRows() && !StagedTables.isStaged(table.getTable())) {
            var partition =
                    new PartitionEditor(buffer, table, RowKeys.getPartitionPrefix(key), state.getLeaderTimeMicros());
            partition.replaceRow(image);
            recordPartition(partition);
            return;
        }
        BaseRow oldRow = BaseRow.decode(oldRecord);
        BaseRow newRow = BaseRow.decode(image.record());
        RowMutation mutation = image.withRemovedCells(oldRow.cells(), newRow.cells());
        recordMutation(mutation, createRowChange(mutation, oldRecord, List.of(), Map.of()));
        recordExpiry(key, oldRow.getCleanupSeconds(), newRow.getCleanupSeconds());
    }

    /** Appends {@code change} to the archive's log, if the range has one. */
    void archiveChange(ArchivedChange change) {
        if (isArchived()) {
            getImages().appendImage(ImageLog.ARCHIVE_LOG_ID, change);
        }
    }

    private boolean isArchived() {
        return state.getSchema().isArchived();
    }

    /** Call this at the start of each command, once the state has its time. */
    void startCommand() {
        if (images != null) {
            images.startEntry(index, state.getLeaderTimeMicros());
        }
    }

    /** Call this after the last entry. */
    void finishBatch() {
        if (images != null) {
            images.finishRecords();
        }
    }

    ImageAppender getImages() {
        if (images == null) {
            images = new ImageAppender(
                    buffer.getStore(), state.getKeyspace(), state.getImageLogEnds(), buffer.getWrites());
            startCommand();
        }
        return images;
    }

    StreamRecorder getStreams() {
        if (streams == null) {
            streams = new StreamRecorder(state, buffer, getStreamAppender());
        }
        return streams;
    }

    StreamAppender getStreamAppender() {
        if (streamAppender == null) {
            streamAppender = new StreamAppender(state, buffer, getImages(), this::recordInternal);
        }
        return streamAppender;
    }

    /** Call this at the end of each command. */
    void finishEntry() {
        if (streamAppender != null || state.hasDeferredTruncations()) {
            getStreamAppender().finishEntry();
        }
    }

    ViewDeltas getDeltas() {
        return deltas.getDeltas();
    }

    long getDeltaBytes() {
        return deltas.getByteCount();
    }

    /** @param streamMask null if the table has no stream */
    private void prepareRow(
            RowEditor editor,
            PartitionEditor partition,
            @Nullable PendingDeleteMask streamMask,
            boolean mayChangeValues,
            @Nullable PartialRowRecorder partialRows,
            List<PreparedChange> changes) {

        BaseRow oldRow = editor.getOldRow();
        BaseRow newRow = editor.buildRow();
        byte[] record = editor.encodeRow();
        if (Arrays.equals(editor.getOldRecord(), record)) {
            return;
        }
        state.getRowBounds().addRowSize(editor.getKey(), newRow);

        ViewChangeRecorder views = new ViewChangeRecorder(state, deltas, partition, editor, buffer.getScratch());
        views.recordViews();
        if (partialRows != null) {
            partialRows.addEdit(partition.getTable().getAggregates(), editor);
        }
        RowMutation mutation = newRow.cells().mayHaveEditedLargeCell()
                ? RowMutation.createUpdate(editor.getKey(), record, oldRow.cells(), newRow.cells(), editor)
                : new RowMutation(editor.getKey(), record, List.of(), List.of());
        RowChange rowChange =
                createRowChange(mutation, editor.getOldRecord(), views.getChanges(), views.getOldKeyValues());
        PreparedChange change =
                prepareChange(mutation, rowChange, oldRow.getCleanupSeconds(), newRow.getCleanupSeconds());
        changes.add(
                streamMask == null
                        ? change
                        : change.withStreamEdits(
                                getStreams().prepareEdits(partition, streamMask, editor, mutation, mayChangeValues)));
    }

    private void recordExpiry(byte[] rowKey, long oldSeconds, long newSeconds) {
        if (oldSeconds == newSeconds) {
            return;
        }
        if (oldSeconds != 0) {
            recordInternal(
                    ExpiryIndex.encodeKey(state.getKeyspace(), oldSeconds, rowKey), ExpiryIndex.encodeRecord(), null);
        }
        if (newSeconds != 0) {
            recordInternal(
                    ExpiryIndex.encodeKey(state.getKeyspace(), newSeconds, rowKey), null, ExpiryIndex.encodeRecord());
        }
    }

    private static RowChange createRowChange(
            RowMutation mutation,
            byte @Nullable [] oldRecord,
            List<SegmentChange> segmentChanges,
            Map<Integer, byte[]> oldKeyValues) {

        byte[] key = mutation.key();
        long keyHash = Hashes.hashBytes(key);
        long rowHash = mutation.record() == null ? 0 : Hashes.hashRow(keyHash, Hashes.hashBytes(mutation.record()));
        long digestDelta = rowHash - (oldRecord == null ? 0 : Hashes.hashRow(keyHash, Hashes.hashBytes(oldRecord)));
        return new RowChange(
                key, digestDelta, rowHash, ColumnMask.fromMutation(mutation), segmentChanges, oldKeyValues);
    }

    private void recordMutation(RowMutation mutation, RowChange rowChange) {
        rowChanges.add(rowChange);
        buffer.addMutation(mutation);
        if (isArchived() && !InternalTables.isInternal(RowKeys.getTableId(mutation.key()))) {
            archiveChange(new ArchivedChange.RowVersion(rowChange.digestDelta(), mutation));
        }
        for (int valueIndex = 0; valueIndex < mutation.largeValues().size(); valueIndex++) {
            int columnId = mutation.largeValues().get(valueIndex).columnId();
            state.addLargeColumn(RowKeys.getTableId(mutation.key()), columnId);
        }
    }
}
