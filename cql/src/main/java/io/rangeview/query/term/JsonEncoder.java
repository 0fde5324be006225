package io.rangeview.query.term;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.TupleType;
import io.rangeview.schema.UserType;
import io.rangeview.schema.Values;
import io.rangeview.schema.ZeroLengthValues;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Writes values as JSON, with the same text as Cassandra. */
public final class JsonEncoder {
    private static final String NULL_TEXT = "null";

    /** Escapes can make a string six times as long, so the length is checked after each part. */
    private static final int QUOTED_PART_LENGTH = 1 << 16;

    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** The builder while it grows, and the copies of its text. */
    private static final int HEAP_BYTES_PER_CHARACTER = 12;

    private final StringBuilder text = new StringBuilder();
    private final int maxLength;

    private JsonEncoder(int maxLength) {
        this.maxLength = maxLength;
    }

    /** Returns a {@code text} value: the object that {@code SELECT JSON} gives for one row. */
    public static byte[] encodeRow(List<String> names, List<CqlType> types, List<byte @Nullable []> values) {
        return encodeRow(names, types, values, HEAP_BYTES);
    }

    static byte[] encodeRow(List<String> names, List<CqlType> types, List<byte @Nullable []> values, long heapBytes) {
        JsonEncoder encoder =
                new JsonEncoder(Math.clamp(heapBytes / HEAP_BYTES_PER_CHARACTER, 0, QueryLimits.MAX_RESULT_BYTES));
        encoder.appendObject(names, types, values);
        return Values.encodeText(encoder.text.toString());
    }

    static Term compileToJson(Term argument) {
        CqlType type = argument.type();
        Function.Body body = (arguments, _) -> Values.encodeText(formatValue(type, arguments.getFirst()));
        return new Term.Call(
                new Function("tojson", List.of(type), ScalarType.TEXT, Values.encodeText(NULL_TEXT), false, body),
                List.of(argument));
    }

    private static String formatValue(CqlType type, byte[] value) {
        JsonEncoder encoder = new JsonEncoder(QueryLimits.MAX_VALUE_BYTES);
        encoder.appendValue(type, value);
        return encoder.text.toString();
    }

    private void appendValue(CqlType type, byte @Nullable [] value) {
        if (value == null) {
            text.append(NULL_TEXT);
            return;
        }
        switch (type) {
            case ScalarType _ when ZeroLengthValues.isZeroLength(type, value) -> appendString("");
            case ScalarType scalar -> appendScalar(scalar, value);
            case CollectionType map
            when map.kind() == CollectionType.Kind.MAP -> appendMap(map, map.decodeElements(value));
            case CollectionType collection ->
                appendArray(_ -> collection.getValueType(), collection.decodeNullableElements(value));
            case TupleType tuple -> appendArray(tuple.fieldTypes()::get, tuple.decodeFields(value));
            case UserType userType ->
                appendObject(userType.fieldNames(), userType.fieldTypes(), userType.decodeFields(value));
        }
        checkLength();
    }

    private void checkLength() {
        QueryLimits.checkLimit("the length of a JSON text", text.length(), maxLength);
    }

    private void appendScalar(ScalarType type, byte[] value) {
        String valueText = ValueTexts.formatValue(type, value);
        switch (type) {
            case BIGINT, BOOLEAN, DECIMAL, INT, SMALLINT, TINYINT, VARINT -> text.append(valueText);
            case DOUBLE, FLOAT ->
                text.append(Double.isFinite(Numbers.decodeNumber(type, value).doubleValue()) ? valueText : NULL_TEXT);
            case TIMESTAMP -> appendString(valueText.replace('T', ' '));
            default -> appendString(valueText);
        }
    }

    private void appendArray(IntFunction<CqlType> types, List<byte @Nullable []> values) {
        text.append('[');
        for (int index = 0; index < values.size(); index++) {
            appendSeparator(index);
            appendValue(types.apply(index), values.get(index));
        }
        text.append(']');
    }

    /** A key that is not a JSON string becomes a string that holds its JSON. */
    private void appendMap(CollectionType type, List<byte[]> keysAndValues) {
        text.append('{');
        for (int index = 0; index < keysAndValues.size(); index += 2) {
            appendSeparator(index);
            String key = formatValue(type.getKeyType(), keysAndValues.get(index));
            if (key.startsWith("\"")) {
                text.append(key);
            } else {
                appendString(key);
            }
            text.append(": ");
            appendValue(type.getValueType(), keysAndValues.get(index + 1));
        }
        text.append('}');
    }

    /** A name that is not in lower case keeps CQL's double quotes inside the JSON string. */
    private void appendObject(List<String> names, List<CqlType> types, List<byte @Nullable []> values) {
        text.append('{');
        for (int index = 0; index < names.size(); index++) {
            appendSeparator(index);
            String name = names.get(index);
            appendString(name.equals(name.toLowerCase(Locale.ROOT)) ? name : '"' + name + '"');
            text.append(": ");
            appendValue(types.get(index), values.get(index));
        }
        text.append('}');
    }

    private void appendString(String string) {
        text.append('"');
        for (int start = 0; start < string.length(); start += QUOTED_PART_LENGTH) {
            int end = Math.min(string.length(), start + QUOTED_PART_LENGTH);
            JsonStringEncoder.getInstance().quoteAsString(string.substring(start, end), text);
            checkLength();
        }
        text.append('"');
    }

    private void appendSeparator(int index) {
        if (index > 0) {
            text.append(", ");
        }
    }
}
