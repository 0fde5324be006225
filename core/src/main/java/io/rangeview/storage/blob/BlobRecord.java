package io.rangeview.storage.blob;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * One key and value in a blob file, which is a sequence of these:
 * {@code [CRC-32C of the rest:4][key length:4][value length:4][key][value]}.
 *
 * @param bytes an array that starts with the record, and may be longer
 */
record BlobRecord(byte[] bytes) {
    static final int HEADER_BYTES = 3 * Integer.BYTES;

    static byte[] createHeader(byte[] key, byte[] value) {
        byte[] lengths = new ByteWriter(2 * Integer.BYTES)
                .writeInt(key.length)
                .writeInt(value.length)
                .getArray();
        CRC32C checksum = new CRC32C();
        checksum.update(lengths);
        checksum.update(key);
        checksum.update(value);
        return new ByteWriter(HEADER_BYTES)
                .writeInt((int) checksum.getValue())
                .writeRaw(lengths)
                .getArray();
    }

    /** Needs only the header. The result is arbitrary if that is damaged. */
    long getLength() {
        return HEADER_BYTES + Integer.toUnsignedLong(getKeyLength()) + Integer.toUnsignedLong(getValueLength());
    }

    boolean isIntact(int expectedLength) {
        if (expectedLength < HEADER_BYTES || getLength() != expectedLength) {
            return false;
        }
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, Integer.BYTES, expectedLength - Integer.BYTES);
        return (int) checksum.getValue() == readField(0);
    }

    boolean hasKey(byte[] key) {
        return Arrays.equals(bytes, HEADER_BYTES, getValueOffset(), key, 0, key.length);
    }

    byte[] copyKey() {
        return Arrays.copyOfRange(bytes, HEADER_BYTES, getValueOffset());
    }

    byte[] copyValue() {
        return Arrays.copyOfRange(bytes, getValueOffset(), getValueOffset() + getValueLength());
    }

    ByteReader borrowValue() {
        return new ByteReader(bytes, getValueOffset(), getValueLength());
    }

    private int getValueOffset() {
        return HEADER_BYTES + getKeyLength();
    }

    private int getKeyLength() {
        return readField(1);
    }

    private int getValueLength() {
        return readField(2);
    }

    private int readField(int fieldIndex) {
        return new ByteReader(bytes, fieldIndex * Integer.BYTES, Integer.BYTES).readInt();
    }
}
