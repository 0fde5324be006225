package io.rangeview.table.recent;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.runtime.ClusterClock;
import java.util.Map;
import java.util.TreeMap;

/** For each key, an upper bound of the times that were added for it. Beyond a limit, the keys with the earlier times share one. */
final class KeyedMaxima implements Encodable {
    static final int MAX_KEY_COUNT = 1024;

    private final Map<Long, Long> microsByKey = new TreeMap<>();
    private long sharedMicros;

    /** A time that is further after {@code nowMicros} than clocks may differ never raises the bounds of other keys that far. */
    void addMicros(long key, long micros, long nowMicros) {
        if (micros <= sharedMicros) {
            return;
        }
        microsByKey.merge(key, micros, Math::max);
        if (microsByKey.size() > MAX_KEY_COUNT) {
            long medianMicros = microsByKey.values().stream()
                    .mapToLong(Long::longValue)
                    .sorted()
                    .toArray()[MAX_KEY_COUNT / 2];
            microsByKey.values().removeIf(keyMicros -> keyMicros <= medianMicros);
            sharedMicros = Math.max(sharedMicros, Math.min(medianMicros, nowMicros + ClusterClock.TOLERANCE_MICROS));
        }
    }

    /** Returns 0 if no time was added. */
    long getMaxMicros(long key) {
        return Math.max(sharedMicros, microsByKey.getOrDefault(key, 0L));
    }

    boolean isEmpty() {
        return sharedMicros == 0 && microsByKey.isEmpty();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(sharedMicros).writeVarLong(microsByKey.size());
        microsByKey.forEach((key, micros) -> writer.writeLong(key).writeLong(micros));
    }

    void readMaxima(ByteReader reader) {
        sharedMicros = reader.readLong();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            microsByKey.put(reader.readLong(), reader.readLong());
        }
    }
}
