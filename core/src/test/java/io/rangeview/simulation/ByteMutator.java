package io.rangeview.simulation;

import io.rangeview.codec.ByteWriter;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Damages encoded messages and records for fuzz tests. */
public final class ByteMutator {
    private static final long[] EXTREME_NUMBERS = {0, 127, 65_536, Integer.MAX_VALUE, 1L << 31, 1L << 40, -1};
    private static final int HEADER_BYTES = 48;

    private ByteMutator() {}

    /** Returns a copy of {@code original} with one to three changes. */
    public static byte[] mutateBytes(byte[] original, RandomGenerator random) {
        byte[] bytes = original.clone();
        for (int count = random.nextInt(1, 4); count > 0 && bytes.length > 0; count--) {
            bytes = applyChange(bytes, random);
        }
        return bytes;
    }

    private static byte[] applyChange(byte[] bytes, RandomGenerator random) {
        // Most of a long message is values, and its structure is at the start.
        int offset = random.nextInt(random.nextBoolean() ? bytes.length : Math.min(bytes.length, HEADER_BYTES));
        switch (random.nextInt(6)) {
            case 0 -> {
                return Arrays.copyOf(bytes, offset);
            }
            case 1 -> {
                return new ByteWriter()
                        .writeRaw(bytes, 0, offset)
                        .writeVarLong(EXTREME_NUMBERS[random.nextInt(EXTREME_NUMBERS.length)])
                        .writeRaw(bytes, offset + 1, bytes.length - offset - 1)
                        .toByteArray();
            }
            case 2 -> bytes[offset] = (byte) random.nextInt(256);
            case 3 -> bytes[offset] = (byte) random.nextInt(4);
            default -> bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        }
        return bytes;
    }
}
