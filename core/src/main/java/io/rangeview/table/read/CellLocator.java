package io.rangeview.table.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.table.row.CellSection;

/** Finds the cells of one record after another by column id. Not thread-safe. */
final class CellLocator {
    static final int ABSENT = -1;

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
            // The position stays in a register while both varints are short.
            if (limit - position >= 2 && (record[position] | record[position + 1]) >= 0) {
                columnId = record[position];
                cellHeader = record[position + 1];
                position += 2;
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

    /** Returns the offset of the cell's payload in the record's array, or {@link #ABSENT}. */
    int getPayloadOffset(int columnId) {
        return table[FIELD_COUNT * columnId + RECORD_NUMBER] == recordNumber
                ? table[FIELD_COUNT * columnId + PAYLOAD_OFFSET]
                : ABSENT;
    }

    /** The result is undefined for an absent cell. */
    int getCellHeader(int columnId) {
        return table[FIELD_COUNT * columnId + CELL_HEADER];
    }
}
