package io.rangeview.table.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangeview.request.RequestException;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.Column;
import io.rangeview.schema.Table;
import io.rangeview.table.aggregate.AggregateFunction;
import io.rangeview.table.changelog.ColumnMask;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.ViewFunction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A base table at one schema version, with what apply looks up for each write. Immutable. */
public final class BaseTable {
    private final Table table;
    private final List<ViewFunction> views;
    private final List<AggregateFunction> aggregates;
    private final @Nullable Column[] columnsById;
    private final int droppedColumnCount;
    private final long planVersion;
    private final long nameHash;
    private final int streamId;
    private final long loadedColumnMask;

    BaseTable(
            Table table, long planVersion, List<ViewFunction> views, List<AggregateFunction> aggregates, int streamId) {
        this.aggregates = aggregates;
        this.streamId = streamId;
        this.planVersion = planVersion;
        this.table = table;
        this.views = views;
        this.nameHash = Hashes.hashBytes(table.getQualifiedName().getBytes(UTF_8));
        this.columnsById = new Column[table.nextColumnId()];
        List<Column> columns = table.getColumns();
        columns.forEach(column -> columnsById[column.id()] = column);
        this.droppedColumnCount = table.countDroppedColumns();
        this.loadedColumnMask = streamId != ChangeStreams.NO_STREAM || droppedColumnCount > 0
                ? -1
                : columns.stream()
                        .filter(column -> column.type().isMultiCell()
                                || views.stream()
                                        .anyMatch(view ->
                                                view.readsValue(column.id()) || view.copiesLargeCell(column.id())))
                        .mapToLong(column -> ColumnMask.getBit(column.id()))
                        .reduce(0, (left, right) -> left | right);
    }

    /** Returns a copy whose {@link #findColumn} also finds the dropped {@code columns}. */
    BaseTable withStoredColumns(List<Column> columns) {
        BaseTable copy = withStreamId(streamId);
        columns.forEach(column -> copy.columnsById[column.id()] = column);
        return copy;
    }

    BaseTable withStreamId(int newStreamId) {
        var copy = new BaseTable(table, planVersion, views, aggregates, newStreamId);
        System.arraycopy(columnsById, 0, copy.columnsById, 0, columnsById.length);
        return copy;
    }

    public Table getTable() {
        return table;
    }

    /** Returns the views and indexes that have rows for each base row. */
    public List<ViewFunction> getViews() {
        return views;
    }

    /** Returns the aggregate views. */
    public List<AggregateFunction> getAggregates() {
        return aggregates;
    }

    /** Returns null for a dropped column, unless the range still stores it. */
    public @Nullable Column findColumn(int columnId) {
        return columnId < columnsById.length ? columnsById[columnId] : null;
    }

    /** Returns the hash of the qualified name. */
    public long getNameHash() {
        return nameHash;
    }

    /** Returns the id of the table's change stream, or {@link io.rangeview.schema.ChangeStreams#NO_STREAM}. */
    public int getStreamId() {
        return streamId;
    }

    /** Returns whether a change of a row can change a view, an index, an aggregate or a stream. */
    public boolean hasDerivedRows() {
        return !views.isEmpty() || !getAggregates().isEmpty() || streamId != ChangeStreams.NO_STREAM;
    }

    /** Returns the {@link ColumnMask#getBit}s of all columns whose large cells a write may load without a condition or a tie. */
    public long getLoadedColumnMask() {
        return loadedColumnMask;
    }

    public long getPlanVersion() {
        return planVersion;
    }

    public int getDroppedColumnCount() {
        return droppedColumnCount;
    }

    /** Returns whether {@code clustering} names the partition's static cells and not a row. */
    public boolean isStaticClustering(List<byte[]> clustering) {
        return clustering.isEmpty() && !table.clusteringKey().isEmpty();
    }

    public RequestException createRefusal(RequestException.Kind kind, String cause) {
        return new RequestException(kind, "The write to " + table.getQualifiedName() + " was not applied: " + cause);
    }

    /** @throws RequestException if {@code value} exceeds {@code limit} */
    public void checkLimit(String quantity, long value, long limit) {
        if (value > limit) {
            throw createRefusal(
                    RequestException.Kind.INVALID, quantity + " would be " + value + ", and the limit is " + limit);
        }
    }
}
