package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.IndexDefinition;
import io.rangeview.schema.IndexKeys;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewBuckets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The function from a fully merged base row to its {@linkplain IndexKeys index entries} (invariant I4). Immutable.
 *
 * <p>An entry has no expiry: it stays until its value is removed from the base row, and lookups test that row. Its record follows
 * from its key, so an entry is inserted or deleted, and never updated.
 *
 * <p>A row may precede its index, so no limit on writes could bound its entries. A row beyond the limits has one entry instead, with {@link
 * IndexKeys#OVERFLOW_TOKEN}. The limits are part of the disk format.
 */
public final class IndexFunction {
    public static final int MAX_TERMS_PER_ROW = 4096;

    private static final int MAX_KEY_BYTES_PER_ROW = 1 << 20;
    private static final long[] NO_TOKENS = new long[0];

    private final int indexId;
    private final Column column;
    private final IndexDefinition.Target target;
    private final List<CqlType> termTypes;
    private final @Nullable ViewBuckets buckets;

    /** Takes an entry that only one of two versions of a base row has. */
    public interface ChangeVisitor {
        void visitChange(long token, ViewRow entry, boolean isInsert);
    }

    IndexFunction(Table baseTable, Table index) {
        this.indexId = index.id();
        this.column = index.getIndex().getColumn(baseTable);
        this.target = index.getIndex().target();
        this.termTypes = target.getTermTypes(column.type());
        this.buckets = ViewBuckets.findBuckets(index);
    }

    public int getColumnId() {
        return column.id();
    }

    /** Returns whether one base row can have several entries. */
    public boolean isMultiValued() {
        return target != IndexDefinition.Target.WHOLE_VALUE;
    }

    /** Returns an upper bound of the number of entries of {@code row}, without loading a value. */
    public int estimateEntryCount(BaseRow row) {
        Cell cell = Cell.find(row.cells(), column.id());
        return cell == null || !isMultiValued()
                ? 1
                : Math.min(MAX_TERMS_PER_ROW, cell.getValueLength() / Integer.BYTES);
    }

    List<ViewRow> deriveEntries(byte[] baseKey, BaseRow row, ValueLoader loader) {
        ViewRecord record = createRecord(baseKey);
        List<ViewRow> entries = new ArrayList<>(1);
        for (long token : deriveTokens(baseKey, row, loader)) {
            entries.add(new ViewRow(deriveKey(token, baseKey), record));
        }
        return entries;
    }

    /** Passes the deleted entries to {@code visitor}, and then the inserted ones. */
    public void visitChanges(
            byte[] baseKey, BaseRow oldRow, BaseRow newRow, ValueLoader loader, ChangeVisitor visitor) {
        long[] oldTokens = deriveTokens(baseKey, oldRow, loader);
        long[] newTokens = deriveTokens(baseKey, newRow, loader);
        ViewRecord record = createRecord(baseKey);
        for (long token : oldTokens) {
            if (Arrays.binarySearch(newTokens, token) < 0) {
                visitor.visitChange(token, new ViewRow(deriveKey(token, baseKey), record), false);
            }
        }
        for (long token : newTokens) {
            if (Arrays.binarySearch(oldTokens, token) < 0) {
                visitor.visitChange(token, new ViewRow(deriveKey(token, baseKey), record), true);
            }
        }
    }

    /** Returns the stored key of an entry. */
    public byte[] deriveKey(long token, byte[] baseKey) {
        byte[] key = IndexKeys.encodeKey(indexId, token, baseKey);
        return buckets == null ? key : buckets.toStoredKey(key, buckets.computeBucket(baseKey));
    }

    /** Returns distinct tokens in ascending order. */
    private long[] deriveTokens(byte[] baseKey, BaseRow row, ValueLoader loader) {
        Cell cell = Cell.find(row.cells(), column.id());
        if (cell == null || cell.isTombstone()) {
            return NO_TOKENS;
        }
        byte[] value = loader.loadValue(cell);
        try {
            return isMultiValued()
                    ? computeElementTokens(value, Math.min(MAX_TERMS_PER_ROW, MAX_KEY_BYTES_PER_ROW / baseKey.length))
                    : new long[] {IndexKeys.computeToken(termTypes, List.of(value))};
        } catch (RuntimeException failure) {
            ViewFunction.validateStoredValue(column, value);
            throw failure;
        }
    }

    private long[] computeElementTokens(byte[] collection, int maxTermCount) {
        if (new ByteReader(collection).readInt() > maxTermCount) {
            return new long[] {IndexKeys.OVERFLOW_TOKEN};
        }
        List<byte[]> elements = ((CollectionType) column.type()).decodeElements(collection);
        int entryWidth = column.type().getSubtypes().size();
        int termOffset = target == IndexDefinition.Target.VALUES ? entryWidth - 1 : 0;
        return IntStream.range(0, elements.size() / entryWidth)
                .map(entryIndex -> entryIndex * entryWidth + termOffset)
                .mapToLong(
                        start -> IndexKeys.computeToken(termTypes, elements.subList(start, start + termTypes.size())))
                .sorted()
                .distinct()
                .toArray();
    }

    private static ViewRecord createRecord(byte[] baseKey) {
        List<Cell> cells = List.of(Cell.ofKey(IndexKeys.BASE_KEY_COLUMN_ID, IndexKeys.encodeCell(baseKey)));
        return new ViewRecord(new CellSection(false, null, cells), RowKeys.getToken(baseKey), null);
    }
}
