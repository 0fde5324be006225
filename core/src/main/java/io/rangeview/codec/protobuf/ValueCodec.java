package io.rangeview.codec.protobuf;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.codec.Json;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one value of a field, by the table in {@link ProtobufMessage}.
 *
 * @param defaultValue the immutable value of an absent field, or null if the type has none
 */
record ValueCodec(
        int wireType,
        ValueWriter writer,
        Decoder<CodedInputStream> reader,
        @Nullable Object defaultValue) {
    @FunctionalInterface
    interface ValueWriter {
        void writeValue(CodedOutputStream output, Object value) throws IOException;
    }

    @FunctionalInterface
    interface Decoder<S> {
        Object decodeValue(S source) throws IOException, ReflectiveOperationException;
    }

    static ValueCodec createForType(Class<?> type) {
        if (type == long.class || type == Long.class) {
            return createForVarint(value -> (Long) value, number -> number);
        } else if (type == int.class || type == Integer.class) {
            return createForVarint(value -> (Integer) value, number -> checkRange(type, number, Integer.MAX_VALUE));
        } else if (type == boolean.class || type == Boolean.class) {
            return createForVarint(value -> (Boolean) value ? 1 : 0, number -> number != 0);
        } else if (type.isEnum()) {
            return createForEnum(type);
        } else if (type == String.class) {
            return createForBytes(
                    value -> ((String) value).getBytes(StandardCharsets.UTF_8),
                    bytes -> new String(bytes, StandardCharsets.UTF_8),
                    "");
        } else if (type == byte[].class) {
            return createForBytes(value -> (byte[]) value, bytes -> bytes, new byte[0]);
        } else if (type == long[].class) {
            return createForBytes(value -> packLongs((long[]) value), ValueCodec::unpackLongs, new long[0]);
        } else if (type == BitSet.class) {
            return createForBytes(value -> ((BitSet) value).toByteArray(), BitSet::valueOf, null);
        } else if (ProtobufMessage.class.isAssignableFrom(type)) {
            return createForMessage(MessageCodec.getCodec(type));
        } else if (Encodable.class.isAssignableFrom(type)) {
            return createForEncodable(type);
        }
        return createForBytes(Json::encode, bytes -> Json.decode(bytes, type), null);
    }

    static ValueCodec createForMessage(MessageCodec codec) {
        return createForBytes(codec::encodeMessage, codec::decodeMessage, null);
    }

    void writeField(CodedOutputStream output, int number, Object value) throws IOException {
        output.writeTag(number, wireType);
        writer.writeValue(output, value);
    }

    /** Reads the value that follows {@code tag}. */
    Object readField(CodedInputStream input, int tag) throws IOException, ReflectiveOperationException {
        if (WireFormat.getTagWireType(tag) != wireType) {
            throw new DecodingException("field " + WireFormat.getTagFieldNumber(tag) + " has wire type "
                    + WireFormat.getTagWireType(tag) + ", expected " + wireType);
        }
        return reader.decodeValue(input);
    }

    /** Returns {@code value}, or the default if the field was absent. */
    Object applyDefault(@Nullable Object value, String fieldName) {
        Object result = value == null ? defaultValue : value;
        if (result == null) {
            throw new DecodingException("the required field '" + fieldName + "' is absent");
        }
        return result;
    }

    private static ValueCodec createForVarint(ToLongFunction<Object> encoder, LongFunction<Object> decoder) {
        return new ValueCodec(
                WireFormat.WIRETYPE_VARINT,
                (output, value) -> output.writeUInt64NoTag(encoder.applyAsLong(value)),
                input -> decoder.apply(input.readUInt64()),
                decoder.apply(0));
    }

    private static ValueCodec createForBytes(
            Function<Object, byte[]> encoder, Decoder<byte[]> decoder, @Nullable Object defaultValue) {
        return new ValueCodec(
                WireFormat.WIRETYPE_LENGTH_DELIMITED,
                (output, value) -> output.writeByteArrayNoTag(encoder.apply(value)),
                input -> decoder.decodeValue(input.readByteArray()),
                defaultValue);
    }

    @SuppressWarnings("EnumOrdinal") // RecordedVersionTest detects a change of the order.
    private static ValueCodec createForEnum(Class<?> type) {
        Object[] constants = type.getEnumConstants();
        return createForVarint(
                value -> ((Enum<?>) value).ordinal(),
                number -> constants[checkRange(type, number, constants.length - 1)]);
    }

    private static ValueCodec createForEncodable(Class<?> type) {
        try {
            Method readMethod = type.getDeclaredMethod("readFrom", ByteReader.class);
            readMethod.setAccessible(true);
            return createForBytes(
                    value -> ((Encodable) value).toBytes(),
                    bytes -> readMethod.invoke(null, new ByteReader(bytes)),
                    null);
        } catch (NoSuchMethodException exception) {
            throw new IllegalArgumentException(type + " lacks readFrom(ByteReader)", exception);
        }
    }

    private static int checkRange(Class<?> type, long number, int maxNumber) {
        if (number < 0 || number > maxNumber) {
            throw new DecodingException(
                    "a value of type " + type.getSimpleName() + " must be from 0 to " + maxNumber + ", got " + number);
        }
        return (int) number;
    }

    private static byte[] packLongs(long[] values) {
        byte[] bytes = new byte[values.length * Long.BYTES];
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(values);
        return bytes;
    }

    private static long[] unpackLongs(byte[] bytes) {
        if (bytes.length % Long.BYTES != 0) {
            throw new DecodingException("a long[] must have a multiple of 8 bytes, got " + bytes.length);
        }
        long[] values = new long[bytes.length / Long.BYTES];
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(values);
        return values;
    }
}
