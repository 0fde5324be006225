package io.rangeview.query.term;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.rangeview.codec.ByteReader;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.TupleType;
import io.rangeview.schema.UserType;
import io.rangeview.schema.Values;
import io.rangeview.schema.ZeroLengthValues;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes values as JSON in UTF-8, with the same text as Cassandra. It decodes no large value whole, so it needs little more
 * memory than its output.
 */
public final class JsonEncoder {
    private static final String NULL_TEXT = "null";

    /** Text and blobs are copied in parts of this size. */
    private static final int PART_BYTES = 1 << 16;

    /** A row is held beside the reply and the values that it was made from, and escapes can make it six times their size. */
    private static final int ROW_HEAP_DIVISOR = 8;

    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** For each ASCII character, its form within a string. No byte of another character needs an escape. */
    private static final byte[][] QUOTED_CHARACTERS = IntStream.range(0, 128)
            .mapToObj(character -> JsonStringEncoder.getInstance().quoteAsUTF8(Character.toString(character)))
            .toArray(byte[][]::new);

    private final ChunkedOutput output = new ChunkedOutput();
    private final int maxBytes;

    private JsonEncoder(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Returns a {@code text} value: the object that {@code SELECT JSON} gives for one row. */
    public static ChunkedOutput encodeRow(List<String> names, List<CqlType> types, List<byte @Nullable []> values) {
        return encodeRow(names, types, values, HEAP_BYTES);
    }

    static ChunkedOutput encodeRow(
            List<String> names, List<CqlType> types, List<byte @Nullable []> values, long heapBytes) {
        JsonEncoder encoder =
                new JsonEncoder(Math.clamp(heapBytes / ROW_HEAP_DIVISOR, 0, QueryLimits.MAX_RESULT_BYTES));
        encoder.appendObject(names, types, values);
        return encoder.output;
    }

    static Term compileToJson(Term argument) {
        CqlType type = argument.type();
        Function.Body body = (arguments, _) -> encodeValue(type, arguments.getFirst());
        return new Term.Call(
                new Function("tojson", List.of(type), ScalarType.TEXT, Values.encodeText(NULL_TEXT), false, body),
                List.of(argument));
    }

    private static byte[] encodeValue(CqlType type, byte @Nullable [] value) {
        JsonEncoder encoder = new JsonEncoder(QueryLimits.MAX_VALUE_BYTES);
        encoder.appendValue(type, value);
        return encoder.output.finishArray();
    }

    private void appendValue(CqlType type, byte @Nullable [] value) {
        if (value == null) {
            appendText(NULL_TEXT);
            return;
        }
        switch (type) {
            case ScalarType _ when ZeroLengthValues.isZeroLength(type, value) -> appendString(value);
            case ScalarType scalar -> appendScalar(scalar, value);
            case CollectionType collection -> appendCollection(collection, value);
            case TupleType tuple -> appendTuple(tuple.fieldTypes(), tuple.decodeFields(value));
            case UserType userType ->
                appendObject(userType.fieldNames(), userType.fieldTypes(), userType.decodeFields(value));
        }
    }

    private void appendScalar(ScalarType type, byte[] value) {
        switch (type) {
            case ASCII, TEXT -> appendString(value);
            case BLOB -> appendBlob(value);
            case BIGINT, COUNTER, BOOLEAN, DECIMAL, INT, SMALLINT, TINYINT, VARINT ->
                appendText(ValueTexts.formatValue(type, value));
            case DOUBLE, FLOAT -> {
                boolean isFinite =
                        Double.isFinite(Numbers.decodeNumber(type, value).doubleValue());
                appendText(isFinite ? ValueTexts.formatValue(type, value) : NULL_TEXT);
            }
            case TIMESTAMP ->
                appendString(
                        Values.encodeText(ValueTexts.formatValue(type, value).replace('T', ' ')));
            default -> appendString(Values.encodeText(ValueTexts.formatValue(type, value)));
        }
    }

    private void appendCollection(CollectionType type, byte[] value) {
        boolean isMap = type.kind() == CollectionType.Kind.MAP;
        ByteReader reader = new ByteReader(value);
        int entryCount = reader.readInt();
        appendText(isMap ? "{" : "[");
        for (int index = 0; index < entryCount; index++) {
            appendSeparator(index);
            if (isMap) {
                appendKey(encodeValue(type.getKeyType(), readElement(reader)));
            }
            appendValue(type.getValueType(), readElement(reader));
        }
        appendText(isMap ? "}" : "]");
    }

    private static byte @Nullable [] readElement(ByteReader reader) {
        int length = reader.readInt();
        return length < 0 ? null : reader.readRaw(length);
    }

    /** A key that is not a JSON string becomes a string that holds its JSON. */
    private void appendKey(byte[] json) {
        if (json[0] == '"') {
            appendBytes(json, 0, json.length);
        } else {
            appendString(json);
        }
        appendText(": ");
    }

    private void appendTuple(List<CqlType> types, List<byte @Nullable []> values) {
        appendText("[");
        for (int index = 0; index < values.size(); index++) {
            appendSeparator(index);
            appendValue(types.get(index), values.get(index));
        }
        appendText("]");
    }

    /** A name that {@code INSERT JSON} would take for another keeps CQL's double quotes inside the JSON string. */
    private void appendObject(List<String> names, List<CqlType> types, List<byte @Nullable []> values) {
        appendText("{");
        for (int index = 0; index < names.size(); index++) {
            appendSeparator(index);
            String name = names.get(index);
            appendString(Values.encodeText(JsonDecoder.parseName(name).equals(name) ? name : '"' + name + '"'));
            appendText(": ");
            appendValue(types.get(index), values.get(index));
        }
        appendText("}");
    }

    private void appendString(byte[] text) {
        appendText("\"");
        int start = 0;
        for (int index = 0; index < text.length; index++) {
            if (text[index] >= 0 && QUOTED_CHARACTERS[text[index]].length > 1) {
                byte[] escape = QUOTED_CHARACTERS[text[index]];
                appendBytes(text, start, index);
                appendBytes(escape, 0, escape.length);
                start = index + 1;
            }
        }
        appendBytes(text, start, text.length);
        appendText("\"");
    }

    private void appendBlob(byte[] blob) {
        appendText("\"0x");
        for (int start = 0; start < blob.length; start += PART_BYTES) {
            appendText(HexFormat.of().formatHex(blob, start, Math.min(blob.length, start + PART_BYTES)));
        }
        appendText("\"");
    }

    private void appendSeparator(int index) {
        if (index > 0) {
            appendText(", ");
        }
    }

    private void appendText(String json) {
        byte[] bytes = Values.encodeText(json);
        appendBytes(bytes, 0, bytes.length);
    }

    private void appendBytes(byte[] bytes, int start, int end) {
        QueryLimits.checkLimit("the length of a JSON text in bytes", output.getLength() + end - start, maxBytes);
        for (int offset = start; offset < end; offset += PART_BYTES) {
            output.writeBytes(bytes, offset, Math.min(PART_BYTES, end - offset));
        }
    }
}
