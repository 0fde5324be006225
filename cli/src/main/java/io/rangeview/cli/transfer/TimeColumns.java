package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.api.core.type.ListType;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.cli.value.ValueFormatter;
import io.rangeview.schema.Values;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a file holds TTLs and write times.
 *
 * <ul>
 *   <li>{@code expiry(c)}, for each column {@code c} outside the key: when the value expires, in seconds since 1970, or
 *       null if it never does. A time stays correct however long the file waits for its import.
 *   <li>{@code writetime(c)}: the value's timestamp. In a file with these, both columns are lists for a multi-cell
 *       {@code c}, with one entry for each element or field and 0 in place of null.
 *   <li>{@code exporttime()}: when the row was read, in seconds since 1970. Only in a file with write times.
 *   <li>{@code readtime()}: the same by the server's clock, in milliseconds.
 *   <li>{@code markerwritetime()} and {@code markerexpiry()}: the times of the marker that an {@code INSERT} leaves, or null
 *       for a row without one. Only in a file with write times.
 *   <li>{@code rowexpiry()}: when the whole row expires. Only in a file without write times.
 * </ul>
 */
final class TimeColumns {
    static final TableColumn EXPORT_TIME =
            new TableColumn(CqlIdentifier.fromInternal("exporttime()"), DataTypes.BIGINT, ColumnKind.EXPORT_TIME);
    static final TableColumn READ_TIME = createRowTimeColumn("readtime()");
    static final TableColumn MARKER_WRITE_TIME = createRowTimeColumn("markerwritetime()");
    static final TableColumn MARKER_EXPIRY = createRowTimeColumn("markerexpiry()");
    static final TableColumn ROW_EXPIRY = createRowTimeColumn("rowexpiry()");
    static final long NO_EXPIRY = 0;
    static final int MAX_TTL = 630_720_000;

    private static final String EXPIRY_PREFIX = "expiry(";
    private static final String WRITE_TIME_PREFIX = "writetime(";
    private static final String SUFFIX = ")";

    private TimeColumns() {}

    /** Returns the column with one expiry for the whole of {@code column}. */
    static TableColumn createExpiryColumn(TableColumn column) {
        return new TableColumn(formatName(EXPIRY_PREFIX, column), DataTypes.BIGINT, ColumnKind.EXPIRY);
    }

    static TableColumn createCellExpiryColumn(TableColumn column) {
        return new TableColumn(formatName(EXPIRY_PREFIX, column), getCellTimeType(column), ColumnKind.EXPIRY);
    }

    static TableColumn createWriteTimeColumn(TableColumn column) {
        return new TableColumn(formatName(WRITE_TIME_PREFIX, column), getCellTimeType(column), ColumnKind.WRITE_TIME);
    }

    static boolean isExpiryName(String name) {
        return (name.startsWith(EXPIRY_PREFIX) && name.endsWith(SUFFIX))
                || name.equals(ROW_EXPIRY.name().asInternal());
    }

    static boolean isWriteTimeName(String name) {
        return (name.startsWith(WRITE_TIME_PREFIX) && name.endsWith(SUFFIX))
                || Stream.of(MARKER_WRITE_TIME, MARKER_EXPIRY, READ_TIME, EXPORT_TIME)
                        .anyMatch(column -> name.equals(column.name().asInternal()));
    }

    /** Returns the name of the column that an expiry or write time column describes. */
    static CqlIdentifier getSourceName(TableColumn timeColumn) {
        String name = timeColumn.name().asInternal();
        return CqlIdentifier.fromInternal(name.substring(name.indexOf('(') + 1, name.length() - SUFFIX.length()));
    }

    /** Decodes an integer or a list of integers. A null integer becomes 0, and a null list is empty. */
    static long[] decodeTimes(byte @Nullable [] value, DataType type) {
        if (!(type instanceof ListType)) {
            return new long[] {decodeTime(value)};
        }
        if (value == null) {
            return new long[0];
        }
        ByteBuffer list = ByteBuffer.wrap(value);
        long[] times = new long[list.getInt()];
        Arrays.setAll(times, _ -> decodeTime(ValueFormatter.readElement(list)));
        return times;
    }

    /** Converts the result of {@code TTL()}. Where {@code expiryType} holds one time for several cells, the latest counts. */
    static byte @Nullable [] encodeExpiries(long[] ttls, DataType expiryType, long nowSeconds) {
        long[] expiries = Arrays.stream(ttls)
                .map(ttl -> ttl == 0 ? NO_EXPIRY : nowSeconds + ttl)
                .toArray();
        if (expiryType instanceof ListType) {
            return Arrays.stream(expiries).allMatch(expiry -> expiry == NO_EXPIRY) ? null : encodeList(expiries);
        }
        if (expiries.length == 0 || Arrays.stream(expiries).anyMatch(expiry -> expiry == NO_EXPIRY)) {
            return null;
        }
        return Values.encodeBigint(Arrays.stream(expiries).max().orElseThrow());
    }

    static byte[] encodeList(long[] times) {
        return Values.encodeElements(
                Arrays.stream(times).mapToObj(Values::encodeBigint).toList());
    }

    private static TableColumn createRowTimeColumn(String name) {
        return new TableColumn(CqlIdentifier.fromInternal(name), DataTypes.BIGINT, ColumnKind.ROW_TIME);
    }

    static long decodeTime(byte @Nullable [] value) {
        return value == null || value.length == 0 ? 0 : Values.decodeInteger(value);
    }

    private static CqlIdentifier formatName(String prefix, TableColumn column) {
        return CqlIdentifier.fromInternal(prefix + column.name().asInternal() + SUFFIX);
    }

    private static DataType getCellTimeType(TableColumn column) {
        return column.isMultiCell() ? DataTypes.frozenListOf(DataTypes.BIGINT) : DataTypes.BIGINT;
    }
}
