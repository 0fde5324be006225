package io.rangeview.kafka;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.ProtocolVersion;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.api.core.type.ContainerType;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.SetType;
import com.datastax.oss.driver.api.core.type.TupleType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import com.datastax.oss.driver.api.core.type.codec.TypeCodec;
import com.datastax.oss.driver.api.core.type.codec.TypeCodecs;
import com.datastax.oss.driver.api.core.type.codec.registry.CodecRegistry;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Timestamp;
import org.jspecify.annotations.Nullable;

/**
 * Converts the encoded values of one CQL type to those of a Connect schema. A type that Connect could hold only with a loss, such as
 * a decimal of any scale or a time with nanoseconds, becomes a string.
 */
record ValueConverter(Schema schema, Function<ByteBuffer, @Nullable Object> decoder) {
    static ValueConverter createConverter(DataType type) {
        if (type instanceof ListType || type instanceof SetType) {
            return createArrayConverter(createConverter(((ContainerType) type).getElementType()));
        }
        if (type instanceof MapType map) {
            return createMapConverter(createConverter(map.getKeyType()), createConverter(map.getValueType()));
        }
        if (type instanceof TupleType tuple) {
            List<String> names = IntStream.rangeClosed(
                            1, tuple.getComponentTypes().size())
                    .mapToObj(number -> "field" + number)
                    .toList();
            return createStructConverter(SchemaBuilder.struct(), names, tuple.getComponentTypes());
        }
        if (type instanceof UserDefinedType userType) {
            List<String> names = userType.getFieldNames().stream()
                    .map(CqlIdentifier::asInternal)
                    .toList();
            return createStructConverter(
                    SchemaBuilder.struct().name(userType.getName().asInternal()), names, userType.getFieldTypes());
        }
        return switch (type.getProtocolCode()) {
            case ProtocolConstants.DataType.BOOLEAN ->
                createScalarConverter(type, SchemaBuilder.bool(), value -> value);
            case ProtocolConstants.DataType.TINYINT ->
                createScalarConverter(type, SchemaBuilder.int8(), value -> value);
            case ProtocolConstants.DataType.SMALLINT ->
                createScalarConverter(type, SchemaBuilder.int16(), value -> value);
            case ProtocolConstants.DataType.INT -> createScalarConverter(type, SchemaBuilder.int32(), value -> value);
            case ProtocolConstants.DataType.BIGINT, ProtocolConstants.DataType.COUNTER ->
                createScalarConverter(type, SchemaBuilder.int64(), value -> value);
            case ProtocolConstants.DataType.FLOAT ->
                createScalarConverter(type, SchemaBuilder.float32(), value -> value);
            case ProtocolConstants.DataType.DOUBLE ->
                createScalarConverter(type, SchemaBuilder.float64(), value -> value);
            // JsonConverter would write the whole backing array of a buffer.
            case ProtocolConstants.DataType.BLOB ->
                new ValueConverter(Schema.OPTIONAL_BYTES_SCHEMA, ByteUtils::getArray);
            case ProtocolConstants.DataType.TIMESTAMP ->
                createScalarConverter(type, Timestamp.builder(), value -> Date.from((Instant) value));
            case ProtocolConstants.DataType.INET ->
                new ValueConverter(Schema.OPTIONAL_STRING_SCHEMA, ValueConverter::formatAddress);
            // The driver formats a duration of zero as an empty string.
            case ProtocolConstants.DataType.DURATION ->
                createScalarConverter(
                        type, SchemaBuilder.string(), value -> value.toString().isEmpty() ? "0s" : value.toString());
            default -> createScalarConverter(type, SchemaBuilder.string(), Object::toString);
        };
    }

    @Nullable
    Object convertValue(@Nullable ByteBuffer value) {
        if (value == null) {
            return null;
        }
        if (!value.hasRemaining() && schema.type() != Schema.Type.BYTES) {
            return schema.type() == Schema.Type.STRING ? "" : null;
        }
        return decoder.apply(value.duplicate());
    }

    /** {@link InetAddress} turns an IPv4-mapped address into the IPv4 address, which is another CQL value. */
    private static String formatAddress(ByteBuffer bytes) {
        InetAddress address = requireNonNull(TypeCodecs.INET.decode(bytes, ProtocolVersion.V4));
        return (bytes.remaining() > address.getAddress().length ? "::ffff:" : "") + address.getHostAddress();
    }

    private static ValueConverter createScalarConverter(
            DataType type, SchemaBuilder builder, UnaryOperator<Object> mapper) {
        TypeCodec<Object> codec = CodecRegistry.DEFAULT.codecFor(type);
        return new ValueConverter(
                builder.optional().build(),
                bytes -> Optional.ofNullable(codec.decode(bytes, ProtocolVersion.V4))
                        .map(mapper)
                        .orElse(null));
    }

    private static ValueConverter createArrayConverter(ValueConverter element) {
        return new ValueConverter(SchemaBuilder.array(element.schema).optional().build(), bytes -> {
            List<@Nullable Object> elements = new ArrayList<>();
            for (int remainingCount = bytes.getInt(); remainingCount > 0; remainingCount--) {
                elements.add(element.readElement(bytes));
            }
            return elements;
        });
    }

    private static ValueConverter createMapConverter(ValueConverter key, ValueConverter value) {
        return new ValueConverter(
                SchemaBuilder.map(key.schema, value.schema).optional().build(), bytes -> {
                    Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
                    for (int remainingCount = bytes.getInt(); remainingCount > 0; remainingCount--) {
                        entries.put(key.readElement(bytes), value.readElement(bytes));
                    }
                    return entries;
                });
    }

    private static ValueConverter createStructConverter(
            SchemaBuilder builder, List<String> names, List<DataType> types) {
        List<ValueConverter> fields =
                types.stream().map(ValueConverter::createConverter).toList();
        for (int index = 0; index < names.size(); index++) {
            builder.field(names.get(index), fields.get(index).schema);
        }
        Schema structSchema = builder.optional().build();
        return new ValueConverter(structSchema, bytes -> {
            Struct struct = new Struct(structSchema);
            for (int index = 0; index < names.size(); index++) {
                struct.put(names.get(index), fields.get(index).readElement(bytes));
            }
            return struct;
        });
    }

    /** A user type's value ends before the fields that were added after it was written. */
    private @Nullable Object readElement(ByteBuffer bytes) {
        int length = bytes.hasRemaining() ? bytes.getInt() : -1;
        if (length < 0) {
            return null;
        }
        ByteBuffer element = bytes.slice(bytes.position(), length);
        bytes.position(bytes.position() + length);
        return convertValue(element);
    }
}
