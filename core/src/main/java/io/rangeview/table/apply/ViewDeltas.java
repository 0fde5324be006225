package io.rangeview.table.apply;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayList;
import java.util.List;

/**
 * The view deltas of one batch of entries, in index order, in one array. It is never stored or sent. Immutable.
 *
 * <pre>
 * delta   log index (8 bytes), view id (4), view range (4), {@link RowMutation#getByteCount} (4), length of the row (4), row
 * row     the encoding of a plain {@link FeedRow}; of length 0 for the next of the other rows, which are objects
 * </pre>
 */
public final class ViewDeltas implements Encodable {
    public static final ViewDeltas EMPTY = new ViewDeltas(new byte[0], 0, List.of());

    private static final int VIEW_ID_OFFSET = 8;
    private static final int VIEW_RANGE_OFFSET = 12;
    private static final int ROW_BYTES_OFFSET = 16;
    private static final int ROW_LENGTH_OFFSET = 20;
    private static final int HEADER_BYTES = 24;

    private final byte[] encoding;
    private final int deltaCount;
    private final List<RowMutation> largeRows;

    /** Visits the deltas without decoding their rows. It starts before the first. */
    public final class Cursor {

        private long index;
        private int viewId;
        private int viewRange;
        private int rowBytes;
        private int rowOffset;
        private int rowLength;
        private int largeRowIndex = -1;

        private Cursor() {}

        /** Moves to the next delta, and returns whether there is one. */
        public boolean advanceDelta() {
            if (rowOffset + rowLength == encoding.length) {
                return false;
            }
            int offset = rowOffset + rowLength;
            index = ByteReader.getLong(encoding, offset);
            viewId = ByteReader.getInt(encoding, offset + VIEW_ID_OFFSET);
            viewRange = ByteReader.getInt(encoding, offset + VIEW_RANGE_OFFSET);
            rowBytes = ByteReader.getInt(encoding, offset + ROW_BYTES_OFFSET);
            rowLength = ByteReader.getInt(encoding, offset + ROW_LENGTH_OFFSET);
            rowOffset = offset + HEADER_BYTES;
            largeRowIndex += rowLength == 0 ? 1 : 0;
            return true;
        }

        public long getIndex() {
            return index;
        }

        public int getViewId() {
            return viewId;
        }

        public int getViewRange() {
            return viewRange;
        }

        /** See {@link RowMutation#getByteCount}. */
        public int getRowBytes() {
            return rowBytes;
        }

        /** Returns the length of a plain row's encoding, and 0 for any other row. */
        public int getPlainLength() {
            return rowLength;
        }

        /** Copies the {@link #getPlainLength} bytes of the row. */
        public void copyPlainRow(byte[] target, int targetOffset) {
            System.arraycopy(encoding, rowOffset, target, targetOffset, rowLength);
        }

        public RowMutation toMutation() {
            return rowLength == 0
                    ? largeRows.get(largeRowIndex)
                    : RowMutation.readFromFeed(new ByteReader(encoding, rowOffset, rowLength));
        }
    }

    ViewDeltas(byte[] encoding, int deltaCount, List<RowMutation> largeRows) {
        this.encoding = encoding;
        this.deltaCount = deltaCount;
        this.largeRows = largeRows;
    }

    /** Encodes a delta with a row of length 0, and returns the offset of that row. */
    static int writeHeader(long index, int viewId, int viewRange, int rowBytes, ByteWriter writer) {
        writer.writeLong(index).writeLong((long) viewId << Integer.SIZE | viewRange);
        return writer.writeLong((long) rowBytes << Integer.SIZE).getLength();
    }

    /** Makes all from {@code rowOffset} on the row of the last delta. */
    static void finishRow(int rowOffset, ByteWriter writer) {
        writer.setInt(rowOffset - HEADER_BYTES + ROW_LENGTH_OFFSET, writer.getLength() - rowOffset);
    }

    public int getDeltaCount() {
        return deltaCount;
    }

    public boolean isEmpty() {
        return deltaCount == 0;
    }

    /** Returns the log index of the first delta, which must exist. */
    public long getFirstIndex() {
        return ByteReader.getLong(encoding, 0);
    }

    public Cursor openCursor() {
        return new Cursor();
    }

    public List<ViewDelta> decodeDeltas() {
        List<ViewDelta> deltas = new ArrayList<>(deltaCount);
        for (Cursor cursor = openCursor(); cursor.advanceDelta(); ) {
            deltas.add(new ViewDelta(cursor.index, cursor.viewId, cursor.viewRange, cursor.toMutation()));
        }
        return deltas;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBytes(encoding).writeVarLong(deltaCount).writeList(largeRows, RowMutation::writeToFeed);
    }

    public static ViewDeltas readFrom(ByteReader reader) {
        return new ViewDeltas(reader.readBytes(), reader.readVarInt(), reader.readList(RowMutation::readFromFeed));
    }
}
