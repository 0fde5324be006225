package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.cli.value.ValueFormatter;
import io.rangeview.schema.Values;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Selects the columns of a file from a table, and converts the results to the values that the file holds. */
final class RowSelection {
    private static final Map<TableColumn, String> ROW_TIME_SELECTORS = Map.of(
            TimeColumns.READ_TIME, "toUnixTimestamp(now())",
            TimeColumns.MARKER_WRITE_TIME, "marker_writetime()",
            TimeColumns.MARKER_EXPIRY, "marker_ttl()",
            TimeColumns.ROW_EXPIRY, "row_ttl()");

    private RowSelection() {}

    /** {@link TimeColumns#EXPORT_TIME} has no selector, so it must be the last of {@code columns}. */
    static String formatSelectors(List<TableColumn> columns) {
        return columns.stream()
                .filter(column -> column.kind() != ColumnKind.EXPORT_TIME)
                .map(RowSelection::formatSelector)
                .collect(Collectors.joining(", "));
    }

    /** {@code row} starts with the selectors of {@code columns}, and was read at {@code nowSeconds}. */
    static List<byte @Nullable []> convertRow(Row row, List<TableColumn> columns, long nowSeconds) {
        List<byte @Nullable []> values = new ArrayList<>(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            values.add(convertValue(row, index, columns, nowSeconds));
        }
        return values;
    }

    static byte @Nullable [] copyBytes(@Nullable ByteBuffer buffer) {
        return buffer == null ? null : ByteUtils.getArray(buffer);
    }

    private static byte @Nullable [] convertValue(Row row, int index, List<TableColumn> columns, long nowSeconds) {
        TableColumn column = columns.get(index);
        if (column.kind() == ColumnKind.EXPORT_TIME) {
            return Values.encodeBigint(nowSeconds);
        }
        byte[] value = copyBytes(row.getBytesUnsafe(index));
        if (value != null && isExpiry(column)) {
            long[] ttls = TimeColumns.decodeTimes(value, row.getType(index));
            if (ttls.length > 1 && !(column.type() instanceof ListType)) {
                ttls = removeNullFieldTtls(ttls, row, columns, column);
            }
            return TimeColumns.encodeExpiries(ttls, column.type(), nowSeconds);
        }
        if (value != null && column.kind() == ColumnKind.WRITE_TIME && column.type() instanceof ListType) {
            return TimeColumns.encodeList(TimeColumns.decodeTimes(value, row.getType(index)));
        }
        return value;
    }

    /** {@code TTL()} of a user type gives null both for a permanent field and for a null field. */
    private static long[] removeNullFieldTtls(
            long[] ttls, Row row, List<TableColumn> columns, TableColumn expiryColumn) {
        for (int index = 0; index < columns.size(); index++) {
            TableColumn column = columns.get(index);
            if (column.type() instanceof UserDefinedType
                    && column.name().equals(TimeColumns.getSourceName(expiryColumn))) {
                ByteBuffer fields = Objects.requireNonNullElse(row.getBytesUnsafe(index), ByteBuffer.allocate(0))
                        .duplicate();
                LongStream.Builder fieldTtls = LongStream.builder();
                for (long ttl : ttls) {
                    if (ValueFormatter.readElement(fields) != null) {
                        fieldTtls.add(ttl);
                    }
                }
                return fieldTtls.build().toArray();
            }
        }
        return ttls;
    }

    private static boolean isExpiry(TableColumn column) {
        return column.kind() == ColumnKind.ROW_TIME
                ? column.equals(TimeColumns.ROW_EXPIRY) || column.equals(TimeColumns.MARKER_EXPIRY)
                : column.kind() == ColumnKind.EXPIRY;
    }

    private static String formatSelector(TableColumn column) {
        return switch (column.kind()) {
            case EXPIRY -> "TTL(" + TableLayout.formatName(TimeColumns.getSourceName(column)) + ")";
            case WRITE_TIME -> "WRITETIME(" + TableLayout.formatName(TimeColumns.getSourceName(column)) + ")";
            case ROW_TIME -> Objects.requireNonNull(ROW_TIME_SELECTORS.get(column));
            default -> TableLayout.formatName(column.name());
        };
    }
}
