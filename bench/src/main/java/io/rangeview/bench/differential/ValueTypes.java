package io.rangeview.bench.differential;

import static io.rangeview.bench.differential.ValueType.ofParameters;
import static io.rangeview.bench.differential.ValueType.ofScalar;

import io.rangeview.bench.differential.ValueType.Kind;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The types that random tables are made of. */
final class ValueTypes {
    static final ValueType INT = ofScalar("int", "0", "1", "2", "-3");

    /** One value is long enough for Rangeview to store it apart from its row. */
    static final ValueType LONG_TEXT = ofScalar("text", "''", "'b'", "'" + "long".repeat(300) + "'");

    private static final ValueType TEXT = ofScalar("text", "'a'", "'ab'", "'it''s \"é\"'");
    private static final ValueType DURATION = ofScalar("duration", "1h30m", "-2d", "1y2mo3ms");
    private static final ValueType DOUBLE = ofScalar("double", "0.25", "-1.5", "1024.0");
    private static final List<ValueType> ORDERED_SCALARS = List.of(
            INT,
            INT,
            INT,
            TEXT,
            TEXT,
            DOUBLE,
            ofScalar("ascii", "'A'", "'a'", "'b c'"),
            ofScalar("bigint", "-9223372036854775808", "7", "4294967296"),
            ofScalar("blob", "0x00", "0x0000", "0xff01"),
            ofScalar("boolean", "true", "false"),
            ofScalar("date", "'1969-12-31'", "'2024-02-29'", "'2030-05-06'"),
            ofScalar("decimal", "-0.5", "1.25", "100"),
            ofScalar("float", "-2.5", "0.125", "3.0"),
            ofScalar("inet", "'192.0.2.1'", "'192.0.2.200'", "'2001:db8::1'"),
            ofScalar("smallint", "-32768", "0", "300"),
            ofScalar("time", "'00:00:00'", "'07:08:09.123456789'"),
            ofScalar("timestamp", "'1969-12-31T23:59:59.999Z'", "'2030-05-06T07:08:09.000Z'"),
            ofScalar(
                    "timeuuid",
                    "ffffffff-0000-11f0-8000-000000000000",
                    "00000000-0001-11f0-80ff-000000000000",
                    "00000000-0001-11f0-8001-000000000000"),
            ofScalar("tinyint", "-128", "0", "127"),
            ofScalar(
                    "uuid",
                    "ffffffff-0000-11f0-8000-000000000000",
                    "00000000-0000-4000-8000-000000000000",
                    "80000000-0000-4000-8000-000000000000"),
            ofScalar("varint", "-129", "0", "18446744073709551616"));
    private static final ValueType POINT =
            new ValueType(Kind.USER, "point", true, List.of(INT, TEXT), List.of("x", "label"));
    private static final ValueType SHAPE = new ValueType(
            Kind.USER,
            "shape",
            true,
            List.of(POINT.toFrozen(), ofParameters(Kind.SET, INT).toFrozen(), DOUBLE),
            List.of("origin", "layers", "\"Area\""));

    private ValueTypes() {}

    /** Returns the statements that create the user types, in the order of their dependencies. */
    static List<String> listTypeDefinitions() {
        return Stream.of(POINT, SHAPE).map(ValueTypes::formatDefinition).toList();
    }

    static ValueType generateKeyType(Choices choices) {
        return generateFrozenType(choices, 2);
    }

    static ValueType generateColumnType(Choices choices) {
        if (choices.isChosen(5)) {
            return DURATION;
        }
        return choices.isChosen(60) ? generateCompoundType(choices, 2) : generateFrozenType(choices, 2);
    }

    private static ValueType generateFrozenType(Choices choices, int maxDepth) {
        return maxDepth > 0 && choices.isChosen(25)
                ? generateCompoundType(choices, maxDepth).toFrozen()
                : choices.pickElement(ORDERED_SCALARS);
    }

    private static ValueType generateCompoundType(Choices choices, int maxDepth) {
        ValueType firstType = generateFrozenType(choices, maxDepth - 1);
        Kind kind =
                choices.pickElement(List.of(Kind.LIST, Kind.LIST, Kind.SET, Kind.MAP, Kind.MAP, Kind.TUPLE, Kind.USER));
        return switch (kind) {
            case LIST, SET -> ofParameters(kind, firstType);
            case MAP, TUPLE -> ofParameters(kind, firstType, generateFrozenType(choices, maxDepth - 1));
            default -> choices.isChosen(50) ? POINT : SHAPE;
        };
    }

    private static String formatDefinition(ValueType type) {
        return IntStream.range(0, type.labels().size())
                .mapToObj(index -> type.labels().get(index) + " "
                        + type.subtypes().get(index).name())
                .collect(Collectors.joining(", ", "CREATE TYPE IF NOT EXISTS " + type.name() + " (", ")"));
    }
}
