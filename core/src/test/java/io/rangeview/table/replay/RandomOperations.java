package io.rangeview.table.replay;

import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Operator;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.UserType;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws operations and conditions on few rows and values, so that writes conflict often. */
final class RandomOperations {
    private static final int STOP_COUNT = 3;

    private final Random random;
    private final RandomSchema schema;
    private final List<String> columnNames;

    RandomOperations(Random random, RandomSchema schema, List<String> columnNames) {
        this.random = random;
        this.schema = schema;
        this.columnNames = columnNames;
    }

    RowOperation drawOperation(int route) {
        int stop = random.nextInt(STOP_COUNT);
        return switch (random.nextInt(30)) {
            case 0, 1 -> new RowOperation.DeleteRow(encodeKey(stop));
            case 2 -> new RowOperation.DeleteRow(List.of());
            case 3 -> createRangeDelete(route, stop, stop + 2);
            default -> drawUpsert(stop, RowOperation.NO_READ_TIME);
        };
    }

    RowOperation drawCounterOperation(Table table) {
        Column column = random.nextInt(4) == 0
                ? table.staticColumns().getFirst()
                : table.regularColumns().getFirst();
        List<byte[]> clustering = column.isStatic() ? List.of() : encodeKey(random.nextInt(STOP_COUNT));
        byte[] amount = Values.encodeBigint(pickOne(0L, 1L, -7L, Long.MAX_VALUE));
        return switch (random.nextInt(12)) {
            case 0 -> new RowOperation.DeleteRow(clustering);
            case 1, 2 ->
                new RowOperation.Upsert(
                        clustering,
                        false,
                        List.of(new RowOperation.Assignment(column.id(), random.nextBoolean() ? null : amount)));
            default ->
                new RowOperation.Upsert(
                        clustering,
                        false,
                        List.of(),
                        List.of(new ElementUpdate(column.id(), ElementUpdate.Kind.INCREMENT, null, amount)),
                        0);
        };
    }

    RowOperation.Upsert drawUpsert(int stop, long readMicros) {
        Column column = drawColumn();
        List<RowOperation.Assignment> assignments = new ArrayList<>();
        List<ElementUpdate> updates = new ArrayList<>();
        boolean isCopy = readMicros != RowOperation.NO_READ_TIME;
        if (column.type().isMultiCell() && random.nextInt(5) != 0) {
            do {
                updates.add(drawElementUpdate(column, isCopy));
            } while (random.nextInt(8) == 0);
        } else {
            byte[] value = !isCopy && random.nextInt(8) == 0 ? null : drawStoredValue(column);
            assignments.add(new RowOperation.Assignment(column.id(), value));
        }
        boolean isStatic = column.kind() == ColumnKind.STATIC;
        if (!isStatic && column.id() != 2 && random.nextInt(6) == 0) {
            assignments.add(new RowOperation.Assignment(2, drawText()));
        }
        int ttlSeconds =
                random.nextInt(8) == 0 ? pickOne(1, 2, 40) : schema.getTable().defaultTtlSeconds();
        return new RowOperation.Upsert(
                isStatic ? List.of() : encodeKey(stop),
                updates.isEmpty() && random.nextInt(4) == 0,
                assignments,
                updates,
                ttlSeconds,
                readMicros);
    }

    /** Returns the rows from {@code firstStop} to before {@code endStop}. */
    List<RowOperation> createInserts(int firstStop, int endStop, int ttlSeconds) {
        List<RowOperation.Assignment> assignments = List.of(new RowOperation.Assignment(2, drawText()));
        return IntStream.range(firstStop, endStop)
                .<RowOperation>mapToObj(
                        stop -> new RowOperation.Upsert(encodeKey(stop), true, assignments, List.of(), ttlSeconds))
                .toList();
    }

    RowOperation createRangeDelete(int route, int firstStop, int endStop) {
        return new RowOperation.DeleteRange(new KeyRange(encodeRowKey(route, firstStop), encodeRowKey(route, endStop)));
    }

    Conditions drawConditions(int firstStop) {
        List<Condition> conditions = new ArrayList<>();
        List<Integer> resultColumnIds = new ArrayList<>(List.of(1));
        do {
            Column column = drawColumn();
            List<byte[]> clustering =
                    column.kind() == ColumnKind.STATIC ? List.of() : encodeKey(firstStop + random.nextInt(STOP_COUNT));
            conditions.add(
                    random.nextInt(3) == 0
                            ? new Condition.RowExists(clustering, random.nextInt(3) != 0)
                            : drawComparison(clustering, column));
            resultColumnIds.add(column.id());
        } while (random.nextInt(6) == 0);
        return new Conditions(conditions, resultColumnIds.stream().distinct().toList());
    }

    static List<byte[]> encodeKey(int value) {
        return List.of(Values.encodeInt(value));
    }

    private byte[] encodeRowKey(int route, int stop) {
        return RowKeys.encodeRowKey(schema.getTable(), encodeKey(route), encodeKey(stop));
    }

    private Condition drawComparison(List<byte[]> clustering, Column column) {
        CqlType type = column.type();
        byte[] elementKey = null;
        if (type instanceof CollectionType collection) {
            boolean isMap = collection.kind() == CollectionType.Kind.MAP;
            if (random.nextInt(4) == 0) {
                Operator operator = isMap && random.nextBoolean() ? Operator.CONTAINS_KEY : Operator.CONTAINS;
                return new Condition.ColumnMatches(clustering, column.id(), null, operator, List.of(drawText()));
            }
            if (collection.kind() != CollectionType.Kind.SET && random.nextBoolean()) {
                elementKey = isMap ? drawText() : Values.encodeInt(random.nextInt(2));
                type = ScalarType.TEXT;
            }
        } else if (type instanceof UserType userType && random.nextBoolean()) {
            int fieldIndex = random.nextInt(2);
            elementKey = Values.encodeInt(fieldIndex);
            type = userType.fieldTypes().get(fieldIndex);
        }
        Operator operator = pickOne(
                Operator.EQUAL,
                Operator.NOT_EQUAL,
                Operator.NOT_EQUAL,
                Operator.IN,
                Operator.LESS,
                Operator.GREATER_OR_EQUAL);
        byte[] operand = !operator.isSlice() && random.nextInt(3) == 0 ? null : drawValue(type);
        List<byte[]> operands = operator == Operator.IN
                ? Arrays.asList(operand, drawValue(type))
                : Arrays.asList(new byte[][] {operand});
        return new Condition.ColumnMatches(clustering, column.id(), elementKey, operator, operands);
    }

    private ElementUpdate drawElementUpdate(Column column, boolean isCopy) {
        int id = column.id();
        if (column.type() instanceof UserType type) {
            int fieldIndex = random.nextInt(2);
            byte[] value = !isCopy && random.nextInt(4) == 0
                    ? null
                    : drawValue(type.fieldTypes().get(fieldIndex));
            return new ElementUpdate(id, ElementUpdate.Kind.SET, Values.encodeInt(fieldIndex), value);
        }
        CollectionType.Kind kind = ((CollectionType) column.type()).kind();
        int choice = random.nextInt(isCopy ? 5 : 8);
        if (choice == 7) {
            return new ElementUpdate(id, ElementUpdate.Kind.REMOVE, null, Values.encodeElements(List.of(drawText())));
        }
        if (choice >= 5 && kind != CollectionType.Kind.SET) {
            byte[] key = kind == CollectionType.Kind.MAP ? drawText() : Values.encodeInt(random.nextInt(2));
            return new ElementUpdate(id, ElementUpdate.Kind.SET, key, random.nextInt(3) == 0 ? null : drawText());
        }
        boolean isPrepend = choice == 4 && kind == CollectionType.Kind.LIST;
        return new ElementUpdate(
                id, isPrepend ? ElementUpdate.Kind.PREPEND : ElementUpdate.Kind.ADD, null, drawValue(column.type()));
    }

    /** Some values are large cells, and a few exceed the limit of a view key. */
    private byte[] drawStoredValue(Column column) {
        if (column.type().isMultiCell() || random.nextInt(10) != 0) {
            return drawValue(column.type());
        }
        int byteCount = column.id() == 2 && random.nextInt(4) == 0 ? 66_000 : 1100;
        return Values.encodeText(pickOne("a", "b").repeat(byteCount));
    }

    /** Returns text unless {@code type} is a collection or a user type. */
    private byte[] drawValue(CqlType type) {
        return switch (type) {
            case UserType userType ->
                Values.encodeFields(Arrays.asList(
                        random.nextInt(4) == 0 ? null : drawText(),
                        drawValue(userType.fieldTypes().getLast())));
            case CollectionType collection ->
                switch (collection.kind()) {
                    case MAP -> Values.encodeMap(List.of(drawText(), drawText()));
                    case SET -> Values.encodeElements(List.of(drawText()));
                    case LIST ->
                        Values.encodeElements(Stream.generate(this::drawText)
                                .limit(pickOne(0, 1, 1, 1, 1, 1, 2, 2))
                                .toList());
                };
            default -> drawText();
        };
    }

    private byte[] drawText() {
        return Values.encodeText(pickOne("a", "b", "c"));
    }

    private Column drawColumn() {
        return schema.getTable().findColumn(columnNames.get(random.nextInt(columnNames.size())));
    }

    @SafeVarargs
    private <T> T pickOne(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
