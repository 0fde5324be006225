package io.rangeview.bench.differential;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A CQL type with a few values, so that random statements meet each other's keys and elements.
 *
 * @param subtypes the types of the elements, of a map's keys and values, or of the fields
 * @param labels the literals of a scalar type, or the field names of a user type
 */
record ValueType(Kind kind, String name, boolean isMultiCell, List<ValueType> subtypes, List<String> labels) {
    enum Kind {
        SCALAR,
        LIST,
        SET,
        MAP,
        TUPLE,
        USER
    }

    /** The same value as a CQL literal and as JSON. */
    record Value(String literal, String json) {
        static final Value NULL = new Value("null", "null");
    }

    static ValueType ofScalar(String name, String... literals) {
        return new ValueType(Kind.SCALAR, name, false, List.of(), List.of(literals));
    }

    static ValueType ofParameters(Kind kind, ValueType... subtypes) {
        String parameters = Arrays.stream(subtypes).map(ValueType::name).collect(Collectors.joining(", ", "<", ">"));
        return new ValueType(
                kind,
                kind.name().toLowerCase(Locale.ROOT) + parameters,
                kind != Kind.TUPLE,
                List.of(subtypes),
                List.of());
    }

    ValueType toFrozen() {
        return isMultiCell ? new ValueType(kind, "frozen<" + name + ">", false, subtypes, labels) : this;
    }

    boolean isCollection() {
        return kind == Kind.LIST || kind == Kind.SET || kind == Kind.MAP;
    }

    String generateLiteral(Choices choices) {
        return generateValue(choices).literal();
    }

    Value generateValue(Choices choices) {
        return switch (kind) {
            case SCALAR -> toScalarValue(choices.pickElement(labels));
            case LIST -> joinValues(generateElements(choices), "[]", "[]");
            case SET -> joinValues(generateElements(choices), "{}", "[]");
            case MAP -> joinValues(generateEntries(choices), "{}", "{}");
            case TUPLE ->
                joinValues(
                        subtypes.stream()
                                .map(type -> choices.isChosen(15) ? Value.NULL : type.generateValue(choices))
                                .toList(),
                        "()",
                        "[]");
            case USER -> joinValues(generateFields(choices), "{}", "{}");
        };
    }

    private List<Value> generateElements(Choices choices) {
        return choices.generateList(0, 3, () -> subtypes.getFirst().generateValue(choices));
    }

    private List<Value> generateEntries(Choices choices) {
        List<Value> entries = new ArrayList<>();
        // Different literals of a compound key can be equal, and Cassandra keeps an arbitrary value of a repeated key.
        int maxSize = subtypes.getFirst().kind() == Kind.SCALAR ? Integer.MAX_VALUE : 1;
        for (Value key :
                generateElements(choices).stream().distinct().limit(maxSize).toList()) {
            Value value = subtypes.getLast().generateValue(choices);
            String jsonKey = key.json().startsWith("\"") ? key.json() : quoteJson(key.json());
            entries.add(new Value(key.literal() + ": " + value.literal(), jsonKey + ": " + value.json()));
        }
        return entries;
    }

    private List<Value> generateFields(Choices choices) {
        List<Value> fields = new ArrayList<>();
        for (int index = 0; index < labels.size(); index++) {
            if (index == 0 || choices.isChosen(70)) {
                Value value =
                        choices.isChosen(10) ? Value.NULL : subtypes.get(index).generateValue(choices);
                fields.add(new Value(
                        labels.get(index) + ": " + value.literal(),
                        quoteJson(labels.get(index)) + ": " + value.json()));
            }
        }
        return fields;
    }

    private static Value toScalarValue(String literal) {
        if (literal.startsWith("'")) {
            return new Value(
                    literal,
                    quoteJson(literal.substring(1, literal.length() - 1).replace("''", "'")));
        }
        return new Value(literal, literal.matches("-?[0-9.]+|true|false") ? literal : quoteJson(literal));
    }

    private static Value joinValues(List<Value> values, String literalBrackets, String jsonBrackets) {
        return new Value(
                joinTexts(values.stream().map(Value::literal), literalBrackets),
                joinTexts(values.stream().map(Value::json), jsonBrackets));
    }

    private static String joinTexts(Stream<String> texts, String brackets) {
        return texts.collect(Collectors.joining(", ", brackets.substring(0, 1), brackets.substring(1)));
    }

    private static String quoteJson(String text) {
        return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }
}
