package io.rangeview.backup.task;

import io.rangeview.backup.format.BackupException;
import io.rangeview.schema.Column;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.DroppedColumn;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.table.archive.ArchivedChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Finds the earliest schema that the selected entries of a cut need. A write that was planned with a version was sent after the statements
 * of that and all earlier versions, so the cut includes those. It takes rows and schemas in reverse order, as {@link CutSelector} does.
 */
final class SchemaSelector {
    private final Map<Integer, Set<Integer>> columnIdsByTableId = new HashMap<>();

    /** Latest first. */
    private final List<Candidate> candidates = new ArrayList<>();

    /** {@code columnIdsByTableId} has the cells of the selected rows that follow {@code change}. */
    private record Candidate(ArchivedChange.SchemaVersion change, Map<Integer, Set<Integer>> columnIdsByTableId) {}

    void addRow(int tableId, int[] columnIds) {
        IntStream.of(columnIds).forEach(columnIdsByTableId.computeIfAbsent(tableId, _ -> new HashSet<>())::add);
    }

    void addSchema(ArchivedChange.SchemaVersion change) {
        if (!columnIdsByTableId.isEmpty()) {
            Map<Integer, Set<Integer>> copy = new HashMap<>(columnIdsByTableId);
            copy.replaceAll((_, columnIds) -> Set.copyOf(columnIds));
            candidates.add(new Candidate(change, copy));
        }
    }

    boolean hasCandidates() {
        return !candidates.isEmpty();
    }

    /**
     * Returns 0 if {@code prefixSchema} suffices.
     *
     * @param transactionMicros no selected part was planned after this time
     * @throws BackupException if the rows may or may not need a version that removes data
     */
    long selectVersion(Schema prefixSchema, long transactionMicros) {
        Schema selectedSchema = prefixSchema;
        Schema oldSchema = prefixSchema;
        for (Candidate candidate : candidates.reversed()) {
            Schema newSchema = candidate.change().decodeSchema();
            if (newSchema.version() <= oldSchema.version()) {
                continue;
            }
            boolean isRequired = false;
            boolean mayHaveNewField = false;
            for (Map.Entry<Integer, Set<Integer>> entry :
                    candidate.columnIdsByTableId().entrySet()) {
                Table oldTable = oldSchema.findTable(entry.getKey());
                Table newTable = newSchema.findTable(entry.getKey());
                if (newTable != null) {
                    isRequired |= oldTable == null
                            || entry.getValue().stream()
                                    .anyMatch(id -> id >= oldTable.nextColumnId() && id < newTable.nextColumnId())
                            || hasEarlierDrop(oldTable, newTable, transactionMicros);
                    mayHaveNewField |= oldTable != null
                            && entry.getValue().stream().anyMatch(id -> hasNewField(oldTable, newTable, id));
                }
            }
            if (mayHaveNewField && !isRequired && removesData(selectedSchema, newSchema)) {
                throw BackupException.createInvalid(
                        "a logged batch that ran at that time may need a new field of a type, which follows the removal of a table or column; choose an earlier time");
            }
            selectedSchema = isRequired || mayHaveNewField ? newSchema : selectedSchema;
            oldSchema = newSchema;
        }
        return selectedSchema.version() == prefixSchema.version() ? 0 : selectedSchema.version();
    }

    /** The range keeps the cells of a dropped column only for the parts that it had prepared before. */
    private static boolean hasEarlierDrop(Table oldTable, Table newTable, long transactionMicros) {
        return oldTable.getColumns().stream()
                .filter(column -> newTable.findColumn(column.id()) == null)
                .anyMatch(column -> {
                    DroppedColumn drop = newTable.droppedColumns().get(column.name());
                    return drop != null && TimeUnit.MILLISECONDS.toMicros(drop.droppedAtMillis()) <= transactionMicros;
                });
    }

    private static boolean hasNewField(Table oldTable, Table newTable, int columnId) {
        Column oldColumn = oldTable.findColumn(columnId);
        Column newColumn = newTable.findColumn(columnId);
        return oldColumn != null && newColumn != null && countTypes(newColumn.type()) > countTypes(oldColumn.type());
    }

    private static int countTypes(CqlType type) {
        return 1
                + type.getSubtypes().stream()
                        .mapToInt(SchemaSelector::countTypes)
                        .sum();
    }

    private static boolean removesData(Schema oldSchema, Schema newSchema) {
        return oldSchema.listNamedTables().stream().anyMatch(oldTable -> {
            Table newTable = newSchema.findTable(oldTable.id());
            return newTable == null || newTable.countDroppedColumns() > oldTable.countDroppedColumns();
        });
    }
}
