package io.rangeview.query.term;

import static java.util.Objects.requireNonNull;

import io.rangeview.query.api.QueryException;
import io.rangeview.request.ReadRequest.Selector.Kind;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnFilter;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.Operator;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.UserType;
import io.rangeview.schema.Values;
import io.rangeview.table.row.ViewFunction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code view_ttl('name')} on a base table: null if that view has no row for the base row, 0 if it has a permanent one, and otherwise the seconds until that
 * expires. It evaluates the view's stored filters, so that no client has to interpret their text.
 *
 * @param conditions the view's filters, and {@code IS NOT NULL} for each of its key columns that is not nullable
 */
record ViewTtl(Table view, List<Condition> conditions, Term rowTtl) implements Term {
    /**
     * @param values several for a multi-column filter
     * @param ttls null for a column of the base table's key
     */
    record Condition(
            ColumnFilter filter,
            List<Term> values,
            @Nullable Term ttls) {}

    static Term compileCall(TermCompiler compiler, String viewName, String subject) {
        Table table = compiler.getTable();
        Table view = compiler.getSchema().listMaterializedViewsOf(table.id()).stream()
                .filter(candidate -> candidate.name().equals(viewName))
                .findAny()
                .orElseThrow(() -> QueryException.createUndefined(
                        table.getQualifiedName() + " has no materialized view " + viewName));
        if (view.isAggregateView()) {
            throw QueryException.createInvalid("view " + viewName + " has GROUP BY, so it has no row for a base row");
        }
        List<ColumnFilter> filters = new ArrayList<>(requireNonNull(view.view()).filters());
        view.getPrimaryKey().stream()
                .filter(key -> !key.isNullableKey())
                .forEach(key -> filters.add(new ColumnFilter(key.id(), key.type(), Operator.IS_NOT_NULL, List.of())));
        List<Condition> conditions = new ArrayList<>();
        for (ColumnFilter filter : filters) {
            Column column = requireNonNull(table.findColumn(filter.columnId()));
            int index = table.clusteringKey().indexOf(column);
            List<Column> columns = filter.isMultiColumn()
                    ? table.clusteringKey()
                            .subList(index, index + filter.type().getSubtypes().size())
                    : List.of(column);
            conditions.add(new Condition(
                    filter,
                    columns.stream()
                            .map(part -> compiler.compileRowValue(part.name(), Kind.VALUE, subject))
                            .toList(),
                    column.isPrimaryKey() ? null : compiler.compileRowValue(column.name(), Kind.TTL, subject)));
        }
        return new ViewTtl(
                view,
                conditions,
                compiler.compileRowValue(table.partitionKey().getFirst().name(), Kind.ROW_TTL, subject));
    }

    @Override
    public CqlType type() {
        return ScalarType.INT;
    }

    @Override
    public byte @Nullable [] evaluate(Scope scope) {
        int minSeconds = decodeSeconds(rowTtl.evaluate(scope));
        for (Condition condition : conditions) {
            ColumnFilter filter = condition.filter();
            List<byte @Nullable []> values = new ArrayList<>();
            condition.values().forEach(term -> values.add(term.evaluate(scope)));
            byte[] value = filter.isMultiColumn() ? Values.encodeFields(values) : values.getFirst();
            // A row with only static values has no clustering values.
            if ((filter.isMultiColumn() && values.contains(null))
                    || !filter.matches(value)
                    || isDroppedKey(filter, value)) {
                return null;
            }
            byte[] ttls = condition.ttls() == null ? null : condition.ttls().evaluate(scope);
            if (value != null && ttls != null) {
                minSeconds = Math.min(minSeconds, computeSeconds(filter, value, ttls));
            }
        }
        return Values.encodeInt(minSeconds == Integer.MAX_VALUE ? 0 : minSeconds);
    }

    private boolean isDroppedKey(ColumnFilter filter, byte @Nullable [] value) {
        return value != null
                && value.length > ViewFunction.MAX_KEY_VALUE_BYTES
                && !view.hasCurrentFormat()
                && view.getPrimaryKey().stream().anyMatch(key -> key.id() == filter.columnId());
    }

    /** Returns when the last of the cells expires by which {@code value} satisfies {@code filter}. */
    private int computeSeconds(ColumnFilter filter, byte[] value, byte[] ttls) {
        if (!filter.type().isMultiCell()) {
            return decodeSeconds(ttls);
        }
        // The elements of a list follow its count, and are encoded like fields.
        List<byte @Nullable []> cellTtls = Values.decodeFields(Arrays.copyOfRange(ttls, Integer.BYTES, ttls.length));
        IntStream indexes = IntStream.range(0, cellTtls.size());
        if (filter.type() instanceof UserType) {
            List<byte @Nullable []> fields = Values.decodeFields(value);
            indexes = indexes.filter(index -> index < fields.size() && fields.get(index) != null);
        } else if (view.hasCurrentFormat() && filter.testsExpirableElement()) {
            indexes = filter.findMatchingEntries(value);
        }
        return indexes.map(index -> decodeSeconds(cellTtls.get(index))).max().orElse(Integer.MAX_VALUE);
    }

    private static int decodeSeconds(byte @Nullable [] ttl) {
        return ttl == null ? Integer.MAX_VALUE : (int) Values.decodeInteger(ttl);
    }
}
