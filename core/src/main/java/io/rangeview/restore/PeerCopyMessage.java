package io.rangeview.restore;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.table.row.RowMutation;
import io.rangeview.view.subscriber.CopiedSegment;
import java.util.BitSet;
import java.util.List;

/**
 * The PEER_COPY channel, on which a new view replica reads one view range from a snapshot at a peer. The peer answers
 * {@link Open} with a {@link Summary}, and {@link Start} with numbered chunks, a few ahead of the acknowledgements. After
 * a gap or a timeout, the receiver opens a new session.
 */
sealed interface PeerCopyMessage extends Encodable {
    int OPEN_TAG = 0;
    int START_TAG = 1;
    int ACKNOWLEDGEMENT_TAG = 2;
    int CLOSE_TAG = 3;
    int SUMMARY_TAG = 4;
    int KEEP_ALIVE_TAG = 5;
    int CHUNK_TAG = 6;
    int REFUSAL_TAG = 7;

    long sessionId();

    /** A message to the peer. */
    sealed interface Request extends PeerCopyMessage {}

    /** A message from the peer. */
    sealed interface Response extends PeerCopyMessage {}

    record Open(long sessionId, int viewId, int viewRange) implements Request {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(OPEN_TAG).writeLong(sessionId).writeVarLong(viewId).writeVarLong(viewRange);
        }
    }

    /** Asks for the rows from {@code startKey} on that come from {@code baseRanges}. */
    record Start(long sessionId, byte[] startKey, BitSet baseRanges) implements Request {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(START_TAG)
                    .writeLong(sessionId)
                    .writeBytes(startKey)
                    .writeBytes(baseRanges.toByteArray());
        }
    }

    /** The receiver has stored the first {@code chunkCount} chunks. It is repeated to keep the session open. */
    record Acknowledgement(long sessionId, int chunkCount) implements Request {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(ACKNOWLEDGEMENT_TAG).writeLong(sessionId).writeVarLong(chunkCount);
        }
    }

    record Close(long sessionId) implements Request {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(CLOSE_TAG).writeLong(sessionId);
        }
    }

    /** A segment that equals its base range at one index, and the sum of the hashes of its stored rows. */
    record HashedSegment(CopiedSegment segment, long digest) implements Encodable {
        long getIndex() {
            return segment.position().cursor();
        }

        @Override
        public void writeTo(ByteWriter writer) {
            segment.writeTo(writer.writeLong(digest));
        }

        static HashedSegment readFrom(ByteReader reader) {
            long digest = reader.readLong();
            return new HashedSegment(CopiedSegment.readFrom(reader), digest);
        }
    }

    /** The snapshot's segments by base range. Those that are not exact are {@link CopiedSegment#REJECTED}. */
    record Summary(long sessionId, List<HashedSegment> segments) implements Response {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(SUMMARY_TAG).writeLong(sessionId).writeList(segments, HashedSegment::writeTo);
        }
    }

    /** The peer is still working on the next response. */
    record KeepAlive(long sessionId) implements Response {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(KEEP_ALIVE_TAG).writeLong(sessionId);
        }
    }

    /** The requested rows below {@code nextKey}, which in the last chunk is the end of the view range. */
    record Chunk(long sessionId, int sequence, List<RowMutation> rows, byte[] nextKey) implements Response {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(CHUNK_TAG).writeLong(sessionId).writeVarLong(sequence);
            writer.writeList(rows, RowMutation::writeTo).writeBytes(nextKey);
        }
    }

    /** The peer has ended the session. With {@code isBusy}, the only cause is its limit on sessions. */
    record Refusal(long sessionId, boolean isBusy) implements Response {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(REFUSAL_TAG).writeLong(sessionId).writeBoolean(isBusy);
        }
    }

    static PeerCopyMessage readFrom(ByteReader reader) {
        int tag = reader.readByte();
        long sessionId = reader.readLong();
        return switch (tag) {
            case OPEN_TAG -> new Open(sessionId, reader.readVarInt(), reader.readVarInt());
            case START_TAG -> new Start(sessionId, reader.readBytes(), BitSet.valueOf(reader.readBytes()));
            case ACKNOWLEDGEMENT_TAG -> new Acknowledgement(sessionId, reader.readVarInt());
            case CLOSE_TAG -> new Close(sessionId);
            case SUMMARY_TAG -> new Summary(sessionId, reader.readList(HashedSegment::readFrom));
            case KEEP_ALIVE_TAG -> new KeepAlive(sessionId);
            case CHUNK_TAG ->
                new Chunk(sessionId, reader.readVarInt(), reader.readList(RowMutation::readFrom), reader.readBytes());
            case REFUSAL_TAG -> new Refusal(sessionId, reader.readBoolean());
            default -> throw new DecodingException("unknown peer copy message tag " + tag);
        };
    }
}
