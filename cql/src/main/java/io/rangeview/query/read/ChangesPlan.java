package io.rangeview.query.read;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.coordinator.StreamStarts;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Relation;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Plan;
import io.rangeview.query.term.Term;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.request.ReadResult;
import io.rangeview.request.stream.ChangeCursor;
import io.rangeview.request.stream.ChangeHeader;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.Operator;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * A {@code SELECT} from {@code changes(table)}. One execution returns one page without a paging state, because its last cursor
 * continues it. The cursors {@code 'earliest'} and {@code 'latest'} return the first cursor of each range instead.
 */
public final class ChangesPlan implements Plan {
    private static final String CURSOR = "cursor";

    private final Table table;
    private final int streamId;
    private final List<Column> valueColumns;
    private final Term cursorTerm;
    private final RowLimit limit;
    private final List<ColumnSpecification> variables;
    private final List<ColumnSpecification> resultColumns = new ArrayList<>();

    public ChangesPlan(Statement.Select statement, Schema schema, Table table) {
        this.table = table;
        this.streamId = ChangeStreams.getStreamId(schema, table);
        if (streamId == ChangeStreams.NO_STREAM) {
            throw new QueryException.MissingMetadata(
                    QueryException.Kind.INVALID,
                    table.getQualifiedName() + " has no change stream"
                            + (schema.isStandby()
                                    ? " on a standby; its streams begin at the promotion"
                                    : "; start one with ALTER TABLE ... WITH cdc = true"));
        }
        checkClauses(statement);
        checkRelations(statement);
        TermCompiler compiler = new TermCompiler(schema, table);
        this.valueColumns = selectValueColumns(statement, compiler);
        this.cursorTerm = compiler.compileTerm(statement.relations().getFirst().operand(), ScalarType.TEXT, CURSOR);
        this.limit = RowLimit.compileLimit(statement.limit(), "LIMIT", compiler);
        this.variables = compiler.getVariables();
        addResultColumns(compiler);
    }

    @Override
    public CompletableFuture<QueryResult> executeStatement(Execution execution) {
        byte[] text = cursorTerm.evaluate(execution.scope());
        if (text == null || QueryOptions.isUnset(text)) {
            throw QueryException.createInvalid("the cursor must not be null; start with 'earliest' or 'latest'");
        }
        CompletableFuture<List<ReadResult>> results = switch (Values.decodeText(text)) {
            case "earliest" -> readStarts(execution, ChangeCursor.EARLIEST_INDEX);
            case "latest" -> readStarts(execution, ChangeCursor.LATEST_INDEX);
            default ->
                readRange(execution, parseCursor(text, execution.database().getMetadata()), computeRowLimit(execution))
                        .thenApply(List::of);
        };
        return results.thenApply(parts -> new QueryResult.Rows(
                resultColumns,
                parts.stream().mapToInt(ReadResult::rowCount).sum(),
                parts.stream().map(ReadResult::rows).toList(),
                null,
                List.of()));
    }

    @Override
    public List<ColumnSpecification> getVariables() {
        return variables;
    }

    @Override
    public List<ColumnSpecification> getResultColumns() {
        return resultColumns;
    }

    static void checkClauses(Statement.Select statement) {
        if (statement.isJson()
                || statement.isDistinct()
                || !statement.groupBy().isEmpty()
                || !statement.orderings().isEmpty()
                || statement.partitionLimit() != null) {
            throw QueryException.createUnsupported(
                    "JSON, DISTINCT, GROUP BY, ORDER BY and PER PARTITION LIMIT on a change stream");
        }
    }

    private static void checkRelations(Statement.Select statement) {
        Relation relation =
                statement.relations().size() == 1 ? statement.relations().getFirst() : null;
        if (relation == null
                || relation.kind() != Relation.Kind.COLUMN
                || relation.operator() != Operator.EQUAL
                || !relation.columnNames().equals(List.of(CURSOR))) {
            throw QueryException.createInvalid(
                    "a change stream takes one restriction: WHERE cursor = 'earliest', 'latest' or the cursor of an earlier result");
        }
    }

    /** Every result has the key columns, so naming one has no effect. */
    static List<Column> selectValueColumns(Statement.Select statement, TermCompiler compiler) {
        List<Column> columns =
                statement.selectors().isEmpty() ? compiler.getTable().getColumns() : new ArrayList<>();
        for (Statement.Selector selector : statement.selectors()) {
            if (selector.alias() != null
                    || !(selector.expression() instanceof Expression.ColumnName(String name))
                    || compiler.getTable().findColumn(name) == null) {
                throw QueryException.createInvalid(
                        "a SELECT from a change stream takes * or columns of "
                                + compiler.getTable().getQualifiedName()
                                + ", without old_, new_, functions or aliases. It always returns the operation, the cursor and the key");
            }
            columns.add(compiler.getColumn(name));
        }
        return columns.stream()
                .filter(column -> !column.isPrimaryKey())
                .distinct()
                .toList();
    }

    private void addResultColumns(TermCompiler compiler) {
        BiConsumer<String, CqlType> adder = (name, type) -> resultColumns.add(compiler.createSpecification(name, type));
        ChangeHeader.COLUMNS.forEach(column -> adder.accept(column.getKey(), column.getValue()));
        table.getPrimaryKey().forEach(column -> adder.accept("key_" + column.name(), column.type()));
        for (Column column : valueColumns) {
            String prefix = column.isStatic() ? "static_" : "";
            adder.accept(prefix + "old_" + column.name(), column.type());
            adder.accept(prefix + "new_" + column.name(), column.type());
        }
        adder.accept("omitted", CollectionType.ofSet(ScalarType.TEXT));
    }

    private ChangeCursor parseCursor(byte[] text, ClusterMetadata metadata) {
        ChangeCursor cursor = ChangeCursor.parseText(text);
        if (cursor == null) {
            throw QueryException.createInvalid(
                    "the cursor is malformed; it must be 'earliest', 'latest' or the cursor of an earlier result");
        }
        ChangeCursor expected = new StreamStarts(metadata, streamId)
                .createCursor(metadata.getLayout().getRange(cursor.firstToken()), 0);
        if (cursor.clusterHash() != expected.clusterHash()
                || cursor.firstToken() != expected.firstToken()
                || cursor.lastToken() != expected.lastToken()) {
            throw QueryException.createInvalid("the cursor belongs to another cluster");
        }
        if (cursor.streamId() != streamId) {
            throw new QueryException.MissingMetadata(
                    QueryException.Kind.INVALID,
                    "The cursor has expired, or belongs to another table: the change stream of "
                            + table.getQualifiedName()
                            + " starts again when the table is created or restored, and after cdc = false");
        }
        return cursor;
    }

    private int computeRowLimit(Execution execution) {
        int pageSize = execution.options().pageSize();
        return (int) Math.min(limit.evaluateLimit(execution.scope()), pageSize > 0 ? pageSize : Integer.MAX_VALUE);
    }

    /** No limit applies, because a consumer needs the start of every range. */
    private CompletableFuture<List<ReadResult>> readStarts(Execution execution, long startIndex) {
        return new StreamStarts(execution.database().getMetadata(), streamId)
                .readStarts(startIndex, cursor -> readRange(execution, cursor, 0));
    }

    private CompletableFuture<ReadResult> readRange(Execution execution, ChangeCursor cursor, int rowLimit) {
        return execution
                .database()
                .readChanges(new ChangeRequest(
                        table.id(),
                        execution.schemaVersion(),
                        cursor,
                        valueColumns.stream().map(Column::id).toList(),
                        rowLimit));
    }
}
