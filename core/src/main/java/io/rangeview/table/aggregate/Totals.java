package io.rangeview.table.aggregate;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * A vector of exact sums. Not thread-safe. Equal numbers have equal encodings:
 *
 * <pre>
 * an integer of up to 61 bits   its zigzag encoding * 2 (varint)
 * any other number              the zigzag encoding of its scale * 2 + 1 (varint), its unscaled value (length and bytes)
 * </pre>
 */
public final class Totals {
    /** The number of base rows. */
    public static final int ROW_COUNT_INDEX = 0;

    /** The number of group keys and summed values beyond the {@link AggregateLimits}. Unless it is 0, the other sums are incomplete. */
    public static final int EXCLUDED_COUNT_INDEX = 1;

    static final int FIRST_AGGREGATE_INDEX = 2;

    private static final int MAX_SHORT_BITS = 60;

    /** Each sum is its element here plus that of {@link #largeParts}. */
    private final long[] integerParts;

    private @Nullable BigDecimal @Nullable [] largeParts;

    public Totals(int size) {
        integerParts = new long[size];
    }

    public int getSize() {
        return integerParts.length;
    }

    public void addInteger(int index, long value) {
        long oldSum = integerParts[index];
        long sum = oldSum + value;
        if (((oldSum ^ sum) & (value ^ sum)) < 0) {
            addDecimal(index, BigDecimal.valueOf(value));
        } else {
            integerParts[index] = sum;
        }
    }

    public void addDecimal(int index, BigDecimal value) {
        if (largeParts == null) {
            largeParts = new BigDecimal[integerParts.length];
        }
        BigDecimal oldSum = largeParts[index];
        largeParts[index] = oldSum == null ? value : oldSum.add(value);
    }

    /** Adds each sum of {@code other} times {@code factor}. */
    public void addProduct(Totals other, int factor) {
        for (int index = 0; index < integerParts.length; index++) {
            long integer = other.integerParts[index];
            if (other.hasLargePart(index) || integer != (int) integer) {
                addDecimal(index, other.getSum(index).multiply(BigDecimal.valueOf(factor)));
            } else {
                addInteger(index, integer * factor);
            }
        }
    }

    /** Adds the totals that {@link #writeTo} has written. */
    public void addEncodedTotals(ByteReader reader) {
        for (int index = 0; index < integerParts.length; index++) {
            long header = reader.readVarLong();
            long number = decodeZigzag(header >>> 1);
            if ((header & 1) == 0) {
                addInteger(index, number);
            } else {
                addDecimal(index, new BigDecimal(new BigInteger(reader.readBytes()), (int) number));
            }
        }
    }

    public boolean isZero() {
        for (int index = 0; index < integerParts.length; index++) {
            if (!isZero(index)) {
                return false;
            }
        }
        return true;
    }

    public boolean isZero(int index) {
        return hasLargePart(index) ? getSum(index).signum() == 0 : integerParts[index] == 0;
    }

    /** Returns a sum without trailing zeros in its fraction, and with a scale of at least 0. */
    public BigDecimal getSum(int index) {
        BigDecimal sum = BigDecimal.valueOf(integerParts[index]);
        if (largeParts == null || largeParts[index] == null) {
            return sum;
        }
        sum = sum.add(largeParts[index]).stripTrailingZeros();
        return sum.scale() < 0 ? sum.setScale(0) : sum;
    }

    public void writeTo(ByteWriter writer) {
        for (int index = 0; index < integerParts.length; index++) {
            long integer = integerParts[index];
            if (hasLargePart(index) || integer >> MAX_SHORT_BITS != integer >> (Long.SIZE - 1)) {
                writeDecimal(getSum(index), writer);
            } else {
                writer.writeVarLong(encodeZigzag(integer) << 1);
            }
        }
    }

    private boolean hasLargePart(int index) {
        return largeParts != null && largeParts[index] != null;
    }

    private static void writeDecimal(BigDecimal sum, ByteWriter writer) {
        BigInteger unscaledValue = sum.unscaledValue();
        if (sum.scale() == 0 && unscaledValue.bitLength() <= MAX_SHORT_BITS) {
            writer.writeVarLong(encodeZigzag(unscaledValue.longValue()) << 1);
        } else {
            writer.writeVarLong(encodeZigzag(sum.scale()) << 1 | 1).writeBytes(unscaledValue.toByteArray());
        }
    }

    private static long encodeZigzag(long value) {
        return (value << 1) ^ (value >> (Long.SIZE - 1));
    }

    private static long decodeZigzag(long value) {
        return (value >>> 1) ^ -(value & 1);
    }
}
