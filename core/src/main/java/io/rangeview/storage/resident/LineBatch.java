package io.rangeview.storage.resident;

/**
 * Addresses whose cache lines are loaded together. A processor overlaps only the misses of a few hundred consecutive instructions, so the
 * addresses are computed first, and then loaded in a loop of a few instructions. One thread uses it at a time.
 */
final class LineBatch {
    private final long[] addresses;
    private int lineCount;

    /** It ignores the lines beyond {@code capacity}. */
    LineBatch(int capacity) {
        addresses = new long[capacity];
    }

    void addLine(long address) {
        if (lineCount < addresses.length) {
            addresses[lineCount++] = address;
        }
    }

    /** Adds the lines from {@code address} up to and including {@code address + byteCount}. */
    void addLines(long address, int byteCount) {
        long lastAddress = address + byteCount;
        int count = lineCount;
        for (long line = address & -Prefetch.CACHE_LINE_BYTES;
                line <= lastAddress && count < addresses.length;
                line += Prefetch.CACHE_LINE_BYTES) {
            addresses[count++] = line;
        }
        lineCount = count;
    }

    /** Loads and removes all lines. */
    void loadLines() {
        long sum = 0;
        for (int index = 0; index < lineCount; index++) {
            sum += NativeMemory.getByte(addresses[index]);
        }
        lineCount = 0;
        Prefetch.keepLoads(sum);
    }
}
