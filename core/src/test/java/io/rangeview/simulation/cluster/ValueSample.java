package io.rangeview.simulation.cluster;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.view.stream.FrameRows;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * One encoded part of a message, with the fields that it decodes to.
 *
 * @param decoderName of the class that has the static {@code readFrom(ByteReader)}
 * @param fields by path, such as {@code .position.index}
 */
record ValueSample(String decoderName, byte[] bytes, Map<String, String> fields) {
    private static final int MAX_DESCRIBED_ELEMENTS = 2;

    /** Returns null unless {@code value} is a {@link ProtobufMessage}, or a record whose {@code writeTo} a {@code readFrom} of it or its interfaces reverses. */
    static ValueSample createSample(Object value) {
        Class<?> type = value.getClass();
        Class<?> decoder = !type.isRecord()
                ? null
                : Stream.concat(Stream.of(type), Stream.of(type.getInterfaces()))
                        .filter(candidate -> value instanceof ProtobufMessage
                                || findReadMethod(candidate).isPresent())
                        .findFirst()
                        .orElse(null);
        if (decoder == null || findWriteMethod(type).isEmpty()) {
            return null;
        }
        byte[] bytes = encodeValue(value);
        try {
            ValueSample sample = new ValueSample(decoder.getName(), bytes, Map.of()).decodeAndEncode();
            return Arrays.equals(sample.bytes, bytes) ? sample : null;
        } catch (DecodingException _) {
            return null; // The caller of readFrom reads a tag that writeTo writes.
        }
    }

    /** Returns the sample of the value that this build decodes from {@link #bytes}. */
    ValueSample decodeAndEncode() {
        Class<?> decoder = ReflectionSupport.tryToLoadClass(decoderName).getOrThrow(IllegalStateException::new);
        Object value = ProtobufMessage.class.isAssignableFrom(decoder)
                ? ProtobufMessage.readMessage(new ByteReader(bytes), decoder.asSubclass(ProtobufMessage.class))
                : ReflectionSupport.invokeMethod(findReadMethod(decoder).orElseThrow(), null, new ByteReader(bytes));
        Map<String, String> decodedFields = new TreeMap<>();
        collectFields("", value, decodedFields);
        return new ValueSample(decoderName, encodeValue(value), decodedFields);
    }

    /** Returns each path with its constant, or with whether its number is 0. A sample without a new one adds no coverage. */
    List<String> listFieldKinds() {
        return fields.entrySet().stream()
                .map(field -> decoderName
                        + fields.get("")
                        + field.getKey()
                        + field.getValue().replaceAll("-?[1-9][0-9]*", "N"))
                .toList();
    }

    /** Returns the instance fields of a record, or what a lambda has captured, by name. */
    static Map<String, Object> readFields(Object value) {
        Map<String, Object> values = new LinkedHashMap<>();
        for (Field field : value.getClass().getDeclaredFields()) {
            if (!Modifier.isStatic(field.getModifiers())) {
                values.put(
                        field.getName(),
                        ReflectionSupport.tryToReadFieldValue(field, value).getOrThrow(IllegalStateException::new));
            }
        }
        return values;
    }

    private static void collectFields(String path, Object value, Map<String, String> fields) {
        switch (value) {
            case null -> fields.put(path, "null");
            case Long _, Integer _, Boolean _, Enum<?> _ -> fields.put(path, value.toString());
            case String _, BitSet _, Double _ -> fields.put(path, String.valueOf(value.hashCode()));
            case byte[] array -> fields.put(path, String.valueOf(Arrays.hashCode(array)));
            case FrameRows rows -> collectFields(path, rows.toMutations(), fields);
            case List<?> list -> {
                for (int index = 0; index < Math.min(list.size(), MAX_DESCRIBED_ELEMENTS); index++) {
                    collectFields(path + "[" + index + "]", list.get(index), fields);
                }
            }
            case Record _ -> {
                fields.put(path, value.getClass().getSimpleName());
                readFields(value).forEach((name, field) -> collectFields(path + "." + name, field, fields));
            }
            default -> {}
        }
    }

    private static byte[] encodeValue(Object value) {
        ByteWriter writer = new ByteWriter();
        ReflectionSupport.invokeMethod(findWriteMethod(value.getClass()).orElseThrow(), value, writer);
        return writer.toByteArray();
    }

    private static Optional<Method> findReadMethod(Class<?> type) {
        return ReflectionSupport.findMethod(type, "readFrom", ByteReader.class)
                .filter(method -> Modifier.isStatic(method.getModifiers()));
    }

    private static Optional<Method> findWriteMethod(Class<?> type) {
        return ReflectionSupport.findMethod(type, "writeTo", ByteWriter.class);
    }
}
