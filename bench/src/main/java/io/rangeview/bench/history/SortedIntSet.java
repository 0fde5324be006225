package io.rangeview.bench.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A sorted set of integers in a list of sorted blocks, at 4 to 8 bytes a member. Thread-safe. */
public final class SortedIntSet {
    private static final int MAX_BLOCK_SIZE = 512;

    private static final class Block {
        private int[] members;
        private int size;

        private Block(int[] members, int size) {
            this.members = members;
            this.size = size;
        }

        private int search(int value) {
            return Arrays.binarySearch(members, 0, size, value);
        }
    }

    /** No block is empty, unless it is the only one. */
    private final List<Block> blocks = new ArrayList<>(List.of(new Block(new int[8], 0)));

    private int size;

    public synchronized int getSize() {
        return size;
    }

    synchronized void add(int value) {
        int blockIndex = findBlockIndex(value);
        Block block = blocks.get(blockIndex);
        int index = -block.search(value) - 1;
        if (index < 0) {
            return;
        }
        if (block.size == block.members.length) {
            block.members = Arrays.copyOf(block.members, 2 * block.size);
        }
        System.arraycopy(block.members, index, block.members, index + 1, block.size - index);
        block.members[index] = value;
        block.size++;
        size++;
        if (block.size == MAX_BLOCK_SIZE) {
            block.size = MAX_BLOCK_SIZE / 2;
            int[] upperHalf = Arrays.copyOfRange(block.members, block.size, MAX_BLOCK_SIZE);
            blocks.add(blockIndex + 1, new Block(upperHalf, upperHalf.length));
        }
    }

    synchronized void remove(int value) {
        int blockIndex = findBlockIndex(value);
        Block block = blocks.get(blockIndex);
        int index = block.search(value);
        if (index < 0) {
            return;
        }
        block.size--;
        size--;
        System.arraycopy(block.members, index + 1, block.members, index, block.size - index);
        if (block.size == 0 && blocks.size() > 1) {
            blocks.remove(blockIndex);
        }
    }

    /** Returns the lowest {@code maxCount} members from {@code first} to {@code last}, both inclusive. */
    public synchronized int[] copyRange(int first, int last, int maxCount) {
        int[] result = new int[Math.min(maxCount, size)];
        int resultCount = 0;
        for (int blockIndex = findBlockIndex(first); blockIndex < blocks.size(); blockIndex++) {
            Block block = blocks.get(blockIndex);
            int match = block.search(first);
            for (int index = match >= 0 ? match : -match - 1; index < block.size; index++) {
                if (block.members[index] > last || resultCount == result.length) {
                    return Arrays.copyOf(result, resultCount);
                }
                result[resultCount++] = block.members[index];
            }
        }
        return Arrays.copyOf(result, resultCount);
    }

    /** Returns the last block that starts at or below {@code value}, or the first block. */
    private int findBlockIndex(int value) {
        int low = 0;
        int high = blocks.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (blocks.get(middle).members[0] <= value) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
