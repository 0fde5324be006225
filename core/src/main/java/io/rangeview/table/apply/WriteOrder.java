package io.rangeview.table.apply;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.table.RequestException;
import io.rangeview.table.WriteTimestamp;
import io.rangeview.table.row.Stamp;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides conflicts between one incoming write and stored stamps (invariant I3). The incoming write beats a lower
 * timestamp. Against a higher one:
 *
 * <ul>
 *   <li>without a timestamp, it wins by log order;
 *   <li>with {@code USING TIMESTAMP}, or with a driver timestamp from the same writer, it loses;
 *   <li>with a recent driver timestamp from another writer, it wins, because two clocks are not comparable;
 *   <li>with an old driver timestamp from another writer, the whole write is refused.
 * </ul>
 */
record WriteOrder(WriteTimestamp timestamp, long leaderTimeMicros, boolean isRefusable) implements Encodable {
    private static final long CLOCK_TOLERANCE_MICROS = TimeUnit.SECONDS.toMicros(2);
    private static final long TOMBSTONE_LIFETIME_SECONDS = TimeUnit.DAYS.toSeconds(10);

    Stamp createValueStamp() {
        return new Stamp(getMicros(), timestamp.writerId(), 0);
    }

    Stamp createTombstoneStamp() {
        long expiresAtSeconds = TimeUnit.MICROSECONDS.toSeconds(leaderTimeMicros) + TOMBSTONE_LIFETIME_SECONDS;
        return new Stamp(getMicros(), timestamp.writerId(), expiresAtSeconds);
    }

    WriteOrder withoutRefusal() {
        return new WriteOrder(timestamp, leaderTimeMicros, false);
    }

    /**
     * Returns whether the write beats or ties with {@code stored}.
     *
     * @throws RequestException if the write must be refused
     */
    boolean overrides(@Nullable Stamp stored) {
        if (stored == null || stored.micros() <= getMicros() || stored.isExpired(leaderTimeMicros)) {
            return true;
        }
        return switch (timestamp.source()) {
            case NONE -> true;
            case EXPLICIT -> false;
            case DRIVER -> overridesWithDriverTimestamp(stored);
        };
    }

    /** Returns whether a value of this write survives {@code tombstone}. */
    boolean overridesTombstone(@Nullable Stamp tombstone) {
        return overrides(tombstone) && !(tombstone != null && isTieDecidedByContent(tombstone));
    }

    /** Returns whether Cassandra's tie rule applies: a tombstone beats a value, and the greater value wins. */
    boolean isTieDecidedByContent(Stamp stored) {
        return timestamp.source() == WriteTimestamp.Source.EXPLICIT
                && stored.micros() == timestamp.micros()
                && !stored.isExpired(leaderTimeMicros);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        timestamp.writeTo(writer);
        writer.writeLong(leaderTimeMicros).writeBoolean(isRefusable);
    }

    static WriteOrder readFrom(ByteReader reader) {
        return new WriteOrder(WriteTimestamp.readFrom(reader), reader.readLong(), reader.readBoolean());
    }

    private boolean overridesWithDriverTimestamp(Stamp stored) {
        if (stored.writerId() == timestamp.writerId()) {
            return false;
        }
        if (isRefusable && timestamp.micros() < leaderTimeMicros - CLOCK_TOLERANCE_MICROS) {
            throw new RequestException(
                    RequestException.Kind.INVALID,
                    "The write was not applied: its timestamp " + timestamp.micros()
                            + " is more than 2 s behind the server's clock, and another client stored timestamp "
                            + stored.micros()
                            + " in the same row. Correct the client's clock and retry, or state the order"
                            + " with USING TIMESTAMP");
        }
        return true;
    }

    private long getMicros() {
        return timestamp.source() == WriteTimestamp.Source.NONE ? leaderTimeMicros : timestamp.micros();
    }
}
