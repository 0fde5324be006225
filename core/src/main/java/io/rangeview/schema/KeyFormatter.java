package io.rangeview.schema;

import io.rangeview.codec.ByteReader;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Formats key values for operators, such as {@code id = 7 AND stop = 0}. The result has no control characters. */
public final class KeyFormatter {
    private static final int MAX_VALUE_BYTES = 64;

    private KeyFormatter() {}

    /** Formats the result of {@link Tokens#serializePartitionKey}. */
    public static String formatPartitionKey(Table table, byte[] serializedKey) {
        List<Column> columns = table.partitionKey();
        if (columns.size() == 1) {
            return formatRestriction(columns.getFirst(), serializedKey);
        }
        ByteReader reader = new ByteReader(serializedKey);
        StringJoiner restrictions = new StringJoiner(" AND ");
        for (Column column : columns) {
            int length = (reader.readByte() & 0xFF) << Byte.SIZE | (reader.readByte() & 0xFF);
            restrictions.add(formatRestriction(column, reader.readRaw(length)));
            reader.readByte();
        }
        return restrictions.toString();
    }

    public static String formatRestriction(Column column, byte @Nullable [] value) {
        String restriction = column.name() + " = " + (value == null ? "null" : formatValue(column, value));
        return restriction.replaceAll("\\p{Cc}", "?");
    }

    /** Formats common types as CQL literals, and other or long values as hexadecimal bytes. */
    private static String formatValue(Column column, byte[] value) {
        if (value.length > MAX_VALUE_BYTES) {
            return "0x" + HexFormat.of().formatHex(value, 0, MAX_VALUE_BYTES) + "...";
        }
        return switch (column.type() instanceof ScalarType type && value.length > 0 ? type : ScalarType.BLOB) {
            case TINYINT, SMALLINT, INT, BIGINT, TIMESTAMP -> Long.toString(Values.decodeInteger(value));
            case TEXT, ASCII -> "'" + Values.decodeText(value).replace("'", "''") + "'";
            case UUID, TIMEUUID -> Values.decodeUuid(value).toString();
            default -> "0x" + HexFormat.of().formatHex(value);
        };
    }
}
