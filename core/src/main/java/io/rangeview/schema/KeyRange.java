package io.rangeview.schema;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The keys from {@code start}, inclusive, to {@code end}, exclusive, in unsigned byte order. */
public record KeyRange(byte[] start, byte[] end) implements Encodable {
    /** Returns the keys that start with {@code prefix}, which must have a byte other than 0xFF. */
    public static KeyRange ofPrefix(byte[] prefix) {
        int length = prefix.length;
        while (length > 0 && prefix[length - 1] == (byte) 0xFF) {
            length--;
        }
        if (length == 0) {
            throw new IllegalArgumentException("prefix " + HexFormat.of().formatHex(prefix) + " has no upper bound");
        }
        byte[] end = Arrays.copyOf(prefix, length);
        end[length - 1]++;
        return new KeyRange(prefix, end);
    }

    /** Returns the range that contains only {@code key}. */
    public static KeyRange ofKey(byte[] key) {
        return new KeyRange(key, getSuccessor(key));
    }

    /** Returns the lowest key above {@code key}. */
    public static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    public boolean contains(byte[] key) {
        return Arrays.compareUnsigned(start, key) <= 0 && Arrays.compareUnsigned(key, end) < 0;
    }

    public boolean isEmpty() {
        return Arrays.compareUnsigned(start, end) >= 0;
    }

    /** Returns whether {@code start} is the only key. */
    public boolean isSingleKey() {
        return end.length == start.length + 1 && end[start.length] == 0 && Arrays.mismatch(start, end) == start.length;
    }

    /** Returns the keys in both ranges; the result may be empty. */
    public KeyRange intersect(KeyRange other) {
        return new KeyRange(
                Arrays.compareUnsigned(start, other.start) >= 0 ? start : other.start,
                Arrays.compareUnsigned(end, other.end) <= 0 ? end : other.end);
    }

    public KeyRange withStart(byte[] newStart) {
        return new KeyRange(newStart, end);
    }

    public KeyRange withEnd(byte[] newEnd) {
        return new KeyRange(start, newEnd);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBytes(start).writeBytes(end);
    }

    public static KeyRange readFrom(ByteReader reader) {
        return new KeyRange(reader.readBytes(), reader.readBytes());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof KeyRange range && Arrays.equals(start, range.start) && Arrays.equals(end, range.end);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(start) + Arrays.hashCode(end);
    }

    @Override
    public String toString() {
        return "[" + HexFormat.of().formatHex(start) + ", " + HexFormat.of().formatHex(end) + ")";
    }
}
