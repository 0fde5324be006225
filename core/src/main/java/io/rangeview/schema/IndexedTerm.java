package io.rangeview.schema;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a query restricts in order to use an index. {@code tableName} is qualified. */
public record IndexedTerm(String tableName, String columnName, IndexDefinition.Target target) {
    /** Returns the keys of the {@link Schema#getStalenessDecreases} for the terms of {@code columnName} in {@code table}. */
    public static Stream<String> listDecreaseKeys(Schema schema, Table table, String columnName) {
        return Arrays.stream(IndexDefinition.Target.values())
                .map(target -> new IndexedTerm(table.getQualifiedName(), columnName, target).formatKey())
                .filter(schema.getStalenessDecreases()::containsKey);
    }

    /**
     * Returns the keys of the decreases that the change from {@code oldSchema} must await: those of a column of {@code newSchema} that is
     * new, has a new index, or has a new decrease. A name that no column has cannot give a query a wrong answer.
     */
    public static List<String> listAwaitedDecreaseKeys(Schema oldSchema, Schema newSchema) {
        Map<String, StalenessDecrease> decreases = newSchema.getStalenessDecreases();
        if (decreases.isEmpty()) {
            return List.of();
        }
        Map<String, Long> oldMillisByKey = computeStalenessMillis(oldSchema);
        Map<String, Long> newMillisByKey = computeStalenessMillis(newSchema);
        List<String> keys = new ArrayList<>();
        for (Table table : newSchema.listNamedTables()) {
            Table oldTable = oldSchema.findTable(table.keyspace(), table.name());
            for (Column column : table.getColumns()) {
                boolean isNewColumn = oldTable == null || oldTable.findColumn(column.name()) == null;
                listDecreaseKeys(newSchema, table, column.name())
                        .filter(key -> isNewColumn
                                || (newMillisByKey.containsKey(key) && !oldMillisByKey.containsKey(key))
                                || Objects.requireNonNull(decreases.get(key)).schemaVersion() > oldSchema.version())
                        .forEach(keys::add);
            }
        }
        return keys;
    }

    /** Returns how far the lookups of each indexed term may lag, by its key. An index without {@code max_staleness} counts as 0, and queries prefer it. */
    static Map<String, Long> computeStalenessMillis(Schema schema) {
        return schema.getViews().stream()
                .filter(view -> view.isIndex() && !StagedTables.isStaged(view))
                .collect(Collectors.toMap(
                        index -> fromIndex(index, schema.getBaseTable(index)).formatKey(),
                        index -> index.getIndex().allowsStaleLookups() ? Schema.getMaxStalenessMillis(index) : 0,
                        Math::min));
    }

    /** The parentheses distinguish the key from the name of a view. */
    private String formatKey() {
        return tableName + "(" + columnName + ")" + (target == IndexDefinition.Target.WHOLE_VALUE ? "" : " " + target);
    }

    private static IndexedTerm fromIndex(Table index, Table baseTable) {
        IndexDefinition definition = index.getIndex();
        return new IndexedTerm(
                baseTable.getQualifiedName(), definition.getColumn(baseTable).name(), definition.target());
    }
}
