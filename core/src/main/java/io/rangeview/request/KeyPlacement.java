package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * Fixes the time at which a paged read finds the view rows whose nullable clustering values expire. Such a row then changes its position between two pages only
 * by a write or by the removal of the expired value, which the histories of moves record. It needs feature version 8.
 *
 * @param seconds the Unix time of the first page. A row that moves later keeps its key, and shows its last second under it
 * @param maxLagSeconds a read that meets a row which has moved at least this long ago fails with {@link RequestException.Kind#EXPIRED_PAGE}
 */
public record KeyPlacement(long seconds, long maxLagSeconds) implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(seconds).writeVarLong(maxLagSeconds);
    }

    static KeyPlacement readFrom(ByteReader reader) {
        return new KeyPlacement(reader.readVarLong(), reader.readVarLong());
    }
}
