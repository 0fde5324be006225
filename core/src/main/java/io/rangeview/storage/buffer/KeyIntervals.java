package io.rangeview.storage.buffer;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The union of the keys of some range deletions. Immutable. */
final class KeyIntervals {
    /** The ends ascend with the starts, because no interval lies within another. */
    private final NavigableMap<byte[], byte[]> endsByStart = new TreeMap<>(Arrays::compareUnsigned);

    KeyIntervals(List<WriteBuffer.RangeDeletion> deletions) {
        deletions.stream()
                .sorted(Comparator.comparing(WriteBuffer.RangeDeletion::start, Arrays::compareUnsigned))
                .forEachOrdered(this::appendInterval);
    }

    boolean containsKey(byte[] key) {
        Map.Entry<byte[], byte[]> interval = endsByStart.floorEntry(key);
        return interval != null && Arrays.compareUnsigned(key, interval.getValue()) < 0;
    }

    private void appendInterval(WriteBuffer.RangeDeletion deletion) {
        Map.Entry<byte[], byte[]> lastInterval = endsByStart.lastEntry();
        if (lastInterval == null || Arrays.compareUnsigned(lastInterval.getValue(), deletion.end()) < 0) {
            endsByStart.put(deletion.start(), deletion.end());
        }
    }
}
