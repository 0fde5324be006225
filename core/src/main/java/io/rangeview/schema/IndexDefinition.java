package io.rangeview.schema;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What makes a view an index. Such a view has no columns, and no client can name it in a query. {@link IndexKeys} describes its rows.
 *
 * @param name unique among the indexes of the keyspace. The view is named {@code table.name}
 * @param className the text of the {@code USING} clause of a storage-attached index, otherwise null
 * @param options the map of {@code WITH OPTIONS}
 */
public record IndexDefinition(
        String name, int columnId, Target target, @Nullable String className, Map<String, String> options) {
    public static final String MAX_STALENESS_OPTION = "max_staleness";

    /** The part of a column's value that is indexed. */
    public enum Target {
        WHOLE_VALUE,
        KEYS,
        VALUES,
        ENTRIES;

        /** Returns the types of one term of a column of {@code columnType}: two for a map entry, otherwise one. */
        public List<CqlType> getTermTypes(CqlType columnType) {
            return switch (this) {
                case WHOLE_VALUE -> List.of(columnType);
                case KEYS -> List.of(columnType.getSubtypes().getFirst());
                case VALUES -> List.of(columnType.getSubtypes().getLast());
                case ENTRIES -> columnType.getSubtypes();
            };
        }
    }

    public IndexDefinition {
        options = Collections.unmodifiableMap(new TreeMap<>(options));
    }

    public boolean isStorageAttached() {
        return className != null;
    }

    /**
     * Returns whether a lookup may lag by the view's {@code max_staleness}. That saves its wait for a proof from every base range. It is off
     * by default, because a read of a table must see every acknowledged write. It suits frequent lookups of rows that are not new.
     * See journal/design/indexes.md.
     */
    public boolean allowsStaleLookups() {
        return options.containsKey(MAX_STALENESS_OPTION);
    }

    public Column getColumn(Table baseTable) {
        return Objects.requireNonNull(baseTable.findColumn(columnId));
    }

    public IndexDefinition withName(String newName) {
        return new IndexDefinition(newName, columnId, target, className, options);
    }

    IndexDefinition withColumnId(int newColumnId) {
        return new IndexDefinition(name, newColumnId, target, className, options);
    }

    /** Returns the view that stores this index of {@code baseTable}. */
    public Table createView(int viewId, Table baseTable, long maxStalenessMillis, int bucketCount) {
        return new Table(
                viewId,
                baseTable.keyspace(),
                baseTable.name() + "." + name,
                List.of(),
                List.of(),
                List.of(),
                Map.of(),
                new ViewDefinition(
                        baseTable.id(),
                        List.of(),
                        "",
                        false,
                        maxStalenessMillis,
                        bucketCount,
                        false,
                        this,
                        null,
                        null));
    }
}
