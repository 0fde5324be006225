package io.rangeview.table.stream;

import io.rangeview.request.stream.ChangeCursor;
import io.rangeview.request.stream.ChangeOperation;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Removal;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.RangeSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The change stream of the first table of a {@link TestRange}. */
public record TestStream(TestRange range) {
    static final String LARGE_A = "a".repeat(2000);
    static final String LARGE_B = "b".repeat(2000);

    public Schema getSchema() {
        return range.getState().getSchema().getSchema();
    }

    public Table getTable() {
        return getSchema().tables().getFirst();
    }

    public void setTable(Table table) {
        setSchema(getSchema().withTables(List.of(table)));
    }

    /** Retains the old table, as the statement does. */
    public void truncateTable() {
        Table table = getTable();
        Schema newSchema =
                getSchema().withTables(List.of(table.withId(getSchema().nextTableId())));
        List<Removal> removals = new ArrayList<>(newSchema.removals());
        removals.add(new Removal(
                Removal.Cause.TRUNCATE, new Keyspace(table.keyspace(), Map.of(), true, List.of()), List.of(table), 1));
        setSchema(newSchema.replaceRemovals(removals));
    }

    void releaseRetainedTables() {
        setSchema(getSchema().withTables(getSchema().tables()).replaceRemovals(List.of()));
    }

    /** Reads one change at a time, so that no page can take a large value from another of its changes. */
    public List<String> describeChanges() {
        List<String> descriptions = new ArrayList<>();
        ChangeCursor cursor =
                ResultChange.createEarliestCursor(getSchema(), getTable(), TestRange.KEYSPACE.layout(), 0);
        while (true) {
            ResultChange change = readPage(cursor, 1).orElseThrow().getFirst();
            if (change.operation() == ChangeOperation.END) {
                return descriptions;
            }
            descriptions.add(change.operation() + " " + describeRow(change.oldValues()) + " "
                    + describeRow(change.newValues()) + (change.hasOmittedValues() ? " omitted" : ""));
            cursor = change.cursor();
        }
    }

    Optional<List<ResultChange>> readPage(ChangeCursor cursor, int rowLimit) {
        var reader = new ChangePageReader(
                range.baseStore,
                TestRange.KEYSPACE,
                0,
                getTable(),
                ResultChange.createRequest(getSchema(), getTable(), cursor, rowLimit));
        return reader.readPage(range.getAppliedIndex(), _ -> {}).map(page -> ResultChange.decodeRows(getTable(), page));
    }

    private void setSchema(Schema schema) {
        range.apply(Command.encodeSetSchema(TestRange.NOW_MICROS, new RangeSchema(schema)));
    }

    private static List<String> describeRow(Map<Integer, byte[]> values) {
        return Stream.of(TestRange.NOTE, TestRange.STATUS)
                .filter(values::containsKey)
                .map(columnId -> Values.decodeText(values.get(columnId))
                        .replace(LARGE_A, "a*2000")
                        .replace(LARGE_B, "b*2000"))
                .toList();
    }
}
