package io.rangeview.query.read;

import static io.rangeview.query.api.QueryException.createInvalid;
import static io.rangeview.query.api.QueryException.createUnsupported;

import io.rangeview.codec.ByteReader;
import io.rangeview.query.term.Term;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadRequest.Selector.Kind;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Assigns an index in a decoded row to each value that a {@code SELECT} uses: those that it reads, and the results of
 * its aggregates. It changes only while the statement is compiled.
 */
final class RowLayout implements TermCompiler.RowSource {
    private final boolean hasWriteTimes;
    private final Map<ReadRequest.Selector, Integer> indexesBySelector = new HashMap<>();
    private final List<ReadRequest.Selector> selectors = new ArrayList<>();
    private final IntArrayList selectorIndexes = new IntArrayList();
    private final List<Column> columns = new ArrayList<>();
    private int valueCount;

    /** {@code hasWriteTimes} tells whether the table stores the timestamps of its cells. */
    RowLayout(boolean hasWriteTimes) {
        this.hasWriteTimes = hasWriteTimes;
    }

    @Override
    public Term getRowValue(Column column, Kind kind) {
        boolean isWriteTime = kind == Kind.WRITE_TIME || kind == Kind.MAX_WRITE_TIME;
        if ((isWriteTime || kind == Kind.TTL) && column.isPrimaryKey()) {
            throw createInvalid(
                    "primary key column " + column.name() + " has no " + (kind == Kind.TTL ? "TTL" : "WRITETIME"));
        }
        if ((kind == Kind.MARKER_WRITE_TIME || kind == Kind.MARKER_TTL) && !hasWriteTimes) {
            throw createInvalid("a view or system table has no row markers");
        }
        if (isWriteTime && !hasWriteTimes) {
            throw createUnsupported("WRITETIME on a view or system table; only base tables store timestamps");
        }
        return new Term.RowValue(getValueType(column.type(), kind), addSelector(column, kind));
    }

    /** Reads the values of {@code keyColumns}, and returns their indexes. */
    int[] addColumns(List<Column> keyColumns) {
        return keyColumns.stream()
                .mapToInt(column -> addSelector(column, Kind.VALUE))
                .toArray();
    }

    /** Returns the index of a value that is computed rather than read. */
    int addComputedValue() {
        return valueCount++;
    }

    List<ReadRequest.Selector> getSelectors() {
        return selectors;
    }

    /** Returns the column of each selector. */
    List<Column> getColumns() {
        return columns;
    }

    /** Decodes the next row of a read of {@link #getSelectors}. */
    List<byte @Nullable []> readRow(ByteReader reader) {
        List<byte @Nullable []> row = createRow();
        for (int index = 0; index < selectors.size(); index++) {
            row.set(selectorIndexes.getInt(index), RowCodec.readValue(reader));
        }
        return row;
    }

    /** Converts a row of a {@link VirtualTable}, whose values never expire. */
    List<byte @Nullable []> convertRow(Map<String, byte[]> valuesByName) {
        List<byte @Nullable []> row = createRow();
        for (int index = 0; index < selectors.size(); index++) {
            if (selectors.get(index).kind() == Kind.VALUE) {
                row.set(
                        selectorIndexes.getInt(index),
                        valuesByName.get(columns.get(index).name()));
            }
        }
        return row;
    }

    /** Returns a row of nulls. */
    List<byte @Nullable []> createRow() {
        return Arrays.asList(new byte[valueCount] @Nullable []);
    }

    private int addSelector(Column column, Kind kind) {
        return indexesBySelector.computeIfAbsent(
                new ReadRequest.Selector(column.id(), kind, column.isStatic()), selector -> {
                    selectors.add(selector);
                    columns.add(column);
                    selectorIndexes.addInt(valueCount);
                    return valueCount++;
                });
    }

    private static CqlType getValueType(CqlType columnType, Kind kind) {
        return switch (kind) {
            case VALUE, STORED_KEY -> columnType;
            case MAX_WRITE_TIME, MARKER_WRITE_TIME -> ScalarType.BIGINT;
            case ROW_TTL, MARKER_TTL -> ScalarType.INT;
            case WRITE_TIME -> columnType.isMultiCell() ? CollectionType.ofList(ScalarType.BIGINT) : ScalarType.BIGINT;
            case TTL -> columnType.isMultiCell() ? CollectionType.ofList(ScalarType.INT) : ScalarType.INT;
        };
    }
}
