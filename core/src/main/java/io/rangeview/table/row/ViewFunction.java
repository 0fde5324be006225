package io.rangeview.table.row;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.InvalidValueException;
import io.rangeview.schema.PartitionKeys;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewBuckets;
import io.rangeview.schema.ViewDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one function from a fully merged base row to its view row (invariant I4). Apply, catch-up, rebuild and scrub all
 * call it. Immutable. An index has any number of rows, which {@link #deriveRows} and {@link #getIndex} give. So has a view whose {@link KeyVersions} differ.
 *
 * <p>Two base rows never share a view key. Base partitions differ by their keys' bytes, and clustering values by CQL
 * order. So if a base partition key column that has equivalent values is a clustering column of the view, each view key
 * ends with the base partition prefix. So it does if the view adds omitted fields to such a column ({@link PartitionKeys}),
 * because a base table of format 1 can have a partition for each encoding.
 *
 * <p>The function of a later schema version derives the same from the same row. That is why a {@code SELECT *} view
 * takes every stored cell, and not those of the columns that it has now. For the same reason, a view keeps its id across a
 * change of {@link Table#formatVersion} only if both versions derive the same from all its rows. The function of an
 * earlier version cannot decode a field that a user type has gained, so a reader takes it after opening its snapshot.
 */
public final class ViewFunction {
    /** The longest value of a key column. A base row with a longer one has an {@link OmittedRow}, or in version 1 no row. */
    public static final int MAX_KEY_VALUE_BYTES = 65_535;

    private final Table view;
    private final ViewDefinition definition;
    private final ViewPlan plan;
    private final BitSet keyColumnIds = new BitSet();
    private final BitSet baseKeyColumnIds = new BitSet();
    private final ViewFilter filter;
    private final KeyVersions keyVersions;
    private final boolean hasFilter;
    private final boolean hasNullFilter;

    /** With the next, a {@linkplain ColumnSet folded mask}. It has the columns that decide the key and existence of a view row. */
    private final long keyMask;

    /** It has all columns that a view row depends on. */
    private final long dependencyMask;

    private final boolean needsKeySuffix;
    private final boolean hasMutableClustering;
    private final boolean hasMutablePartitionKey;
    private final @Nullable ViewBuckets buckets;
    private final @Nullable IndexFunction indexFunction;

    public ViewFunction(Table baseTable, Table view) {
        this.view = view;
        this.definition = requireNonNull(view.view());
        this.buckets = ViewBuckets.findBuckets(view);
        this.indexFunction = view.isIndex() ? new IndexFunction(baseTable, view) : null;
        this.plan = new ViewPlan(view);
        view.getPrimaryKey().forEach(column -> keyColumnIds.set(column.id()));
        baseTable.getPrimaryKey().forEach(column -> baseKeyColumnIds.set(column.id()));
        this.filter = new ViewFilter(baseTable, view, keyColumnIds);
        this.keyVersions = new KeyVersions(view);
        this.hasFilter = !filter.isImpliedByKey();
        this.hasNullFilter = filter.dependsOnExpiry();
        this.keyMask = filter.computeColumnMask();
        this.dependencyMask = keyMask | plan.getSelectedMask();
        this.needsKeySuffix = needsKeySuffix(baseTable, view);
        this.hasMutableClustering = hasMutableClustering(baseTable, view);
        this.hasMutablePartitionKey = hasMutablePartitionKey(baseTable, view);
    }

    /** Returns whether each key of {@code view} ends with the partition prefix of its base row. */
    public static boolean needsKeySuffix(Table baseTable, Table view) {
        if (view.isAggregateView()) {
            return false;
        }
        Stream<Column> paddedColumns = view.partitionKey().stream()
                .filter(column -> view.hasCurrentFormat() && PartitionKeys.hasFields(column.type()));
        return Stream.concat(paddedColumns, view.clusteringKey().stream())
                .filter(column -> column.type().hasEquivalentValues())
                .map(column -> requireNonNull(baseTable.findColumn(column.id())))
                .anyMatch(baseColumn -> baseColumn.kind() == ColumnKind.PARTITION_KEY);
    }

    /** Returns whether an update can move a row of {@code view} within its partition. */
    public static boolean hasMutableClustering(Table baseTable, Table view) {
        return hasMutableColumn(baseTable, view.clusteringKey());
    }

    /** Returns whether an update can move a row of {@code view} to another partition. */
    public static boolean hasMutablePartitionKey(Table baseTable, Table view) {
        return hasMutableColumn(baseTable, view.partitionKey());
    }

    private static boolean hasMutableColumn(Table baseTable, List<Column> viewColumns) {
        return viewColumns.stream()
                .anyMatch(column ->
                        !requireNonNull(baseTable.findColumn(column.id())).isPrimaryKey());
    }

    /** Returns the {@link RowMutation#baseKeyHash} for an insert or delete of the base row at {@code baseKey}. */
    public long hashBaseKey(byte[] baseKey) {
        if (hasMutableClustering) {
            return (Hashes.hashBytes(baseKey) >>> 1) | 1;
        }
        return hasMutablePartitionKey ? (RowMutation.computeRowId(baseKey) << 2) | 2 : RowMutation.NO_HASH;
    }

    public Table getView() {
        return view;
    }

    /** Returns null for a materialized view. */
    public @Nullable IndexFunction getIndex() {
        return indexFunction;
    }

    public int getBaseTableId() {
        return definition.baseTableId();
    }

    public boolean isSelectedColumn(int columnId) {
        return plan.isSelectedColumn(columnId);
    }

    public boolean isKeyColumn(int columnId) {
        return keyColumnIds.get(columnId);
    }

    /** Returns whether the value of the column decides the keys or the existence of view rows. */
    public boolean readsValue(int columnId) {
        return filter.dependsOnColumn(columnId) || (indexFunction != null && indexFunction.getColumnId() == columnId);
    }

    /** Returns whether the {@code WHERE} clause has {@code IS NULL}, so that a deletion or a TTL can insert a view row. */
    public boolean hasNullFilter() {
        return hasNullFilter;
    }

    /** Returns whether the view stores the value of a large cell of the column. */
    public boolean copiesLargeCell(int columnId) {
        return !definition.referencesLargeCells() && isSelectedColumn(columnId);
    }

    /** Returns the view row or the index entries of the base row at {@code baseKey}. An aggregate view takes one of its {@link PartialRows} instead. */
    public List<ViewRow> deriveRows(byte[] baseKey, BaseRow row, ValueLoader loader) {
        if (indexFunction != null) {
            return indexFunction.deriveEntries(baseKey, row, loader);
        }
        if (view.isAggregateView()) {
            return row.isLive()
                    ? List.of(PartialRows.deriveViewRow(
                            view.id(), baseKey, row.cells().getFirst()))
                    : List.of();
        }
        if (mayMoveByExpiry(row)) {
            return keyVersions.listVersions(row, filter, loader).stream()
                    .flatMap(version -> Stream.ofNullable(deriveRow(baseKey, version, loader)))
                    .toList();
        }
        ViewRow viewRow = deriveRow(baseKey, row, loader);
        return viewRow == null ? List.of() : List.of(viewRow);
    }

    /** Returns whether {@link #deriveKey} and {@link #deriveRecord} give all view rows of {@code row}. */
    public boolean hasSingleVersion(BaseRow row) {
        return indexFunction == null && !view.isAggregateView() && !mayMoveByExpiry(row);
    }

    /** Returns whether {@code row} needs {@link #deriveRows}, because an expiry may change its key. */
    public boolean mayMoveByExpiry(BaseRow row) {
        return keyVersions.mayMoveByExpiry(row);
    }

    /** Returns the most view rows that {@code row} can have, unless this is an index. */
    public int getMaxRowCount(BaseRow row) {
        return mayMoveByExpiry(row) ? keyVersions.getMaxVersionCount() : 1;
    }

    /** Returns the view row of the base row at {@code baseKey}, or null if it has none. It must not {@linkplain #mayMoveByExpiry move by an expiry}. */
    public @Nullable ViewRow deriveRow(byte[] baseKey, BaseRow row, ValueLoader loader) {
        ViewInput input = new ViewInput(baseKey, row, loader);
        byte[] key = deriveKey(input);
        if (key == null) {
            return null;
        }
        deriveRecord(input);
        return input.copyRow(key);
    }

    /** Returns the key of the view row of {@code input}, or null if it has none. */
    public byte @Nullable [] deriveKey(ViewInput input) {
        BaseRow row = input.row;
        if (!plan.hasKeyCells(row.cells()) || !matchesFilter(row, input.loader)) {
            return null;
        }
        boolean isOversized = hasOversizedKey(row);
        return isOversized && !view.hasCurrentFormat() ? null : encodeKey(row.cells(), isOversized, input);
    }

    /** Makes {@code input}, for which {@link #deriveKey} returns a key, hold the record of its view row. */
    public void deriveRecord(ViewInput input) {
        BaseRow row = input.row;
        if (hasOversizedKey(row)) {
            OmittedRow.writeRecord(
                    row.cells().stream()
                            .filter(cell -> baseKeyColumnIds.get(cell.columnId()))
                            .toList(),
                    filter.deriveExpiry(row, _ -> false, input.loader),
                    RowKeys.getToken(input.baseKey),
                    input.startRecord());
        } else if (!input.hasRecordFor(plan)) {
            input.encodeRecord(
                    plan, row.expiry() == null ? null : filter.deriveExpiry(row, this::isSelectedColumn, input.loader));
        }
    }

    /** Returns the key of the view row, which may be an {@link OmittedRow}, of a base row with these values of the key columns that are not null. */
    public byte[] deriveKey(byte[] baseKey, Map<Integer, byte[]> valuesByColumnId) {
        RowImage cells = RowImage.copyOf(keyColumnIds.stream()
                .filter(valuesByColumnId::containsKey)
                .mapToObj(columnId -> Cell.ofKey(columnId, requireNonNull(valuesByColumnId.get(columnId))))
                .toList());
        boolean isOversized = valuesByColumnId.entrySet().stream()
                .anyMatch(cell -> isKeyColumn(cell.getKey())
                        && !baseKeyColumnIds.get(cell.getKey())
                        && cell.getValue().length > MAX_KEY_VALUE_BYTES);
        return encodeKey(cells, isOversized, new ViewInput(baseKey, BaseRow.ABSENT, Cell::payload));
    }

    private byte[] encodeKey(RowImage cells, boolean isOversized, ViewInput input) {
        byte[] key;
        if (isOversized) {
            List<byte[]> partitionKey = plan.loadPartitionKey(cells, input.loader);
            key = OmittedRow.encodeKey(view, partitionKey, plan.loadClustering(cells, input.loader), input.baseKey);
        } else {
            ByteWriter writer = plan.writeKey(cells, input.loader, input.keyBuffer);
            if (needsKeySuffix) {
                writer.writeRaw(input.baseKey, 0, RowKeys.getPartitionPrefixLength(input.baseKey));
            }
            key = writer.toByteArray();
        }
        return buckets == null ? key : buckets.toStoredKey(key, buckets.computeBucket(input.baseKey));
    }

    /**
     * Returns what {@link #deriveKey} would, from its result for an earlier version of {@code input}.
     *
     * @param editedMask as in {@link RowImage#getEditedMask}
     */
    public byte @Nullable [] deriveNextKey(byte @Nullable [] oldKey, long editedMask, ViewInput input) {
        return (editedMask & keyMask) != 0 || hasNullFilter ? deriveKey(input) : oldKey;
    }

    /** Returns false only if no value of the columns in {@code editedMask}, as in {@link RowImage#getEditedMask}, can change a view row. */
    public boolean mayDependOnColumns(long editedMask) {
        return (editedMask & dependencyMask) != 0;
    }

    /** Returns whether a value of {@code row} is too long for this view's key. */
    public boolean hasOversizedKey(BaseRow row) {
        return row.getValueBytes() > MAX_KEY_VALUE_BYTES
                && keyColumnIds.stream()
                        .mapToObj(columnId -> Cell.find(row.cells(), columnId))
                        .anyMatch(
                                cell -> cell != null && cell.isLarge() && cell.getValueLength() > MAX_KEY_VALUE_BYTES);
    }

    /** Returns a test of whether {@code row} satisfies the view's {@code WHERE} clause at a Unix time in seconds. */
    public LongPredicate deriveVisibility(BaseRow row, ValueLoader loader) {
        if (!plan.hasKeyCells(row.cells()) || !matchesFilter(row, loader)) {
            return _ -> false;
        }
        RowExpiry expiry = filter.deriveExpiry(row, _ -> false, loader);
        return nowSeconds -> expiry == null || expiry.isRowVisible(nowSeconds);
    }

    private boolean matchesFilter(BaseRow row, ValueLoader loader) {
        try {
            return !hasFilter || filter.matchesRow(row, loader);
        } catch (InvalidValueException exception) {
            throw new DriftException("a stored value that the view filters is invalid: " + exception.getMessage());
        }
    }

    static void validateStoredValue(Column column, byte[] value) {
        try {
            column.type().validate(value);
        } catch (InvalidValueException exception) {
            throw new DriftException("stored column " + column.name() + " is invalid: " + exception.getMessage());
        }
    }
}
