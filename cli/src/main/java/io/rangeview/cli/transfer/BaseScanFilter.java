package io.rangeview.cli.transfer;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.type.ContainerType;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.cli.value.ValueFormatter;
import io.rangeview.cli.value.ValueTypes;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.CqlFormatter;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Relation;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.parse.StatementParser;
import io.rangeview.schema.ColumnFilter;
import io.rangeview.schema.Operator;
import io.rangeview.schema.Values;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A view's {@code WHERE} clause in a scan of its base table. The server ends no page before its first match, so a selective filter there
 * would exceed the request timeout. It gets only the restrictions that name whole partitions, and the others are tested on the returned rows. Thread-safe.
 */
final class BaseScanFilter {
    private record BoundFilter(List<TableColumn> columns, ColumnFilter filter) {}

    private final TableLayout baseTable;
    private final List<Relation> relations;
    private final List<Relation> serverRelations;
    private final List<BoundFilter> clientFilters = new ArrayList<>();

    BaseScanFilter(CqlSession session, TableLayout baseTable, String whereClause) {
        this.baseTable = baseTable;
        String query = "SELECT * FROM " + baseTable.name() + (whereClause.isEmpty() ? "" : " WHERE " + whereClause);
        this.relations =
                ((Statement.Select) StatementParser.parseStatement(query, null).statement()).relations();

        this.serverRelations = findPartitionRelations();
        relations.stream()
                .filter(relation -> !serverRelations.contains(relation))
                .forEach(relation -> clientFilters.add(bindFilter(session, relation)));
    }

    /** Returns one {@code =} or {@code IN} for each partition key column, or none unless a {@code SELECT} accepts all of them. */
    private List<Relation> findPartitionRelations() {
        List<Relation> keyRelations = new ArrayList<>();
        long keyCount = 1;
        for (TableColumn column : baseTable.listColumns(ColumnKind.PARTITION_KEY)) {
            Relation relation = relations.stream()
                    .filter(candidate -> candidate.operator() == Operator.EQUAL || candidate.operator() == Operator.IN)
                    .filter(candidate -> resolveColumns(candidate).contains(column))
                    .findFirst()
                    .orElse(null);
            if (relation == null) {
                return List.of();
            }
            keyCount *= Math.max(1, listOperands(relation).size());
            if (keyCount > QueryLimits.MAX_KEY_COMBINATIONS) {
                return List.of();
            }
            keyRelations.add(relation);
        }
        return keyRelations;
    }

    /** Returns the restrictions that the server tests, each preceded by {@code AND}. */
    String formatRestrictions() {
        return serverRelations.isEmpty() ? "" : " AND " + CqlFormatter.formatRelations(serverRelations);
    }

    List<TableColumn> listFilteredValueColumns() {
        return relations.stream()
                .flatMap(relation -> resolveColumns(relation).stream())
                .filter(column -> !column.isKey())
                .distinct()
                .toList();
    }

    /** Returns the columns that {@link #matchesRow} and {@link #computeTtlSeconds} read. */
    List<TableColumn> listRequiredColumns() {
        return clientFilters.stream()
                .flatMap(bound -> bound.columns().stream())
                .distinct()
                .toList();
    }

    boolean matchesRow(Row row) {
        return clientFilters.stream().allMatch(bound -> bound.filter().matches(readValue(row, bound.columns())));
    }

    /** Returns when {@code column} stops satisfying its filters, given the TTL of each of its cells. 0 means never, in both. */
    long computeTtlSeconds(Row row, TableColumn column, long[] cellTtls) {
        IntStream liveIndexes = IntStream.range(0, cellTtls.length);
        if (column.isMultiCell() && column.type() instanceof UserDefinedType) {
            List<byte @Nullable []> fields = Values.decodeFields(requireNonNull(readValue(row, List.of(column))));
            liveIndexes = IntStream.range(0, fields.size()).filter(index -> fields.get(index) != null);
        }
        Stream<IntStream> matchingIndexes = clientFilters.stream()
                .filter(bound -> column.isMultiCell() && bound.columns().contains(column))
                .filter(bound -> !bound.filter().operator().isNullTest())
                .map(bound -> bound.filter().findMatchingEntries(requireNonNull(readValue(row, bound.columns()))));
        return Stream.concat(Stream.of(liveIndexes), matchingIndexes)
                .map(indexes -> indexes.mapToLong(index -> cellTtls[index]).summaryStatistics())
                .filter(ttls -> ttls.getMin() != 0)
                .mapToLong(ttls -> ttls.getMax())
                .min()
                .orElse(0);
    }

    private BoundFilter bindFilter(CqlSession session, Relation relation) {
        List<TableColumn> columns = resolveColumns(relation);
        DataType type = columns.size() == 1
                ? columns.getFirst().type()
                : DataTypes.tupleOf(columns.stream().map(TableColumn::type).toArray(DataType[]::new));
        if (relation.operator().isNullTest()) {
            return new BoundFilter(
                    columns, new ColumnFilter(0, ValueTypes.convertType(type), relation.operator(), List.of()));
        }
        DataType operandType = switch (relation.operator()) {
            case CONTAINS -> type instanceof MapType map ? map.getValueType() : ((ContainerType) type).getElementType();
            case CONTAINS_KEY -> ((MapType) type).getKeyType();
            default -> type;
        };
        List<Expression> expressions = listOperands(relation);
        List<byte[]> operands = evaluateOperands(session, operandType, expressions);
        // A table that was empty gives no values, and has no row that the export must include. No row matches IN ().
        Operator operator = operands.size() < expressions.size() ? Operator.IN : relation.operator();
        return new BoundFilter(columns, new ColumnFilter(0, ValueTypes.convertType(type), operator, operands));
    }

    /** Returns no values if the base table is empty. The query needs that table, whose keyspace defines the user types. */
    private List<byte[]> evaluateOperands(CqlSession session, DataType type, List<Expression> operands) {
        SimpleStatement statement = SimpleStatement.newInstance("SELECT (list<" + type.asCql(true, true) + ">)"
                + CqlFormatter.formatExpression(new Expression.ListLiteral(operands)) + " FROM " + baseTable.name()
                + " LIMIT 1");
        ResultSet result = session.execute(statement);
        while (result.getAvailableWithoutFetching() == 0 && !result.isFullyFetched()) {
            result = session.execute(
                    statement.setPagingState(result.getExecutionInfo().getPagingState()));
        }
        Row row = result.one();
        ByteBuffer list = row == null ? null : row.getBytesUnsafe(0);
        if (list == null) {
            return List.of();
        }
        byte[][] values = new byte[list.getInt()][];
        Arrays.setAll(values, _ -> requireNonNull(ValueFormatter.readElement(list)));
        return List.of(values);
    }

    private List<TableColumn> resolveColumns(Relation relation) {
        return Stream.concat(baseTable.getPrimaryKey().stream(), baseTable.listColumns(ColumnKind.REGULAR).stream())
                .filter(column -> relation.columnNames().contains(column.name().asInternal()))
                .toList();
    }

    private static List<Expression> listOperands(Relation relation) {
        List<Expression> operands = relation.operator().takesList()
                ? ((Expression.Tuple) relation.operand()).elements()
                : List.of(relation.operand());
        return relation.kind() == Relation.Kind.COLUMN_TUPLE
                        && relation.columnNames().size() == 1
                ? operands.stream()
                        .map(tuple -> ((Expression.Tuple) tuple).elements().getFirst())
                        .toList()
                : operands;
    }

    /** Returns the value of one column, or the tuple of several. */
    private static byte @Nullable [] readValue(Row row, List<TableColumn> columns) {
        List<byte @Nullable []> values = new ArrayList<>();
        columns.forEach(column -> values.add(RowSelection.copyBytes(row.getBytesUnsafe(column.name()))));
        return values.size() == 1 ? values.getFirst() : Values.encodeFields(values);
    }
}
