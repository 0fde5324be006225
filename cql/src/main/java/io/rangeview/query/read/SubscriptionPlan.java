package io.rangeview.query.read;

import static io.rangeview.query.api.QueryException.createInvalid;
import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteWriter;
import io.rangeview.coordinator.Database;
import io.rangeview.coordinator.subscription.PartitionChanges;
import io.rangeview.coordinator.subscription.SubscriptionCursor;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.parse.Relation;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Plan;
import io.rangeview.query.restriction.KeyRestrictions;
import io.rangeview.query.restriction.ReadRestrictions;
import io.rangeview.query.term.Term;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.request.ReadRequest;
import io.rangeview.schema.Column;
import io.rangeview.schema.ComparableDecoding;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Operator;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.table.row.ViewFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@code SELECT} from {@code changes(view)}: one query of a subscription to a partition. Only the last row of its result has a cursor. */
public final class SubscriptionPlan implements Plan {
    private static final String CURSOR = "cursor";
    private static final String START_CURSOR = "snapshot";
    private static final int DEFAULT_ROW_LIMIT = 5000;

    private final Table view;

    /** The view's columns for the base partition key if that ends the stored keys. Their exact bytes then tell rows apart. */
    private final List<Column> suffixColumns;

    private final List<ReadRequest.Selector> selectors;
    private final KeyRestrictions keys;
    private final Term cursorTerm;
    private final RowLimit limit;
    private final List<ColumnSpecification> variables;
    private final List<ColumnSpecification> resultColumns = new ArrayList<>();

    public SubscriptionPlan(Statement.Select statement, Schema schema, Table view) {
        this.view = view;
        ChangesPlan.checkClauses(statement);
        Relation cursorRelation = findCursorRelation(statement.relations(), view);
        List<Relation> keyRelations = new ArrayList<>(statement.relations());
        keyRelations.remove(keyRelations.lastIndexOf(cursorRelation));
        checkKeyRelations(keyRelations, view);
        TermCompiler compiler = new TermCompiler(schema, view);
        // A key loses the scale of its decimals, so such a column also has its exact value.
        List<Column> valueColumns = Stream.concat(
                        view.clusteringKey().stream()
                                .filter(column -> column.type().containsType(ScalarType.DECIMAL::equals)),
                        ChangesPlan.selectValueColumns(statement, compiler).stream())
                .toList();
        Table baseTable =
                requireNonNull(schema.findTable(requireNonNull(view.view()).baseTableId()));
        this.suffixColumns = ViewFunction.needsKeySuffix(baseTable, view)
                ? baseTable.partitionKey().stream()
                        .map(column -> requireNonNull(view.findColumn(column.id())))
                        .toList()
                : List.of();
        this.selectors = Stream.of(view.clusteringKey(), suffixColumns, valueColumns)
                .flatMap(List::stream)
                .map(column -> new ReadRequest.Selector(column.id(), false))
                .toList();
        this.keys = ReadRestrictions.compileRelations(
                        keyRelations, ReadRestrictions.Filtering.REFUSED, List.of(), compiler, compiler)
                .keys();
        this.cursorTerm = compiler.compileTerm(cursorRelation.operand(), ScalarType.TEXT, CURSOR);
        this.limit = RowLimit.compileLimit(statement.limit(), "LIMIT", compiler);
        this.variables = compiler.getVariables();
        resultColumns.add(compiler.createSpecification("operation", ScalarType.TEXT));
        resultColumns.add(compiler.createSpecification(CURSOR, ScalarType.TEXT));
        view.getPrimaryKey()
                .forEach(column ->
                        resultColumns.add(compiler.createSpecification("key_" + column.name(), column.type())));
        valueColumns.forEach(
                column -> resultColumns.add(compiler.createSpecification("new_" + column.name(), column.type())));
    }

    @Override
    public CompletableFuture<QueryResult> executeStatement(Execution execution) {
        SubscriptionCursor cursor = parseCursor(cursorTerm.evaluate(execution.scope()));
        List<byte[]> partitionKey =
                keys.evaluatePartitionKeys(execution.scope()).getFirst();
        int pageSize = execution.options().pageSize();
        ReadRequest request = new ReadRequest(
                        view.id(),
                        execution.schemaVersion(),
                        KeyRange.ofPrefix(RowKeys.encodeRowKey(view, partitionKey, List.of())),
                        false,
                        selectors,
                        (int) Math.min(
                                limit.evaluateLimit(execution.scope()), pageSize > 0 ? pageSize : DEFAULT_ROW_LIMIT),
                        execution.options().isSerial())
                .withSuspectedPause(execution.client().origin().suspectedPauseMicros());
        Database database = execution.database();
        if (cursor != null && cursor.isAtEnd() && !execution.client().hasWaited()) {
            return CompletableFuture.completedFuture(
                    new QueryResult.Deferred(database.waitForPartitionChange(view, request, cursor)));
        }
        return database.readPartitionChanges(view, request, cursor).thenApply(changes -> {
            Runnable release = execution.resultMemory().countReply(changes.countBytes());
            try {
                return createResult(partitionKey, changes);
            } finally {
                release.run();
            }
        });
    }

    @Override
    public List<ColumnSpecification> getVariables() {
        return variables;
    }

    @Override
    public List<Integer> getPartitionKeyIndexes() {
        return keys.getPartitionKeyIndexes();
    }

    @Override
    public List<ColumnSpecification> getResultColumns() {
        return resultColumns;
    }

    /** It is the last relation with that name, because a partition key column may have the same. */
    private static Relation findCursorRelation(List<Relation> relations, Table view) {
        return relations.reversed().stream()
                .filter(relation -> isEquality(relation, CURSOR))
                .findFirst()
                .orElseThrow(() -> createRestrictionError(view));
    }

    private static void checkKeyRelations(List<Relation> relations, Table view) {
        if (relations.size() != view.partitionKey().size()
                || !view.partitionKey().stream()
                        .allMatch(column ->
                                relations.stream().anyMatch(relation -> isEquality(relation, column.name())))) {
            throw createRestrictionError(view);
        }
    }

    private static boolean isEquality(Relation relation, String columnName) {
        return relation.kind() == Relation.Kind.COLUMN
                && relation.operator() == Operator.EQUAL
                && relation.columnNames().equals(List.of(columnName));
    }

    private static RuntimeException createRestrictionError(Table view) {
        return createInvalid(
                "a subscription to " + view.getQualifiedName()
                        + " restricts each partition key column by =, and has cursor = 'snapshot' or the cursor of an earlier result");
    }

    private static @Nullable SubscriptionCursor parseCursor(byte @Nullable [] text) {
        if (text == null || QueryOptions.isUnset(text)) {
            throw createInvalid(
                    "the cursor must not be null; start with 'snapshot', and continue with that of the last row");
        }
        if (Values.decodeText(text).equals(START_CURSOR)) {
            return null;
        }
        SubscriptionCursor cursor = SubscriptionCursor.parseText(text);
        if (cursor == null) {
            throw createInvalid("the cursor is malformed; it must be 'snapshot' or the cursor of an earlier result");
        }
        return cursor;
    }

    /** @param values the first values after the cursor. The others are null */
    private record ResultRow(String operation, List<byte @Nullable []> values) {}

    private QueryResult createResult(List<byte[]> partitionKey, PartitionChanges changes) {
        List<ResultRow> rows = new ArrayList<>();
        if (changes.isReset()) {
            rows.add(new ResultRow("reset", List.of()));
        }
        int clusteringSize = view.clusteringKey().size();
        changes.deletedKeys().forEach(key -> rows.add(new ResultRow("delete", createValues(partitionKey, key))));
        for (List<byte @Nullable []> row : changes.upsertedRows()) {
            List<byte @Nullable []> values = createValues(partitionKey, row);
            for (int index = 0; index < clusteringSize; index++) {
                Column column = view.clusteringKey().get(index);
                if (!suffixColumns.contains(column)) {
                    values.set(
                            partitionKey.size() + index, ComparableDecoding.toCanonicalValue(column, row.get(index)));
                }
            }
            rows.add(new ResultRow("upsert", values));
        }
        if (changes.cursor().isAtEnd()) {
            rows.add(new ResultRow("end", List.of()));
        }
        ByteWriter output = new ByteWriter();
        for (int index = 0; index < rows.size(); index++) {
            List<byte @Nullable []> values = rows.get(index).values();
            RowCodec.writeValue(Values.encodeText(rows.get(index).operation()), output);
            RowCodec.writeValue(
                    index == rows.size() - 1
                            ? Values.encodeText(changes.cursor().formatText())
                            : null,
                    output);
            for (int valueIndex = 0; valueIndex < resultColumns.size() - 2; valueIndex++) {
                RowCodec.writeValue(valueIndex < values.size() ? values.get(valueIndex) : null, output);
            }
        }
        return new QueryResult.Rows(
                resultColumns, rows.size(), List.of(output.finishArray()), null, changes.warnings());
    }

    /** Returns the values of the {@code key_} and {@code new_} columns for {@code row}, which is ordered as {@link #selectors}, and may lack the last. */
    private List<byte @Nullable []> createValues(List<byte[]> partitionKey, List<byte @Nullable []> row) {
        int clusteringSize = view.clusteringKey().size();
        List<byte @Nullable []> values = new ArrayList<>(partitionKey);
        values.addAll(row.subList(0, clusteringSize));
        for (int index = 0; index < suffixColumns.size(); index++) {
            values.set(view.getPrimaryKey().indexOf(suffixColumns.get(index)), row.get(clusteringSize + index));
        }
        values.addAll(row.subList(clusteringSize + suffixColumns.size(), row.size()));
        return values;
    }
}
