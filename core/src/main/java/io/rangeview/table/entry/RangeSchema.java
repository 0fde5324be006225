package io.rangeview.table.entry;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.DecodingException;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.Column;
import io.rangeview.schema.Schema;
import io.rangeview.schema.StagedTables;
import io.rangeview.schema.Table;
import io.rangeview.table.aggregate.AggregateFunction;
import io.rangeview.table.image.ImageLog;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.ViewFunction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The schema in effect at one index of a range's log, with its view functions. Immutable. */
public final class RangeSchema {
    public static final int NO_TABLE = -1;

    private final Schema schema;
    private final Int2ObjectHashMap<List<ViewFunction>> viewsByBaseTableId = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<ViewFunction> viewsById = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<BaseTable> baseTablesById = new Int2ObjectHashMap<>();
    private final boolean isArchived;
    private final Int2ObjectHashMap<AggregateFunction> aggregatesByViewId = new Int2ObjectHashMap<>();
    private final List<Integer> baseTableIds;
    private final List<BaseTable> streamTables;
    private final Set<Integer> deferredStreamIds = new HashSet<>();

    /** Computed at the first use. Threads that race compute equal bytes. */
    private volatile byte @Nullable [] encodedSchema;

    public RangeSchema(Schema schema) {
        this.schema = schema;
        this.isArchived = schema.isArchived();
        for (Table view : schema.getViews()) {
            Table baseTable = schema.findTable(requireNonNull(view.view()).baseTableId());
            if (baseTable == null) {
                throw new DecodingException("view " + view.getQualifiedName() + " has no base table");
            }
            ViewFunction function = new ViewFunction(baseTable, view);
            viewsById.put(view.id(), function);
            if (view.isAggregateView()) {
                aggregatesByViewId.put(view.id(), new AggregateFunction(baseTable, view));
            }
            viewsByBaseTableId
                    .computeIfAbsent(function.getBaseTableId(), _ -> new ArrayList<>())
                    .add(function);
        }
        for (Table table : schema.tables()) {
            if (!table.isView()) {
                baseTablesById.put(
                        table.id(),
                        new BaseTable(
                                table,
                                schema.getPlanVersion(table.id()),
                                getViewsOf(table.id()).stream()
                                        .filter(view -> !view.getView().isAggregateView())
                                        .toList(),
                                schema.getViewsOf(table.id()).stream()
                                        .filter(Table::isAggregateView)
                                        .map(view -> requireNonNull(findAggregate(view.id())))
                                        .toList(),
                                ChangeStreams.getStreamId(schema, table)));
            }
        }
        // No plan is new enough for a retained table. Committed transactions, delete steps, sweeps and expiry still
        // reach its rows.
        schema.listRetainedTables()
                .forEach(table -> baseTablesById.put(
                        table.id(),
                        new BaseTable(table, Long.MAX_VALUE, List.of(), List.of(), ChangeStreams.NO_STREAM)));
        this.baseTableIds = List.copyOf(computeBaseTableIds());
        this.streamTables = listSchemaTableIds().stream()
                .map(tableId -> requireNonNull(findBaseTable(tableId)))
                .filter(table -> table.getStreamId() != ChangeStreams.NO_STREAM)
                .toList();
    }

    public static RangeSchema decodeSchema(byte[] encodedSchema) {
        return decodeSchema(encodedSchema, Schema.EMPTY);
    }

    /** The result shares its unchanged tables with {@code similarSchema}. */
    static RangeSchema decodeSchema(byte[] encodedSchema, Schema similarSchema) {
        RangeSchema rangeSchema =
                new RangeSchema(SchemaCodec.decodeSchema(encodedSchema).shareTablesWith(similarSchema));
        rangeSchema.encodedSchema = encodedSchema;
        return rangeSchema;
    }

    /** Returns a copy in which writes keep and change the cells of the dropped {@code columns}. It has the same encoding. */
    public RangeSchema withStoredColumns(int tableId, List<Column> columns) {
        return replaceBaseTable(tableId, table -> table.withStoredColumns(columns));
    }

    /**
     * Returns a copy in which the stream is deferred. It has the same encoding.
     *
     * @param oldTableId the truncated table that still records its changes, or {@link #NO_TABLE}
     */
    public RangeSchema withDeferredTruncation(int streamId, int oldTableId) {
        RangeSchema copy = replaceBaseTable(oldTableId, table -> table.withStreamId(streamId));
        copy.deferredStreamIds.add(streamId);
        return copy;
    }

    /** Returns whether the stream lacks a truncation that waits for unfinished writes, or changes that follow it. */
    public boolean isTruncationDeferred(int streamId) {
        return deferredStreamIds.contains(streamId);
    }

    private RangeSchema replaceBaseTable(int tableId, UnaryOperator<BaseTable> change) {
        var copy = new RangeSchema(schema);
        copy.encodedSchema = encodedSchema;
        copy.deferredStreamIds.addAll(deferredStreamIds);
        baseTablesById.forEachInt(
                (id, table) -> copy.baseTablesById.put(id, id == tableId ? change.apply(table) : table));
        return copy;
    }

    /** Returns the schema in the form of {@link SchemaCodec}. The caller must not change the array. */
    public byte[] getEncodedSchema() {
        byte[] bytes = encodedSchema;
        if (bytes == null) {
            bytes = SchemaCodec.encodeSchema(schema);
            encodedSchema = bytes;
        }
        return bytes;
    }

    public Schema getSchema() {
        return schema;
    }

    /** As {@link Schema#isArchived}. */
    public boolean isArchived() {
        return isArchived;
    }

    public List<ViewFunction> getViewsOf(int baseTableId) {
        return viewsByBaseTableId.getOrDefault(baseTableId, List.of());
    }

    public @Nullable ViewFunction findView(int viewId) {
        return viewsById.get(viewId);
    }

    public @Nullable AggregateFunction findAggregate(int viewId) {
        return aggregatesByViewId.get(viewId);
    }

    /** Returns the id of the table from whose records {@code view} derives its rows. For an aggregate view, that is the table of its partial rows. */
    public static int getSourceTableId(ViewFunction view) {
        return view.getView().isAggregateView()
                ? InternalTables.getPartialTableId(view.getView().id())
                : view.getBaseTableId();
    }

    /** Returns the views whose {@link #getSourceTableId} is {@code tableId}. */
    public List<ViewFunction> getViewsDerivedFrom(int tableId) {
        if (InternalTables.isPartialTable(tableId)) {
            return List.of(requireNonNull(findView(InternalTables.getOwnerId(tableId))));
        }
        BaseTable table = findBaseTable(tableId);
        return table == null ? List.of() : table.getViews();
    }

    /** Returns whether the table is one of the {@link StagedTables}. */
    public boolean isStaged(int tableId) {
        BaseTable table = findBaseTable(tableId);
        return table != null && StagedTables.isStaged(table.getTable());
    }

    /** Returns the ids of all tables that the base store holds, {@link InternalTables} included, in ascending order. */
    public List<Integer> listBaseTableIds() {
        return baseTableIds;
    }

    private List<Integer> computeBaseTableIds() {
        List<Integer> tableIds = new ArrayList<>(listSchemaTableIds());
        tableIds.add(InternalTables.BATCH_LOG_ID);
        listSchemaTableIds().forEach(tableId -> tableIds.add(InternalTables.getExpiryIndexId(tableId)));
        aggregatesByViewId.keySet().stream()
                .sorted()
                .forEach(viewId -> tableIds.add(InternalTables.getPartialTableId(viewId)));
        return tableIds;
    }

    /** Returns the tables that have a change stream. */
    public List<BaseTable> listStreamTables() {
        return streamTables;
    }

    public @Nullable BaseTable findStreamTable(int streamId) {
        return streamTables.stream()
                .filter(table -> table.getStreamId() == streamId)
                .findFirst()
                .orElse(null);
    }

    /** Returns the ids of the image logs that a range with this schema keeps. */
    public List<Integer> listImageLogIds() {
        List<Integer> logIds = new ArrayList<>();
        if (schema.isArchived()) {
            logIds.add(ImageLog.ARCHIVE_LOG_ID);
        }
        for (BaseTable table : streamTables) {
            logIds.add(ChangeStreams.getChangeLogId(table.getStreamId()));
            logIds.add(ChangeStreams.getRemovalLogId(table.getStreamId()));
        }
        return logIds;
    }

    public @Nullable BaseTable findBaseTable(int tableId) {
        return baseTablesById.get(tableId);
    }

    /** Returns the ids of the schema's base tables, retained ones included, in ascending order. */
    public List<Integer> listSchemaTableIds() {
        return Stream.concat(schema.tables().stream(), schema.listRetainedTables().stream())
                .filter(table -> !table.isView())
                .map(Table::id)
                .sorted()
                .toList();
    }
}
