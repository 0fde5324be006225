package io.rangeview.table.recent;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.runtime.ClusterClock;
import org.agrona.collections.Long2LongHashMap;

/** For each key, an upper bound of the times that were added for it. Beyond a limit, the keys with the earlier times share one. */
final class KeyedMaxima implements Encodable {
    static final int MAX_KEY_COUNT = 1024;

    /** The times are positive. */
    private final Long2LongHashMap microsByKey = new Long2LongHashMap(0);

    private long sharedMicros;

    /** A time that is further after {@code nowMicros} than clocks may differ never raises the bounds of other keys that far. */
    void addMicros(long key, long micros, long nowMicros) {
        if (micros <= sharedMicros) {
            return;
        }
        microsByKey.put(key, Math.max(micros, microsByKey.get(key)));
        if (microsByKey.size() > MAX_KEY_COUNT) {
            long medianMicros = microsByKey.values().stream()
                    .mapToLong(Long::longValue)
                    .sorted()
                    .toArray()[MAX_KEY_COUNT / 2];
            for (long otherKey : listKeys()) {
                if (microsByKey.get(otherKey) <= medianMicros) {
                    microsByKey.remove(otherKey);
                }
            }
            sharedMicros = Math.max(sharedMicros, Math.min(medianMicros, nowMicros + ClusterClock.TOLERANCE_MICROS));
        }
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
        return microsByKey.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
    }

    void readMaxima(ByteReader reader) {
        sharedMicros = reader.readLong();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            microsByKey.put(reader.readLong(), reader.readLong());
        }
    }
}
