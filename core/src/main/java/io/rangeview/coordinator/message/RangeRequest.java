package io.rangeview.coordinator.message;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.request.CutOperation;
import io.rangeview.request.CutPosition;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.request.subscription.WatchPosition;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.read.ReferencedCell;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a coordinator asks of one replica of a range. */
public sealed interface RangeRequest extends Encodable {
    int WRITE_TAG = 0;
    int BASE_READ_TAG = 1;
    int VIEW_READ_TAG = 2;
    int SCHEMA_BARRIER_TAG = 3;
    int LARGE_COLUMNS_TAG = 9;
    int CELL_READ_TAG = 10;
    int CURRENT_ROW_READ_TAG = 11;
    int SNAPSHOT_RELEASE_TAG = 12;
    int CHANGE_READ_TAG = 16;
    int CUT_SEAL_TAG = 17;
    int CUT_PAGING_TAG = 19;
    int WATCH_READ_TAG = 20;
    int WATCH_POLL_TAG = 21;

    /**
     * A write for the leader.
     *
     * @param messageNumber rises with each write message of a shard, so that a duplicate of a refused one is ignored
     */
    record Write(WriteId id, long messageNumber, EncodedWrite write) implements RangeRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            id.writeTo(writer.writeByte(WRITE_TAG));
            write.writeTo(writer.writeVarLong(messageNumber));
        }
    }

    /** A read that sees every acknowledged write (invariant I2). Any replica serves it. */
    record BaseRead(ReadRequest read) implements RangeRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            read.writeTo(writer.writeByte(BASE_READ_TAG));
        }
    }

    /** A read of a change stream that sees every acknowledged write. Any replica serves it. */
    record ChangeRead(ChangeRequest read) implements RangeRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            read.writeTo(writer.writeByte(CHANGE_READ_TAG));
        }
    }

    /** A read through the freshness gate. */
    record ViewRead(ReadRequest read, boolean isRecentProofRequired) implements RangeRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            read.writeTo(writer.writeByte(VIEW_READ_TAG));
            writer.writeBoolean(isRecentProofRequired);
        }
    }

    /**
     * Returns a {@link io.rangeview.request.subscription.WatchResult} through the freshness gate. It needs feature version 8.
     *
     * @param read has the keys of all rows of one stored partition
     * @param position null to start a subscription
     */
    record WatchRead(ReadRequest read, @Nullable WatchPosition position, boolean isRecentProofRequired)
            implements RangeRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            read.writeTo(writer.writeByte(WATCH_READ_TAG));
            writer.writeBoolean(position != null);
            if (position != null) {
                position.writeTo(writer);
            }
            writer.writeBoolean(isRecentProofRequired);
        }
    }

    /** Asks the one node of all {@code positions}, of any ranges, which of them have changes. It needs feature version 8. */
    record WatchPoll(List<WatchPosition> positions) implements RangeRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(WATCH_POLL_TAG).writeList(positions, WatchPosition::writeTo);
        }
    }

    /** Advances the snapshot of a cut that {@code read} names to {@code cursors}, which are by base range. It needs feature version 7. */
    record CutSeal(ReadRequest read, List<Long> cursors) implements RangeRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            read.writeTo(writer.writeByte(CUT_SEAL_TAG));
            CutPosition.writeCursors(cursors, writer);
        }
    }

    /**
     * Applies {@code operation} to the snapshot of a cut that {@code read} names. It needs feature version 7.
     *
     * @param sinceMicros the cluster time at which the history of {@code operation} starts, or 0 if it needs none
     * @param rowIds the rows of {@link CutOperation#LIST_INSERTS}, otherwise empty
     */
    record CutPaging(ReadRequest read, CutOperation operation, long sinceMicros, List<Long> rowIds)
            implements RangeRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            read.writeTo(writer.writeByte(CUT_PAGING_TAG));
            writer.writeEnum(operation)
                    .writeLong(sinceMicros)
                    .writeList(rowIds, (rowId, output) -> output.writeLong(rowId));
        }
    }

    /** Closes a view snapshot that the replica has retained, if it still exists. */
    record SnapshotRelease(SnapshotId snapshotId) implements RangeRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            snapshotId.writeTo(writer.writeByte(SNAPSHOT_RELEASE_TAG));
        }
    }

    /** Succeeds once the range's log has committed {@code schemaVersion}. */
    record SchemaBarrier(long schemaVersion) implements RangeRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(SCHEMA_BARRIER_TAG).writeVarLong(schemaVersion);
        }
    }

    /** Returns one row for each column of the table that has ever held a large cell: the column id as an int. */
    record LargeColumnsRead(int tableId) implements RangeRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(LARGE_COLUMNS_TAG).writeVarLong(tableId);
        }
    }

    /** A read of the base table on behalf of a view read whose result has base references. */
    sealed interface ReferenceRead extends RangeRequest {
        int baseTableId();

        ReadRequest viewRead();
    }

    /** Returns the result of {@link ReferencedCell#readValues}. The cells are in ranges that {@code nodeId} holds. */
    record CellRead(int baseTableId, ReadRequest viewRead, long nodeId, List<ReferencedCell> cells)
            implements ReferenceRead {
        @Override
        public void writeTo(ByteWriter writer) {
            viewRead.writeTo(writer.writeByte(CELL_READ_TAG).writeVarLong(baseTableId));
            ReferencedCell.writeCells(cells, writer.writeLong(nodeId));
        }
    }

    /**
     * Returns the view row that a base row yields after every acknowledged write. If that base row still has all of {@code cells}, it
     * returns their values as a {@link CellRead} does, with {@link io.rangeview.request.ReadResult#hasBaseReferences} set.
     */
    record CurrentRowRead(int baseTableId, ReadRequest viewRead, byte[] baseKey, List<ReferencedCell> cells)
            implements ReferenceRead {
        @Override
        public void writeTo(ByteWriter writer) {
            viewRead.writeTo(writer.writeByte(CURRENT_ROW_READ_TAG).writeVarLong(baseTableId));
            ReferencedCell.writeCells(cells, writer.writeBytes(baseKey));
        }
    }

    static RangeRequest readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case WRITE_TAG -> new Write(WriteId.readFrom(reader), reader.readVarLong(), EncodedWrite.readFrom(reader));
            case BASE_READ_TAG -> new BaseRead(ReadRequest.readFrom(reader));
            case CHANGE_READ_TAG -> new ChangeRead(ChangeRequest.readFrom(reader));
            case VIEW_READ_TAG -> new ViewRead(ReadRequest.readFrom(reader), reader.readBoolean());
            case WATCH_READ_TAG ->
                new WatchRead(
                        ReadRequest.readFrom(reader),
                        reader.readBoolean() ? WatchPosition.readFrom(reader) : null,
                        reader.readBoolean());
            case WATCH_POLL_TAG -> new WatchPoll(reader.readList(WatchPosition::readFrom));
            case CUT_SEAL_TAG -> new CutSeal(ReadRequest.readFrom(reader), reader.readList(ByteReader::readVarLong));
            case CUT_PAGING_TAG ->
                new CutPaging(
                        ReadRequest.readFrom(reader),
                        reader.readEnum(CutOperation.values()),
                        reader.readLong(),
                        reader.readList(ByteReader::readLong));
            case SNAPSHOT_RELEASE_TAG -> new SnapshotRelease(SnapshotId.readFrom(reader));
            case SCHEMA_BARRIER_TAG -> new SchemaBarrier(reader.readVarLong());
            case LARGE_COLUMNS_TAG -> new LargeColumnsRead(reader.readVarInt());
            case CELL_READ_TAG ->
                new CellRead(
                        reader.readVarInt(),
                        ReadRequest.readFrom(reader),
                        reader.readLong(),
                        ReferencedCell.readCells(reader));
            case CURRENT_ROW_READ_TAG ->
                new CurrentRowRead(
                        reader.readVarInt(),
                        ReadRequest.readFrom(reader),
                        reader.readBytes(),
                        ReferencedCell.readCells(reader));
            default -> throw new DecodingException("unknown range request tag " + tag);
        };
    }
}
