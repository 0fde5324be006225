package io.rangeview.query.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Checksums;
import io.rangeview.codec.DecodingException;
import io.rangeview.query.api.QueryException;
import io.rangeview.request.KeyPlacement;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the next page starts. Any node can continue from it.
 *
 * <pre>
 * version (1 byte), table id (varint), returned row count (varint), range index (varint), resume key (bytes),
 * partition key (bytes), its row count (varint), key time unless 0 (8), CRC-32C of all before (4)
 * </pre>
 *
 * <p>Version 3 always has the key time, and a {@link PartitionCursor} after it. Version 4 has a {@link CutCursor} there.
 * A version with {@link #PLACEMENT_FLAG} has the placement time (varint) before the key time.
 *
 * <p>It comes from the client, and the checksum detects only accidents. It is safe to forge because it can only narrow
 * one of the key ranges that the statement itself selects, snapshot ids are random, and a former view that it selects is authorized. It names its table by id, because a key means
 * nothing in a table or view that was created again, perhaps with another key or order.
 *
 * @param returnedRowCount the rows of all earlier pages, which count towards {@code LIMIT}
 * @param resumeKey the start of the unread keys of range {@code rangeIndex}, or their end in a reversed scan, without
 *     the table id; for a table that is paged by offset, a hash of the returned rows
 * @param placementSeconds the {@link KeyPlacement#seconds} of all pages, or 0 if they have none
 * @param keyTimeMicros the time with which the first page evaluated its keys, or 0 if they do not depend on it
 */
record PagingState(
        int tableId,
        long returnedRowCount,
        int rangeIndex,
        byte[] resumeKey,
        PartitionProgress partition,
        long placementSeconds,
        long keyTimeMicros,
        @Nullable PageCursor cursor) {

    private static final int VERSION = 2;
    private static final int CURSOR_VERSION = 3;
    private static final int CUT_VERSION = 4;
    private static final int PLACEMENT_FLAG = 0x10;
    private static final int TABLE_ID_BYTES = Integer.BYTES;

    static PagingState createAt(
            ScanPosition position,
            boolean isReversed,
            long returnedRowCount,
            PartitionProgress partition,
            @Nullable KeyPlacement placement,
            long keyTimeMicros,
            @Nullable PageCursor cursor) {
        KeyRange keys = position.remainingKeys();
        byte[] key = isReversed ? keys.end() : keys.start();
        byte[] resumeKey = Arrays.copyOfRange(key, TABLE_ID_BYTES, key.length);
        return new PagingState(
                RowKeys.getTableId(keys.start()),
                returnedRowCount,
                position.rangeIndex(),
                resumeKey,
                partition,
                placement == null ? 0 : placement.seconds(),
                keyTimeMicros,
                cursor);
    }

    /** Returns the state of a table that is paged by offset. */
    static PagingState createAtOffset(Table table, long returnedRowCount, byte[] rowsHash) {
        return new PagingState(table.id(), returnedRowCount, 0, rowsHash, PartitionProgress.NONE, 0, 0, null);
    }

    /** Returns the table id in {@code bytes} without checking them, or 0 if they have none. */
    static int peekTableId(byte[] bytes) {
        try {
            ByteReader reader = new ByteReader(bytes);
            reader.readByte();
            return reader.readVarInt();
        } catch (DecodingException _) {
            return 0;
        }
    }

    static PagingState decodeState(byte[] bytes, Table table) {
        try {
            ByteReader reader = new ByteReader(bytes);
            int version = reader.readByte();
            PagingState state = new PagingState(
                    reader.readVarInt(),
                    reader.readVarLong(),
                    reader.readVarInt(),
                    reader.readBytes(),
                    new PartitionProgress(reader.readBytes(), reader.readVarLong()),
                    (version & PLACEMENT_FLAG) == 0 ? 0 : reader.readVarLong(),
                    reader.getRemaining() > Integer.BYTES ? reader.readLong() : 0,
                    switch (version & ~PLACEMENT_FLAG) {
                        case CURSOR_VERSION -> PartitionCursor.readFrom(reader);
                        case CUT_VERSION -> CutCursor.readFrom(reader);
                        default -> null;
                    });
            int expectedChecksum = Checksums.computeCrc32c(bytes, 0, reader.getPosition());
            boolean isIntact = reader.readInt() == expectedChecksum && !reader.hasRemaining();
            if (!isIntact
                    || version != state.getVersion()
                    || state.returnedRowCount < 0
                    || state.placementSeconds < 0
                    || state.partition.rowCount() < 0) {
                throw createError();
            }
            if (state.tableId != table.id()) {
                throw QueryException.createUndefined(
                        "the paging state belongs to another table, or " + table.getQualifiedName()
                                + " was truncated, swapped or created again; start from the first page");
            }
            return state;
        } catch (DecodingException exception) {
            throw createError();
        }
    }

    byte[] encodeState() {
        ByteWriter writer =
                new ByteWriter().writeByte(getVersion()).writeVarLong(tableId).writeVarLong(returnedRowCount);
        writer.writeVarLong(rangeIndex).writeBytes(resumeKey);
        writer.writeBytes(partition.partitionKey()).writeVarLong(partition.rowCount());
        if (placementSeconds != 0) {
            writer.writeVarLong(placementSeconds);
        }
        if (keyTimeMicros != 0 || cursor != null) {
            writer.writeLong(keyTimeMicros);
        }
        if (cursor != null) {
            cursor.writeTo(writer);
        }
        return writer.writeInt(Checksums.computeCrc32c(writer.getArray(), 0, writer.getLength()))
                .toByteArray();
    }

    /** Returns a position with a non-empty part of one of {@code ranges}, or refuses the paging state. */
    ScanPosition getPosition(List<KeyRange> ranges, boolean isReversed) {
        if (rangeIndex >= ranges.size()) {
            throw createError();
        }
        KeyRange range = ranges.get(rangeIndex);
        byte[] key = new ByteWriter()
                .writeRaw(range.start(), 0, TABLE_ID_BYTES)
                .writeRaw(resumeKey)
                .toByteArray();
        KeyRange remainingKeys = ScanPosition.narrowKeys(range, key, isReversed);
        if (remainingKeys.isEmpty()) {
            throw createError();
        }
        return new ScanPosition(rangeIndex, remainingKeys);
    }

    /** Returns how many more rows {@code limit} allows, or refuses the paging state if that is none. */
    long getRemainingRowCount(long limit) {
        if (returnedRowCount >= limit) {
            throw createError();
        }
        return limit - returnedRowCount;
    }

    /** Refuses the paging state if its snapshots do not suit {@code table}. */
    void validateCursor(Table table, RangeLayout layout) {
        if (cursor != null && !cursor.isValidFor(table, layout)) {
            throw createError();
        }
    }

    private int getVersion() {
        int version = switch (cursor) {
            case null -> VERSION;
            case PartitionCursor _ -> CURSOR_VERSION;
            case CutCursor _ -> CUT_VERSION;
        };
        return placementSeconds == 0 ? version : version | PLACEMENT_FLAG;
    }

    private static QueryException createError() {
        return QueryException.createInvalid("the paging state is damaged or belongs to another statement");
    }
}
