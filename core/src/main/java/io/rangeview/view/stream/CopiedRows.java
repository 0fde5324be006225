package io.rangeview.view.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.table.apply.FeedRow;
import io.rangeview.table.row.RowMutation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the rows of one copy frame, in their wire encoding while all are {@linkplain FeedRow plain}. Not thread-safe. */
public final class CopiedRows {
    private final int expectedBytes;
    private final ByteWriter encoding = new ByteWriter(0);

    /** Replaces the encoding, unless it is null. */
    private @Nullable List<RowMutation> mutations;

    private int rowCount;
    private long rowBytes;

    /** {@code expectedBytes} are allocated with the first row. */
    public CopiedRows(int expectedBytes) {
        this.expectedBytes = expectedBytes;
    }

    /** Copies a row without large cells. */
    public void addRow(ByteSlice key, ByteSlice record) {
        int byteCount = key.getLength() + record.getLength();
        if (mutations != null || byteCount > FeedRow.MAX_PLAIN_BYTES) {
            addMutation(new RowMutation(key.toByteArray(), record.toByteArray(), List.of(), List.of()));
            return;
        }
        if (rowCount == 0) {
            encoding.ensureCapacity(expectedBytes + expectedBytes / 8);
        }
        FeedRow.writePlainRow(key, record, RowMutation.NO_HASH, encoding);
        rowCount++;
        rowBytes += byteCount;
    }

    public void addMutation(RowMutation mutation) {
        if (mutations == null) {
            mutations = FrameRows.readMutations(new ByteReader(encoding.getArray(), 0, encoding.getLength()), rowCount);
        }
        mutations.add(mutation);
        rowBytes += mutation.getByteCount();
    }

    /** See {@link FrameRows#getRowBytes}. */
    public long getRowBytes() {
        return rowBytes;
    }

    /** No row may be added afterwards. */
    public FrameRows buildRows() {
        return mutations == null
                ? FrameRows.wrapEncoding(encoding.toByteArray(), rowCount, rowBytes)
                : FrameRows.wrapMutations(mutations);
    }
}
