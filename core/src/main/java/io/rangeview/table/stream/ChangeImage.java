package io.rangeview.table.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One change in the image log of a stream.
 *
 * <pre>
 * kind (1 byte); table id, batch id, expiry time (varints); row key; old row;
 * new row: the lengths of the prefix and of the suffix that it shares with the old one (varints), and the bytes between them;
 * up to the end, for each large value: its reference, and the value
 * </pre>
 *
 * @param tableId after the change; a truncation gives the table another one
 * @param batchId identifies the transaction of the change, or is 0
 * @param expirySeconds the Unix time up to which values of {@code oldRow} had expired, or 0 if none had
 * @param rowKey empty unless a row has a large cell
 * @param oldRow a {@link io.rangeview.table.row.CellSection}, as is {@code newRow}
 */
record ChangeImage(
        Kind kind,
        int tableId,
        long batchId,
        long expirySeconds,
        byte[] rowKey,
        byte[] oldRow,
        byte[] newRow,
        List<LargeValue> largeValues)
        implements Encodable {
    private static final Kind[] KINDS = Kind.values();

    /** The ordinals are stored. */
    enum Kind {
        /** Replaces what remains of the old row at the expiry time. */
        WRITE,
        /** Removes what has expired by then. Both rows are the old one. */
        EXPIRE,
        TRUNCATE
    }

    /** A decoded {@code value} is a view of the image's record, so a value that no reader selects is not copied. */
    record LargeValue(byte[] reference, ByteBuffer value) {
        LargeValue(byte[] reference, byte[] value) {
            this(reference, ByteBuffer.wrap(value));
        }

        byte[] copyValue() {
            byte[] bytes = new byte[value.remaining()];
            value.duplicate().get(bytes);
            return bytes;
        }

        private int getEncodedLength() {
            return ByteWriter.getBytesSize(reference.length) + ByteWriter.getBytesSize(value.remaining());
        }
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeEnum(kind).writeVarLong(tableId).writeVarLong(batchId).writeVarLong(expirySeconds);
        writer.writeBytes(rowKey).writeBytes(oldRow);
        int mismatchOffset = Arrays.mismatch(oldRow, newRow);
        int prefixLength = mismatchOffset < 0 ? oldRow.length : mismatchOffset;
        int suffixLength = countSharedSuffixBytes(Math.min(oldRow.length, newRow.length) - prefixLength);
        int middleLength = newRow.length - prefixLength - suffixLength;
        writer.writeVarLong(prefixLength).writeVarLong(suffixLength).writeVarLong(middleLength);
        writer.writeRaw(newRow, prefixLength, middleLength);
        if (!largeValues.isEmpty()) {
            // With an exact capacity, the record needs no further copy.
            writer.ensureCapacity(
                    largeValues.stream().mapToInt(LargeValue::getEncodedLength).sum());
            largeValues.forEach(largeValue -> writer.writeBytes(largeValue.reference())
                    .writeVarLong(largeValue.value().remaining())
                    .writeRaw(largeValue.value().duplicate()));
        }
    }

    private int countSharedSuffixBytes(int maxCount) {
        int count = 0;
        while (count + Long.BYTES <= maxCount
                && ByteReader.getLong(oldRow, oldRow.length - count - Long.BYTES)
                        == ByteReader.getLong(newRow, newRow.length - count - Long.BYTES)) {
            count += Long.BYTES;
        }
        return count;
    }

    static ChangeImage readFrom(ByteReader reader) {
        Kind kind = reader.readEnum(KINDS);
        int tableId = reader.readVarInt();
        long batchId = reader.readVarLong();
        long expirySeconds = reader.readVarLong();
        byte[] rowKey = reader.readBytes();
        byte[] oldRow = reader.readBytes();
        int prefixLength = reader.readVarInt();
        int suffixLength = reader.readVarInt();
        int middleLength = reader.readCount();
        if (prefixLength > oldRow.length - suffixLength) {
            throw new DecodingException(
                    "an image shares " + prefixLength + " + " + suffixLength + " bytes of a row of " + oldRow.length);
        }
        byte[] newRow = new ByteWriter(prefixLength + middleLength + suffixLength)
                .writeRaw(oldRow, 0, prefixLength)
                .writeRaw(reader.getArray(), reader.skip(middleLength), middleLength)
                .writeRaw(oldRow, oldRow.length - suffixLength, suffixLength)
                .finishArray();
        List<LargeValue> largeValues = new ArrayList<>(0);
        while (reader.hasRemaining()) {
            byte[] reference = reader.readBytes();
            int length = reader.readCount();
            largeValues.add(new LargeValue(reference, ByteBuffer.wrap(reader.getArray(), reader.skip(length), length)));
        }
        return new ChangeImage(kind, tableId, batchId, expirySeconds, rowKey, oldRow, newRow, largeValues);
    }
}
