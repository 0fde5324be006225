package io.rangeview.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class VarLongTest {
    /** Writer and reader handle a whole integer at once only if eight bytes remain. */
    @Test
    void everyLengthIsLeb128WhateverSpaceFollows() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 20_000; round++) {
            long value = (round % 3 == 0 ? -1L : random.nextLong()) >>> (round / 3 % Long.SIZE);
            byte[] expectedBytes = encodeBytewise(value);
            int spareBytes = random.nextInt(10);

            ByteWriter writer = new ByteWriter(expectedBytes.length + spareBytes).writeVarLong(value);
            assertThat(writer.toByteArray()).isEqualTo(expectedBytes);

            byte[] input = Arrays.copyOf(expectedBytes, expectedBytes.length + spareBytes);
            Arrays.fill(input, expectedBytes.length, input.length, (byte) random.nextInt());
            ByteReader reader = new ByteReader(input);
            assertThat(reader.readVarLong()).isEqualTo(value);
            assertThat(reader.getRemaining()).isEqualTo(spareBytes);
        }
    }

    @Test
    void readerRefusesAnIntegerThatEndsBeyondItsLimit() {
        byte[] input = Arrays.copyOf(encodeBytewise(1L << 40), 16);

        assertThatThrownBy(() -> new ByteReader(input, 0, 5).readVarLong()).isInstanceOf(DecodingException.class);
    }

    private static byte[] encodeBytewise(long value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        long remainingBits = value;
        for (; remainingBits >>> 7 != 0; remainingBits >>>= 7) {
            bytes.write((int) ((remainingBits & 0x7F) | 0x80));
        }
        bytes.write((int) remainingBits);
        return bytes.toByteArray();
    }
}
