package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.concurrent.TimeUnit;

/**
 * The timestamp, writer and expiry of a cell or tombstone.
 *
 * @param writerId 0 unless the timestamp came from a driver
 * @param expiresAtSeconds Unix time on the leader's clock after which a tombstone may be purged; 0 for never
 */
public record Stamp(long micros, long writerId, long expiresAtSeconds) implements Encodable {
    /** The stamp of a key cell, which takes part in no conflict. */
    public static final Stamp NONE = new Stamp(0, 0, 0);

    public boolean isExpired(long leaderTimeMicros) {
        return expiresAtSeconds != 0 && expiresAtSeconds <= TimeUnit.MICROSECONDS.toSeconds(leaderTimeMicros);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(micros).writeLong(writerId).writeVarLong(expiresAtSeconds);
    }

    public static Stamp readFrom(ByteReader reader) {
        return new Stamp(reader.readLong(), reader.readLong(), reader.readVarLong());
    }
}
