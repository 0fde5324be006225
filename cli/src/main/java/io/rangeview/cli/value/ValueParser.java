package io.rangeview.cli.value;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.type.ContainerType;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.SetType;
import com.datastax.oss.driver.api.core.type.TupleType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.InvalidValueException;
import io.rangeview.schema.Values;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts text and JSON to the native protocol's encoding. It accepts what {@link ValueFormatter}, {@code SELECT
 * JSON} and cqlsh write. An invalid value throws {@link IllegalArgumentException}.
 */
public final class ValueParser {
    private static final Set<String> NULL_TEXTS = Set.of("", "null", "NULL", "Null", "\\N");
    private static final Set<DataType> FRACTION_TYPES = Set.of(DataTypes.DECIMAL, DataTypes.FLOAT, DataTypes.DOUBLE);
    private static final Pattern THOUSANDS_POINTS = Pattern.compile("[+-]?[1-9]\\d{0,2}(?:\\.\\d{3})++");
    private static final int MAX_NULL_TEXT_LENGTH = 16;

    private final JsonFactory jsonFactory = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNumberLength(NumberParser.MAX_LENGTH)
                    .maxStringLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();
    private final ScalarParser scalars;
    private final ScalarParser nestedScalars;
    private final Consumer<String> numberListener;

    /** Null if this is the parser of keys. */
    private final @Nullable ValueParser keyParser;

    public ValueParser(Notation notation) {
        this(notation, _ -> {});
    }

    /** {@code numberListener} gets each number that is read by {@code notation}, which excludes JSON numbers. */
    ValueParser(Notation notation, Consumer<String> numberListener) {
        this(notation, numberListener, new ValueParser(notation, numberListener, null));
    }

    private ValueParser(Notation notation, Consumer<String> numberListener, @Nullable ValueParser keyParser) {
        this.numberListener = numberListener;
        boolean truncatesTimestamps = keyParser != null || notation.truncatesKeyTimestamps();
        this.keyParser = keyParser;
        this.scalars = new ScalarParser(notation, keyParser == null, truncatesTimestamps);
        this.nestedScalars = new ScalarParser(
                new Notation(
                        notation.dateOrder(),
                        notation.timeZone(),
                        '.',
                        false,
                        false,
                        notation.blobFormat(),
                        notation.timestampFormat()),
                keyParser == null,
                truncatesTimestamps);
    }

    /** A key is a value that replaces an equal one: that of a primary key column, a set element or a map key. */
    public ValueParser selectParser(boolean isKey) {
        return isKey && keyParser != null ? keyParser : this;
    }

    public JsonParser createJsonParser(String text) throws IOException {
        return jsonFactory.createParser(text);
    }

    /** Returns null if {@code type} is neither text nor a Base64 blob, and {@code text} is blank or a common spelling of null. */
    public byte @Nullable [] parseText(String text, DataType type) {
        if (!ValueTypes.isText(type)
                && !scalars.isBase64(type)
                && text.length() <= MAX_NULL_TEXT_LENGTH
                && NULL_TEXTS.contains(ValueTypes.stripSpaces(text))) {
            return null;
        }
        return ValueTypes.isComposite(type) ? parseComposite(text, type) : parseByNotation(text, type);
    }

    private byte[] parseByNotation(String text, DataType type) {
        if (ValueTypes.isNumber(type)) {
            numberListener.accept(text);
        }
        return scalars.parseScalar(text, type);
    }

    /** A key is a string even in an export, but that has no comma, and no point in an integer. */
    private byte[] parseMapKey(String text, DataType type, boolean hasKeyWithComma) {
        boolean usesNotation = ValueTypes.isNumber(type) && (hasKeyWithComma || !FRACTION_TYPES.contains(type));
        return usesNotation ? parseByNotation(text, type) : nestedScalars.parseScalar(text, type);
    }

    /** Reads the value that starts at the parser's current token. */
    public byte @Nullable [] readJson(JsonParser parser, DataType type) throws IOException {
        JsonToken token = parser.currentToken();
        if (token == JsonToken.VALUE_NULL) {
            return null;
        }
        if (token == JsonToken.VALUE_STRING) {
            return parseText(parser.getText(), type);
        }
        boolean isArray = token == JsonToken.START_ARRAY;
        boolean isObject = token == JsonToken.START_OBJECT;
        return switch (type) {
            case ListType _, SetType _
            when isArray ->
                selectParser(type instanceof SetType).readElements(parser, ((ContainerType) type).getElementType());
            case MapType map when isObject -> readMap(parser, map);
            case TupleType tuple when isArray -> readTuple(parser, tuple);
            case UserDefinedType userType when isObject -> readUserType(parser, userType);
            default -> {
                if (isArray || isObject || ValueTypes.isComposite(type)) {
                    throw new IllegalArgumentException("expected a " + type.asCql(false, true) + ", got "
                            + (isArray ? "an array" : isObject ? "an object" : parser.getText()));
                }
                if (ValueTypes.isText(type)
                        && token.isNumeric()
                        && !Character.isDigit(parser.getText().charAt(parser.getTextLength() - 1))) {
                    throw new IllegalArgumentException("the number " + parser.getText()
                            + " may be text or a missing value; quote it, or write null");
                }
                yield nestedScalars.parseScalar(parser.getText(), type);
            }
        };
    }

    private byte @Nullable [] parseComposite(String text, DataType type) {
        if (text.equals(ValueFormatter.ZERO_LENGTH_TEXT)) {
            return new byte[0];
        }
        try {
            return parseJson(text, type);
        } catch (IllegalArgumentException failure) {
            String json = CqlLiterals.convertToJson(text, type);
            if (json == null) {
                throw failure;
            }
            return parseJson(json, type);
        }
    }

    private byte @Nullable [] parseJson(String text, DataType type) {
        try (JsonParser parser = createJsonParser(text)) {
            JsonToken token = parser.nextToken();
            if (token == null || !token.isStructStart()) {
                throw ScalarParser.createFailure(text, type, "expected a JSON array or object");
            }
            byte[] value = readJson(parser, type);
            if (parser.nextToken() != null) {
                throw ScalarParser.createFailure(text, type, "it has more than one JSON value");
            }
            return value;
        } catch (JsonProcessingException failure) {
            throw ScalarParser.createFailure(text, type, "invalid JSON: " + failure.getOriginalMessage());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private byte[] readElements(JsonParser parser, DataType elementType) throws IOException {
        List<byte[]> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            elements.add(requireElement(readJson(parser, elementType)));
        }
        return Values.encodeElements(elements);
    }

    private byte[] readMap(JsonParser parser, MapType type) throws IOException {
        DataType keyType = type.getKeyType();
        ValueParser keys = selectParser(true);
        Map<String, byte[]> valuesByKey = new LinkedHashMap<>();
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
            parser.nextToken();
            valuesByKey.put(key, requireElement(readJson(parser, type.getValueType())));
        }
        boolean hasKeyWithComma = valuesByKey.keySet().stream().anyMatch(key -> key.contains(","));
        if (!hasKeyWithComma && FRACTION_TYPES.contains(keyType)) {
            keys.checkKeysAreUnambiguous(valuesByKey.keySet(), keyType);
        }
        List<byte[]> keysAndValues = new ArrayList<>();
        valuesByKey.forEach((key, value) -> {
            keysAndValues.add(requireElement(
                    ValueTypes.isComposite(keyType)
                            ? keys.parseComposite(key, keyType)
                            : keys.parseMapKey(key, keyType, hasKeyWithComma)));
            keysAndValues.add(value);
        });
        if (!ValueTypes.isText(keyType)) {
            checkKeysAreDistinct(List.copyOf(valuesByKey.keySet()), keysAndValues, keyType);
        }
        return Values.encodeMap(keysAndValues);
    }

    /** The server would keep only one value of two keys that are equal in their type, such as {@code 1} and {@code 01}. */
    private static void checkKeysAreDistinct(List<String> keyTexts, List<byte[]> keysAndValues, DataType keyType) {
        CqlType type = ValueTypes.convertType(keyType);
        Map<byte[], String> textsByKey = new TreeMap<>(type::compare);
        for (int index = 0; index < keyTexts.size(); index++) {
            byte[] key = keysAndValues.get(2 * index);
            try {
                type.validate(key);
            } catch (InvalidValueException _) {
                // The server decides: Cassandra accepts some of these keys.
                continue;
            }
            String equalText = textsByKey.put(type.normalize(key), keyTexts.get(index));
            if (equalText != null) {
                throw new IllegalArgumentException("the map keys '" + equalText + "' and '" + keyTexts.get(index)
                        + "' are the same " + keyType.asCql(false, true));
            }
        }
    }

    /** The key {@code 1.125} is a fraction in an export, and 1125 beside a decimal comma. */
    private void checkKeysAreUnambiguous(Set<String> keys, DataType type) {
        List<String> keysWithPoint =
                keys.stream().filter(key -> key.contains(".")).toList();
        if (!keysWithPoint.stream().allMatch(THOUSANDS_POINTS.asMatchPredicate())) {
            return;
        }
        for (String key : keysWithPoint) {
            if (!Arrays.equals(parseByNotation(key, type), nestedScalars.parseScalar(key, type))) {
                throw new IllegalArgumentException("the map key " + key
                        + " is ambiguous beside a decimal comma; remove the point, or append 0 to a fraction");
            }
        }
    }

    private byte[] readTuple(JsonParser parser, TupleType type) throws IOException {
        List<DataType> componentTypes = type.getComponentTypes();
        List<byte @Nullable []> components = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (components.size() == componentTypes.size()) {
                throw new IllegalArgumentException("expected at most " + componentTypes.size() + " tuple components");
            }
            components.add(readJson(parser, componentTypes.get(components.size())));
        }
        return Values.encodeFields(components);
    }

    private byte[] readUserType(JsonParser parser, UserDefinedType type) throws IOException {
        List<CqlIdentifier> fieldNames = type.getFieldNames();
        List<byte @Nullable []> fields = new ArrayList<>(Collections.nCopies(fieldNames.size(), null));
        var matcher = new NameMatcher(fieldNames);
        BitSet namedFields = new BitSet();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            int index = matcher.findIndex(name);
            if (index < 0) {
                throw new IllegalArgumentException("the type " + type.getName() + " has no field '" + name + "'");
            }
            if (namedFields.get(index)) {
                throw new IllegalArgumentException("the field '" + name + "' is named twice");
            }
            namedFields.set(index);
            parser.nextToken();
            fields.set(index, readJson(parser, type.getFieldTypes().get(index)));
        }
        return Values.encodeFields(fields);
    }

    private static byte[] requireElement(byte @Nullable [] element) {
        if (element == null) {
            throw new IllegalArgumentException("a collection cannot hold null");
        }
        return element;
    }
}
