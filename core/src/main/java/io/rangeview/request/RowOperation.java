package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.codec.ErrorTag;
import io.rangeview.schema.KeyRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One operation of a {@link PartitionWrite}. Values are valid and normalized for their column's type. */
public sealed interface RowOperation extends Encodable {
    int UPSERT_TAG = 0;
    int DELETE_ROW_TAG = 1;
    int DELETE_RANGE_TAG = 2;
    int EXTENDED_UPSERT_TAG = 3;
    int TIMESTAMPED_TAG = 4;
    int COPIED_UPSERT_TAG = 5;

    /** The {@link Upsert#readMicros} of a write that is not a copy. */
    long NO_READ_TIME = Long.MIN_VALUE;

    /**
     * The {@link Upsert#readMicros} of a copy that replaces what was read at its timestamp. It is refused with {@link
     * ErrorTag#OUTDATED_REPLACEMENT} if one of its lists has had a prepend, a removal or an index write since, which it would undo.
     */
    long REPLACEMENT_READ_TIME = Long.MAX_VALUE - 1;

    /** Twenty years, as in Cassandra. */
    int MAX_TTL_SECONDS = 630_720_000;

    /**
     * A new value of a regular or static column. A null {@code value} deletes the cell. The value of a multi-cell column
     * replaces all its elements.
     */
    record Assignment(int columnId, byte @Nullable [] value) implements Encodable {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarLong(columnId).writeNullableBytes(value);
        }

        static List<Assignment> readAssignments(ByteReader reader) {
            int count = reader.readCount();
            List<Assignment> assignments = new ArrayList<>(count);
            for (int index = 0; index < count; index++) {
                assignments.add(new Assignment(reader.readVarInt(), reader.readNullableBytes()));
            }
            return assignments;
        }
    }

    /**
     * Sets cells of one row.
     *
     * @param clustering a value for every clustering column, or empty to set the partition's static cells
     * @param isInsert whether the row stays live while all its regular columns are null; ignored for static cells
     * @param ttlSeconds the lifetime of the written values, up to {@link #MAX_TTL_SECONDS}; 0 for no expiry
     * @param readMicros for a copy of cells with their timestamp, when they were read; otherwise {@link #NO_READ_TIME}
     */
    record Upsert(
            List<byte[]> clustering,
            boolean isInsert,
            List<Assignment> assignments,
            List<ElementUpdate> elementUpdates,
            int ttlSeconds,
            long readMicros)
            implements RowOperation {
        public Upsert(
                List<byte[]> clustering,
                boolean isInsert,
                List<Assignment> assignments,
                List<ElementUpdate> elementUpdates,
                int ttlSeconds) {
            this(clustering, isInsert, assignments, elementUpdates, ttlSeconds, NO_READ_TIME);
        }

        public Upsert(List<byte[]> clustering, boolean isInsert, List<Assignment> assignments) {
            this(clustering, isInsert, assignments, List.of(), 0);
        }

        /** Returns the update if it is an {@link ElementUpdate.Kind#COPY}. */
        public @Nullable ElementUpdate findCollectionCopy() {
            return !elementUpdates.isEmpty() && elementUpdates.getFirst().kind() == ElementUpdate.Kind.COPY
                    ? elementUpdates.getFirst()
                    : null;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            boolean isCopy = readMicros != NO_READ_TIME;
            boolean isExtended = isCopy || ttlSeconds != 0 || !elementUpdates.isEmpty();
            int ordinaryTag = isExtended ? EXTENDED_UPSERT_TAG : UPSERT_TAG;
            writer.writeByte(isCopy ? COPIED_UPSERT_TAG : ordinaryTag);
            writeKey(clustering, writer);
            writer.writeBoolean(isInsert).writeVarLong(assignments.size());
            for (int index = 0; index < assignments.size(); index++) {
                assignments.get(index).writeTo(writer);
            }
            if (isExtended) {
                writer.writeList(elementUpdates, ElementUpdate::writeTo).writeVarLong(ttlSeconds);
            }
            if (isCopy) {
                writer.writeLong(readMicros);
            }
        }
    }

    /** Deletes one row, or with an empty {@code clustering} the whole partition, static cells included. */
    record DeleteRow(List<byte[]> clustering) implements RowOperation {
        @Override
        public void writeTo(ByteWriter writer) {
            writeKey(clustering, writer.writeByte(DELETE_ROW_TAG));
        }
    }

    /**
     * Deletes the partition's rows whose keys are in {@code keys}, but not its static cells. Only for tables with
     * clustering columns.
     */
    record DeleteRange(KeyRange keys) implements RowOperation {
        @Override
        public void writeTo(ByteWriter writer) {
            keys.writeTo(writer.writeByte(DELETE_RANGE_TAG));
        }
    }

    /**
     * A statement of a batch that has its own {@code USING TIMESTAMP}.
     *
     * @param operation not a {@code Timestamped}
     */
    record Timestamped(long micros, RowOperation operation) implements RowOperation {
        @Override
        public void writeTo(ByteWriter writer) {
            operation.writeTo(writer.writeByte(TIMESTAMPED_TAG).writeLong(micros));
        }
    }

    /** Returns false if the operation only deletes rows, cells or elements. */
    default boolean addsData() {
        return switch (this) {
            case Upsert upsert ->
                upsert.isInsert()
                        || upsert.assignments().stream().anyMatch(assignment -> assignment.value() != null)
                        || upsert.elementUpdates().stream()
                                .anyMatch(
                                        update -> update.kind() != ElementUpdate.Kind.REMOVE && update.value() != null);
            case Timestamped timestamped -> timestamped.operation().addsData();
            case DeleteRow _, DeleteRange _ -> false;
        };
    }

    /** Returns this operation with {@code elapsedSeconds} less of its TTL, if it has one. At least one second remains. */
    default RowOperation reduceTtl(long elapsedSeconds) {
        return switch (this) {
            case Upsert upsert
            when upsert.ttlSeconds() != 0 ->
                new Upsert(
                        upsert.clustering(),
                        upsert.isInsert(),
                        upsert.assignments(),
                        upsert.elementUpdates(),
                        Math.clamp(upsert.ttlSeconds() - elapsedSeconds, 1, MAX_TTL_SECONDS),
                        upsert.readMicros());
            case Timestamped timestamped ->
                new Timestamped(timestamped.micros(), timestamped.operation().reduceTtl(elapsedSeconds));
            default -> this;
        };
    }

    /** Encodes the values of a partition key or clustering as a list of byte strings. */
    static void writeKey(List<byte[]> values, ByteWriter writer) {
        writer.writeVarLong(values.size());
        for (int index = 0; index < values.size(); index++) {
            writer.writeBytes(values.get(index));
        }
    }

    static RowOperation readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return tag == TIMESTAMPED_TAG
                ? new Timestamped(reader.readLong(), readFields(reader.readByte(), reader))
                : readFields(tag, reader);
    }

    private static RowOperation readFields(int tag, ByteReader reader) {
        return switch (tag) {
            case UPSERT_TAG, EXTENDED_UPSERT_TAG, COPIED_UPSERT_TAG ->
                new Upsert(
                        reader.readByteStrings(),
                        reader.readBoolean(),
                        Assignment.readAssignments(reader),
                        tag == UPSERT_TAG ? List.of() : reader.readList(ElementUpdate::readFrom),
                        tag == UPSERT_TAG ? 0 : reader.readVarInt(),
                        tag == COPIED_UPSERT_TAG ? reader.readLong() : NO_READ_TIME);
            case DELETE_ROW_TAG -> new DeleteRow(reader.readByteStrings());
            case DELETE_RANGE_TAG -> new DeleteRange(KeyRange.readFrom(reader));
            default -> throw new DecodingException("unknown row operation tag " + tag);
        };
    }
}
