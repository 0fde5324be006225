package io.rangeview.peercopy;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.LargeCellScan;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.RowScanner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads one {@link CopyPart}: its rows in key order, and then their values in file order. One worker uses it at a time. */
final class PartReader implements AutoCloseable {
    /** A chunk's last row ends beyond its size, and should not make the array grow. */
    private static final int SPARE_BYTES = 4 << 10;

    private final StoreSnapshot snapshot;
    private final RowScanner rows;
    private final Predicate<byte[]> recordFilter;
    private final List<PartCell> cells = new ArrayList<>();

    /** Null until all rows are read. */
    private @Nullable LargeCellScan valueScan;

    private int readValueCount;

    /** See {@link PeerCopyChunk.Content}. {@code scannedBytes} includes the rows that are not sent. */
    record Records(
            int rowCount,
            ByteReader rows,
            List<LargeCellScan.Value> values,
            long scannedBytes,
            boolean isPartFinished) {}

    /** Takes over {@code rows}, of which it sends those whose record {@code recordFilter} accepts. */
    PartReader(StoreSnapshot snapshot, RowScanner rows, Predicate<byte[]> recordFilter) {
        this.snapshot = snapshot;
        this.rows = rows;
        this.recordFilter = recordFilter;
    }

    /**
     * Reads about {@code maxBytes} more.
     *
     * @throws io.rangeview.table.row.DriftException if a large cell is missing or does not match its hash
     */
    Records readRecords(int maxBytes) {
        ByteWriter encodedRows = new ByteWriter(valueScan == null ? maxBytes + SPARE_BYTES : 0);
        int rowCount = 0;
        long byteCount = 0;
        while (valueScan == null && byteCount < maxBytes) {
            if (!rows.next()) {
                rows.close();
                valueScan = snapshot.scanLargeCells(
                        cells.stream().map(PartCell::encodeKey).toList());
                break;
            }
            byteCount += rows.getKey().length + rows.getRecord().length;
            if (recordFilter.test(rows.getRecord())) {
                encodedRows.writeBytes(rows.getKey()).writeBytes(rows.getRecord());
                PartCell.addCells(rows.getKey(), rows.getRecord(), cells);
                rowCount++;
            }
        }
        List<LargeCellScan.Value> values = new ArrayList<>();
        while (byteCount < maxBytes && readValueCount < cells.size()) {
            values.add(readNextValue());
            byteCount += values.getLast().bytes().getRemaining();
        }
        ByteReader rowBytes = new ByteReader(encodedRows.getArray(), 0, encodedRows.getLength());
        return new Records(rowCount, rowBytes, values, byteCount, valueScan != null && readValueCount == cells.size());
    }

    @Override
    public void close() {
        rows.close();
    }

    private LargeCellScan.Value readNextValue() {
        LargeCellScan.Value value = requireNonNull(valueScan).readValue(readValueCount++);
        PartCell cell = cells.get(value.index());
        if (LargeCells.isValueOf(cell.cell(), value.bytes())) {
            return new LargeCellScan.Value(
                    value.index(),
                    new ByteReader(value.bytes().readRaw(value.bytes().getRemaining())));
        }
        // An earlier store format may have the cell under another key.
        return new LargeCellScan.Value(
                value.index(), new ByteReader(LargeCells.loadValue(snapshot, cell.rowKeys(), cell.cell())));
    }
}
