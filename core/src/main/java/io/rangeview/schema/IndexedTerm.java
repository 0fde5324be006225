package io.rangeview.schema;

import java.util.Map;
import java.util.stream.Collectors;

/** What a query restricts in order to use an index. {@code tableName} is qualified. */
record IndexedTerm(String tableName, String columnName, IndexDefinition.Target target) {
    /** Returns how far the lookups of each indexed term may lag. An index without {@code max_staleness} counts as 0, and queries prefer it. */
    static Map<IndexedTerm, Long> computeStalenessMillis(Schema schema) {
        return schema.getViews().stream()
                .filter(view -> view.isIndex() && !StagedTables.isStaged(view))
                .collect(Collectors.toMap(
                        index -> fromIndex(index, schema.getBaseTable(index)),
                        index -> index.getIndex().allowsStaleLookups() ? Schema.getMaxStalenessMillis(index) : 0,
                        Math::min));
    }

    private static IndexedTerm fromIndex(Table index, Table baseTable) {
        IndexDefinition definition = index.getIndex();
        return new IndexedTerm(
                baseTable.getQualifiedName(), definition.getColumn(baseTable).name(), definition.target());
    }
}
