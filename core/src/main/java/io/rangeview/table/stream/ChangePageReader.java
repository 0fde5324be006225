package io.rangeview.table.stream;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ReadResult;
import io.rangeview.request.stream.ChangeCursor;
import io.rangeview.request.stream.ChangeHeader;
import io.rangeview.request.stream.ChangeOperation;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.Column;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.image.Image;
import io.rangeview.table.image.ImageLog;
import io.rangeview.table.image.ImagePosition;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.row.VisibleRow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Builds the result of one {@link ChangeRequest} from a store snapshot. It blocks on the disk. */
public final class ChangePageReader {
    private static final int MAX_PAGE_BYTES = 1 << 20;
    private static final int ESTIMATED_HEADER_BYTES = 128;

    private final ChangeRequest request;
    private final Table table;
    private final List<Column> keyColumns;
    private final int epoch;
    private final ImageLog log;
    private final LargeValueResolver largeValues;
    private final ValueLoader loader;
    private final BitSet selectedColumnIds = new BitSet();
    private final List<Change> changes = new ArrayList<>();
    private boolean namesLastChange = true;
    private final List<DeferredValue> deferredValues = new ArrayList<>(0);
    private long imageBytes;
    private long resultBytes;
    private int maxRecordBytes;

    /** A large value that belongs at {@code offset} of the other bytes of the result, and is copied only into the final array. */
    private record DeferredValue(int offset, ByteBuffer bytes) {}

    private record Change(Image source, ChangeImage image, VisibleRow oldRow, VisibleRow newRow) {}

    /** @param epoch the range's */
    public ChangePageReader(
            StoreReader snapshot, RangeKeyspace keyspace, int epoch, Table table, ChangeRequest request) {
        this.request = request;
        this.table = table;
        this.keyColumns = table.getPrimaryKey();
        this.epoch = epoch;
        int streamId = request.cursor().streamId();
        this.log = new ImageLog(snapshot, keyspace, ChangeStreams.getChangeLogId(streamId));
        this.largeValues =
                new LargeValueResolver(log, new ImageLog(snapshot, keyspace, ChangeStreams.getRemovalLogId(streamId)));
        this.loader = cell -> requireNonNull(largeValues.findValue(cell));
        request.valueColumnIds().forEach(selectedColumnIds::set);
        keyColumns.forEach(column -> selectedColumnIds.set(column.id()));
    }

    /** Sets whether a cursor has the position and the time of the last change before it, which needs feature version 7. Returns this reader. */
    public ChangePageReader setNamesLastChange(boolean isNamed) {
        namesLastChange = isNamed;
        return this;
    }

    /**
     * Returns the changes up to the entry at {@code lastIndex}, or none if this replica no longer has the first of them, or the cursor is of another history. Call it once.
     *
     * @param memoryReserver gets the size of the result and of the largest record, before a record or a large value is loaded
     */
    public Optional<ReadResult> readPage(long lastIndex, LongConsumer memoryReserver) {
        IntPredicate recordFilter = recordBytes -> {
            maxRecordBytes = Math.max(maxRecordBytes, recordBytes);
            memoryReserver.accept(resultBytes + maxRecordBytes);
            return true;
        };
        ImagePosition endPosition = ImagePosition.afterEntry(lastIndex);
        ImagePosition startPosition = findStartPosition(endPosition);
        if (startPosition == null
                || isOfOtherHistory(startPosition)
                || (endPosition.isAfter(startPosition)
                        && !log.visitImages(startPosition, lastIndex, recordFilter, this::addChange))) {
            return Optional.empty();
        }
        if (request.rowLimit() == 0) {
            return Optional.of(createStartResult(lastIndex));
        }
        memoryReserver.accept(resultBytes + maxRecordBytes);
        if (!loadLargeValues(recordFilter)) {
            return Optional.empty();
        }
        ByteWriter rows = new ByteWriter((int) Math.min(resultBytes + estimateOverheadBytes(), MAX_PAGE_BYTES));
        for (Change change : changes) {
            // Only a truncation removes values without an image.
            if (!writeChange(change, rows) && change.image().tableId() == table.id()) {
                return Optional.empty();
            }
        }
        if (isFull()) {
            return Optional.of(new ReadResult(changes.size(), finishRows(rows), null, List.of()));
        }
        return Optional.of(finishResult(
                new ChangeHeader(ChangeOperation.END, createEndCursor(lastIndex), 0, 0, table.id()),
                changes.size(),
                rows));
    }

    /** The earliest cursor does not name the oldest change, which may be trimmed before a consumer of many ranges reads it. */
    private ReadResult createStartResult(long lastIndex) {
        ChangeCursor cursor = request.cursor().index() == ChangeCursor.EARLIEST_INDEX
                ? createCursor(new ImagePosition(lastIndex, ChangeCursor.EARLIEST_ORDINAL), 0)
                : findCursorAfterEntry(lastIndex);
        ChangeImage firstImage = changes.isEmpty() ? null : changes.getFirst().image();
        int generation = firstImage == null
                ? table.id()
                : firstImage.tableId() - (firstImage.kind() == ChangeImage.Kind.TRUNCATE ? 1 : 0);
        return finishResult(new ChangeHeader(ChangeOperation.START, cursor, 0, 0, generation), 0, new ByteWriter());
    }

    private ReadResult finishResult(ChangeHeader lastHeader, int earlierRowCount, ByteWriter rows) {
        lastHeader.writeValues(rows);
        for (int index = 0; index < countValuesAfterHeader(); index++) {
            ChangeHeader.writeValue(null, rows);
        }
        return new ReadResult(earlierRowCount + 1, finishRows(rows), null, List.of());
    }

    private byte[] finishRows(ByteWriter rows) {
        if (deferredValues.isEmpty()) {
            return rows.finishArray();
        }
        ByteWriter result = new ByteWriter(rows.getLength()
                + deferredValues.stream()
                        .mapToInt(value -> value.bytes().remaining())
                        .sum());
        int offset = 0;
        for (DeferredValue value : deferredValues) {
            result.writeRaw(rows.getArray(), offset, value.offset() - offset).writeRaw(value.bytes());
            offset = value.offset();
        }
        return result.writeRaw(rows.getArray(), offset, rows.getLength() - offset)
                .finishArray();
    }

    /** Returns the number of changes in the result of {@link #readPage}. */
    public int getChangeCount() {
        return Math.min(changes.size(), request.rowLimit());
    }

    private @Nullable ImagePosition findStartPosition(ImagePosition endPosition) {
        ChangeCursor cursor = request.cursor();
        if (cursor.index() == ChangeCursor.EARLIEST_INDEX || cursor.ordinal() == ChangeCursor.EARLIEST_ORDINAL) {
            ImageLog.Boundary start = log.findStart();
            ImagePosition requiredPosition =
                    cursor.hasPosition() ? ImagePosition.afterEntry(cursor.index()) : ImagePosition.MAX;
            return start == null || start.position().isAfter(requiredPosition) ? null : start.position();
        }
        return cursor.hasPosition() ? new ImagePosition(cursor.index(), cursor.ordinal()) : endPosition;
    }

    /** Returns whether the page has room for another change. */
    private boolean addChange(Image source) {
        imageBytes += source.payload().getRemaining();
        ChangeImage image = ChangeImage.readFrom(source.payload());
        boolean isExpiry = image.kind() == ChangeImage.Kind.EXPIRE;
        Change change = new Change(
                source,
                image,
                new VisibleRow(image.oldRow(), loader, isExpiry ? 0 : image.expirySeconds()),
                new VisibleRow(image.newRow(), loader, isExpiry ? image.expirySeconds() : 0));
        changes.add(change);
        largeValues.addValuesOf(image);
        resultBytes +=
                estimateOverheadBytes() + countSelectedBytes(change.oldRow()) + countSelectedBytes(change.newRow());
        return !isFull();
    }

    private boolean isFull() {
        return changes.size() >= request.rowLimit() || Math.max(imageBytes, resultBytes) >= MAX_PAGE_BYTES;
    }

    private long countSelectedBytes(VisibleRow row) {
        long byteCount = 0;
        for (Cell cell : row.getStoredCells()) {
            byteCount += selectedColumnIds.get(cell.columnId()) ? cell.getValueLength() : 0;
        }
        return byteCount;
    }

    private boolean loadLargeValues(IntPredicate recordFilter) {
        for (Change change : changes) {
            for (Cell cell : change.oldRow().getStoredCells()) {
                requestIfLarge(change, cell);
            }
            for (Cell cell : change.newRow().getStoredCells()) {
                requestIfLarge(change, cell);
            }
        }
        return changes.isEmpty()
                || largeValues.loadRemovedValues(
                        changes.getFirst().source().position().index(), recordFilter);
    }

    private void requestIfLarge(Change change, Cell cell) {
        if (cell.isLarge() && selectedColumnIds.get(cell.columnId())) {
            largeValues.requestValue(change.image().rowKey(), cell);
        }
    }

    /** Returns false if it has omitted a value. */
    private boolean writeChange(Change change, ByteWriter rows) {
        ChangeImage image = change.image();
        new ChangeHeader(
                        getOperation(change),
                        createCursor(change.source().position(), change.source().timeMicros()),
                        change.source().timeMicros(),
                        image.batchId(),
                        image.tableId())
                .writeValues(rows);
        VisibleRow keyRow = change.oldRow().isLive() ? change.oldRow() : change.newRow();
        for (Column column : keyColumns) {
            ChangeHeader.writeValue(keyRow.getValue(column.id()), rows);
        }
        List<byte[]> omittedNames = new ArrayList<>(0);
        for (int columnId : request.valueColumnIds()) {
            boolean hasOldValue = writeValue(change.oldRow(), columnId, rows);
            if (!writeValue(change.newRow(), columnId, rows) || !hasOldValue) {
                omittedNames.add(Values.encodeText(
                        requireNonNull(table.findColumn(columnId)).name()));
            }
        }
        omittedNames.sort(Arrays::compareUnsigned);
        ChangeHeader.writeValue(omittedNames.isEmpty() ? null : Values.encodeElements(omittedNames), rows);
        return omittedNames.isEmpty();
    }

    /** Returns false if the value is unknown, and then writes null. */
    private boolean writeValue(VisibleRow row, int columnId, ByteWriter rows) {
        Cell cell = row.findLiveCell(columnId);
        if (cell != null && !cell.isLarge() && !row.hasExpiry()) {
            rows.writeInt(cell.payloadLength()).writeRaw(cell.array(), cell.payloadOffset(), cell.payloadLength());
            return true;
        }
        ByteBuffer value = cell == null ? null : largeValues.borrowValue(cell);
        boolean isOmitted = cell != null && value == null;
        if (value != null && row.hasExpiry()) {
            byte[] unexpiredValue = row.getValue(columnId);
            value = unexpiredValue == null ? null : ByteBuffer.wrap(unexpiredValue);
        }
        if (value == null) {
            ChangeHeader.writeValue(null, rows);
        } else {
            deferredValues.add(
                    new DeferredValue(rows.writeInt(value.remaining()).getLength(), value));
        }
        return !isOmitted;
    }

    private static ChangeOperation getOperation(Change change) {
        if (change.newRow().isLive()) {
            return change.oldRow().isLive() ? ChangeOperation.UPDATE : ChangeOperation.INSERT;
        }
        return switch (change.image().kind()) {
            case WRITE -> ChangeOperation.DELETE;
            case EXPIRE -> ChangeOperation.EXPIRE;
            case TRUNCATE -> ChangeOperation.TRUNCATE;
        };
    }

    private boolean isOfOtherHistory(ImagePosition cursorPosition) {
        long expectedMicros = request.cursor().changeMicros();
        return expectedMicros != 0 && log.findImageMicros(cursorPosition).orElse(expectedMicros) != expectedMicros;
    }

    private ChangeCursor createEndCursor(long lastIndex) {
        if (changes.isEmpty() && request.cursor().changeMicros() != 0) {
            return request.cursor();
        }
        Image lastImage = changes.isEmpty() ? null : changes.getLast().source();
        return lastImage != null && namesLastChange
                ? createCursor(lastImage.position(), lastImage.timeMicros())
                : findCursorAfterEntry(lastIndex);
    }

    /** In another history, a cursor with the entry's own index would skip the changes up to that index. */
    private ChangeCursor findCursorAfterEntry(long lastIndex) {
        ImagePosition position = namesLastChange ? log.findLastPosition(lastIndex) : null;
        return position == null
                ? createCursor(ImagePosition.afterEntry(lastIndex), 0)
                : createCursor(position, log.findImageMicros(position).orElse(0));
    }

    private ChangeCursor createCursor(ImagePosition position, long changeMicros) {
        return request.cursor()
                .withPosition(epoch, position.index(), position.ordinal(), namesLastChange ? changeMicros : 0);
    }

    private int countValuesAfterHeader() {
        return keyColumns.size() + 2 * request.valueColumnIds().size() + 1;
    }

    private int estimateOverheadBytes() {
        return ESTIMATED_HEADER_BYTES + Integer.BYTES * countValuesAfterHeader();
    }
}
