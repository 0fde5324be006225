package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.concurrent.TimeUnit;

/**
 * The timestamp, origin and expiry of a cell or tombstone.
 *
 * @param origin who wrote it and when, in a form that only apply interprets
 * @param expiresAtSeconds Unix time from which a value is expired, or a tombstone may be purged; 0
 *     for never
 * @param isOfCurrentWrite whether the write that is being applied created the stamp; not stored
 */
public record Stamp(long micros, long origin, long expiresAtSeconds, boolean isOfCurrentWrite) implements Encodable {
    /** The stamp of a key cell, which takes part in no conflict. */
    public static final Stamp NONE = new Stamp(0, 0, 0, false);

    /** How long a deletion or an expired value still beats a write with a lower timestamp. */
    public static final long TOMBSTONE_LIFETIME_SECONDS = TimeUnit.DAYS.toSeconds(10);

    private static final int EXPIRY_OFFSET = 2 * Long.BYTES;

    public boolean isExpired(long leaderTimeMicros) {
        return expiresAtSeconds != 0 && expiresAtSeconds <= TimeUnit.MICROSECONDS.toSeconds(leaderTimeMicros);
    }

    /** Returns this stamp as later writes see it. */
    public Stamp toStored() {
        return new Stamp(micros, origin, expiresAtSeconds, false);
    }

    /** Returns the stamp of the tombstone that replaces a value with this stamp when it expires. */
    public Stamp toExpiryTombstone() {
        return new Stamp(micros, origin, expiresAtSeconds + TOMBSTONE_LIFETIME_SECONDS, false);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writeFields(micros, origin, expiresAtSeconds, writer);
    }

    static void writeFields(long micros, long origin, long expiresAtSeconds, ByteWriter writer) {
        writer.writeLong(micros).writeLong(origin).writeVarLong(expiresAtSeconds);
    }

    /** Advances {@code reader} past a stamp, and returns its offset. */
    static int skipStamp(ByteReader reader) {
        int offset = reader.skip(EXPIRY_OFFSET);
        reader.readVarLong();
        return offset;
    }

    /** Decodes the stamp at a result of {@link #skipStamp}. */
    static Stamp readAt(byte[] record, int offset) {
        return new Stamp(
                readMicrosAt(record, offset), readOriginAt(record, offset), readExpiryAt(record, offset), false);
    }

    static long readMicrosAt(byte[] record, int offset) {
        return ByteReader.getLong(record, offset);
    }

    static long readOriginAt(byte[] record, int offset) {
        return ByteReader.getLong(record, offset + Long.BYTES);
    }

    static boolean hasExpiryAt(byte[] record, int offset) {
        return record[offset + EXPIRY_OFFSET] != 0;
    }

    static long readExpiryAt(byte[] record, int offset) {
        return !hasExpiryAt(record, offset)
                ? 0
                : new ByteReader(record, offset + EXPIRY_OFFSET, record.length - offset - EXPIRY_OFFSET).readVarLong();
    }

    public static Stamp readFrom(ByteReader reader) {
        return new Stamp(reader.readLong(), reader.readLong(), reader.readVarLong(), false);
    }
}
