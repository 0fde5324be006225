package io.rangeview.table.transaction;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.PartId;
import io.rangeview.request.transaction.Position;
import io.rangeview.table.changelog.WriteId;
import org.jspecify.annotations.Nullable;

/**
 * What a range holds in memory of a stored write that is not applied yet: a part of a transaction, or a write that met a lock.
 *
 * @param index of the entry that stored it
 * @param partId null for a queued write
 * @param byteCount of the stored write
 */
public record Intent(
        long index,
        @Nullable PartId partId,
        PartitionToken partition,
        LockSet locks,
        int byteCount,
        WriteTimestamp timestamp,
        boolean hasConditions,
        Status status)
        implements Encodable {
    private static final Stage[] STAGES = Stage.values();

    /** The ordinals are stored. */
    public enum Stage {
        /** A write to one partition waits for earlier intents. */
        QUEUED,
        PREPARED,
        /** A part with conditions has its final rank, and waits to test them. */
        CONFIRMED,
        /** It has tested them. Nothing else changes its rows until it is applied or aborted. */
        EVALUATED,
        COMMITTED,
        /** It is applied and holds no lock, but later entries still remove rows of its range deletes. */
        DELETING
    }

    /**
     * @param position a lower bound until the part is confirmed or committed. For a queued write, only its time counts
     * @param waiterId the request that running the intent answers: the queued write, or the confirmation
     * @param isOptimistic whether the part was prepared beside no undecided one, and has had no request since. Its transaction may
     *     then lack other intents, and still keep this rank
     */
    public record Status(
            Stage stage, Position position, @Nullable WriteId waiterId, boolean isOptimistic) implements Encodable {
        private static final int WAITER_FLAG = 1;
        private static final int OPTIMISTIC_FLAG = 2;

        public Status(Stage stage, Position position, @Nullable WriteId waiterId) {
            this(stage, position, waiterId, false);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            position.writeTo(writer.writeEnum(stage));
            writer.writeByte((waiterId == null ? 0 : WAITER_FLAG) | (isOptimistic ? OPTIMISTIC_FLAG : 0));
            if (waiterId != null) {
                waiterId.writeTo(writer);
            }
        }

        static Status readFrom(ByteReader reader) {
            Stage stage = reader.readEnum(STAGES);
            Position position = Position.readFrom(reader);
            int flags = reader.readByte();
            WriteId waiterId = (flags & WAITER_FLAG) == 0 ? null : WriteId.readFrom(reader);
            return new Status(stage, position, waiterId, (flags & OPTIMISTIC_FLAG) != 0);
        }
    }

    public Stage getStage() {
        return status.stage();
    }

    public Position getPosition() {
        return status.position();
    }

    public boolean isOptimistic() {
        return status.isOptimistic();
    }

    /** Requires a part. */
    public PartId getPartId() {
        return requireNonNull(partId);
    }

    /** Requires the stage {@code QUEUED} or {@code CONFIRMED}. */
    public WriteId getWaiterId() {
        return requireNonNull(status.waiterId());
    }

    /** Returns whether this is a part that does not know the outcome of its transaction. */
    public boolean isUndecided() {
        return getStage() == Stage.PREPARED || getStage() == Stage.CONFIRMED || getStage() == Stage.EVALUATED;
    }

    /** Returns whether this is a part whose conditions are yet to be tested. Its transaction cannot have committed. */
    public boolean awaitsEvaluation() {
        return hasConditions && (getStage() == Stage.PREPARED || getStage() == Stage.CONFIRMED);
    }

    /** Returns whether the result of its conditions depends on its rows staying unchanged. */
    boolean isExclusive() {
        return hasConditions && (getStage() == Stage.EVALUATED || getStage() == Stage.COMMITTED);
    }

    boolean overlapsIntent(Intent other) {
        return locks.overlapsLocks(other.locks);
    }

    Intent withStatus(Status newStatus) {
        return new Intent(index, partId, partition, locks, byteCount, timestamp, hasConditions, newStatus);
    }

    Intent withLocks(LockSet newLocks) {
        return new Intent(index, partId, partition, newLocks, byteCount, timestamp, hasConditions, status);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(index).writeBoolean(partId != null);
        if (partId != null) {
            partId.writeTo(writer);
        }
        partition.writeTo(writer);
        locks.writeTo(writer);
        timestamp.writeTo(writer.writeVarLong(byteCount));
        status.writeTo(writer.writeBoolean(hasConditions));
    }

    static Intent readFrom(ByteReader reader) {
        return new Intent(
                reader.readVarLong(),
                reader.readBoolean() ? PartId.readFrom(reader) : null,
                PartitionToken.readFrom(reader),
                LockSet.readFrom(reader),
                reader.readVarInt(),
                WriteTimestamp.readFrom(reader),
                reader.readBoolean(),
                Status.readFrom(reader));
    }
}
