package io.rangeview.request.subscription;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ReadResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's answer to a subscription's read of one stored partition. It travels as the rows of a {@link ReadResult}.
 *
 * @param isReset whether the replica could not continue the given position, and has started a scan
 * @param isEnd whether the copy now equals one snapshot
 * @param deletedSuffixes the keys that have no row, without the partition's prefix
 * @param rows as {@link ReadResult#rows}
 * @param referencingRows further rows, in the form of a result that {@linkplain ReadResult#hasBaseReferences has base references}
 */
public record WatchResult(
        boolean isReset,
        boolean isEnd,
        WatchPosition position,
        List<byte[]> deletedSuffixes,
        int rowCount,
        byte[] rows,
        byte[] referencingRows) {

    public long countBytes() {
        return deletedSuffixes.stream().mapToLong(suffix -> suffix.length).sum() + rows.length + referencingRows.length;
    }

    /** Returns a result without rows, whose position reads them again. {@code oldPosition} is that of the request. */
    public WatchResult discardChanges(@Nullable WatchPosition oldPosition) {
        WatchPosition startPosition = isReset || oldPosition == null
                ? new WatchPosition(
                        position.nodeId(), position.watchId(), position.sequence(), position.readSeconds(), new byte[0])
                : oldPosition;
        return new WatchResult(isReset, false, startPosition, List.of(), 0, new byte[0], new byte[0]);
    }

    public ReadResult toReadResult(List<String> warnings) {
        ByteWriter writer = new ByteWriter().writeBoolean(isReset).writeBoolean(isEnd);
        position.writeTo(writer);
        writer.writeList(deletedSuffixes, (suffix, output) -> output.writeBytes(suffix));
        return new ReadResult(
                rowCount, writer.writeBytes(rows).writeBytes(referencingRows).finishArray(), null, warnings);
    }

    public static WatchResult fromReadResult(ReadResult result) {
        ByteReader reader = new ByteReader(result.rows());
        return new WatchResult(
                reader.readBoolean(),
                reader.readBoolean(),
                WatchPosition.readFrom(reader),
                reader.readList(ByteReader::readBytes),
                result.rowCount(),
                reader.readBytes(),
                reader.readBytes());
    }
}
