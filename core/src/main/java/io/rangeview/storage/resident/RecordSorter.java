package io.rangeview.storage.resident;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Sorts records in native memory by key, four bytes at a time. Each pass sorts longs, so it reads each record once, whatever the number of
 * comparisons. Only records with equal bytes need another pass, which first skips all that they share.
 *
 * <pre>
 * entry   0 (1 bit), key bytes (32), how many of them exist, or 5 if more follow (3), index of the record (28)
 * </pre>
 */
final class RecordSorter {
    /** A pass reads this many bytes beyond the end of a key. */
    static final int OVERREAD_BYTES = Long.BYTES;

    private static final int INDEX_BIT_COUNT = 28;
    private static final int LENGTH_BIT_COUNT = 3;
    private static final int LONGER_KEY = Integer.BYTES + 1;
    private static final int MAX_PREFETCHED_KEY_COUNT = 16_384;
    private static final long REPLACED = -1;

    private final long[] addresses;
    private final long[] entries;

    /** The keys of these entries have equal bytes before {@code offset}. */
    private record Group(int startIndex, int endIndex, int offset) {}

    private RecordSorter(long[] addresses) {
        this.addresses = addresses;
        this.entries = LongStream.range(0, addresses.length).toArray();
    }

    /** Returns the addresses of {@link RecordFormat} records by ascending key. Of equal keys it keeps the last. */
    static long[] sortRecords(long[] addresses) {
        if (addresses.length >= 1 << INDEX_BIT_COUNT) {
            throw new IllegalArgumentException(
                    "the record count must be below 2^" + INDEX_BIT_COUNT + ", got " + addresses.length);
        }
        return addresses.length == 0 ? addresses : new RecordSorter(addresses).sortEntries();
    }

    private long[] sortEntries() {
        ArrayDeque<Group> groups = new ArrayDeque<>(List.of(new Group(0, entries.length, 0)));
        while (!groups.isEmpty()) {
            sortGroup(groups.pop(), groups);
        }

        int recordCount = 0;
        for (long entry : entries) {
            if (entry != REPLACED) {
                entries[recordCount++] = addresses[getRecordIndex(entry)];
            }
        }
        return recordCount == entries.length ? entries : Arrays.copyOf(entries, recordCount);
    }

    private void sortGroup(Group group, ArrayDeque<Group> unsortedGroups) {
        prefetchKeys(group);
        int offset = findFirstDifference(group);
        for (int index = group.startIndex(); index < group.endIndex(); index++) {
            entries[index] = createEntry(getRecordIndex(entries[index]), offset);
        }
        Arrays.sort(entries, group.startIndex(), group.endIndex());

        for (int startIndex = group.startIndex(), endIndex; startIndex < group.endIndex(); startIndex = endIndex) {
            long keyBits = entries[startIndex] >>> INDEX_BIT_COUNT;
            endIndex = startIndex + 1;
            while (endIndex < group.endIndex() && entries[endIndex] >>> INDEX_BIT_COUNT == keyBits) {
                endIndex++;
            }
            if ((keyBits & ((1 << LENGTH_BIT_COUNT) - 1)) != LONGER_KEY) {
                Arrays.fill(entries, startIndex, endIndex - 1, REPLACED);
            } else if (endIndex - startIndex > 1) {
                unsortedGroups.push(new Group(startIndex, endIndex, offset + Integer.BYTES));
            }
        }
    }

    /** Overlaps the cache misses of a group whose keys fit the cache. Those of a larger one are mostly in the order of their addresses. */
    private void prefetchKeys(Group group) {
        long sum = 0;
        if (group.endIndex() - group.startIndex() <= MAX_PREFETCHED_KEY_COUNT) {
            for (int index = group.startIndex(); index < group.endIndex(); index++) {
                long address = addresses[getRecordIndex(entries[index])];
                sum += NativeMemory.getLong(address) + readKeyBytes(address, group.offset());
            }
        }
        Prefetch.keepLoads(sum);
    }

    /** Returns the length of the prefix that all keys of {@code group} share. */
    private int findFirstDifference(Group group) {
        long firstAddress = addresses[getRecordIndex(entries[group.startIndex()])];
        int length = getKeyLength(firstAddress);
        for (int index = group.startIndex() + 1; index < group.endIndex() && length > group.offset(); index++) {
            long address = addresses[getRecordIndex(entries[index])];
            length = Math.min(length, getKeyLength(address));
            for (int offset = group.offset(); offset < length; offset += Long.BYTES) {
                long difference = readKeyBytes(firstAddress, offset) ^ readKeyBytes(address, offset);
                if (difference != 0) {
                    length = Math.min(length, offset + Long.numberOfLeadingZeros(difference) / Byte.SIZE);
                }
            }
        }
        return length;
    }

    private long createEntry(int recordIndex, int offset) {
        long address = addresses[recordIndex];
        int byteCount = Math.min(getKeyLength(address) - offset, LONGER_KEY);
        long mask = 0xFFFF_FFFFL << (Byte.SIZE * (Integer.BYTES - Math.min(byteCount, Integer.BYTES)));
        long bytes = (readKeyBytes(address, offset) >>> Integer.SIZE) & mask;
        return (((bytes << LENGTH_BIT_COUNT) | byteCount) << INDEX_BIT_COUNT) | recordIndex;
    }

    private static int getRecordIndex(long entry) {
        return (int) entry & ((1 << INDEX_BIT_COUNT) - 1);
    }

    private static int getKeyLength(long address) {
        return RecordFormat.getKeyLength(RecordFormat.readHeader(address));
    }

    private static long readKeyBytes(long address, int offset) {
        return NativeMemory.getBigEndianLong(address + RecordFormat.HEADER_BYTES + offset);
    }
}
