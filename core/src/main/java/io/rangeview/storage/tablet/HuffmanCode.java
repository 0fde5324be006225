package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteSlice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * A canonical Huffman code for all byte values. Immutable.
 *
 * <p>Encoded bytes are the length of the first stream (2 bytes), and a stream for each half, so that the processor decodes both at once. The
 * first bit of a stream is the lowest of its first byte.
 *
 * <p>Zstandard takes several times as long for a single row, and its Java binding has no call for the entropy coder alone. See
 * journal/design/tablets.md.
 */
final class HuffmanCode {
    static final int SYMBOL_COUNT = 256;

    static final int MAX_INPUT_BYTES = 64 << 10;

    private static final int STREAM_SLACK_BYTES = 12;

    /** Both directions write up to this many bytes beyond their result. */
    static final int SLACK_BYTES = 2 * STREAM_SLACK_BYTES;

    private static final int MAX_CODE_BITS = 11;
    private static final int LOOKUP_MASK = (1 << MAX_CODE_BITS) - 1;

    /** A load has at least 57 unread bits. */
    private static final int LOOKUPS_PER_LOAD = 5;

    private static final int SYMBOLS_PER_STORE = 4;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle SHORTS =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

    private record Subtree(long weight, int[] symbols) {}

    private final byte[] bitCounts;

    /** For each symbol, the length of its code in the lowest byte, and then the code. */
    private final int[] encodings = new int[SYMBOL_COUNT];

    /** For the next bits of a stream, from the lowest byte: the bits consumed, one or two symbols (2 bytes), and their count. */
    private final int[] decodings = new int[LOOKUP_MASK + 1];

    /** Takes over {@code bitCounts}, which has the length of each symbol's code, as from {@link #computeBitCounts}. */
    HuffmanCode(byte[] bitCounts) {
        this.bitCounts = bitCounts;
        byte[] firstSymbols = new byte[decodings.length];
        int nextCode = 0;
        for (int bitCount = 1; bitCount <= MAX_CODE_BITS; bitCount++) {
            nextCode <<= 1;
            for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
                if (bitCounts[symbol] == bitCount) {
                    int code = Integer.reverse(nextCode++) >>> (Integer.SIZE - bitCount);
                    encodings[symbol] = code << 8 | bitCount;
                    for (int bits = code; bits <= LOOKUP_MASK; bits += 1 << bitCount) {
                        firstSymbols[bits] = (byte) symbol;
                    }
                }
            }
        }
        if (nextCode != 1 << MAX_CODE_BITS) {
            throw new IllegalArgumentException("bitCounts is no complete code: " + Arrays.toString(bitCounts));
        }
        for (int bits = 0; bits <= LOOKUP_MASK; bits++) {
            int first = firstSymbols[bits] & 0xFF;
            int second = firstSymbols[bits >>> bitCounts[first]] & 0xFF;
            int pairBitCount = bitCounts[first] + bitCounts[second];
            decodings[bits] = pairBitCount <= MAX_CODE_BITS
                    ? pairBitCount | first << 8 | second << 16 | 2 << 24
                    : bitCounts[first] | first << 8 | 1 << 24;
        }
    }

    /** Returns the code lengths that suit {@code symbolCounts}. Rare symbols count as more frequent, until no code is too long. */
    static byte[] computeBitCounts(int[] symbolCounts) {
        long totalCount = Arrays.stream(symbolCounts).asLongStream().sum();
        for (long minWeight = 1 + (totalCount >> (MAX_CODE_BITS + 2)); ; minWeight += 1 + minWeight / 2) {
            byte[] bitCounts = new byte[SYMBOL_COUNT];
            var subtrees = new PriorityQueue<Subtree>(Comparator.comparingLong(Subtree::weight));
            for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
                subtrees.add(new Subtree(Math.max(minWeight, symbolCounts[symbol]), new int[] {symbol}));
            }
            while (subtrees.size() > 1) {
                Subtree first = subtrees.remove();
                Subtree second = subtrees.remove();
                int[] symbols = IntStream.concat(Arrays.stream(first.symbols()), Arrays.stream(second.symbols()))
                        .toArray();
                Arrays.stream(symbols).forEach(symbol -> bitCounts[symbol]++);
                subtrees.add(new Subtree(first.weight() + second.weight(), symbols));
            }
            if (IntStream.range(0, SYMBOL_COUNT).allMatch(symbol -> bitCounts[symbol] <= MAX_CODE_BITS)) {
                return bitCounts;
            }
        }
    }

    /** Returns the size of the array that {@link #encodeBytes} needs, after its offset. */
    static int computeMaxEncodedBytes(int byteCount) {
        return byteCount + byteCount / 2 + SLACK_BYTES;
    }

    /** The caller does not change the result. */
    byte[] getBitCounts() {
        return bitCounts;
    }

    /** Returns the length of a stream with {@code symbolCounts}. */
    long countBits(int[] symbolCounts) {
        long bitCount = 0;
        for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
            bitCount += (long) symbolCounts[symbol] * bitCounts[symbol];
        }
        return bitCount;
    }

    /** Returns the end of the result in {@code output}. {@code input} has at most {@link #MAX_INPUT_BYTES}. */
    int encodeBytes(ByteSlice input, byte[] output, int outputOffset) {
        int middle = input.getOffset() + input.getLength() / 2;
        int firstStart = outputOffset + Short.BYTES;
        int secondStart = encodeStream(input.getArray(), input.getOffset(), middle, output, firstStart);
        SHORTS.set(output, outputOffset, (short) (secondStart - firstStart));
        return encodeStream(input.getArray(), middle, input.getOffset() + input.getLength(), output, secondStart);
    }

    private int encodeStream(byte[] symbols, int start, int end, byte[] output, int outputOffset) {
        int[] table = encodings;
        int position = outputOffset;
        long bits = 0;
        int bitCount = 0;
        int index = start;
        for (; index <= end - SYMBOLS_PER_STORE; index += SYMBOLS_PER_STORE) {
            // A shift uses only the lowest bits of its distance, and the lengths of four codes add up within one byte.
            int word = (int) INTS.get(symbols, index);
            int first = table[word & 0xFF];
            int second = table[word >>> 8 & 0xFF];
            int third = table[word >>> 16 & 0xFF];
            int fourth = table[word >>> 24];
            int firstPair = first >>> 8 | second >>> 8 << first;
            int secondPair = third >>> 8 | fourth >>> 8 << third;
            bits |= (firstPair | (long) secondPair << (first + second)) << bitCount;
            bitCount += (first + second + third + fourth) & 0xFF;
            LONGS.set(output, position, bits);
            position += bitCount >>> 3;
            bits >>>= bitCount & ~7;
            bitCount &= 7;
        }
        for (; index < end; index++) {
            int encoding = table[symbols[index] & 0xFF];
            bits |= (long) (encoding >>> 8) << bitCount;
            bitCount += encoding & 0xFF;
        }
        LONGS.set(output, position, bits);
        return position + Math.ceilDiv(bitCount, Byte.SIZE);
    }

    /** Decodes {@code symbolCount} bytes to the start of {@code output}. Whatever follows a stream only affects the slack. */
    void decodeBytes(byte[] input, int inputOffset, byte[] output, int symbolCount) {
        int[] table = decodings;
        int firstEnd = symbolCount / 2;
        int secondStart = firstEnd + STREAM_SLACK_BYTES;
        int secondEnd = symbolCount + STREAM_SLACK_BYTES;
        int firstPosition = 0;
        int secondPosition = secondStart;
        int firstBit = 0;
        int secondBit = Byte.SIZE * Short.toUnsignedInt((short) SHORTS.get(input, inputOffset));
        int streamOffset = inputOffset + Short.BYTES;
        while (firstPosition < firstEnd && secondPosition < secondEnd) {
            long firstBits = loadBits(input, streamOffset, firstBit);
            long secondBits = loadBits(input, streamOffset, secondBit);
            for (int step = 0; step < LOOKUPS_PER_LOAD; step++) {
                int first = table[(int) firstBits & LOOKUP_MASK];
                int second = table[(int) secondBits & LOOKUP_MASK];
                SHORTS.set(output, firstPosition, (short) (first >>> 8));
                SHORTS.set(output, secondPosition, (short) (second >>> 8));
                firstPosition += first >>> 24;
                secondPosition += second >>> 24;
                firstBits >>>= first;
                secondBits >>>= second;
                firstBit += first & 0xFF;
                secondBit += second & 0xFF;
            }
        }
        decodeStream(input, streamOffset, firstBit, output, firstPosition, firstEnd);
        decodeStream(input, streamOffset, secondBit, output, secondPosition, secondEnd);
        System.arraycopy(output, secondStart, output, firstEnd, secondEnd - secondStart);
    }

    private void decodeStream(byte[] input, int streamOffset, int startBit, byte[] output, int start, int end) {
        int bit = startBit;
        for (int position = start; position < end; ) {
            long bits = loadBits(input, streamOffset, bit);
            for (int step = 0; step < LOOKUPS_PER_LOAD; step++) {
                int decoding = decodings[(int) bits & LOOKUP_MASK];
                SHORTS.set(output, position, (short) (decoding >>> 8));
                position += decoding >>> 24;
                bits >>>= decoding;
                bit += decoding & 0xFF;
            }
        }
    }

    private static long loadBits(byte[] input, int streamOffset, int bit) {
        return loadLong(input, streamOffset + (bit >>> 3)) >>> (bit & 7);
    }

    private static long loadLong(byte[] bytes, int offset) {
        return offset <= bytes.length - Long.BYTES
                ? (long) LONGS.get(bytes, offset)
                : (long) LONGS.get(Arrays.copyOfRange(bytes, offset, offset + Long.BYTES), 0);
    }
}
