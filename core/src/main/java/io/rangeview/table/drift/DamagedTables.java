package io.rangeview.table.drift;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.internal.InternalTables;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tables of a serving replica whose stored rows do not match their digests. No request reads or writes those rows. */
public record DamagedTables(Set<Integer> tableIds) {
    public static final DamagedTables NONE = new DamagedTables(Set.of());

    /** A read has reached the rows of a damaged table. */
    public static final class AccessException extends RuntimeException {
        private static final long serialVersionUID = 1;

        AccessException(int tableId) {
            super("the stored rows of table " + tableId + " are damaged");
        }
    }

    public boolean isEmpty() {
        return tableIds.isEmpty();
    }

    public boolean containsTable(int tableId) {
        return !isEmpty() && tableIds.contains(tableId);
    }

    /** Returns a clause that names the tables. */
    public String describeDamage(Schema schema) {
        return tableIds.stream()
                .map(tableId -> schema.findStoredTable(InternalTables.getOwnerId(tableId)))
                .map(DamagedTables::formatName)
                .distinct()
                .sorted()
                .collect(Collectors.joining(
                        " and ", "the stored rows of ", " are damaged, and no other replica can replace them"));
    }

    /** An expiry index counts as its base table. */
    public List<Integer> listBaseTableIds() {
        return tableIds.stream()
                .filter(tableId -> tableId != InternalTables.BATCH_LOG_ID)
                .map(InternalTables::getOwnerId)
                .distinct()
                .sorted()
                .toList();
    }

    public void writeTo(ByteWriter writer) {
        writer.writeList(
                isEmpty() ? List.of() : List.copyOf(new TreeSet<>(tableIds)),
                (tableId, output) -> output.writeVarLong(tableId));
    }

    public static DamagedTables readFrom(ByteReader reader) {
        List<Integer> tableIds = reader.readList(ByteReader::readVarInt);
        return tableIds.isEmpty() ? NONE : new DamagedTables(Set.copyOf(tableIds));
    }

    public DamagedTables withoutDroppedTables(Schema schema) {
        return new DamagedTables(tableIds.stream()
                .filter(tableId -> InternalTables.isStored(tableId, schema))
                .collect(Collectors.toUnmodifiableSet()));
    }

    /** Returns a reader that throws {@link AccessException} instead of reading a damaged table. */
    public StoreReader guardReader(StoreReader store) {
        return isEmpty() ? store : new GuardedReader(store, this);
    }

    private static String formatName(@Nullable Table table) {
        return table == null ? "the batch log" : table.getQualifiedName();
    }

    private record GuardedReader(StoreReader store, DamagedTables tables) implements StoreReader {
        @Override
        public byte @Nullable [] get(Family family, byte[] key) {
            checkKey(family, key);
            return store.get(family, key);
        }

        @Override
        public StoreIterator openIterator(
                Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
            checkKey(family, start);
            return store.openIterator(family, start, end, isReversed, isBulkScan);
        }

        private void checkKey(Family family, byte[] key) {
            if ((family == Family.ROWS || family == Family.LARGE_CELLS)
                    && tables.containsTable(RowKeys.getTableId(key))) {
                throw new AccessException(RowKeys.getTableId(key));
            }
        }
    }
}
