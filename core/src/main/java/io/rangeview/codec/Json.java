package io.rangeview.codec;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The encoding of infrequent values: schema, metadata and status. It writes a record's components in snake case,
 * ignores other getters, and sorts map keys so that equal values have equal bytes.
 */
public final class Json {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .visibility(PropertyAccessor.GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .build();

    private static final ObjectMapper REDACTING_MAPPER = MAPPER.copy().setAnnotationIntrospector(new RowDataRedactor());

    private Json() {}

    public static byte[] encode(Object value) {
        return writeValue(MAPPER, value);
    }

    /** Encodes {@code value} with a placeholder for each {@link RowData} component. */
    public static byte[] encodeWithoutRowData(Object value) {
        return writeValue(REDACTING_MAPPER, value);
    }

    public static <T> T decode(byte[] bytes, Class<T> type) {
        return readValue(MAPPER.reader(), bytes, type);
    }

    /** Decodes a status report, to which a node of a later version may have added fields. */
    public static <T> T decodeKnownFields(byte[] bytes, Class<T> type) {
        return readValue(MAPPER.reader().without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES), bytes, type);
    }

    private static byte[] writeValue(ObjectMapper mapper, Object value) {
        try {
            return mapper.writeValueAsBytes(value);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static <T> T readValue(ObjectReader reader, byte[] bytes, Class<T> type) {
        try {
            T value = reader.readValue(bytes, type);
            if (value == null) {
                throw new DecodingException("expected JSON for " + type.getSimpleName() + ", found null");
            }
            return value;
        } catch (IOException exception) {
            throw new DecodingException("invalid JSON for " + type.getSimpleName(), exception);
        }
    }
}
