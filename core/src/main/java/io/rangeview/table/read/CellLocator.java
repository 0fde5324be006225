package io.rangeview.table.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.CellSection;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds the cells of one record after another by column id, and copies their values into a result. Not thread-safe. */
final class CellLocator {
    private static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    /** Two words cost less than the call of a copy routine, and most values fit them. */
    private static final int SHORT_COPY_BYTES = 2 * Long.BYTES;

    /** By column id: the number of the last record that had the cell, the offset of its payload, and its header. */
    private static final int RECORD_NUMBER = 0;

    private static final int PAYLOAD_OFFSET = 1;
    private static final int CELL_HEADER = 2;
    private static final int FIELD_COUNT = 3;

    private final int columnIdLimit;
    private final int[] table;
    private int recordNumber;

    /** Creates a locator of the columns below {@code columnIdLimit}. */
    CellLocator(int columnIdLimit) {
        this.columnIdLimit = columnIdLimit;
        this.table = new int[FIELD_COUNT * columnIdLimit];
    }

    /** Takes the record whose first cell is at {@code reader}. That position is undefined afterwards. */
    void locateCells(ByteReader reader, int cellCount) {
        byte[] record = reader.getArray();
        int position = reader.getPosition();
        int limit = position + reader.getRemaining();
        int number = ++recordNumber;
        for (int index = 0; index < cellCount; index++) {
            int columnId;
            int cellHeader;
            // The position stays in a register unless a column id or a value is unusually large.
            if (limit - position >= 2 && (record[position] | record[position + 1]) >= 0) {
                columnId = record[position];
                cellHeader = record[position + 1];
                position += 2;
            } else if (limit - position >= 3 && (record[position] | record[position + 2]) >= 0) {
                columnId = record[position];
                cellHeader = (record[position + 1] & 0x7F) | record[position + 2] << 7;
                position += 3;
            } else {
                reader.skip(position - reader.getPosition());
                columnId = reader.readVarInt();
                cellHeader = reader.readVarInt();
                position = reader.getPosition();
            }
            if (columnId >= columnIdLimit) {
                break;
            }
            table[FIELD_COUNT * columnId + RECORD_NUMBER] = number;
            table[FIELD_COUNT * columnId + PAYLOAD_OFFSET] = position;
            table[FIELD_COUNT * columnId + CELL_HEADER] = cellHeader;
            position += CellSection.getPayloadLength(cellHeader);
        }
        // This refuses a payload that exceeds the record.
        reader.skip(position - reader.getPosition());
    }

    /** Appends the values of {@code columnIds} from {@code startIndex} on, and returns the index of the first that is a large cell, or the end. */
    int appendInlineValues(byte[] record, int[] columnIds, int startIndex, ByteWriter output) {
        byte[] target = output.getArray();
        int position = output.getLength();
        int index = startIndex;
        for (; index < columnIds.length; index++) {
            int row = FIELD_COUNT * columnIds[index];
            boolean isPresent = table[row + RECORD_NUMBER] == recordNumber;
            int cellHeader = isPresent ? table[row + CELL_HEADER] : 0;
            if (CellSection.getKind(cellHeader) != Cell.Kind.INLINE) {
                break;
            }
            int offset = table[row + PAYLOAD_OFFSET];
            int length = CellSection.getPayloadLength(cellHeader);
            if (target.length - position < Integer.BYTES + length) {
                output.truncate(position);
                output.ensureCapacity(Integer.BYTES + length);
                target = output.getArray();
            }
            INT_VIEW.set(target, position, isPresent ? length : RowProjector.NULL_LENGTH);
            position += Integer.BYTES;
            if (length <= SHORT_COPY_BYTES
                    && record.length - offset >= SHORT_COPY_BYTES
                    && target.length - position >= SHORT_COPY_BYTES) {
                LONG_VIEW.set(target, position, (long) LONG_VIEW.get(record, offset));
                LONG_VIEW.set(target, position + Long.BYTES, (long) LONG_VIEW.get(record, offset + Long.BYTES));
            } else if (isPresent) {
                System.arraycopy(record, offset, target, position, length);
            }
            position += length;
        }
        output.truncate(position);
        return index;
    }

    /** Returns the offset of the cell's payload in the record's array. The record must have that cell. */
    int getPayloadOffset(int columnId) {
        return table[FIELD_COUNT * columnId + PAYLOAD_OFFSET];
    }

    /** The record must have that cell. */
    int getCellHeader(int columnId) {
        return table[FIELD_COUNT * columnId + CELL_HEADER];
    }
}
