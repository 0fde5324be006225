package io.rangeview.query.term;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Values;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** {@code CAST}: between numbers, between the types that hold a day, and from most scalar types to text. */
final class Casts {
    /** A {@code bigint} counts milliseconds since 1970. */
    private static final Set<ScalarType> INSTANT_TYPES =
            Set.of(ScalarType.TIMEUUID, ScalarType.TIMESTAMP, ScalarType.DATE, ScalarType.BIGINT);

    private Casts() {}

    static Term compileCast(Term value, CqlType targetType) {
        if (value.type().equals(targetType)) {
            return value;
        }
        UnaryOperator<byte[]> conversion =
                value.type() instanceof ScalarType source && targetType instanceof ScalarType target
                        ? findConversion(source, target)
                        : null;
        if (conversion == null) {
            throw createInvalid("type " + value.type().getCqlName() + " cannot be cast to " + targetType.getCqlName());
        }
        return Function.createCall(
                "cast", List.of(value), targetType, (arguments, _) -> conversion.apply(arguments.getFirst()));
    }

    private static @Nullable UnaryOperator<byte[]> findConversion(ScalarType source, ScalarType target) {
        if ((Numbers.isNumeric(source) && Numbers.TYPES.contains(target))
                || (source == ScalarType.TIMESTAMP && (target == ScalarType.BIGINT || target == ScalarType.VARINT))) {
            return value -> Numbers.encodeNumber(target, Numbers.decodeNumber(source, value));
        }
        if (OperatorCompiler.isText(target)) {
            boolean isConvertible =
                    source != ScalarType.TEXT && source != ScalarType.BLOB && source != ScalarType.DURATION;
            return isConvertible ? value -> Values.encodeText(ValueTexts.formatValue(source, value)) : null;
        }
        if (!INSTANT_TYPES.contains(source)) {
            return null;
        }
        return switch (target) {
            case TIMESTAMP -> value -> Values.encodeBigint(NativeFunctions.decodeEpochMillis(source, value));
            case DATE -> value -> NativeFunctions.encodeDate(NativeFunctions.decodeEpochMillis(source, value));
            default -> null;
        };
    }
}
