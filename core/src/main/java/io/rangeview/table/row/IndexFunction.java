package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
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
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The function from a fully merged base row to its {@linkplain IndexKeys index entries} (invariant I4). Immutable.
 *
 * <p>An entry has no expiry: it stays until its value is removed from the base row, and lookups test that row. Its record follows
 * from its key, so an entry is inserted or deleted, and never updated.
 *
 * <p>A row may precede its index, so no limit on writes could bound its entries. A row beyond the limit has overflow entries
 * instead. The limit is part of the disk format.
 */
public final class IndexFunction {
    public static final int MAX_TERMS_PER_ROW = 4096;

    private static final long[] NO_HASHES = new long[0];

    private final IndexKeys keys;
    private final Column column;
    private final IndexDefinition.Target target;
    private final List<CqlType> termTypes;
    private final @Nullable ViewBuckets buckets;

    /** Takes an entry that only one of two versions of a base row has. */
    public interface ChangeVisitor {
        void visitChange(long termHash, ViewRow entry, boolean isInsert);
    }

    IndexFunction(Table baseTable, Table index) {
        this.keys = new IndexKeys(index);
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
        return keys.isMultiValued();
    }

    /** Returns an upper bound of the number of entries of {@code row}, without loading a value. */
    public int estimateEntryCount(BaseRow row) {
        Cell cell = Cell.find(row.cells(), column.id());
        return cell == null || !isMultiValued()
                ? 1
                : Math.min(MAX_TERMS_PER_ROW, cell.getValueLength() / Integer.BYTES);
    }

    List<ViewRow> deriveEntries(byte[] baseKey, BaseRow row, ValueLoader loader) {
        byte[] record = createRecord(baseKey);
        List<ViewRow> entries = new ArrayList<>(1);
        for (long termHash : deriveTermHashes(row, loader)) {
            entries.add(new ViewRow(deriveKey(termHash, baseKey), record));
        }
        return entries;
    }

    /** Passes the deleted entries to {@code visitor}, and then the inserted ones. */
    public void visitChanges(
            byte[] baseKey, BaseRow oldRow, BaseRow newRow, ValueLoader loader, ChangeVisitor visitor) {
        long[] oldHashes = deriveTermHashes(oldRow, loader);
        long[] newHashes = deriveTermHashes(newRow, loader);
        byte[] record = createRecord(baseKey);
        for (long termHash : oldHashes) {
            if (Arrays.binarySearch(newHashes, termHash) < 0) {
                visitor.visitChange(termHash, new ViewRow(deriveKey(termHash, baseKey), record), false);
            }
        }
        for (long termHash : newHashes) {
            if (Arrays.binarySearch(oldHashes, termHash) < 0) {
                visitor.visitChange(termHash, new ViewRow(deriveKey(termHash, baseKey), record), true);
            }
        }
    }

    /** Returns the stored key of an entry. */
    public byte[] deriveKey(long termHash, byte[] baseKey) {
        byte[] key = keys.encodeKey(termHash, baseKey);
        return buckets == null ? key : buckets.toStoredKey(key, buckets.computeBucket(baseKey));
    }

    /** Returns distinct termHashes in ascending order. */
    private long[] deriveTermHashes(BaseRow row, ValueLoader loader) {
        Cell cell = Cell.find(row.cells(), column.id());
        if (cell == null || cell.isTombstone()) {
            return NO_HASHES;
        }
        byte[] value = loader.loadValue(cell);
        try {
            return isMultiValued() ? hashElements(value) : new long[] {IndexKeys.hashTerm(termTypes, List.of(value))};
        } catch (RuntimeException failure) {
            ViewFunction.validateStoredValue(column, value);
            throw failure;
        }
    }

    private long[] hashElements(byte[] collection) {
        if (new ByteReader(collection).readInt() > MAX_TERMS_PER_ROW) {
            return LongStream.range(0, IndexKeys.GROUP_COUNT).toArray();
        }
        List<byte[]> elements = ((CollectionType) column.type()).decodeElements(collection);
        int entryWidth = column.type().getSubtypes().size();
        int termOffset = target == IndexDefinition.Target.VALUES ? entryWidth - 1 : 0;
        return IntStream.range(0, elements.size() / entryWidth)
                .map(entryIndex -> entryIndex * entryWidth + termOffset)
                .mapToLong(start -> IndexKeys.hashTerm(termTypes, elements.subList(start, start + termTypes.size())))
                .sorted()
                .distinct()
                .toArray();
    }

    private static byte[] createRecord(byte[] baseKey) {
        List<Cell> cells = List.of(Cell.ofKey(IndexKeys.BASE_KEY_COLUMN_ID, IndexKeys.encodeCell(baseKey)));
        ByteWriter writer = new ByteWriter(baseKey.length + Long.BYTES);
        ViewRow.writeRecord(new CellSection(false, null, cells), RowKeys.getToken(baseKey), writer);
        return writer.finishArray();
    }
}
