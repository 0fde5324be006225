package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The codes with which a store compresses its values. Each value is compressed by itself when it enters the store, so merges copy it as it is,
 * and a read decodes only the rows that it returns. Thread-safe.
 *
 * <pre>
 * stored value: 0, and the bytes; or the id of a code (1 byte), the decoded length (varint), and its {@link HuffmanCode}
 * </pre>
 *
 * Invariant: codes are only added, and each commit stores all of them. So no durable value has an unknown code.
 */
final class ValueCodes {
    static final int NO_CODE = 0;

    /** Further kinds of rows get the best of these. */
    private static final int MAX_CODE_COUNT = 64;

    /** A value is only compressed if that saves this fraction, because each read pays for it. */
    static final int MIN_SAVING_DIVISOR = 8;

    /** A new code must save this fraction of what the best one takes. */
    private static final int MIN_IMPROVEMENT_DIVISOR = 24;

    /** The one with id 1 comes first. */
    private final List<HuffmanCode> codes = new CopyOnWriteArrayList<>();

    /** Adds the stored codes, before all other calls. */
    void readFrom(ByteReader reader) {
        codes.addAll(reader.readList(input -> new HuffmanCode(input.readRaw(HuffmanCode.SYMBOL_COUNT))));
    }

    void writeTo(ByteWriter writer) {
        writer.writeList(List.copyOf(codes), (code, output) -> output.writeRaw(code.getBitCounts()));
    }

    HuffmanCode getCode(int id) {
        return codes.get(id - 1);
    }

    /** Returns the id of the best code for values with {@code symbolCounts}, which may be a new one, or else {@link #NO_CODE}. */
    synchronized int selectCode(int[] symbolCounts) {
        long totalCount = Arrays.stream(symbolCounts).asLongStream().sum();
        long bestBitCount = Byte.SIZE * (totalCount - totalCount / MIN_SAVING_DIVISOR);
        int bestId = NO_CODE;
        for (int id = 1; id <= codes.size(); id++) {
            long bitCount = getCode(id).countBits(symbolCounts);
            bestId = bitCount < bestBitCount ? id : bestId;
            bestBitCount = Math.min(bitCount, bestBitCount);
        }
        long requiredBitCount = bestBitCount - bestBitCount / MIN_IMPROVEMENT_DIVISOR;
        if (codes.size() < MAX_CODE_COUNT && computeEntropyBits(symbolCounts, totalCount) < requiredBitCount) {
            var code = new HuffmanCode(HuffmanCode.computeBitCounts(symbolCounts));
            if (code.countBits(symbolCounts) < requiredBitCount) {
                codes.add(code);
                return codes.size();
            }
        }
        return bestId;
    }

    /**
     * Makes {@code value} refer to the row that {@code storedValue} encodes. Its block's checksum must have matched.
     *
     * @param buffer is overwritten, and may hold the result
     */
    ByteSlice decodeValue(ByteSlice storedValue, ByteWriter buffer, ByteSlice value) {
        var reader = new ByteReader(storedValue.getArray(), storedValue.getOffset(), storedValue.getLength());
        int id = reader.readByte();
        if (id == NO_CODE) {
            return value.setBytes(reader.getArray(), reader.getPosition(), reader.getRemaining());
        }
        int length = reader.readVarInt();
        buffer.ensureCapacity(length + HuffmanCode.SLACK_BYTES);
        getCode(id).decodeBytes(reader.getArray(), reader.getPosition(), buffer.getArray(), length);
        return value.setBytes(buffer.getArray(), 0, length);
    }

    byte[] decodeValue(ByteSlice storedValue) {
        return decodeValue(storedValue, new ByteWriter(0), new ByteSlice()).toByteArray();
    }

    /** No code is shorter, and this is much faster to compute. */
    private static double computeEntropyBits(int[] symbolCounts, long totalCount) {
        return Arrays.stream(symbolCounts)
                        .filter(count -> count > 0)
                        .mapToDouble(count -> count * StrictMath.log((double) totalCount / count))
                        .sum()
                / StrictMath.log(2);
    }
}
