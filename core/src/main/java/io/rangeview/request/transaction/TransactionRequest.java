package io.rangeview.request.transaction;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import org.jspecify.annotations.Nullable;

/** One step of a transaction in one range. It is the payload of an {@link EncodedWrite}, and so of a log entry. */
public sealed interface TransactionRequest extends Encodable {
    int CONFIRM_TAG = 0;
    int DECIDE_TAG = 1;
    int REJECT_TAG = 2;
    int COMMIT_TAG = 3;
    int ABORT_TAG = 4;
    int RESOLVE_TAG = 5;
    int FORGET_TAG = 6;
    int RENEW_LEASE_TAG = 7;
    int AWAIT_TAG = 8;
    int RESERVE_RANK_TAG = 9;
    int REFUSE_TAG = 10;

    /**
     * Stores a part as an intent, and returns a {@link Vote}. It has its own {@link WriteKind} instead of a tag.
     *
     * @param startMicros the coordinator's cluster time, or 0 if it has none
     * @param write has conditions, possibly none, if any part of the transaction has
     * @param order null before feature version 7
     */
    record Prepare(
            PartId partId,
            long startMicros,
            PartitionWrite write,
            @Nullable PartOrder order) implements TransactionRequest {
        public Prepare(PartId partId, long startMicros, PartitionWrite write) {
            this(partId, startMicros, write, null);
        }

        @Override
        public EncodedWrite toEncodedWrite() {
            return new EncodedWrite(WriteKind.PREPARE, write.schemaVersion(), toBytes(), write.conditions() != null);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            write.writeTo(writer);
            partId.writeTo(writer);
            writer.writeLong(startMicros);
            if (order != null) {
                order.writeTo(writer);
            }
        }
    }

    /** Tells a part that its transaction will reserve a rank, and returns a {@link Vote}. A blocked part votes once it is free, or after a timeout. */
    record Await(PartId partId) implements TransactionRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            partId.writeTo(writer.writeByte(AWAIT_TAG));
        }
    }

    /** Returns a {@link Vote} for at least {@code minRank}, and for more than all ranks that the range has reserved before.
     *
     * @param foreignTimes what the transactions have met. For the same writers, the vote has the highest times of all requests, but none after
     *     its request's entry. It is empty before feature version 7
     */
    record ReserveRank(TransactionId transactionId, long minRank, WriterTimes foreignTimes)
            implements TransactionRequest {
        public ReserveRank(TransactionId transactionId, long minRank) {
            this(transactionId, minRank, WriterTimes.NONE);
        }

        @Override
        public PartId partId() {
            return transactionId.getHomePart();
        }

        @Override
        public void writeTo(ByteWriter writer) {
            transactionId.writeTo(writer.writeByte(RESERVE_RANK_TAG));
            writer.writeLong(minRank);
            if (!foreignTimes.isEmpty()) {
                foreignTimes.writeTo(writer);
            }
        }
    }

    /** Tells a part its final rank, and returns a {@link Vote}. A part with conditions votes once it has tested them, and another once its {@link PartOrder#awaitedParts} are gone. */
    record Confirm(PartId partId, Position position) implements TransactionRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            partId.writeTo(writer.writeByte(CONFIRM_TAG));
            position.writeTo(writer);
        }
    }

    /** Commits a transaction in its home range, unless it was aborted, or a driver has sent it before. */
    record Decide(Decision decision, WriteTimestamp timestamp) implements TransactionRequest {
        @Override
        public PartId partId() {
            return decision.transactionId().getHomePart();
        }

        @Override
        public void writeTo(ByteWriter writer) {
            decision.writeTo(writer.writeByte(DECIDE_TAG));
            timestamp.writeTo(writer);
        }
    }

    /** Aborts a transaction whose conditions failed. It fails like a {@link Decide}, and likewise excludes a driver's other attempts. */
    record Reject(TransactionId transactionId, WriteTimestamp timestamp) implements TransactionRequest {
        @Override
        public PartId partId() {
            return transactionId.getHomePart();
        }

        @Override
        public void writeTo(ByteWriter writer) {
            transactionId.writeTo(writer.writeByte(REJECT_TAG));
            timestamp.writeTo(writer);
        }
    }

    /**
     * Stops all attempts of a batch whose {@linkplain WriteTimestamp#hasFinalRefusal refusal is final}, before its client is told
     * that it is not applied. It fails if one may have committed.
     *
     * @param homePart part 0, without operations
     */
    record Refuse(TransactionId transactionId, PartitionWrite homePart) implements TransactionRequest {
        @Override
        public PartId partId() {
            return transactionId.getHomePart();
        }

        @Override
        public void writeTo(ByteWriter writer) {
            transactionId.writeTo(writer.writeByte(REFUSE_TAG));
            homePart.writeTo(writer);
        }
    }

    /** Tells a part that its transaction is committed, and succeeds once the part is applied. */
    record Commit(PartId partId, Position position) implements TransactionRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            partId.writeTo(writer.writeByte(COMMIT_TAG));
            position.writeTo(writer);
        }
    }

    /** Removes a part of a transaction that can no longer commit. */
    record Abort(PartId partId) implements TransactionRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            partId.writeTo(writer.writeByte(ABORT_TAG));
        }
    }

    /** Returns the home range's {@link Decision}. If it has none, the transaction can no longer commit. */
    record Resolve(TransactionId transactionId) implements TransactionRequest {
        @Override
        public PartId partId() {
            return transactionId.getHomePart();
        }

        @Override
        public void writeTo(ByteWriter writer) {
            transactionId.writeTo(writer.writeByte(RESOLVE_TAG));
        }
    }

    /** Removes the decision of a transaction whose parts are all applied. */
    record Forget(TransactionId transactionId) implements TransactionRequest {
        @Override
        public PartId partId() {
            return transactionId.getHomePart();
        }

        @Override
        public void writeTo(ByteWriter writer) {
            transactionId.writeTo(writer.writeByte(FORGET_TAG));
        }
    }

    /** Tells the leader of the home range that a transaction makes progress. The leader answers it without a log entry. */
    record RenewLease(TransactionId transactionId) implements TransactionRequest {
        @Override
        public PartId partId() {
            return transactionId.getHomePart();
        }

        @Override
        public void writeTo(ByteWriter writer) {
            transactionId.writeTo(writer.writeByte(RENEW_LEASE_TAG));
        }
    }

    /** Returns the part whose intent the request may change. */
    PartId partId();

    default EncodedWrite toEncodedWrite() {
        return new EncodedWrite(WriteKind.TRANSACTION_STEP, 0, toBytes());
    }

    /** @param kind {@link WriteKind#PREPARE} or {@link WriteKind#TRANSACTION_STEP} */
    static TransactionRequest readFrom(WriteKind kind, ByteReader reader) {
        if (kind == WriteKind.PREPARE) {
            PartitionWrite write = PartitionWrite.readFrom(reader);
            return new Prepare(
                    PartId.readFrom(reader),
                    reader.readLong(),
                    write,
                    reader.hasRemaining() ? PartOrder.readFrom(reader) : null);
        }
        int tag = reader.readByte();
        return switch (tag) {
            case CONFIRM_TAG -> new Confirm(PartId.readFrom(reader), Position.readFrom(reader));
            case DECIDE_TAG -> new Decide(Decision.readFrom(reader), WriteTimestamp.readFrom(reader));
            case REJECT_TAG -> new Reject(TransactionId.readFrom(reader), WriteTimestamp.readFrom(reader));
            case REFUSE_TAG -> new Refuse(TransactionId.readFrom(reader), PartitionWrite.readFrom(reader));
            case COMMIT_TAG -> new Commit(PartId.readFrom(reader), Position.readFrom(reader));
            case ABORT_TAG -> new Abort(PartId.readFrom(reader));
            case RESOLVE_TAG -> new Resolve(TransactionId.readFrom(reader));
            case FORGET_TAG -> new Forget(TransactionId.readFrom(reader));
            case RENEW_LEASE_TAG -> new RenewLease(TransactionId.readFrom(reader));
            case AWAIT_TAG -> new Await(PartId.readFrom(reader));
            case RESERVE_RANK_TAG ->
                new ReserveRank(
                        TransactionId.readFrom(reader),
                        reader.readLong(),
                        reader.hasRemaining() ? WriterTimes.readFrom(reader) : WriterTimes.NONE);
            default -> throw new DecodingException("unknown transaction request tag " + tag);
        };
    }
}
