package io.rangeview.view.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.table.apply.FeedRow;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one frame. While all are {@linkplain FeedRow plain}, they stay in their wire encoding, in an array that no other frame shares, so
 * that a queued frame holds only the memory that its credit counts. Immutable.
 */
public final class FrameRows {
    private static final byte[] NO_BYTES = {};

    private final byte[] encoding;

    /** Replaces the encoding, unless it is null. */
    private final @Nullable List<RowMutation> mutations;

    private final int rowCount;
    private final long rowBytes;

    private FrameRows(byte[] encoding, @Nullable List<RowMutation> mutations, int rowCount, long rowBytes) {
        this.encoding = encoding;
        this.mutations = mutations;
        this.rowCount = rowCount;
        this.rowBytes = rowBytes;
    }

    /** Returns rows that refer to {@code mutations}, which must not change afterwards. */
    public static FrameRows wrapMutations(List<RowMutation> mutations) {
        long rowBytes = 0;
        for (RowMutation mutation : mutations) {
            rowBytes += mutation.getByteCount();
        }
        return new FrameRows(NO_BYTES, mutations, mutations.size(), rowBytes);
    }

    /** Returns {@code rowCount} plain rows, and adopts their {@code encoding}. */
    static FrameRows wrapEncoding(byte[] encoding, int rowCount, long rowBytes) {
        return new FrameRows(encoding, null, rowCount, rowBytes);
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
        ByteReader reader = new ByteReader(encoding);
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
        return readMutations(new ByteReader(encoding), rowCount);
    }

    void writeRows(ByteWriter writer) {
        if (mutations == null) {
            writer.writeVarLong(rowCount).writeRaw(encoding);
        } else {
            writer.writeList(mutations, RowMutation::writeToFeed);
        }
    }

    static FrameRows readRows(ByteReader reader) {
        int rowCount = reader.readCount();
        ByteReader probe = new ByteReader(reader.getArray(), reader.getPosition(), reader.getRemaining());
        FeedRow row = new FeedRow();
        long rowBytes = 0;
        for (int index = 0; index < rowCount; index++) {
            if (!row.tryReadPlainRow(probe)) {
                return wrapMutations(readMutations(reader, rowCount));
            }
            rowBytes += row.getByteCount();
        }
        return wrapEncoding(reader.readRaw(probe.getPosition() - reader.getPosition()), rowCount, rowBytes);
    }

    static List<RowMutation> readMutations(ByteReader reader, int rowCount) {
        List<RowMutation> mutations = new ArrayList<>(rowCount);
        while (mutations.size() < rowCount) {
            mutations.add(RowMutation.readFromFeed(reader));
        }
        return mutations;
    }
}
