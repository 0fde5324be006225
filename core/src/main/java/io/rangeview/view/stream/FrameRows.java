package io.rangeview.view.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.table.apply.FeedRow;
import io.rangeview.table.apply.ViewDeltas;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one frame. While all are {@linkplain FeedRow plain}, they stay in their wire encoding, in an array that no other frame shares, so
 * that a queued frame holds only the memory that its credit counts. It must not change once its frame is sent.
 */
public final class FrameRows {
    private static final byte[] NO_BYTES = {};
    /** Larger frames hold objects, so that no array of megabytes is grown or copied. */
    private static final int MAX_ENCODED_BYTES = 256 << 10;

    private byte[] encoding = NO_BYTES;
    private int encodedLength;
    /** Replaces the encoding, unless it is null. */
    private @Nullable List<RowMutation> mutations;

    private int rowCount;
    private long rowBytes;

    /** Returns rows that refer to {@code mutations}, which must not change afterwards. */
    public static FrameRows wrapMutations(List<RowMutation> mutations) {
        FrameRows rows = new FrameRows();
        rows.mutations = mutations;
        rows.rowCount = mutations.size();
        for (RowMutation mutation : mutations) {
            rows.rowBytes += mutation.getByteCount();
        }
        return rows;
    }

    /** Appends the row of the delta at {@code cursor}. */
    public void addDelta(ViewDeltas.Cursor cursor) {
        int newLength = encodedLength + cursor.getPlainLength();
        if (mutations == null && (cursor.getPlainLength() == 0 || newLength > MAX_ENCODED_BYTES)) {
            mutations = toMutations();
            encoding = NO_BYTES;
        }
        if (mutations != null) {
            mutations.add(cursor.toMutation());
        } else {
            if (newLength > encoding.length) {
                encoding = Arrays.copyOf(encoding, Math.max(newLength, 2 * encodedLength));
            }
            cursor.copyPlainRow(encoding, encodedLength);
            encodedLength = newLength;
        }
        rowCount++;
        rowBytes += cursor.getRowBytes();
    }

    /** Frees the spare capacity, unless the overhead in the frame's credit covers it. */
    public void trimCapacity() {
        if (encoding.length - encodedLength > StreamEvent.OVERHEAD_BYTES * (rowCount + 1L)) {
            encoding = Arrays.copyOf(encoding, encodedLength);
        }
    }

    public int getRowCount() {
        return rowCount;
    }

    public boolean isEmpty() {
        return rowCount == 0;
    }

    /** Returns the sum of {@link RowMutation#getByteCount}. */
    public long getRowBytes() {
        return rowBytes;
    }

    /** Passes each row to {@code visitor}, which must not keep it. */
    public void visitRows(Consumer<FeedRow> visitor) {
        FeedRow row = new FeedRow();
        if (mutations != null) {
            mutations.forEach(mutation -> visitor.accept(row.setMutation(mutation)));
            return;
        }
        ByteReader reader = new ByteReader(encoding, 0, encodedLength);
        while (reader.hasRemaining()) {
            if (!row.tryReadPlainRow(reader)) {
                throw new IllegalStateException("the row before offset " + reader.getPosition() + " is not plain");
            }
            visitor.accept(row);
        }
    }

    /** Returns the rows as objects, which the caller must not change. */
    public List<RowMutation> toMutations() {
        if (mutations != null) {
            return mutations;
        }
        return readMutations(new ByteReader(encoding, 0, encodedLength), rowCount);
    }

    void writeRows(ByteWriter writer) {
        if (mutations == null) {
            writer.writeVarLong(rowCount).writeRaw(encoding, 0, encodedLength);
        } else {
            writer.writeList(mutations, RowMutation::writeToFeed);
        }
    }

    static FrameRows readRows(ByteReader reader) {
        FrameRows rows = new FrameRows();
        rows.rowCount = reader.readCount();
        ByteReader probe = new ByteReader(reader.getArray(), reader.getPosition(), reader.getRemaining());
        FeedRow row = new FeedRow();
        for (int index = 0; index < rows.rowCount; index++) {
            if (!row.tryReadPlainRow(probe)) {
                return wrapMutations(readMutations(reader, rows.rowCount));
            }
            rows.rowBytes += row.getByteCount();
        }
        rows.encodedLength = probe.getPosition() - reader.getPosition();
        rows.encoding = reader.readRaw(rows.encodedLength);
        return rows;
    }

    private static List<RowMutation> readMutations(ByteReader reader, int rowCount) {
        List<RowMutation> mutations = new ArrayList<>(rowCount);
        while (mutations.size() < rowCount) {
            mutations.add(RowMutation.readFromFeed(reader));
        }
        return mutations;
    }
}
