package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyFormatter;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * The view row that stands for a base row whose key value is too long. Feeds, digests and copies treat it like any view
 * row, and a read that reaches it is refused. Relative to every key that a statement can name, its key sorts where the
 * full key would, so exactly the reads that the row belongs to reach it, and no other read has to look for it.
 *
 * <pre>
 * key      the view key up to a prefix of the first oversized value, then the base key
 * record   a {@link CellSection} with the static flag and one cell, whose payload is a section of the base row's key cells
 * </pre>
 *
 * No other record has that flag and one cell, because static cells are stored with their partition key.
 */
public final class OmittedRow {
    /** Above the length of the comparable encoding of any value that fits in a key. */
    private static final int CLUSTERING_PREFIX_BYTES = 4 * ViewFunction.MAX_KEY_VALUE_BYTES;

    private OmittedRow() {}

    /** Returns whether {@code header} is that of the {@link CellSection} of an omitted row. */
    public static boolean isOmitted(int header) {
        return CellSection.isStatic(header) && CellSection.getCellCount(header) == 1;
    }

    /** @throws OmittedRowException if the omitted row with {@code record} is in the view at {@code nowSeconds} */
    public static void refuseIfVisible(byte[] record, long nowSeconds) {
        CellSection section = CellSection.readFrom(new ByteReader(record));
        if (section.expiry() == null || section.expiry().isRowVisible(nowSeconds)) {
            throw new OmittedRowException(
                    CellSection.read(new ByteReader(section.cells().getFirst().payload())));
        }
    }

    /** Formats the cells of {@code keyColumns}, as in {@code id = 7 AND stop = 0}. */
    public static String formatPrimaryKey(List<Column> keyColumns, List<Cell> cells) {
        StringJoiner restrictions = new StringJoiner(" AND ");
        for (Column column : keyColumns) {
            Cell cell = Cell.find(cells, column.id());
            restrictions.add(KeyFormatter.formatRestriction(column, cell == null ? null : cell.payload()));
        }
        return restrictions.toString();
    }

    /** One of the values in {@code partitionKey} and {@code clustering} must be too long. */
    static byte[] encodeKey(Table view, List<byte[]> partitionKey, List<byte[]> clustering, byte[] baseKey) {
        ByteWriter writer = new ByteWriter();
        if (partitionKey.stream().anyMatch(OmittedRow::isOversized)) {
            // The shortened values are still too long for a statement to name, so only scans reach them.
            List<byte[]> shortenedValues = partitionKey.stream()
                    .map(value ->
                            isOversized(value) ? Arrays.copyOf(value, ViewFunction.MAX_KEY_VALUE_BYTES + 1) : value)
                    .toList();
            writer.writeRaw(RowKeys.encodeRowKey(view, shortenedValues, List.of()));
        } else {
            int index = 0;
            while (!isOversized(clustering.get(index))) {
                index++;
            }
            int valueOffset = RowKeys.encodeRowKey(view, partitionKey, clustering.subList(0, index)).length;
            byte[] key = RowKeys.encodeRowKey(view, partitionKey, clustering.subList(0, index + 1));
            writer.writeRaw(key, 0, Math.min(key.length, valueOffset + CLUSTERING_PREFIX_BYTES));
        }
        return writer.writeRaw(baseKey).toByteArray();
    }

    static void writeRecord(List<Cell> baseKeyCells, @Nullable RowExpiry expiry, long baseToken, ByteWriter writer) {
        byte[] payload = new CellSection(false, null, baseKeyCells).toBytes();
        List<Cell> cells = List.of(new Cell(0, Cell.Kind.INLINE, payload, Stamp.NONE));
        ViewRow.writeRecord(new CellSection(true, expiry, cells), baseToken, writer);
    }

    private static boolean isOversized(byte[] value) {
        return value.length > ViewFunction.MAX_KEY_VALUE_BYTES;
    }
}
