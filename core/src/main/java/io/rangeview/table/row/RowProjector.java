package io.rangeview.table.row;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.ReadRequest;
import java.util.Arrays;

/** Copies the selected values of stored records into native protocol rows, without decoding other cells. */
public final class RowProjector {
    private static final int NULL_LENGTH = -1;
    private static final int ABSENT = -1;

    private final StoreReader store;
    private final int[] columnIds;
    private final boolean[] isWriteTime;
    private final int[] payloadOffsets;
    private final int[] cellHeaders;

    public RowProjector(StoreReader store, ReadRequest request) {
        this.store = store;
        this.columnIds = new int[request.selectors().size()];
        this.isWriteTime = new boolean[columnIds.length];
        for (int index = 0; index < columnIds.length; index++) {
            columnIds[index] = request.selectors().get(index).columnId();
            isWriteTime[index] = request.selectors().get(index).kind() != ReadRequest.Selector.Kind.VALUE;
        }
        int columnIdLimit = Arrays.stream(columnIds).max().orElse(-1) + 1;
        this.payloadOffsets = new int[columnIdLimit];
        this.cellHeaders = new int[columnIdLimit];
    }

    /** Appends the row at the iterator's position to {@code output}, and returns false if it is not a live row. */
    public boolean appendRow(StoreIterator iterator, ByteWriter output) {
        byte[] record = iterator.getValue();
        ByteReader reader = new ByteReader(record);
        int cellCount = reader.readVarInt();
        if (cellCount == 0) {
            return false;
        }
        if (columnIds.length > 0) {
            locateCells(reader, cellCount);
        }
        for (int index = 0; index < columnIds.length; index++) {
            int columnId = columnIds[index];
            if (payloadOffsets[columnId] == ABSENT) {
                output.writeInt(NULL_LENGTH);
            } else if (isWriteTime[index]) {
                Cell cell = requireNonNull(Cell.find(BaseRow.decode(record).cells(), columnId));
                output.writeInt(Long.BYTES).writeLong(cell.stamp().micros());
            } else {
                appendValue(iterator, record, columnId, output);
            }
        }
        return true;
    }

    private void locateCells(ByteReader reader, int cellCount) {
        Arrays.fill(payloadOffsets, ABSENT);
        for (int index = 0; index < cellCount; index++) {
            int columnId = reader.readVarInt();
            if (columnId >= payloadOffsets.length) {
                return;
            }
            cellHeaders[columnId] = reader.readVarInt();
            payloadOffsets[columnId] = reader.skip(CellSection.getPayloadLength(cellHeaders[columnId]));
        }
    }

    private void appendValue(StoreIterator iterator, byte[] record, int columnId, ByteWriter output) {
        int offset = payloadOffsets[columnId];
        int length = CellSection.getPayloadLength(cellHeaders[columnId]);
        if (CellSection.getKind(cellHeaders[columnId]) == Cell.Kind.INLINE) {
            output.writeInt(length).writeRaw(record, offset, length);
            return;
        }
        Cell cell =
                new Cell(columnId, Cell.Kind.LARGE, Arrays.copyOfRange(record, offset, offset + length), Stamp.NONE);
        byte[] value = LargeCells.loadValue(store, iterator.getKey(), cell);
        output.writeInt(value.length).writeRaw(value);
    }
}
