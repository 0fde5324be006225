package io.rangeview.cli.shell;

import com.datastax.oss.driver.api.core.type.ContainerType;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.TupleType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import io.rangeview.cli.value.ValueFormatter;
import io.rangeview.cli.value.ValueTypes;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Formats encoded values as CQL literals. The driver's codecs change null collections, zero-length values and old dates. */
final class LiteralFormatter {
    private static final ValueFormatter FORMATTER = new ValueFormatter();
    private static final Set<DataType> QUOTED_TYPES =
            Set.of(DataTypes.INET, DataTypes.TIMESTAMP, DataTypes.DATE, DataTypes.TIME);

    private LiteralFormatter() {}

    static String formatValue(byte @Nullable [] value, DataType type) {
        if (value == null) {
            return "null";
        }
        if (value.length > 0 && ValueTypes.isComposite(type)) {
            return formatComposite(ByteBuffer.wrap(value), type);
        }
        String text = String.valueOf(FORMATTER.formatText(value, type));
        boolean isQuoted = ValueTypes.isText(type) || (value.length > 0 && QUOTED_TYPES.contains(type));
        return isQuoted ? "'" + text.replace("'", "''") + "'" : text;
    }

    private static String formatComposite(ByteBuffer parts, DataType type) {
        return switch (type) {
            case UserDefinedType userType ->
                joinParts(
                        "{",
                        userType.getFieldTypes().size(),
                        index -> userType.getFieldNames().get(index).asCql(true) + ": "
                                + formatPart(parts, userType.getFieldTypes().get(index)),
                        "}");
            case TupleType tuple ->
                joinParts(
                        "(",
                        tuple.getComponentTypes().size(),
                        index -> formatPart(parts, tuple.getComponentTypes().get(index)),
                        ")");
            case MapType map ->
                joinParts(
                        "{",
                        parts.getInt(),
                        _ -> formatPart(parts, map.getKeyType()) + ": " + formatPart(parts, map.getValueType()),
                        "}");
            case ListType list -> joinParts("[", parts.getInt(), _ -> formatPart(parts, list.getElementType()), "]");
            default ->
                joinParts("{", parts.getInt(), _ -> formatPart(parts, ((ContainerType) type).getElementType()), "}");
        };
    }

    private static String formatPart(ByteBuffer parts, DataType type) {
        return formatValue(ValueFormatter.readElement(parts), type);
    }

    private static String joinParts(String prefix, int partCount, IntFunction<String> formatter, String suffix) {
        var text = new StringJoiner(", ", prefix, suffix);
        for (int index = 0; index < partCount; index++) {
            text.add(formatter.apply(index));
        }
        return text.toString();
    }
}
