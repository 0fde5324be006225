package io.rangeview.view.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * How much of a base range's log a segment reflects. {@code cursor <= highWaterMark}.
 *
 * @param cursor every row reflects this index or a later one
 * @param highWaterMark no row reflects a later index
 * @param chain the source's delta chain at {@code highWaterMark}, or null if the segment holds nothing from a source
 * @param checkpointKey while {@code COPYING}, the next base key to copy, or null before the first chunk
 * @param copiedDigest the digest, at {@code highWaterMark}, of the base records that sources have read before {@code checkpointKey}; null if
 *     there is no such key, or if an earlier release started the copy
 */
public record FeedPosition(
        SegmentState state,
        long cursor,
        long highWaterMark,
        @Nullable Long chain,
        byte @Nullable [] checkpointKey,
        @Nullable Long copiedDigest)
        implements Encodable {
    private static final SegmentState[] STATES = SegmentState.values();
    private static final int CHAIN_FLAG = 1;
    private static final int COPIED_DIGEST_FLAG = 2;

    public FeedPosition(
            SegmentState state,
            long cursor,
            long highWaterMark,
            @Nullable Long chain,
            byte @Nullable [] checkpointKey) {
        this(state, cursor, highWaterMark, chain, checkpointKey, null);
    }

    /** Returns the position of a segment that takes nothing from the base below {@code highWaterMark} (invariant I6). */
    public static FeedPosition createUnbuilt(SegmentState state, long highWaterMark) {
        return new FeedPosition(state, 0, highWaterMark, null, null);
    }

    public static FeedPosition createExact(long index, long chain) {
        return new FeedPosition(SegmentState.COMPLETE, index, index, chain, null);
    }

    /** Returns whether the segment equals the base at one index. */
    public boolean isExact() {
        return state == SegmentState.COMPLETE && cursor == highWaterMark;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeEnum(state)
                .writeVarLong(cursor)
                .writeVarLong(highWaterMark - cursor)
                .writeByte((chain == null ? 0 : CHAIN_FLAG) | (copiedDigest == null ? 0 : COPIED_DIGEST_FLAG));
        if (chain != null) {
            writer.writeLong(chain);
        }
        if (copiedDigest != null) {
            writer.writeLong(copiedDigest);
        }
        writer.writeNullableBytes(checkpointKey);
    }

    public static FeedPosition readFrom(ByteReader reader) {
        SegmentState state = reader.readEnum(STATES);
        long cursor = reader.readVarLong();
        long highWaterMark = cursor + reader.readVarLong();
        int flags = reader.readByte();
        Long chain = (flags & CHAIN_FLAG) != 0 ? reader.readLong() : null;
        Long copiedDigest = (flags & COPIED_DIGEST_FLAG) != 0 ? reader.readLong() : null;
        return new FeedPosition(state, cursor, highWaterMark, chain, reader.readNullableBytes(), copiedDigest);
    }
}
