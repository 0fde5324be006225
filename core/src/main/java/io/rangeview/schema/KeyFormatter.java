package io.rangeview.schema;

import io.rangeview.codec.ByteReader;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Formats key values for operators, such as {@code id = 7 AND stop = 0}. The result has no control characters. */
public final class KeyFormatter {
    private static final int MAX_VALUE_BYTES = 1024;
    private static final int ABBREVIATED_VALUE_BYTES = 64;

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
        String restriction = column.name() + " = " + formatValue(column.type(), value);
        return restriction.replaceAll("\\p{Cc}", "?");
    }

    /** Returns a CQL literal, or the first bytes of a value that is longer than {@link #MAX_VALUE_BYTES}. */
    private static String formatValue(CqlType type, byte @Nullable [] value) {
        if (value == null) {
            return "null";
        }
        if (value.length > MAX_VALUE_BYTES) {
            return "0x" + HexFormat.of().formatHex(value, 0, ABBREVIATED_VALUE_BYTES) + "...";
        }
        if (value.length == 0 && type != ScalarType.TEXT && type != ScalarType.ASCII) {
            return "0x";
        }
        return switch (type) {
            case ScalarType scalar -> formatScalar(scalar, value);
            case CollectionType collection -> formatCollection(collection, value);
            case CompositeType composite -> formatFields(composite, value);
        };
    }

    private static String formatScalar(ScalarType type, byte[] value) {
        String text = ScalarTexts.formatValue(type, value);
        return switch (type) {
            case ASCII, TEXT, INET, DATE, TIME, TIMESTAMP -> "'" + text.replace("'", "''") + "'";
            default -> text;
        };
    }

    private static String formatCollection(CollectionType type, byte[] value) {
        List<byte[]> elements = type.decodeElements(value);
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < elements.size(); index++) {
            if (index > 0) {
                text.append(type.kind() == CollectionType.Kind.MAP && index % 2 == 1 ? ": " : ", ");
            }
            text.append(formatValue(type.getElementType(index), elements.get(index)));
        }
        return type.kind() == CollectionType.Kind.LIST ? "[" + text + "]" : "{" + text + "}";
    }

    private static String formatFields(CompositeType type, byte[] value) {
        List<byte @Nullable []> fields = type.decodeFields(value);
        StringJoiner text =
                type instanceof UserType ? new StringJoiner(", ", "{", "}") : new StringJoiner(", ", "(", ")");
        for (int index = 0; index < fields.size(); index++) {
            String label =
                    type instanceof UserType userType ? userType.fieldNames().get(index) + ": " : "";
            text.add(label + formatValue(type.getSubtypes().get(index), fields.get(index)));
        }
        return text.toString();
    }
}
