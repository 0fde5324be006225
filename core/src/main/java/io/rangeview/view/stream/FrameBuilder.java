package io.rangeview.view.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.table.apply.ViewDeltas;
import io.rangeview.table.row.RowMutation;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Collects the deltas of one live frame after another in reused buffers, so that a frame allocates only arrays of its exact size. Not thread-safe. */
public final class FrameBuilder {
    /** Larger frames hold objects, so that no array of megabytes is grown or copied. */
    private static final int MAX_ENCODED_BYTES = 256 << 10;

    private static final int INITIAL_BYTES = 2 << 10;
    private static final int INITIAL_ROW_COUNT = 16;

    private byte[] encoding = new byte[INITIAL_BYTES];
    private int encodedLength;
    private long[] logIndexes = new long[INITIAL_ROW_COUNT];

    /** Replaces the encoding, unless it is null. */
    private @Nullable List<RowMutation> mutations;

    private int rowCount;
    private long rowBytes;

    /** Appends the row of the delta at {@code cursor}. */
    public void addDelta(ViewDeltas.Cursor cursor) {
        int newLength = encodedLength + cursor.getPlainLength();
        if (mutations == null && (cursor.getPlainLength() == 0 || newLength > MAX_ENCODED_BYTES)) {
            mutations = FrameRows.readMutations(new ByteReader(encoding, 0, encodedLength), rowCount);
        }
        if (mutations != null) {
            mutations.add(cursor.toMutation());
        } else {
            if (newLength > encoding.length) {
                encoding = Arrays.copyOf(encoding, Math.clamp(2L * encoding.length, newLength, MAX_ENCODED_BYTES));
            }
            cursor.copyPlainRow(encoding, encodedLength);
            encodedLength = newLength;
        }
        if (rowCount == logIndexes.length) {
            logIndexes = Arrays.copyOf(logIndexes, 2 * rowCount);
        }
        logIndexes[rowCount++] = cursor.getIndex();
        rowBytes += cursor.getRowBytes();
    }

    /** Returns rows that later calls do not change. */
    public FrameRows buildRows() {
        return mutations != null
                ? FrameRows.wrapMutations(List.copyOf(mutations))
                : FrameRows.wrapEncoding(Arrays.copyOf(encoding, encodedLength), rowCount, rowBytes);
    }

    /** Returns the log index of each row, in a list that later calls do not change. */
    public List<Long> buildLogIndexes() {
        return new LongArrayList(Arrays.copyOf(logIndexes, rowCount), rowCount, LongArrayList.DEFAULT_NULL_VALUE);
    }

    /** Returns the size of the buffers. */
    public long getCapacityBytes() {
        return encoding.length + (long) Long.BYTES * logIndexes.length;
    }

    public void clearRows() {
        mutations = null;
        encodedLength = 0;
        rowCount = 0;
        rowBytes = 0;
    }
}
