package io.rangeview.table.order;

import static io.rangeview.table.changelog.RowAccess.ALL_CELLS;
import static io.rangeview.table.changelog.RowAccess.ANY_ELEMENT;
import static io.rangeview.table.changelog.RowAccess.ANY_ROW;
import static io.rangeview.table.changelog.RowAccess.CREATION_BIT;
import static io.rangeview.table.changelog.RowAccess.OTHER_COLUMNS_BIT;
import static io.rangeview.table.changelog.RowAccess.REMOVAL_BIT;

import io.rangeview.codec.ByteWriter;
import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyEncoding;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.changelog.ListAccess;
import io.rangeview.table.changelog.RemovedValues;
import io.rangeview.table.changelog.RowAccess;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.row.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** Derives the {@link RowAccess}es of one write from its operations and conditions. */
final class RowAccessCollector {
    /** Further rows share one access to {@link RowAccess#ANY_ROW}. */
    private static final int MAX_ROW_COUNT = 128;

    /** The row hash of the static cells, and of the only row of a table without clustering columns. */
    private static final long EMPTY_CLUSTERING_HASH = 1;

    /** All insertions into a list name this element, so a client's later one overtakes its earlier one. */
    private static final long INSERTION_ELEMENT_BIT = 1;

    private final BaseTable table;
    private final List<RowAccess> rows = new ArrayList<>(1);

    /** Only up to entry format 4. Since then a list stores its own history. */
    private boolean recordsListEdits;

    /** From entry format 7 on, equal keys with different bytes, such as 1.5 and 1.50, name one element. */
    private boolean normalizesKeys;

    private RowAccessCollector(BaseTable table) {
        this.table = table;
    }

    /** Returns the accesses of {@code write}, given that its conditions hold. */
    static List<RowAccess> collectWrite(BaseTable table, PartitionWrite write, EntryFormat format) {
        RowAccessCollector collector = new RowAccessCollector(table);
        collector.recordsListEdits = !format.isAtLeast(EntryFormat.FORMAT_5);
        collector.normalizesKeys = format.isAtLeast(EntryFormat.FORMAT_7);
        boolean isExplicit = write.timestamp().source() == WriteTimestamp.Source.EXPLICIT;
        for (int index = 0; index < write.operations().size(); index++) {
            collector.addAccess(collector.createAccess(write.operations().get(index), isExplicit));
        }
        if (write.conditions() != null) {
            for (Condition condition : write.conditions().conditions()) {
                collector.addCondition(condition, true);
            }
        }
        return collector.rows;
    }

    /** Returns the accesses of a write whose {@code conditions} failed: what could have made them hold. */
    static List<RowAccess> collectFailure(BaseTable table, Conditions conditions) {
        RowAccessCollector collector = new RowAccessCollector(table);
        conditions.conditions().forEach(condition -> collector.addCondition(condition, false));
        return collector.rows;
    }

    /** Returns all that {@code conditions} may test or return. */
    static List<RowAccess> collectReads(BaseTable table, Conditions conditions) {
        RowAccessCollector collector = new RowAccessCollector(table);
        long readMask = REMOVAL_BIT | CREATION_BIT;
        for (int columnId : conditions.resultColumnIds()) {
            readMask |= RowAccess.getColumnBit(columnId);
        }
        for (Condition condition : conditions.conditions()) {
            readMask |= condition instanceof Condition.ColumnMatches matches
                    ? RowAccess.getColumnBit(matches.columnId())
                    : 0;
        }
        collector.addRead(EMPTY_CLUSTERING_HASH, readMask);
        for (Condition condition : conditions.conditions()) {
            boolean returnsFirstRow = table.isStaticClustering(condition.clustering());
            collector.addRead(returnsFirstRow ? ANY_ROW : collector.hashRow(condition.clustering()), readMask);
        }
        return collector.rows;
    }

    /** Returns the hashes, as in {@link RemovedValues}, of the list elements that {@code write} stores with its own timestamp. */
    static Set<Integer> collectStoredListValues(BaseTable table, PartitionWrite write) {
        RowAccessCollector collector = new RowAccessCollector(table);
        Set<Integer> hashes = new IntHashSet();
        for (RowOperation operation : write.operations()) {
            if (operation instanceof RowOperation.Upsert upsert) {
                collector.addStoredListValues(upsert, hashes);
            }
        }
        return hashes;
    }

    private void addStoredListValues(RowOperation.Upsert upsert, Set<Integer> hashes) {
        long rowHash = hashRow(upsert.clustering());
        for (RowOperation.Assignment assignment : upsert.assignments()) {
            CollectionType type = findListType(assignment.columnId());
            if (type != null && assignment.value() != null) {
                hashElements(type, rowHash, assignment.columnId(), type.decodeElements(assignment.value()))
                        .forEach(hashes::add);
            }
        }
        for (ElementUpdate update : upsert.elementUpdates()) {
            CollectionType type = findListType(update.columnId());
            byte[] value = update.value();
            if (type != null && value != null && update.kind() != ElementUpdate.Kind.REMOVE) {
                List<byte[]> elements =
                        update.kind() == ElementUpdate.Kind.SET ? List.of(value) : type.decodeElements(value);
                hashElements(type, rowHash, update.columnId(), elements).forEach(hashes::add);
            }
        }
    }

    private RowAccess createAccess(RowOperation operation, boolean isExplicit) {
        RowAccess access = switch (operation) {
            case RowOperation.Upsert upsert -> createUpsertAccess(upsert);
            case RowOperation.DeleteRow(List<byte[]> clustering) -> {
                long rowHash = table.isStaticClustering(clustering) ? ANY_ROW : hashRow(clustering);
                yield new RowAccess(rowHash, ALL_CELLS | REMOVAL_BIT, ALL_CELLS, 0, 0);
            }
            case RowOperation.DeleteRange _ -> new RowAccess(ANY_ROW, ALL_CELLS | REMOVAL_BIT, 0, ANY_ELEMENT, 0);
            case RowOperation.Timestamped timestamped -> createAccess(timestamped.operation(), true);
        };
        return isExplicit
                ? new RowAccess(
                        access.rowHash(), access.writtenMask() | RowAccess.EXPLICIT_TIMESTAMP_BIT, 0, ANY_ELEMENT, 0)
                : access;
    }

    private RowAccess createUpsertAccess(RowOperation.Upsert upsert) {
        boolean setsLiveness = upsert.isInsert() && !table.isStaticClustering(upsert.clustering());
        long assignedMask = setsLiveness ? RowAccess.LIVENESS_BIT : 0;
        boolean mayDeleteValue = false;
        long storedMask = 0;
        for (RowOperation.Assignment assignment : upsert.assignments()) {
            assignedMask |= RowAccess.getColumnBit(assignment.columnId());
            boolean storesValue = storesValue(assignment);
            mayDeleteValue |= !storesValue;
            storedMask |= storesValue ? RowAccess.getColumnBit(assignment.columnId()) : 0;
        }
        long writtenMask = assignedMask | CREATION_BIT;
        long elementMask = (assignedMask & OTHER_COLUMNS_BIT) == 0 ? 0 : ANY_ELEMENT;
        long updatedMask = 0;
        long rowHash = hashRow(upsert.clustering());
        ListAccess lists = ListAccess.NONE;
        for (int index = 0; index < upsert.elementUpdates().size(); index++) {
            ElementUpdate update = upsert.elementUpdates().get(index);
            mayDeleteValue |= update.kind() == ElementUpdate.Kind.REMOVE || update.value() == null;
            long columnBit = RowAccess.getColumnBit(update.columnId());
            writtenMask |= columnBit;
            elementMask |= computeElementMask(update);
            CollectionType listType = recordsListEdits ? findListType(update.columnId()) : null;
            if (listType != null) {
                lists = lists.addAccess(createListAccess(rowHash, listType, update), updatedMask & columnBit);
            }
            updatedMask |= columnBit;
        }
        // A TTL ends after the write's own entry, and so after every condition that has overtaken the write.
        writtenMask |= mayDeleteValue && !setsLiveness ? REMOVAL_BIT : 0;
        return new RowAccess(
                rowHash,
                writtenMask,
                assignedMask & ~OTHER_COLUMNS_BIT,
                elementMask,
                0,
                lists,
                upsert.ttlSeconds() == 0 ? storedMask & ~OTHER_COLUMNS_BIT : 0);
    }

    private @Nullable CollectionType findListType(int columnId) {
        Column column = table.findColumn(columnId);
        return column != null
                        && column.type() instanceof CollectionType type
                        && type.isMultiCell()
                        && type.kind() == CollectionType.Kind.LIST
                ? type
                : null;
    }

    private static ListAccess createListAccess(long rowHash, CollectionType type, ElementUpdate update) {
        long columnBit = RowAccess.getColumnBit(update.columnId());
        byte[] value = update.value();
        if (value == null) {
            return new ListAccess(0, 0, columnBit, columnBit, RemovedValues.NONE);
        }
        return switch (update.kind()) {
            case ADD, INCREMENT -> ListAccess.NONE;
            case PREPEND, COPY -> new ListAccess(columnBit, 0, 0, 0, RemovedValues.NONE);
            case REMOVE -> {
                IntStream hashes = hashElements(type, rowHash, update.columnId(), type.decodeElements(value));
                yield new ListAccess(0, 0, 0, columnBit, RemovedValues.collectHashes(hashes));
            }
            case SET -> new ListAccess(0, columnBit, columnBit, 0, RemovedValues.NONE);
        };
    }

    /** Hashes the key encoding, in which equal values, such as 1.0 and 1.00, have equal bytes. */
    private static IntStream hashElements(CollectionType type, long rowHash, int columnId, List<byte[]> elements) {
        return elements.stream().mapToInt(element -> {
            ByteWriter writer = new ByteWriter(element.length + 2);
            type.getValueType().writeComparable(element, KeyEncoding.V2, writer);
            return Long.hashCode(Hashes.hashBytes(writer.toByteArray()) + 31 * rowHash + columnId);
        });
    }

    private boolean storesValue(RowOperation.Assignment assignment) {
        Column column = table.findColumn(assignment.columnId());
        byte[] value = assignment.value();
        // An empty collection consists of its element count.
        return column != null
                && value != null
                && (!column.type().isMultiCell()
                        || (column.type() instanceof CollectionType && value.length > Integer.BYTES));
    }

    private long computeElementMask(ElementUpdate update) {
        Column column = table.findColumn(update.columnId());
        CollectionType type = column != null && column.type() instanceof CollectionType collection ? collection : null;
        if (type != null && type.kind() == CollectionType.Kind.LIST) {
            boolean isInsertion =
                    update.kind() == ElementUpdate.Kind.ADD || update.kind() == ElementUpdate.Kind.PREPEND;
            long insertionMask = recordsListEdits ? 0 : INSERTION_ELEMENT_BIT;
            return isInsertion ? insertionMask : ANY_ELEMENT;
        }
        if (update.key() != null) {
            return getElementBit(type, update.key());
        }
        if (type == null) {
            return ANY_ELEMENT;
        }
        long elementMask = 0;
        for (byte[] key : ElementHashes.listKeys(type, update)) {
            elementMask |= getElementBit(type, key);
        }
        return elementMask;
    }

    private long getElementBit(@Nullable CollectionType type, byte[] key) {
        long hash = normalizesKeys && type != null && type.getKeyType().hasEquivalentValues()
                ? ElementHashes.hashKey(type, key)
                : Hashes.hashBytes(key);
        return 1L << Math.floorMod(hash, Long.SIZE);
    }

    private void addCondition(Condition condition, boolean isMet) {
        long rowHash = hashRow(condition.clustering());
        switch (condition) {
            case Condition.RowExists exists ->
                addRead(rowHash, exists.isExpected() == isMet ? REMOVAL_BIT : CREATION_BIT);
            case Condition.ColumnMatches matches -> {
                Column column = table.findColumn(matches.columnId());
                boolean isStatic = column != null && column.isStatic();
                addRead(isStatic ? EMPTY_CLUSTERING_HASH : rowHash, RowAccess.getColumnBit(matches.columnId()));
            }
        }
    }

    private void addRead(long rowHash, long readMask) {
        addAccess(new RowAccess(rowHash, 0, 0, 0, readMask));
    }

    private void addAccess(RowAccess exactAccess) {
        RowAccess access = rows.size() < MAX_ROW_COUNT ? exactAccess : exactAccess.toAnyRow();
        for (int index = rows.size() - 1; index >= 0; index--) {
            if (rows.get(index).rowHash() == access.rowHash()) {
                rows.set(index, rows.get(index).addAccess(access));
                return;
            }
        }
        rows.add(access);
    }

    /** Hashes the encoded key, in which equal values have equal bytes. The result is not {@link RowAccess#ANY_ROW}. */
    private long hashRow(List<byte[]> clustering) {
        return clustering.isEmpty()
                ? EMPTY_CLUSTERING_HASH
                : Hashes.hashBytes(RowKeys.encodeRowKey(table.getTable(), new byte[0], clustering)) | 1;
    }
}
