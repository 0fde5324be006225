package io.rangeview.storage.tablet;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ValueEncoderTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final ValueCodes codes = new ValueCodes();
    private final ValueEncoder encoder = new ValueEncoder(codes);

    @Test
    void compressesTextAndFollowsAChangeOfTheAlphabet() {
        assertThat(measureRatio(() -> 'a' + random.nextInt(26))).isLessThan(0.7);
        assertThat(measureRatio(() -> '0' + random.nextInt(10))).isLessThan(0.6);
        assertThat(measureRatio(random::nextInt)).isBetween(1.0, 1.01);
    }

    @Test
    void reusesTheCodeOfAnEarlierAlphabet() {
        for (int round = 0; round < 6; round++) {
            int firstSymbol = round % 2 * 100;
            var _ = measureRatio(() -> firstSymbol + random.nextInt(20));
        }

        // A sample at a change has both alphabets.
        assertThat(countStoredCodes()).isBetween(2, 4);
    }

    @Test
    void keepsEncodingAfterTheLastCode() {
        for (int round = 0; round < 80; round++) {
            int firstSymbol = 3 * round;
            var _ = measureRatio(() -> firstSymbol + random.nextInt(4));
        }

        assertThat(countStoredCodes()).isEqualTo(64);
    }

    @Test
    void anyCodeRestoresAnyBytes() {
        for (int round = 0; round < 300; round++) {
            // From one symbol, over exponential counts, to equal ones.
            double base = round == 0 ? 0 : random.nextDouble(0.3, 1);
            int[] counts = IntStream.range(0, HuffmanCode.SYMBOL_COUNT)
                    .map(symbol -> (int) (1e9 * Math.pow(base, symbol * 37 % 256)))
                    .toArray();
            var code = new HuffmanCode(HuffmanCode.computeBitCounts(counts));
            int symbolBound = round % 2 == 0 ? 256 : 1;
            byte[] bytes = drawValue(round, () -> random.nextInt(symbolBound));
            byte[] stream = new byte[HuffmanCode.computeMaxEncodedBytes(bytes.length)];
            int end = code.encodeBytes(new ByteSlice(bytes), stream, 0);
            byte[] output = new byte[bytes.length + HuffmanCode.SLACK_BYTES];

            code.decodeBytes(new ByteSlice().setBytes(stream, 0, end).toByteArray(), 0, output, bytes.length);

            assertThat(new ByteSlice().setBytes(output, 0, bytes.length).toByteArray())
                    .isEqualTo(bytes);
        }
    }

    /** Encodes 3 MB, and checks that a restarted store would decode each value. */
    private double measureRatio(IntSupplier symbols) {
        byte[][] values = IntStream.range(0, 3000)
                .mapToObj(index -> drawValue(index == 7 ? 70_000 : random.nextInt(2000), symbols))
                .toArray(byte[][]::new);
        byte[][] storedValues = new byte[values.length][];
        for (int index = 0; index < values.length; index++) {
            storedValues[index] =
                    encoder.encodeValue(new ByteSlice(values[index])).toByteArray();
        }
        var restartedCodes = new ValueCodes();
        restartedCodes.readFrom(storeCodes());
        double byteCount = 0;
        double storedByteCount = 0;
        for (int index = 0; index < values.length; index++) {
            assertThat(restartedCodes.decodeValue(new ByteSlice(storedValues[index])))
                    .isEqualTo(values[index]);
            if (index >= values.length / 2) {
                byteCount += values[index].length;
                storedByteCount += storedValues[index].length;
            }
        }
        return storedByteCount / byteCount;
    }

    private int countStoredCodes() {
        return storeCodes().readVarInt();
    }

    private ByteReader storeCodes() {
        var writer = new ByteWriter();
        codes.writeTo(writer);
        return new ByteReader(writer.toByteArray());
    }

    private static byte[] drawValue(int byteCount, IntSupplier symbols) {
        byte[] bytes = new byte[byteCount];
        for (int index = 0; index < byteCount; index++) {
            bytes[index] = (byte) symbols.getAsInt();
        }
        return bytes;
    }
}
