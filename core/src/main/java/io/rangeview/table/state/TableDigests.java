package io.rangeview.table.state;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.Schema;
import io.rangeview.table.internal.InternalTables;
import java.util.Arrays;

/** The digest of each table of one range, in one array, because every write changes one. */
final class TableDigests implements Encodable {
    /** Pairs of a table id and its digest, by ascending id. */
    private long[] entries = new long[0];

    long getDigest(int tableId) {
        int offset = findOffset(tableId);
        return offset < entries.length && entries[offset] == tableId ? entries[offset + 1] : 0;
    }

    /** Returns a meaningless value. */
    long prefetchDigests() {
        return entries.length;
    }

    void addDelta(int tableId, long digestDelta) {
        int offset = findOffset(tableId);
        if (offset == entries.length || entries[offset] != tableId) {
            entries = Arrays.copyOf(entries, entries.length + 2);
            System.arraycopy(entries, offset, entries, offset + 2, entries.length - offset - 2);
            entries[offset] = tableId;
            entries[offset + 1] = 0;
        }
        entries[offset + 1] += digestDelta;
    }

    void removeDroppedTables(Schema schema) {
        long[] oldEntries = entries;
        entries = new long[0];
        for (int offset = 0; offset < oldEntries.length; offset += 2) {
            if (InternalTables.isStored((int) oldEntries[offset], schema)) {
                addDelta((int) oldEntries[offset], oldEntries[offset + 1]);
            }
        }
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(entries.length / 2);
        for (int offset = 0; offset < entries.length; offset += 2) {
            writer.writeVarLong(entries[offset]).writeLong(entries[offset + 1]);
        }
    }

    void readDigests(ByteReader reader) {
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            addDelta(reader.readVarInt(), reader.readLong());
        }
    }

    /** Returns the offset of the first entry whose id is at least {@code tableId}. */
    private int findOffset(int tableId) {
        int lowIndex = 0;
        int highIndex = entries.length / 2;
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (entries[2 * middleIndex] < tableId) {
                lowIndex = middleIndex + 1;
            } else {
                highIndex = middleIndex;
            }
        }
        return 2 * lowIndex;
    }
}
