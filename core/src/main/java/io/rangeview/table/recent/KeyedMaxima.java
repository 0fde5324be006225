package io.rangeview.table.recent;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.runtime.ClusterClock;
import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;

/** For each key, an upper bound of the times that were added for it. Beyond a limit, the keys with the earlier times share one. */
final class KeyedMaxima implements Encodable {
    static final int MAX_KEY_COUNT = 1024;

    /** The times are positive. */
    private final Long2LongHashMap microsByKey = new Long2LongHashMap(0);

    private long sharedMicros;

    /** A time that is further after {@code nowMicros} than clocks may differ never raises the bounds of other keys that far. */
    void addMicros(long key, long micros, long nowMicros) {
        if (micros > sharedMicros && micros > microsByKey.get(key)) {
            microsByKey.put(key, micros);
            if (microsByKey.size() > MAX_KEY_COUNT) {
                evictEarlierHalf(nowMicros);
            }
        }
    }

    private void evictEarlierHalf(long nowMicros) {
        long[] keys = copyKeys();
        long[] times = new long[keys.length];
        Arrays.setAll(times, index -> microsByKey.get(keys[index]));
        long[] sortedTimes = times.clone();
        Arrays.sort(sortedTimes);
        long medianMicros = sortedTimes[MAX_KEY_COUNT / 2];
        microsByKey.clear();
        for (int index = 0; index < keys.length; index++) {
            if (times[index] > medianMicros) {
                microsByKey.put(keys[index], times[index]);
            }
        }
        sharedMicros = Math.max(sharedMicros, Math.min(medianMicros, nowMicros + ClusterClock.TOLERANCE_MICROS));
    }

    /** Returns 0 if no time was added. */
    long getMaxMicros(long key) {
        return Math.max(sharedMicros, microsByKey.get(key));
    }

    boolean isEmpty() {
        return sharedMicros == 0 && microsByKey.isEmpty();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(sharedMicros).writeVarLong(microsByKey.size());
        for (long key : listKeys()) {
            writer.writeLong(key).writeLong(microsByKey.get(key));
        }
    }

    /** Sorts the keys, because the order of the map depends on its history. */
    private long[] listKeys() {
        long[] keys = copyKeys();
        Arrays.sort(keys);
        return keys;
    }

    private long[] copyKeys() {
        long[] keys = new long[microsByKey.size()];
        Long2LongHashMap.KeyIterator iterator = microsByKey.keySet().iterator();
        Arrays.setAll(keys, _ -> iterator.nextValue());
        return keys;
    }

    void readMaxima(ByteReader reader) {
        sharedMicros = reader.readLong();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            microsByKey.put(reader.readLong(), reader.readLong());
        }
    }
}
