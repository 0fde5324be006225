package io.rangeview.table.apply;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.request.RequestException;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.table.row.Stamp;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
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
 *
 * <p>Among the operations of one write only timestamps count, as in Cassandra.
 */
record WriteOrder(WriteTimestamp timestamp, long leaderTimeMicros, boolean isRefusable) implements Encodable {
    private static final long CLOCK_TOLERANCE_MICROS = TimeUnit.SECONDS.toMicros(2);

    /** Returns the stamp of a value that expires after {@code ttlSeconds}, or never if that is 0. */
    Stamp createValueStamp(int ttlSeconds) {
        return createStamp(ttlSeconds);
    }

    Stamp createTombstoneStamp() {
        return createStamp(Stamp.TOMBSTONE_LIFETIME_SECONDS);
    }

    WriteOrder toPreviousMicrosecond() {
        return new WriteOrder(
                new WriteTimestamp(timestamp.source(), getMicros() - 1, timestamp.writerId()),
                leaderTimeMicros,
                isRefusable);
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
        if (stored.isOfCurrentWrite()) {
            return false;
        }
        return switch (timestamp.source()) {
            case NONE -> true;
            case EXPLICIT -> false;
            case DRIVER -> overridesWithDriverTimestamp(stored);
        };
    }

    /** @throws RequestException if {@code stored} refuses the write */
    void checkRefusal(@Nullable Stamp stored) {
        overrides(stored);
    }

    /** As {@link #overrides}, but false for a tie that log order does not settle. A value must beat a tombstone. */
    boolean beats(@Nullable Stamp stored) {
        return overrides(stored) && !(stored != null && isTieDecidedByContent(stored));
    }

    /**
     * Returns whether {@code value}, or a tombstone if it is null, replaces a stored cell or element. Cassandra's tie
     * rule is that a tombstone wins, then an expiring value, then the later expiry, then the greater value.
     *
     * @param storedValue supplies null for a tombstone
     */
    boolean overridesCell(
            Stamp stored, Supplier<byte @Nullable []> storedValue, byte @Nullable [] value, Stamp valueStamp) {
        if (value == null || !isTieDecidedByContent(stored)) {
            return overrides(stored);
        }
        byte[] otherValue = storedValue.get();
        if (otherValue == null) {
            return false;
        }
        return valueStamp.expiresAtSeconds() == stored.expiresAtSeconds()
                ? Arrays.compareUnsigned(value, otherValue) > 0
                : valueStamp.expiresAtSeconds() > stored.expiresAtSeconds();
    }

    /** Returns whether an INSERT's liveness marker replaces a stored one. Ties are settled as for a cell. */
    boolean overridesLiveness(Stamp stored, Stamp marker) {
        return isTieDecidedByContent(stored)
                ? marker.expiresAtSeconds() > stored.expiresAtSeconds()
                : overrides(stored);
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
        return timestamp.source() == WriteTimestamp.Source.NONE && timestamp.micros() == 0
                ? leaderTimeMicros
                : timestamp.micros();
    }

    private boolean isTieDecidedByContent(Stamp stored) {
        return stored.micros() == getMicros()
                && (timestamp.source() == WriteTimestamp.Source.EXPLICIT || stored.isOfCurrentWrite())
                && !stored.isExpired(leaderTimeMicros);
    }

    private Stamp createStamp(long lifetimeSeconds) {
        long expiresAtSeconds =
                lifetimeSeconds == 0 ? 0 : TimeUnit.MICROSECONDS.toSeconds(leaderTimeMicros) + lifetimeSeconds;
        return new Stamp(getMicros(), timestamp.writerId(), expiresAtSeconds, true);
    }
}
