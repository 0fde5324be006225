package io.rangeview.query.restriction;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.Relation;
import io.rangeview.query.term.Function;
import io.rangeview.query.term.Term;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.Column;
import io.rangeview.schema.Operator;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compiles a {@code WHERE} clause that selects rows by key alone: the whole partition key or none of it, then a prefix
 * of the clustering columns, then a slice of the next ones. Any other clause is refused; see {@link ReadRestrictions} for filters.
 */
public final class RestrictionCompiler {
    private final TermCompiler compiler;
    private final Table table;
    private final boolean isRead;
    private final Map<Column, Equality> equalitiesByColumn = new HashMap<>();
    private Slice clusteringSlice = Slice.UNBOUNDED;
    private Slice tokenSlice = Slice.UNBOUNDED;

    private RestrictionCompiler(TermCompiler compiler, boolean isRead) {
        this.compiler = compiler;
        this.table = compiler.getTable();
        this.isRead = isRead;
    }

    static KeyRestrictions compileForRead(List<Relation> relations, TermCompiler compiler) {
        return new RestrictionCompiler(compiler, true).compileRelations(relations);
    }

    /** Also requires the partition key, and refuses restrictions of the token. */
    public static KeyRestrictions compileForWrite(List<Relation> relations, TermCompiler compiler) {
        return new RestrictionCompiler(compiler, false).compileRelations(relations);
    }

    private KeyRestrictions compileRelations(List<Relation> relations) {
        for (Relation relation : relations) {
            addRelation(relation);
        }
        boolean isScan = isRead && equalitiesByColumn.isEmpty() && !clusteringSlice.isBounded();
        List<Equality> partitionKey = removePrefix(table.partitionKey());
        if (!isScan && partitionKey.size() < table.partitionKey().size()) {
            Column column = table.partitionKey().get(partitionKey.size());
            throw createInvalid("partition key column " + column.name() + " is not restricted by = or IN");
        }
        List<Equality> clusteringPrefix = removePrefix(table.clusteringKey());
        KeyRestrictions restrictions =
                new KeyRestrictions(table, partitionKey, clusteringPrefix, clusteringSlice, tokenSlice);
        int prefixLength = restrictions.getClusteringPrefixLength();
        if (!equalitiesByColumn.isEmpty()) {
            throw createGapError(prefixLength);
        }
        for (Bound bound : new Bound[] {clusteringSlice.lowerBound(), clusteringSlice.upperBound()}) {
            if (bound != null) {
                checkSliceStart(bound.columns().getFirst(), prefixLength);
            }
        }
        return restrictions;
    }

    /** Returns the columns of {@code relation}, if a {@code WHERE} clause can have it. */
    static List<Column> resolveColumns(Relation relation, TermCompiler compiler) {
        List<Column> columns =
                relation.columnNames().stream().map(compiler::getColumn).toList();
        if (relation.kind() == Relation.Kind.COLUMN_TUPLE) {
            checkConsecutiveClustering(columns, relation, compiler.getTable());
        }
        return columns;
    }

    private void addRelation(Relation relation) {
        List<Column> columns = resolveColumns(relation, compiler);
        Operator operator = relation.operator();
        Column firstColumn = columns.getFirst();
        if (relation.kind() == Relation.Kind.COLUMN_PART
                || operator == Operator.CONTAINS
                || operator == Operator.CONTAINS_KEY) {
            throw createInvalid("the elements and fields of column " + firstColumn.name() + " are not a key");
        }
        if (ReadRestrictions.isNullableKeyTest(relation, table)) {
            addNullTest(firstColumn, operator);
            return;
        }
        if (!operator.selectsKeys()) {
            throw QueryException.createUnsupported(
                    operator.getSymbol() + " on token(), or in the WHERE clause of a write");
        }
        if (relation.kind() == Relation.Kind.TOKEN) {
            addTokenRelation(relation, columns);
            return;
        }
        if (!firstColumn.isPrimaryKey()) {
            throw createInvalid("column " + firstColumn.name() + " is not in the primary key");
        }
        if (!operator.isSlice()) {
            addEquality(Equality.compileRelation(relation, columns, compiler));
        } else if (table.partitionKey().contains(firstColumn)) {
            throw createInvalid("partition key column " + firstColumn.name() + " allows only = and IN");
        } else {
            List<Term> terms = KeyTerms.compileTuple(relation, relation.operand(), columns, compiler);
            Bound bound = new Bound(columns, terms, operator.isInclusive());
            clusteringSlice = clusteringSlice
                    .withBound(operator, bound, "the clustering key")
                    .withoutNulls(firstColumn);
        }
    }

    private void addNullTest(Column column, Operator operator) {
        if (operator == Operator.IS_NULL) {
            addEquality(new Equality(
                    List.of(column),
                    List.of(List.of(new Term.Constant(column.type(), RowKeys.getNullValue()))),
                    null,
                    false));
        } else {
            clusteringSlice = clusteringSlice.withoutNulls(column);
        }
    }

    private void addEquality(Equality equality) {
        for (Column column : equality.columns()) {
            if (equalitiesByColumn.put(column, equality) != null) {
                throw createConflictError(column.name());
            }
        }
    }

    private void addTokenRelation(Relation relation, List<Column> columns) {
        if (!isRead) {
            throw createInvalid("token() cannot restrict an UPDATE or DELETE");
        }
        if (!columns.equals(table.partitionKey()) || relation.operator() == Operator.IN) {
            throw createInvalid("token() takes the partition key columns in order, and one of =, <, <=, > and >=");
        }
        Term term = compiler.compileTerm(relation.operand(), ScalarType.BIGINT, "partition key token");
        if (table.isView() && relation.operator().isSlice() && columns.size() == 1) {
            term = refuseTokenOfEmptyKey(term);
        }
        Bound bound = new Bound(List.of(), List.of(term), relation.operator().isInclusive());
        tokenSlice = tokenSlice.withBound(relation.operator(), bound, "the token");
    }

    private static Term refuseTokenOfEmptyKey(Term token) {
        if (!(token instanceof Term.Call(Function function, List<Term> key))
                || !function.name().equals("token")) {
            return token;
        }
        Term checkedKey = Function.createRawCall("token", key, key.getFirst().type(), (arguments, _) -> {
            if (arguments.getFirst().length == 0) {
                throw createInvalid(
                        "the token of the empty key is ambiguous as a bound of a view; use " + Long.MIN_VALUE
                                + " for either end of the ring, or 0 for the partition that has the empty key");
            }
            return arguments.getFirst();
        });
        return new Term.Call(function, List.of(checkedKey));
    }

    /** Removes and returns the equalities on the longest fully restricted prefix of {@code keyColumns}. */
    private List<Equality> removePrefix(List<Column> keyColumns) {
        List<Equality> prefix = new ArrayList<>();
        for (Column column : keyColumns) {
            Equality equality = equalitiesByColumn.remove(column);
            if (equality == null) {
                break;
            }
            if (equality.columns().getFirst().equals(column)) {
                prefix.add(equality);
            }
        }
        return prefix;
    }

    private static void checkConsecutiveClustering(List<Column> columns, Relation relation, Table table) {
        List<Column> clusteringKey = table.clusteringKey();
        int start = clusteringKey.indexOf(columns.getFirst());
        int end = start + columns.size();
        if (start < 0
                || end > clusteringKey.size()
                || !clusteringKey.subList(start, end).equals(columns)) {
            throw createInvalid(relation.columnNames() + " must be consecutive clustering columns, in key order");
        }
    }

    private void checkSliceStart(Column column, int prefixLength) {
        int index = table.clusteringKey().indexOf(column);
        if (index < prefixLength) {
            throw createConflictError(column.name());
        }
        if (index > prefixLength) {
            throw createGapError(prefixLength);
        }
    }

    private QueryException createGapError(int prefixLength) {
        String name = table.clusteringKey().get(prefixLength).name();
        return createInvalid("clustering column " + name + " is not restricted by = or IN, but a later one is");
    }

    static QueryException createConflictError(String columnName) {
        return createInvalid("column " + columnName + " has another restriction besides = or IN");
    }
}
