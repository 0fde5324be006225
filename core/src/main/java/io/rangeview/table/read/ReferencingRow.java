package io.rangeview.table.read;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.Column;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.KeyVersions;
import io.rangeview.table.row.OmittedRow;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.table.row.ViewRow;
import io.rangeview.table.row.VisibleRow;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One view row of a {@link ReferencingResult}. It is resolved once it has the values of all its selected base references, or
 * else the row that its base row yields now. Either way, all its columns are from one version of the base row.
 */
public final class ReferencingRow {
    private final ReadRequest request;
    private final byte[] key;
    private final byte[] baseKey;
    private final VisibleRow row;
    private final Int2ObjectHashMap<byte[]> valuesByColumnId = new Int2ObjectHashMap<>();
    private final List<ReferencedCell> cells = new ArrayList<>(1);
    private @Nullable ReadResult currentRow;

    /** Reads what {@link #appendRecord} has written. */
    ReferencingRow(Table baseTable, ReadRequest request, ByteReader reader) {
        this.request = request;
        this.key = reader.readBytes();
        this.row = new VisibleRow(reader.readBytes(), this::getValue, reader.readVarLong());
        this.baseKey = RowKeys.encodeRowKey(
                baseTable, getKeyValues(baseTable.partitionKey()), getKeyValues(baseTable.clusteringKey()));
        BitSet columnIds = new BitSet();
        for (ReadRequest.Selector selector : request.selectors()) {
            Cell cell = RowProjector.findSelectedCell(selector, row);

            if (cell != null && cell.isBaseReference() && !columnIds.get(cell.columnId())) {
                columnIds.set(cell.columnId());
                cells.add(new ReferencedCell(baseKey, cell.toBaseCell()));
            }
        }
    }

    /**
     * @param nowSeconds the time at which the replica has found the row live, which a retained snapshot fixes
     * @throws DecodingException if {@code record} is malformed, so that its replica learns of the damage
     */
    static void appendRecord(byte[] key, byte[] record, long nowSeconds, ByteWriter output) {
        output.writeBytes(key).writeBytes(ViewRow.decode(key, record).record()).writeVarLong(nowSeconds);
    }

    /**
     * Derives the view row of the base row at {@code baseKey}, for {@link #setCurrentRow}. The result is empty unless that is a
     * live row within the keys of {@code request}. It blocks on the disk.
     *
     * @throws OmittedRowException if the row's view key is too long
     */
    public static ReadResult readCurrentRow(
            StoreReader baseSnapshot, ViewFunction view, byte[] baseKey, ReadRequest request) {
        ValueLoader loader = ValueLoader.forStoredRow(baseSnapshot, baseKey);
        BaseRow baseRow = BaseRow.decodeLiveCells(baseSnapshot.get(Family.ROWS, baseKey));
        List<ProjectedRow> rows = new ArrayList<>(1);
        for (ViewRow viewRow : view.deriveRows(baseKey, baseRow, loader)) {
            if (!request.keys().contains(viewRow.key())) {
                continue;
            }
            long readSeconds = KeyVersions.computeReadSeconds(viewRow.record(), request);
            if (OmittedRow.isOmitted(new ByteReader(viewRow.record()).readVarInt())) {
                OmittedRow.refuseIfVisible(viewRow.record(), readSeconds);
            }
            VisibleRow row = new VisibleRow(viewRow.record(), cell -> loader.loadValue(cell.toBaseCell()), readSeconds);
            if (row.isLive()) {
                rows.add(ProjectedRow.projectRow(viewRow.key(), row, request));
            }
        }
        return new ReadResult(rows.size(), ProjectedRow.encodeRows(rows, true), null, List.of());
    }

    public byte[] getBaseKey() {
        return baseKey;
    }

    /** Returns the cells whose values the row needs. */
    public List<ReferencedCell> getCells() {
        return cells;
    }

    /** Takes the result of {@link ReferencedCell#findValue} for one of {@link #getCells}. */
    public void setValue(ReferencedCell cell, byte @Nullable [] value) {
        if (value != null) {
            valuesByColumnId.put(cell.cell().columnId(), value);
        }
    }

    /** Replaces this row with a result of {@link #readCurrentRow}, from a snapshot that is not older than this row. */
    public void setCurrentRow(ReadResult result) {
        currentRow = result;
    }

    public boolean isResolved() {
        return currentRow != null || valuesByColumnId.size() == cells.size();
    }

    int getCurrentRowBytes() {
        return currentRow == null ? 0 : currentRow.rows().length;
    }

    byte[] getKey() {
        return key;
    }

    /** Returns the answer for this resolved row, whose key may differ, or null if the row has left the requested keys. */
    @Nullable
    ProjectedRow projectRow() {
        if (currentRow == null) {
            return ProjectedRow.projectRow(key, row, request);
        }
        return currentRow.rowCount() == 0 ? null : ProjectedRow.decodeRow(currentRow.rows());
    }

    private byte[] getValue(Cell cell) {
        return cell.isBaseReference() ? requireNonNull(valuesByColumnId.get(cell.columnId())) : cell.payload();
    }

    private List<byte[]> getKeyValues(List<Column> columns) {
        List<byte[]> values = new ArrayList<>(columns.size());
        for (Column column : columns) {
            values.add(requireNonNull(row.getValue(column.id()), "a view row lacks a base key column"));
        }
        return values;
    }
}
