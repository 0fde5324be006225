package io.rangeview.cli.shell;

import com.datastax.oss.driver.api.core.data.GettableByIndex;
import com.datastax.oss.driver.api.core.data.TupleValue;
import com.datastax.oss.driver.api.core.data.UdtValue;
import com.datastax.oss.driver.api.core.type.ContainerType;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.codec.registry.CodecRegistry;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats values as CQL literals. The driver's codecs print a null collection in a tuple or user type as an empty one. */
final class LiteralFormatter {
    private LiteralFormatter() {}

    static String formatField(GettableByIndex container, int index) {
        return formatValue(container.isNull(index) ? null : container.getObject(index), container.getType(index));
    }

    private static String formatValue(@Nullable Object value, DataType type) {
        return switch (value) {
            case null -> "null";
            case UdtValue fields ->
                joinParts(
                        "{", IntStream.range(0, fields.size()).mapToObj(index -> formatNamedField(fields, index)), "}");
            case TupleValue fields ->
                joinParts("(", IntStream.range(0, fields.size()).mapToObj(index -> formatField(fields, index)), ")");
            case Map<?, ?> map ->
                joinParts("{", map.entrySet().stream().map(entry -> formatEntry(entry, (MapType) type)), "}");
            case List<?> list -> joinParts("[", formatElements(list, (ContainerType) type), "]");
            case Collection<?> set -> joinParts("{", formatElements(set, (ContainerType) type), "}");
            default -> CodecRegistry.DEFAULT.codecFor(type).format(value);
        };
    }

    private static String formatNamedField(UdtValue fields, int index) {
        return fields.getType().getFieldNames().get(index).asCql(true) + ": " + formatField(fields, index);
    }

    private static String formatEntry(Map.Entry<?, ?> entry, MapType type) {
        return formatValue(entry.getKey(), type.getKeyType()) + ": "
                + formatValue(entry.getValue(), type.getValueType());
    }

    private static Stream<String> formatElements(Collection<?> elements, ContainerType type) {
        return elements.stream().map(element -> formatValue(element, type.getElementType()));
    }

    private static String joinParts(String prefix, Stream<String> parts, String suffix) {
        return parts.collect(Collectors.joining(", ", prefix, suffix));
    }
}
