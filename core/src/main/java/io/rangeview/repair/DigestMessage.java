package io.rangeview.repair;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import org.jspecify.annotations.Nullable;

/** The DIGEST channel, on which a view replica asks a base replica what one segment should hash to. */
public sealed interface DigestMessage extends Encodable {
    /**
     * Asks for the segment's digest as of {@code index}. {@code options} apply if the source must scrub first.
     *
     * @param sinceIndex if not 0, asks only for the digest's change after this index, which needs no scrub
     */
    record Request(
            long requestId,
            int viewId,
            int viewRange,
            int baseRange,
            int epoch,
            long sinceIndex,
            long index,
            ScrubOptions options)
            implements DigestMessage {
        Request withId(long newRequestId) {
            return new Request(newRequestId, viewId, viewRange, baseRange, epoch, sinceIndex, index, options);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeBoolean(true)
                    .writeLong(requestId)
                    .writeVarLong(viewId)
                    .writeVarLong(viewRange)
                    .writeVarLong(baseRange);
            writer.writeVarLong(epoch)
                    .writeVarLong(sinceIndex)
                    .writeVarLong(index)
                    .writeBoolean(options.isDryRun())
                    .writeBoolean(options.isRateLimited());
        }
    }

    /** The digest, or null if the source cannot state it now. */
    record Response(long requestId, @Nullable Long digest) implements DigestMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeBoolean(false)
                    .writeLong(requestId)
                    .writeBoolean(digest != null)
                    .writeLong(digest == null ? 0 : digest);
        }
    }

    static DigestMessage readFrom(ByteReader reader) {
        boolean isRequest = reader.readBoolean();
        long requestId = reader.readLong();
        if (isRequest) {
            return new Request(
                    requestId,
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readVarLong(),
                    reader.readVarLong(),
                    new ScrubOptions(reader.readBoolean(), reader.readBoolean()));
        }
        boolean hasDigest = reader.readBoolean();
        long digest = reader.readLong();
        return new Response(requestId, hasDigest ? digest : null);
    }
}
