package io.rangeview.schema;

import com.fasterxml.jackson.annotation.JsonAlias;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A base table, a materialized view, or the view that stores an index.
 *
 * @param staticColumns sorted by name; a view has none
 * @param regularColumns sorted by name
 * @param nextColumnId above the id of every column that the table has or had, so that no id is used twice
 * @param droppedColumns by name; an entry stays if the name is used again
 * @param defaultTtlSeconds the TTL of writes without {@code USING TTL}, or 0 for no expiry
 * @param options the options of the {@code WITH} clause, each value as CQL source text, such as {@code 'a comment'}
 * @param view null for a base table
 * @param formatVersion {@link #FORMAT_VERSION}, or 1 until a table of release 0.1.0 is upgraded. It selects how view rows
 *     are derived and partition keys encoded, so that older log entries and digests keep their meaning
 */
public record Table(
        int id,
        String keyspace,
        String name,
        List<Column> partitionKey,
        List<Column> clusteringKey,
        List<Column> staticColumns,
        List<Column> regularColumns,
        int nextColumnId,
        @JsonAlias("dropped_column_types") Map<String, DroppedColumn> droppedColumns,
        int defaultTtlSeconds,
        Map<String, String> options,
        @Nullable ViewDefinition view,
        int formatVersion) {
    public static final int FORMAT_VERSION = 2;

    /** Also of a view or an index. */
    public static final int MAX_NAME_LENGTH = 222;

    /** Raises {@code nextColumnId} above the ids of the columns. The JSON of version 1 has no {@code formatVersion}. */
    public Table {
        formatVersion = Math.max(1, formatVersion);
        partitionKey = new IndexedColumns(partitionKey);
        clusteringKey = new IndexedColumns(clusteringKey);
        staticColumns = new IndexedColumns(staticColumns);
        regularColumns = new IndexedColumns(regularColumns);
        droppedColumns = Collections.unmodifiableMap(new TreeMap<>(droppedColumns));
        options = Collections.unmodifiableMap(new TreeMap<>(options));
        for (List<Column> columns : List.of(partitionKey, clusteringKey, staticColumns, regularColumns)) {
            for (Column column : columns) {
                nextColumnId = Math.max(nextColumnId, column.id() + 1);
            }
        }
    }

    /** Creates a table without static columns and default TTL. */
    public Table(
            int id,
            String keyspace,
            String name,
            List<Column> partitionKey,
            List<Column> clusteringKey,
            List<Column> regularColumns,
            Map<String, String> options,
            @Nullable ViewDefinition view) {
        this(
                id,
                keyspace,
                name,
                partitionKey,
                clusteringKey,
                List.of(),
                regularColumns,
                0,
                Map.of(),
                0,
                options,
                view,
                FORMAT_VERSION);
    }

    public boolean isView() {
        return view != null;
    }

    public boolean isIndex() {
        return view != null && view.index() != null;
    }

    public boolean isAggregateView() {
        return view != null && view.aggregates() != null;
    }

    /** Requires {@link #isAggregateView}. */
    public List<ViewAggregate> getAggregates() {
        return Objects.requireNonNull(Objects.requireNonNull(view).aggregates());
    }

    /** Requires {@link #isIndex}. */
    public IndexDefinition getIndex() {
        return Objects.requireNonNull(Objects.requireNonNull(view).index());
    }

    /** Returns this index as one of {@code baseTable}, with {@code newId} and {@code indexName}. */
    public Table moveIndex(int newId, Table baseTable, String indexName) {
        ViewDefinition definition = Objects.requireNonNull(view);
        return getIndex()
                .withName(indexName)
                .createView(newId, baseTable, definition.maxStalenessMillis(), definition.bucketCount());
    }

    /** Returns the kind and name for a message, as in {@code view library.books_by_author}. */
    public String describeTable() {
        return (view == null ? "table " : isIndex() ? "index " : "view ") + getQualifiedName();
    }

    public boolean hasCurrentFormat() {
        return formatVersion == FORMAT_VERSION;
    }

    /** Returns whether the columns outside the primary key are counters. They all are or none is, dropped ones included. */
    public boolean isCounterTable() {
        List<Column> columns = regularColumns.isEmpty() ? staticColumns : regularColumns;
        return columns.isEmpty()
                ? droppedColumns.values().stream()
                        .anyMatch(column -> column.typeName().equals(ScalarType.COUNTER.getCqlName()))
                : columns.getFirst().isCounter();
    }

    public int countDroppedColumns() {
        return nextColumnId - partitionKey.size() - clusteringKey.size() - staticColumns.size() - regularColumns.size();
    }

    public boolean hasStaticColumns() {
        return !staticColumns.isEmpty();
    }

    /** Returns a new list of the partition key, clustering, static and regular columns: the order of {@code SELECT *}. */
    public List<Column> getColumns() {
        List<Column> columns = getPrimaryKey();
        columns.addAll(staticColumns);
        columns.addAll(regularColumns);
        return columns;
    }

    /** Returns a new list of the partition key and clustering columns. */
    public List<Column> getPrimaryKey() {
        List<Column> columns = new ArrayList<>(partitionKey);
        columns.addAll(clusteringKey);
        return columns;
    }

    public String getQualifiedName() {
        return keyspace + "." + name;
    }

    public @Nullable Column findColumn(String columnName) {
        return findColumn(columns -> columns.findColumn(columnName));
    }

    public @Nullable Column findColumn(int columnId) {
        return findColumn(columns -> columns.findColumn(columnId));
    }

    private @Nullable Column findColumn(Function<IndexedColumns, @Nullable Column> search) {
        for (List<Column> columns : List.of(regularColumns, partitionKey, clusteringKey, staticColumns)) {
            Column column = search.apply((IndexedColumns) columns);
            if (column != null) {
                return column;
            }
        }
        return null;
    }

    /** Returns whether a statement has the same plan on this table and on {@code other}, a version of it. */
    boolean hasSamePlans(Table other) {
        return getColumns().equals(other.getColumns())
                && (view == null || name.equals(other.name))
                && defaultTtlSeconds == other.defaultTtlSeconds
                && formatVersion == other.formatVersion;
    }

    public Table withId(int newId) {
        return copyTable(draft -> draft.id = newId);
    }

    public Table withName(String newKeyspace, String newName) {
        return copyTable(draft -> {
            draft.keyspace = newKeyspace;
            draft.name = newName;
        });
    }

    public Table withFormatVersion(int newFormatVersion) {
        return copyTable(draft -> draft.formatVersion = newFormatVersion);
    }

    public Table withOptions(Map<String, String> newOptions) {
        return copyTable(draft -> draft.options = newOptions);
    }

    public Table withDefaultTtlSeconds(int newDefaultTtlSeconds) {
        return copyTable(draft -> draft.defaultTtlSeconds = newDefaultTtlSeconds);
    }

    public Table withView(ViewDefinition newView) {
        return copyTable(draft -> draft.view = newView);
    }

    /** Replaces all columns. Key columns keep their order in {@code newColumns}, and the others are sorted by name. */
    public Table withColumns(List<Column> newColumns) {
        List<Column> columns = new ArrayList<>(newColumns);
        columns.sort(Comparator.comparing(column -> column.isPrimaryKey() ? "" : column.name()));
        return copyTable(draft -> draft.columns = columns);
    }

    public Table withDroppedColumn(Column column, long nowMillis) {
        return copyTable(draft -> {
            draft.columns.remove(column);
            draft.droppedColumns.put(
                    column.name(), new DroppedColumn(column.type().getCqlName(), column.kind(), nowMillis));
        });
    }

    /** Returns this table with {@code newType} as the definition of every user type that has its name. */
    public Table withUserType(UserType newType) {
        return mapTypes(type -> type.withUserType(newType));
    }

    Table mapTypes(UnaryOperator<CqlType> mapper) {
        Table table = withColumns(getColumns().stream()
                .map(column -> column.withType(mapper.apply(column.type())))
                .toList());
        if (view == null) {
            return table;
        }
        return table.withView(view.withFilters(
                view.filters().stream()
                        .map(filter -> filter.withType(mapper.apply(filter.type())))
                        .toList(),
                view.whereClause()));
    }

    /** The components that a copy can change. */
    private static final class Draft {
        private final Map<String, DroppedColumn> droppedColumns;
        private int id;
        private String keyspace;
        private String name;
        private List<Column> columns;
        private int defaultTtlSeconds;
        private int formatVersion;
        private Map<String, String> options;
        private @Nullable ViewDefinition view;

        Draft(Table table) {
            droppedColumns = new TreeMap<>(table.droppedColumns);
            id = table.id;
            keyspace = table.keyspace;
            name = table.name;
            columns = table.getColumns();
            defaultTtlSeconds = table.defaultTtlSeconds;
            formatVersion = table.formatVersion;
            options = table.options;
            view = table.view;
        }

        List<Column> listColumns(ColumnKind kind) {
            return columns.stream().filter(column -> column.kind() == kind).toList();
        }
    }

    private Table copyTable(Consumer<Draft> change) {
        Draft draft = new Draft(this);
        change.accept(draft);
        return new Table(
                draft.id,
                draft.keyspace,
                draft.name,
                draft.listColumns(ColumnKind.PARTITION_KEY),
                draft.listColumns(ColumnKind.CLUSTERING),
                draft.listColumns(ColumnKind.STATIC),
                draft.listColumns(ColumnKind.REGULAR),
                nextColumnId,
                draft.droppedColumns,
                draft.defaultTtlSeconds,
                draft.options,
                draft.view,
                draft.formatVersion);
    }
}
