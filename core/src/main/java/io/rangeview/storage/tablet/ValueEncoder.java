package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.CheckpointSource.RecordCursor;
import java.util.Arrays;

/**
 * Compresses the values of ascending keys with {@link ValueCodes}. Neighbors belong to one table, so a sample of the last values selects the
 * code of the next ones. One thread uses it at a time.
 */
final class ValueEncoder {
    private static final int SAMPLE_BYTES = 16 << 10;

    /** The bytes between two samples. */
    private static final int SKIPPED_BYTES = 496 << 10;

    private final ValueCodes codes;
    private final int[] symbolCounts = new int[HuffmanCode.SYMBOL_COUNT];
    private final ByteWriter buffer = new ByteWriter();
    private final ByteSlice storedValue = new ByteSlice();
    private int codeId = ValueCodes.NO_CODE;

    /** It is negative before the sample starts. */
    private int sampledBytes;

    ValueEncoder(ValueCodes codes) {
        this.codes = codes;
    }

    /** Returns the stored form, which is valid until the next call. */
    ByteSlice encodeValue(ByteSlice value) {
        int length = value.getLength();
        if (length > HuffmanCode.MAX_INPUT_BYTES) {
            return copyValue(value, new ByteWriter(1 + length), new ByteSlice());
        }
        sampleValue(value);
        buffer.truncate(0);
        if (codeId != ValueCodes.NO_CODE) {
            buffer.writeByte(codeId).writeVarLong(length);
            buffer.ensureCapacity(HuffmanCode.computeMaxEncodedBytes(length));
            int end = codes.getCode(codeId).encodeBytes(value, buffer.getArray(), buffer.getLength());
            if (end <= length - length / ValueCodes.MIN_SAVING_DIVISOR) {
                return storedValue.setBytes(buffer.getArray(), 0, end);
            }
            buffer.truncate(0);
        }
        return copyValue(value, buffer, storedValue);
    }

    /** Returns {@code records} with stored values. Each call of its {@code getValue} encodes. */
    RecordCursor encodeValues(RecordCursor records) {
        return new RecordCursor() {
            @Override
            public boolean next() {
                return records.next();
            }

            @Override
            public ByteSlice getKey() {
                return records.getKey();
            }

            @Override
            public boolean isDeletion() {
                return records.isDeletion();
            }

            @Override
            public ByteSlice getValue() {
                return encodeValue(records.getValue());
            }

            @Override
            public void close() {
                records.close();
            }
        };
    }

    private static ByteSlice copyValue(ByteSlice value, ByteWriter output, ByteSlice result) {
        output.writeByte(ValueCodes.NO_CODE).writeRaw(value.getArray(), value.getOffset(), value.getLength());
        return result.setBytes(output.getArray(), 0, output.getLength());
    }

    private void sampleValue(ByteSlice value) {
        if (sampledBytes < 0) {
            sampledBytes = Math.min(0, sampledBytes + value.getLength());
            return;
        }
        byte[] bytes = value.getArray();
        for (int index = 0; index < value.getLength(); index++) {
            symbolCounts[bytes[value.getOffset() + index] & 0xFF]++;
        }
        sampledBytes += value.getLength();
        if (sampledBytes >= SAMPLE_BYTES) {
            codeId = codes.selectCode(symbolCounts);
            Arrays.fill(symbolCounts, 0);
            sampledBytes = -SKIPPED_BYTES;
        }
    }
}
