package io.rangeview.schema;

/** Divides the tokens into {@code rangeCount} equal ranges, numbered in token order. */
public record RangeLayout(int rangeCount) {
    public RangeLayout {
        if (rangeCount <= 0 || Integer.bitCount(rangeCount) != 1) {
            throw new IllegalArgumentException("rangeCount must be a power of two, got " + rangeCount);
        }
    }

    public int getRange(long token) {
        return (int) Math.unsignedMultiplyHigh(token ^ Long.MIN_VALUE, rangeCount);
    }

    public long getFirstToken(int range) {
        return ((long) range << (Long.SIZE - getRangeBitCount())) ^ Long.MIN_VALUE;
    }

    /** Returns the highest token in {@code range}. */
    public long getLastToken(int range) {
        return getFirstToken(range) + (-1L >>> getRangeBitCount());
    }

    private int getRangeBitCount() {
        return Integer.numberOfTrailingZeros(rangeCount);
    }
}
