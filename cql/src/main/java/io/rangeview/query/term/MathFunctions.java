package io.rangeview.query.term;

import io.rangeview.schema.ScalarType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** {@code abs}, {@code round}, {@code exp}, {@code log} and {@code log10}. Each returns the type of its argument. */
final class MathFunctions {
    private MathFunctions() {}

    static List<Function> createFunctions() {
        List<Function> functions = new ArrayList<>();
        for (ScalarType type : Numbers.TYPES) {
            functions.add(createFunction("abs", type, MathFunctions::computeAbsolute));
            functions.add(createFunction("round", type, MathFunctions::roundNumber));
            functions.add(createFunction("exp", type, number -> Math.exp(number.doubleValue())));
            functions.add(createFunction("log", type, number -> Math.log(number.doubleValue())));
            functions.add(createFunction("log10", type, number -> Math.log10(number.doubleValue())));
        }
        return functions;
    }

    private static Function createFunction(String name, ScalarType type, UnaryOperator<Number> operation) {
        return new Function(
                name,
                List.of(type),
                type,
                (arguments, _) ->
                        Numbers.encodeNumber(type, operation.apply(Numbers.decodeNumber(type, arguments.getFirst()))));
    }

    private static Number computeAbsolute(Number number) {
        return switch (number) {
            case Float _, Double _ -> Math.abs(number.doubleValue());
            default -> Numbers.toDecimal(number).abs();
        };
    }

    /** {@link Math#round} saturates at the limits of its integer result. Values beyond those have no fraction. */
    private static Number roundNumber(Number number) {
        return switch (number) {
            case Float value when Math.abs(value) < 0x1p31 -> Math.round(value);
            case Double value when Math.abs(value) < 0x1p63 -> Math.round(value);
            case BigDecimal value -> Numbers.checkScale(value).setScale(0, RoundingMode.HALF_UP);
            default -> number;
        };
    }
}
