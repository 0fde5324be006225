package io.rangeview.codec.protobuf;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A message with one field for each component of a record. */
final class RecordCodec extends MessageCodec {
    private final Constructor<?> constructor;
    private final List<Field> fields;

    private enum Cardinality {
        SINGULAR,
        OPTIONAL,
        REPEATED,
        MAP
    }

    private record Field(Method accessor, Cardinality cardinality, ValueCodec codec) {
        /** Returns a value for each occurrence of this field in the encoded {@code message}. */
        Collection<?> listValues(Object message) throws ReflectiveOperationException {
            Object component = accessor.invoke(message);
            return switch (cardinality) {
                case SINGULAR -> Objects.deepEquals(component, codec.defaultValue()) ? List.of() : List.of(component);
                case OPTIONAL -> component == null ? List.of() : List.of(component);
                case REPEATED -> (List<?>) component;
                case MAP -> new TreeMap<>((Map<?, ?>) component).entrySet();
            };
        }

        /** Reverses {@link #listValues}. */
        @Nullable
        Object createComponent(List<Object> values) {
            Object lastValue = values.isEmpty() ? null : values.getLast();
            return switch (cardinality) {
                case SINGULAR -> codec.applyDefault(lastValue, accessor.getName());
                case OPTIONAL -> lastValue;
                case REPEATED -> values;
                case MAP -> {
                    Map<Object, Object> map = new TreeMap<>();
                    for (Object value : values) {
                        Map.Entry<?, ?> entry = (Map.Entry<?, ?>) value;
                        map.put(entry.getKey(), entry.getValue());
                    }
                    yield map;
                }
            };
        }
    }

    RecordCodec(Class<?> type) {
        RecordComponent[] components =
                Objects.requireNonNull(type.getRecordComponents(), () -> type + " is not a record");
        fields = Stream.of(components).map(RecordCodec::createField).toList();
        try {
            constructor = type.getDeclaredConstructor(
                    Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        } catch (NoSuchMethodException exception) {
            throw new IllegalArgumentException(type + " has no canonical constructor", exception);
        }
        constructor.setAccessible(true);
    }

    @Override
    void writeFields(Object message, CodedOutputStream output) throws IOException, ReflectiveOperationException {
        for (int index = 0; index < fields.size(); index++) {
            Field field = fields.get(index);
            for (Object value : field.listValues(message)) {
                field.codec().writeField(output, index + 1, value);
            }
        }
    }

    @Override
    Object readFields(CodedInputStream input) throws IOException, ReflectiveOperationException {
        List<List<Object>> valuesByIndex = new ArrayList<>();
        fields.forEach(_ -> valuesByIndex.add(new ArrayList<>()));
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            int index = WireFormat.getTagFieldNumber(tag) - 1;
            if (index < fields.size()) {
                valuesByIndex.get(index).add(fields.get(index).codec().readField(input, tag));
            } else {
                input.skipField(tag);
            }
        }
        @Nullable Object[] components = new Object[fields.size()];
        for (int index = 0; index < components.length; index++) {
            components[index] = fields.get(index).createComponent(valuesByIndex.get(index));
        }
        return constructor.newInstance(components);
    }

    private static Field createField(RecordComponent component) {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        boolean isNullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
        if (!(component.getGenericType() instanceof ParameterizedType genericType)) {
            return new Field(
                    accessor,
                    isNullable ? Cardinality.OPTIONAL : Cardinality.SINGULAR,
                    ValueCodec.createForType(component.getType()));
        }
        if (isNullable || (component.getType() != List.class && component.getType() != Map.class)) {
            throw new IllegalArgumentException(
                    "the generic component '" + component + "' must be a List or a Map that is not @Nullable");
        }
        List<ValueCodec> codecs = Stream.of(genericType.getActualTypeArguments())
                .map(argument -> ValueCodec.createForType((Class<?>) argument))
                .toList();
        return component.getType() == List.class
                ? new Field(accessor, Cardinality.REPEATED, codecs.getFirst())
                : new Field(
                        accessor,
                        Cardinality.MAP,
                        ValueCodec.createForMessage(new MapEntryCodec(codecs.getFirst(), codecs.getLast())));
    }
}
