package io.rangeview.storage.buffer;

import io.rangeview.schema.KeyRange;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The union of the keys of some range deletions. Immutable. */
final class KeyIntervals {
    /** The intervals are disjoint. */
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

    List<KeyRange> listIntervals() {
        return endsByStart.entrySet().stream()
                .map(interval -> new KeyRange(interval.getKey(), interval.getValue()))
                .toList();
    }

    private void appendInterval(WriteBuffer.RangeDeletion deletion) {
        Map.Entry<byte[], byte[]> lastInterval = endsByStart.lastEntry();
        if (lastInterval == null || Arrays.compareUnsigned(lastInterval.getValue(), deletion.start()) <= 0) {
            endsByStart.put(deletion.start(), deletion.end());
        } else if (Arrays.compareUnsigned(lastInterval.getValue(), deletion.end()) < 0) {
            endsByStart.put(lastInterval.getKey(), deletion.end());
        }
    }
}
