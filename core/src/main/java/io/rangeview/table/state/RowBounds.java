package io.rangeview.table.state;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.table.edit.StampOrigin;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.recent.TimestampMaxima;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.ElementStamps;
import io.rangeview.table.row.PartitionHeader;
import io.rangeview.table.row.Stamp;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Upper bounds of what in a range's rows can refuse a write: their sizes, and the driver timestamps that none of its log's writes has stored.
 * They outlast the loss of a row. They decide only whether an answer waits for another replica, so replicas may differ in them.
 *
 * <p>A checkpoint of release 0.3.0 or earlier lacks them. They are then unknown until a scan has read the rows. Thread-safe.
 */
public final class RowBounds implements Encodable {
    /** A write of a few operations on rows up to this size reaches no limit of size, elements or memory. */
    public static final long MAX_ORDINARY_BYTES = 128 << 10;

    private final Set<Integer> hugeRowTableIds = new TreeSet<>();
    private final TimestampMaxima maxTimestampsByWriter = new TimestampMaxima();
    private boolean isComplete = true;
    private volatile boolean isChanged;

    /** No write with a higher timestamp can be refused. It spares each write the lock and the collections. */
    private volatile long maxRefusedMicros;

    /** Returns whether a stored row of the table may be so large, or have so high a timestamp, that it refuses a write. */
    public boolean mayRefuseWrite(int tableId, WriteTimestamp timestamp) {
        long micros = timestamp.source() == WriteTimestamp.Source.DRIVER ? timestamp.micros() : Long.MAX_VALUE;
        return micros <= maxRefusedMicros && checkBounds(tableId, timestamp);
    }

    private synchronized boolean checkBounds(int tableId, WriteTimestamp timestamp) {
        return !isComplete
                || (!hugeRowTableIds.isEmpty() && hugeRowTableIds.contains(tableId))
                || (timestamp.source() == WriteTimestamp.Source.DRIVER
                        && timestamp.micros()
                                <= maxTimestampsByWriter.getMaxMicros(StampOrigin.toWriterBits(timestamp.writerId())));
    }

    public synchronized boolean isComplete() {
        return isComplete;
    }

    /** States that {@link #addRecord} has got every record of a snapshot that matched its digests. */
    public synchronized void markComplete() {
        isComplete = true;
        isChanged = true;
        updateSummary();
    }

    public void addRowSize(byte[] key, BaseRow row) {
        if (row.getValueBytes() > MAX_ORDINARY_BYTES) {
            synchronized (this) {
                if (hugeRowTableIds.add(RowKeys.getTableId(key))) {
                    isChanged = true;
                    updateSummary();
                }
            }
        }
    }

    /** Adds a row or partition header that was not stored by a write. */
    public void addRecord(byte[] key, byte[] record, long nowMicros) {
        if (RowKeys.isPartitionHeaderKey(key)) {
            PartitionHeader.decode(record).tombstones().forEach(tombstone -> addStamp(tombstone.stamp(), nowMicros));
            return;
        }
        addRow(key, BaseRow.decode(record), nowMicros);
    }

    /** Adds the complete bounds that {@link #writeTo} has encoded. */
    public synchronized void addBounds(byte[] encodedBounds, long nowMicros) {
        RowBounds other = new RowBounds();
        other.readBounds(new ByteReader(encodedBounds));
        hugeRowTableIds.addAll(other.hugeRowTableIds);
        maxTimestampsByWriter.addMaxima(other.maxTimestampsByWriter, nowMicros);
        isChanged = true;
        updateSummary();
    }

    /** As {@link #addRecord}, for a decoded row. */
    public void addRow(byte[] key, BaseRow row, long nowMicros) {
        addRowSize(key, row);
        addStamp(row.liveness(), nowMicros);
        addStamp(row.deletion(), nowMicros);
        for (Cell cell : row.cells()) {
            addStamp(cell.stamp(), nowMicros);
            if (cell.elementStamps() != null) {
                ElementStamps.decode(cell.elementStamps()).streamStamps().forEach(stamp -> addStamp(stamp, nowMicros));
            }
        }
    }

    @Override
    public synchronized void writeTo(ByteWriter writer) {
        writer.writeList(List.copyOf(hugeRowTableIds), (tableId, output) -> output.writeVarLong(tableId));
        maxTimestampsByWriter.writeTo(writer.writeBoolean(isComplete));
    }

    synchronized void readBounds(ByteReader reader) {
        readHugeRowTables(reader);
        isComplete = reader.readBoolean();
        maxTimestampsByWriter.readMaxima(reader);
        updateSummary();
    }

    /** Reads all that release 0.3.0 stored. */
    synchronized void readHugeRowTables(ByteReader reader) {
        hugeRowTableIds.addAll(reader.readList(ByteReader::readVarInt));
        updateSummary();
    }

    public synchronized void markIncomplete() {
        isComplete = false;
        updateSummary();
    }

    boolean hasChange() {
        return isChanged;
    }

    /** Returns whether the bounds have changed since the last call. The caller must encode them afterwards. */
    boolean takeChange() {
        if (!isChanged) {
            return false;
        }
        isChanged = false;
        return true;
    }

    /** Requires the lock. */
    private void updateSummary() {
        maxRefusedMicros = isComplete && hugeRowTableIds.isEmpty()
                ? maxTimestampsByWriter.getMaxMicrosOfAllKeys()
                : Long.MAX_VALUE;
    }

    synchronized void removeDroppedTables(Schema schema) {
        hugeRowTableIds.removeIf(tableId -> !InternalTables.isStored(tableId, schema));
        updateSummary();
    }

    private void addStamp(@Nullable Stamp stamp, long nowMicros) {
        if (stamp == null || StampOrigin.hasWriter(stamp.origin(), 0)) {
            return;
        }
        long writerBits = StampOrigin.getWriterBits(stamp.origin());
        synchronized (this) {
            if (stamp.micros() > maxTimestampsByWriter.getMaxMicros(writerBits)) {
                maxTimestampsByWriter.addTimestamp(writerBits, stamp.micros(), nowMicros);
                isChanged = true;
                updateSummary();
            }
        }
    }
}
