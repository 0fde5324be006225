package io.rangeview.transport.transfer;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.codec.SplitEncodable;

/**
 * The messages of {@link TransferEndpoint}. The receiver draws {@code transferId}. The source draws {@code sessionId}, so
 * that a delayed {@link Open} cannot continue a transfer from another snapshot. The content of an {@link Open} or a {@link
 * Chunk} follows the message.
 */
sealed interface TransferMessage extends Encodable {
    int OPEN_TAG = 0;
    int ACKNOWLEDGEMENT_TAG = 1;
    int POLL_TAG = 2;
    int RESEND_TAG = 3;
    int CLOSE_TAG = 4;
    int CHUNK_TAG = 5;
    int PROGRESS_TAG = 6;
    int REFUSAL_TAG = 7;

    long transferId();

    /** A message to the source. */
    sealed interface Request extends TransferMessage {}

    /** A message to the receiver. */
    sealed interface Response extends TransferMessage {}

    record Open(long transferId) implements Request {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(OPEN_TAG).writeLong(transferId);
        }
    }

    record Acknowledgement(long transferId, int storedChunkCount) implements Request {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(ACKNOWLEDGEMENT_TAG).writeLong(transferId).writeVarLong(storedChunkCount);
        }
    }

    /** A periodic acknowledgement, which the source answers with {@link Progress}. */
    record Poll(long transferId, int storedChunkCount) implements Request {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(POLL_TAG).writeLong(transferId).writeVarLong(storedChunkCount);
        }
    }

    /** Asks for the chunks from {@code sequence} on again. */
    record Resend(long transferId, int sequence) implements Request {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(RESEND_TAG).writeLong(transferId).writeVarLong(sequence);
        }
    }

    record Close(long transferId) implements Request {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(CLOSE_TAG).writeLong(transferId);
        }
    }

    record Chunk(long transferId, long sessionId, int sequence) implements Response {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(CHUNK_TAG)
                    .writeLong(transferId)
                    .writeLong(sessionId)
                    .writeVarLong(sequence);
        }
    }

    /** It follows the chunks in the bulk queue, so any of the first {@code sentChunkCount} that has not arrived is lost. */
    record Progress(long transferId, long sessionId, int sentChunkCount) implements Response {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(PROGRESS_TAG)
                    .writeLong(transferId)
                    .writeLong(sessionId)
                    .writeVarLong(sentChunkCount);
        }
    }

    /** The source has ended the transfer, or does not know it. */
    record Refusal(long transferId, boolean isBusy) implements Response {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(REFUSAL_TAG).writeLong(transferId).writeBoolean(isBusy);
        }
    }

    /** Returns this message followed by {@code content}. */
    default Encodable appendContent(Encodable content) {
        return SplitEncodable.concatenate(this, content);
    }

    static TransferMessage readFrom(ByteReader reader) {
        int tag = reader.readByte();
        long transferId = reader.readLong();
        return switch (tag) {
            case OPEN_TAG -> new Open(transferId);
            case ACKNOWLEDGEMENT_TAG -> new Acknowledgement(transferId, reader.readVarInt());
            case POLL_TAG -> new Poll(transferId, reader.readVarInt());
            case RESEND_TAG -> new Resend(transferId, reader.readVarInt());
            case CLOSE_TAG -> new Close(transferId);
            case CHUNK_TAG -> new Chunk(transferId, reader.readLong(), reader.readVarInt());
            case PROGRESS_TAG -> new Progress(transferId, reader.readLong(), reader.readVarInt());
            case REFUSAL_TAG -> new Refusal(transferId, reader.readBoolean());
            default -> throw new DecodingException("unknown transfer message tag " + tag);
        };
    }
}
