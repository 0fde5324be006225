package io.rangeview.table.recent;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.runtime.ClusterClock;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each key, such as the hash of a partition, an upper bound of the timestamps that were added for it. All keys share one bound, except that
 * the highest timestamps from the future count only for their own.
 */
public final class TimestampMaxima implements Encodable {
    private static final int MAX_KEY_COUNT = 64;

    private final Map<Long, Long> futureMicrosByKey = new TreeMap<>();
    private long sharedMicros;

    /** The highest value that {@link #futureMicrosByKey} has ever had, or 0. It spares each write a cache miss. */
    private long maxFutureMicros;

    public void addTimestamp(long key, long micros, long nowMicros) {
        if (micros <= nowMicros + ClusterClock.TOLERANCE_MICROS) {
            sharedMicros = Math.max(sharedMicros, micros);
            return;
        }
        maxFutureMicros = Math.max(maxFutureMicros, micros);
        futureMicrosByKey.merge(key, micros, Math::max);
        if (futureMicrosByKey.size() > MAX_KEY_COUNT) {
            sharedMicros = Math.max(sharedMicros, Collections.min(futureMicrosByKey.values()));
            futureMicrosByKey.values().removeIf(futureMicros -> futureMicros <= sharedMicros);
        }
    }

    public void addMaxima(TimestampMaxima other, long nowMicros) {
        sharedMicros = Math.max(sharedMicros, other.sharedMicros);
        other.futureMicrosByKey.forEach((key, micros) -> addTimestamp(key, micros, nowMicros));
    }

    public long getMaxMicros(long key) {
        return maxFutureMicros > sharedMicros
                ? Math.max(sharedMicros, futureMicrosByKey.getOrDefault(key, 0L))
                : sharedMicros;
    }

    public long getMaxMicrosOfAllKeys() {
        return Math.max(sharedMicros, maxFutureMicros);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(sharedMicros).writeVarLong(futureMicrosByKey.size());
        futureMicrosByKey.forEach((hash, micros) -> writer.writeLong(hash).writeLong(micros));
    }

    public void readMaxima(ByteReader reader) {
        sharedMicros = reader.readLong();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            long key = reader.readLong();
            long micros = reader.readLong();
            maxFutureMicros = Math.max(maxFutureMicros, micros);
            futureMicrosByKey.put(key, micros);
        }
    }
}
