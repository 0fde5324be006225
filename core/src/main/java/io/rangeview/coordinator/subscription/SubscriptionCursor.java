package io.rangeview.coordinator.subscription;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Checksums;
import io.rangeview.codec.DecodingException;
import io.rangeview.request.subscription.WatchPosition;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a subscription continues. A forged cursor can only harm its own copy, because the statement names the partition and the columns.
 *
 * @param selectionHash identifies the view and the selected columns, so that a change of either causes a reset
 * @param isAtEnd whether the next query should wait for a change
 * @param positions one for each bucket
 */
public record SubscriptionCursor(long selectionHash, boolean isAtEnd, List<WatchPosition> positions) {
    private static final int FORMAT = 0x51;

    boolean matchesQuery(long querySelectionHash, int bucketCount) {
        return selectionHash == querySelectionHash && positions.size() == bucketCount;
    }

    public String formatText() {
        ByteWriter writer =
                new ByteWriter().writeByte(FORMAT).writeLong(selectionHash).writeBoolean(isAtEnd);
        writer.writeList(positions, WatchPosition::writeTo);
        writer.writeInt(Checksums.computeCrc32c(writer.getArray(), 0, writer.getLength()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.finishArray());
    }

    /** Returns null unless {@code text} is a result of {@link #formatText}. */
    public static @Nullable SubscriptionCursor parseText(byte[] text) {
        try {
            ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(text));
            if (reader.readByte() != FORMAT) {
                return null;
            }
            SubscriptionCursor cursor = new SubscriptionCursor(
                    reader.readLong(), reader.readBoolean(), reader.readList(WatchPosition::readFrom));
            int checksum = Checksums.computeCrc32c(reader.getArray(), 0, reader.getPosition());
            boolean isValid = reader.readInt() == checksum
                    && !reader.hasRemaining()
                    && cursor.positions.stream().allMatch(cursor::isValidPosition);
            return isValid ? cursor : null;
        } catch (DecodingException | IllegalArgumentException _) {
            return null;
        }
    }

    /** The waiting queries of all clients share one message, so their positions must be short. */
    private boolean isValidPosition(WatchPosition position) {
        return position.sequence() >= 0
                && position.readSeconds() >= 0
                && !(isAtEnd && position.unscannedSuffix() != null);
    }
}
