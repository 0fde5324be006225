package io.rangeview.table.read;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ReadRequest;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.CellSection;
import io.rangeview.table.row.KeyVersions;
import io.rangeview.table.row.LargeCellKeys;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.OmittedRow;
import io.rangeview.table.row.Stamp;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.row.VisibleRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the selected values of stored records into native protocol rows. It decodes a whole row only for timestamps,
 * TTLs, static cells and live rows with expired values. It writes null for a base reference, and counts the referenced bytes.
 */
public final class RowProjector {
    static final int NULL_LENGTH = -1;

    private final StoreReader store;
    private final ReadRequest request;
    private final long placementSeconds;
    private final ReadMeter meter;
    private final int[] columnIds;
    private final CellLocator cells;
    private final boolean selectsOnlyOwnValues;
    private final boolean includesHiddenRows;
    private byte @Nullable [] staticRowKey;
    private @Nullable VisibleRow staticRow;
    private @Nullable LargeCellKeys lastCellKeys;
    private long referencedBytes;
    private boolean hasSkippedValue;

    RowProjector(StoreReader store, ReadRequest request, ReadMeter meter) {
        this.meter = meter;
        this.store = store;
        this.placementSeconds =
                request.placement() == null ? 0 : request.placement().seconds();
        // The coordinator of the first page may have had a later time.
        this.request = placementSeconds > request.nowSeconds() ? request.withNowSeconds(placementSeconds) : request;
        this.columnIds = new int[request.selectors().size()];
        int columnIdLimit = 0;
        boolean areOwnValues = true;
        for (int index = 0; index < columnIds.length; index++) {
            ReadRequest.Selector selector = request.selectors().get(index);
            columnIds[index] = selector.columnId();
            columnIdLimit = Math.max(columnIdLimit, selector.columnId() + 1);
            areOwnValues &= selector.kind() == ReadRequest.Selector.Kind.VALUE && !selector.isStatic();
        }
        this.cells = new CellLocator(columnIdLimit);
        this.selectsOnlyOwnValues = areOwnValues;
        this.includesHiddenRows =
                columnIds.length > 0 && request.selectors().getFirst().kind() == ReadRequest.Selector.Kind.STORED_KEY;
    }

    /** Appends the row at the iterator's position to {@code output}, and returns false if it is not a live row. */
    public boolean appendRow(StoreIterator iterator, ByteWriter output) {
        ByteReader reader = iterator.borrowValue();
        int header = reader.readVarInt();
        if (header == 0) {
            return false;
        }
        if (CellSection.isStatic(header)) {
            if (OmittedRow.isOmitted(header)) {
                checkExpiryIsProven(iterator.getValue());
                OmittedRow.refuseIfVisible(
                        iterator.getValue(), KeyVersions.computeReadSeconds(iterator.getValue(), request));
                return false;
            }
            return request.includesStaticOnlyRows()
                    && !hasLiveRow(iterator.getKey())
                    && appendDecodedRow(iterator.getKey(), iterator.getValue(), output);
        }
        int expiryOffset = reader.getPosition();
        long firstHiddenSeconds = CellSection.skipExpiry(header, reader);
        if (!includesHiddenRows
                && (!selectsOnlyOwnValues
                        || firstHiddenSeconds <= request.nowSeconds() + request.uncertaintySeconds())) {
            return !isProvenExpired(
                            header,
                            new ByteReader(reader.getArray(), expiryOffset, reader.getPosition() - expiryOffset))
                    && appendDecodedRow(iterator.getKey(), iterator.getValue(), output);
        }
        if (placementSeconds != 0
                && firstHiddenSeconds <= placementSeconds
                && !KeyVersions.hasKeyAt(iterator.getValue(), placementSeconds)) {
            return false;
        }
        if (columnIds.length > 0) {
            cells.locateCells(reader, CellSection.getCellCount(header));
        }
        byte[] record = reader.getArray();
        int index = cells.appendInlineValues(record, columnIds, 0, output);
        while (index < columnIds.length) {
            appendLargeValue(iterator, record, columnIds[index], output);
            index = cells.appendInlineValues(record, columnIds, index + 1, output);
        }
        return true;
    }

    /** Returns the total length of the selected values that the appended rows hold only base references to. */
    long getReferencedBytes() {
        return referencedBytes;
    }

    /** Returns whether the last row must be removed from {@code output}. It may lack large values. */
    boolean exceedsMaxResultBytes(ByteWriter output) {
        return hasSkippedValue || output.getLength() + referencedBytes > request.maxResultBytes();
    }

    /** Appends a native protocol {@code [bytes]}. */
    public static void appendValue(byte @Nullable [] value, ByteWriter output) {
        if (value == null) {
            output.writeInt(NULL_LENGTH);
        } else {
            output.writeInt(value.length).writeRaw(value);
        }
    }

    /** Returns whether the whole row has expired, and no renewal can be missing. {@code reader} follows the record's {@code header}. */
    private boolean isProvenExpired(int header, ByteReader reader) {
        return CellSection.isRowExpired(header, reader, Math.min(request.nowSeconds(), request.provenSeconds()));
    }

    private void appendLargeValue(StoreIterator iterator, byte[] record, int columnId, ByteWriter output) {
        int offset = cells.getPayloadOffset(columnId);
        int length = CellSection.getPayloadLength(cells.getCellHeader(columnId));
        Cell.Kind kind = CellSection.getKind(cells.getCellHeader(columnId));
        Cell cell = new Cell(columnId, kind, Arrays.copyOfRange(record, offset, offset + length), Stamp.NONE);
        if (cell.isBaseReference()) {
            referencedBytes += cell.getValueLength();
            output.writeInt(NULL_LENGTH);
        } else if (!skipOversizedValue(cell, output.getLength())) {
            meter.reserveResultBytes((long) output.getLength() + cell.getValueLength());
            meter.countLoad();
            lastCellKeys = LargeCellKeys.reuseOrCreate(lastCellKeys, iterator.getKey());
            appendValue(LargeCells.loadValue(store, lastCellKeys, cell), output);
        }
    }

    /** Returns whether the value of {@code cell} need not be loaded, because its row does not fit the result. */
    private boolean skipOversizedValue(Cell cell, int resultBytes) {
        hasSkippedValue |= cell.getValueLength() > request.maxResultBytes() - resultBytes;
        return hasSkippedValue;
    }

    private boolean appendDecodedRow(byte[] key, byte[] record, ByteWriter output) {
        checkExpiryIsProven(record);
        VisibleRow row = decodeRow(key, record);
        if (!row.isLive()) {
            return false;
        }
        // The output grows once, because doubling it after each large value would take several times the row's size.
        List<byte @Nullable []> values = new ArrayList<>(columnIds.length);
        int byteCount = 0;
        for (ReadRequest.Selector selector : request.selectors()) {
            VisibleRow selectedRow = selector.isStatic() ? getStaticRow(key) : row;
            Cell cell = findSelectedCell(selector, selectedRow);
            byte[] value = null;
            if (cell != null && cell.isBaseReference()) {
                referencedBytes += cell.getValueLength();
            } else if (cell == null || !skipOversizedValue(cell, output.getLength() + byteCount)) {
                meter.reserveResultBytes(
                        output.getLength() + byteCount + estimateValueBytes(selector, selectedRow, cell));
                if (cell != null && cell.isLarge()) {
                    meter.countLoad();
                }
                value = evaluateSelector(selector, selectedRow);
            }
            values.add(value);
            byteCount += Integer.BYTES + (value == null ? 0 : value.length);
        }
        output.ensureCapacity(byteCount);
        values.forEach(value -> appendValue(value, output));
        return true;
    }

    private void checkExpiryIsProven(byte[] record) {
        if (request.provenSeconds() >= request.nowSeconds()) {
            return;
        }
        ByteReader reader = new ByteReader(record);
        if (CellSection.skipExpiry(reader.readVarInt(), reader) <= request.nowSeconds()) {
            requireNonNull(CellSection.readFrom(new ByteReader(record)).expiry())
                    .checkIsProven(
                            request.provenSeconds(),
                            request.nowSeconds(),
                            columnId -> Arrays.stream(columnIds).anyMatch(selectedId -> selectedId == columnId));
        }
    }

    /** Returns the cell whose value {@code selector} needs, or null. */
    static @Nullable Cell findSelectedCell(ReadRequest.Selector selector, VisibleRow row) {
        return selector.kind() == ReadRequest.Selector.Kind.VALUE ? row.findLiveCell(selector.columnId()) : null;
    }

    /** {@code selectedCell} is the result of {@link #findSelectedCell}. */
    private static long estimateValueBytes(ReadRequest.Selector selector, VisibleRow row, @Nullable Cell selectedCell) {
        if (selector.kind() == ReadRequest.Selector.Kind.WRITE_TIME) {
            return (long) (Integer.BYTES + Long.BYTES) * row.countElements(selector.columnId());
        }
        return selectedCell == null ? 0 : selectedCell.getValueLength();
    }

    static byte @Nullable [] evaluateSelector(ReadRequest.Selector selector, VisibleRow row) {
        return switch (selector.kind()) {
            case VALUE, STORED_KEY -> row.getValue(selector.columnId());
            case TTL -> row.getTtl(selector.columnId());
            case WRITE_TIME -> row.getWriteTime(selector.columnId(), false);
            case MAX_WRITE_TIME -> row.getWriteTime(selector.columnId(), true);
            case ROW_TTL -> row.getRowTtl();
            case MARKER_WRITE_TIME -> row.getMarkerWriteTime();
            case MARKER_TTL -> row.getMarkerTtl();
        };
    }

    private VisibleRow getStaticRow(byte[] rowKey) {
        byte[] key = RowKeys.getStaticRowKey(rowKey);
        if (staticRow == null || !Arrays.equals(key, staticRowKey)) {
            staticRowKey = key;
            meter.countLoad();
            byte[] record = store.get(Family.ROWS, key);
            if (record != null) {
                checkExpiryIsProven(record);
            }
            staticRow = decodeRow(key, record);
        }
        return staticRow;
    }

    /** Looks at the whole partition, so that the result does not depend on where a page starts. */
    private boolean hasLiveRow(byte[] staticKey) {
        KeyRange keys = RowKeys.getClusteredRowKeys(staticKey);
        try (StoreIterator rows = store.openIterator(Family.ROWS, keys.start(), keys.end(), false, false)) {
            while (rows.next()) {
                meter.countRecord();
                ByteReader reader = rows.borrowValue();
                int header = reader.readVarInt();
                if (header == 0 || isProvenExpired(header, reader)) {
                    continue;
                }
                checkExpiryIsProven(rows.getValue());
                if (decodeRow(rows.getKey(), rows.getValue()).isLive()) {
                    return true;
                }
            }
        }
        return false;
    }

    private VisibleRow decodeRow(byte[] key, byte @Nullable [] record) {
        return new VisibleRow(
                record,
                ValueLoader.forStoredRow(store, key),
                KeyVersions.computeReadSeconds(record, request),
                request.uncertaintySeconds());
    }
}
