package io.rangeview.table.row;

import io.rangeview.codec.ScratchBuffer;
import java.util.Arrays;

/**
 * One thread's temporary arrays for decoding, editing and encoding rows. They stay in its processor's cache, and hold no references, so
 * storing into them costs the garbage collector nothing. Larger rows get arrays of their own. Not thread-safe.
 */
public final class RowScratch {
    /** With assertions, which tests and the simulation enable, a {@link RowImage} that outlives its table reads garbage. */
    private static final boolean OVERWRITES_RELEASED_TABLES = RowScratch.class.desiredAssertionStatus();

    private static final int REUSED_TABLE_COUNT = 4;
    private static final int MAX_REUSED_CELL_COUNT = 64;
    private static final int BUFFER_BYTES = 4096;

    private final int[][] tables;
    private final ScratchBuffer buffer;
    private final ScratchBuffer oldViewBuffer;
    private final ScratchBuffer newViewBuffer;
    private final StampWriter stampWriter = new StampWriter();
    private final StampTable stampTable = new StampTable();
    private int takenTableCount;

    private RowScratch(int tableCount, int bufferBytes) {
        tables = new int[tableCount][MAX_REUSED_CELL_COUNT * RowImage.FIELD_COUNT];
        buffer = new ScratchBuffer(bufferBytes);
        oldViewBuffer = new ScratchBuffer(bufferBytes);
        newViewBuffer = new ScratchBuffer(bufferBytes);
    }

    public static RowScratch createReusable() {
        return new RowScratch(REUSED_TABLE_COUNT, BUFFER_BYTES);
    }

    /** Returns a scratch that allocates each array on demand, for a caller that has few rows. */
    public static RowScratch createEmpty() {
        return new RowScratch(0, 0);
    }

    /** Invalidates the images that have taken a table. */
    public void releaseTables() {
        for (int index = 0; OVERWRITES_RELEASED_TABLES && index < takenTableCount; index++) {
            Arrays.fill(tables[index], Integer.MIN_VALUE);
        }
        takenTableCount = 0;
    }

    /** Returns space for an encoding that is copied before any other row is encoded, or a view key derived. */
    public ScratchBuffer getBuffer() {
        return buffer;
    }

    /** Returns space for the view records of the old or the new version of one row. */
    ScratchBuffer getViewBuffer(boolean isOldVersion) {
        return isOldVersion ? oldViewBuffer : newViewBuffer;
    }

    StampTable takeStampTable() {
        stampTable.clearStamps();
        return stampTable;
    }

    StampWriter takeStampWriter() {
        stampWriter.clearStamps();
        return stampWriter;
    }

    int[] takeTable(int cellCount) {
        return takenTableCount < tables.length && cellCount <= MAX_REUSED_CELL_COUNT
                ? tables[takenTableCount++]
                : new int[cellCount * RowImage.FIELD_COUNT];
    }
}
