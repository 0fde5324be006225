package io.rangeview.request.subscription;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ReadResult;
import java.util.List;

/**
 * A replica's answer to a subscription's read of one stored partition. It travels as the rows of a {@link ReadResult}.
 *
 * @param isReset whether the replica could not continue the given position, and has started a scan
 * @param isEnd whether the copy now equals one snapshot
 * @param deletedSuffixes the keys that have no row, without the partition's prefix
 * @param rows as {@link ReadResult#rows}
 */
public record WatchResult(
        boolean isReset,
        boolean isEnd,
        WatchPosition position,
        List<byte[]> deletedSuffixes,
        int rowCount,
        byte[] rows) {

    public ReadResult toReadResult(List<String> warnings) {
        ByteWriter writer = new ByteWriter().writeBoolean(isReset).writeBoolean(isEnd);
        position.writeTo(writer);
        writer.writeList(deletedSuffixes, (suffix, output) -> output.writeBytes(suffix));
        return new ReadResult(rowCount, writer.writeBytes(rows).finishArray(), null, warnings);
    }

    public static WatchResult fromReadResult(ReadResult result) {
        ByteReader reader = new ByteReader(result.rows());
        return new WatchResult(
                reader.readBoolean(),
                reader.readBoolean(),
                WatchPosition.readFrom(reader),
                reader.readList(ByteReader::readBytes),
                result.rowCount(),
                reader.readBytes());
    }
}
