package io.rangeview.coordinator;

import static io.rangeview.coordinator.RequestValidator.createFailure;
import static io.rangeview.coordinator.RequestValidator.require;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.request.Condition;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.TimeRun;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.InvalidValueException;
import io.rangeview.schema.Operator;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of {@link RequestValidator} that checks one {@link PartitionWrite} against its table. */
final class WriteValidator {
    private final Table table;

    WriteValidator(Table table) {
        this.table = table;
    }

    void validateWrite(PartitionWrite write) {
        require(!table.isView(), "it writes to a view");
        validateKey(table.partitionKey(), write.partitionKey());
        for (RowOperation operation : write.operations()) {
            validateOperation(operation);
        }
        if (write.conditions() != null) {
            write.conditions().conditions().forEach(this::validateCondition);
        }
    }

    private void validateOperation(RowOperation operation) {
        switch (operation) {
            case RowOperation.Upsert upsert -> validateUpsert(upsert);
            case RowOperation.DeleteRow(List<byte[]> clustering) -> validateClustering(clustering);
            case RowOperation.Timestamped timestamped -> validateOperation(timestamped.operation());
            case RowOperation.DeleteRange _ ->
                require(!table.clusteringKey().isEmpty(), "it deletes a range of a table without clustering columns");
        }
    }

    private void validateUpsert(RowOperation.Upsert upsert) {
        validateClustering(upsert.clustering());
        require(upsert.ttlSeconds() <= RowOperation.MAX_TTL_SECONDS, "its TTL exceeds the limit");
        boolean isStatic = upsert.clustering().size() < table.clusteringKey().size();
        ColumnKind kind = isStatic ? ColumnKind.STATIC : ColumnKind.REGULAR;
        for (RowOperation.Assignment assignment : upsert.assignments()) {
            Column column = findColumn(assignment.columnId());
            if (column != null) {
                require(column.kind() == kind, "it sets a column of the wrong kind");
                validateNullable(column.type(), assignment.value());
            }
        }
        for (ElementUpdate update : upsert.elementUpdates()) {
            Column column = findColumn(update.columnId());
            if (column != null && update.kind() == ElementUpdate.Kind.INCREMENT) {
                require(column.kind() == kind && column.isCounter(), "it increments the wrong column");
                require(update.key() == null && update.value() != null, "an increment has a key or no value");
                validateNullable(column.type(), update.value());
            } else if (column != null) {
                require(
                        column.kind() == kind && column.type().isMultiCell(),
                        "it updates elements of the wrong column");
                if (update.kind() == ElementUpdate.Kind.COPY) {
                    validateCopy(column.type(), upsert, update);
                } else {
                    validateUpdate(column.type(), update);
                }
            }
        }
    }

    private static void validateCopy(CqlType type, RowOperation.Upsert upsert, ElementUpdate copy) {
        if (!(type instanceof CollectionType) || copy.key() == null || copy.value() == null) {
            throw createFailure("it copies elements without a collection or without their times");
        }
        require(
                upsert.elementUpdates().size() == 1
                        && upsert.assignments().isEmpty()
                        && !upsert.isInsert()
                        && upsert.readMicros() != RowOperation.NO_READ_TIME,
                "a copy of a collection has other updates or no read time");
        validateNullable(type, copy.value());
        try {
            require(
                    TimeRun.sumRuns(copy.key()).elementCount() == new ByteReader(copy.value()).readInt(),
                    "a copy of a collection lacks one write time for each element");
        } catch (DecodingException exception) {
            throw createFailure("the write times of a copy are invalid: " + exception.getMessage());
        }
    }

    private static void validateUpdate(CqlType type, ElementUpdate update) {
        if (update.kind() == ElementUpdate.Kind.SET) {
            require(!isKind(type, CollectionType.Kind.SET), "it assigns to an element of a set");
            validateNullable(getElementType(type, update.key()), update.value());
            return;
        }
        if (!(type instanceof CollectionType collectionType) || update.key() != null || update.value() == null) {
            throw createFailure("it adds or removes elements without a collection");
        }
        require(
                update.kind() != ElementUpdate.Kind.PREPEND || isKind(type, CollectionType.Kind.LIST),
                "it prepends to a set or map");
        boolean isRemoval = update.kind() == ElementUpdate.Kind.REMOVE;
        validateNullable(isRemoval ? CollectionType.ofList(collectionType.getKeyType()) : type, update.value());
    }

    private void validateCondition(Condition condition) {
        validateClustering(condition.clustering());
        if (!(condition instanceof Condition.ColumnMatches matches)) {
            return;
        }
        Column column = findColumn(matches.columnId());
        if (column != null) {
            byte[] key = matches.elementKey();
            validateOperands(key == null ? column.type() : getElementType(column.type(), key), matches);
        }
    }

    private static void validateOperands(CqlType type, Condition.ColumnMatches condition) {
        Operator operator = condition.operator();
        require(!operator.isNullTest() && operator != Operator.NOT_IN, "a condition has a null test or NOT IN");
        require(operator == Operator.IN || condition.operands().size() == 1, "a condition needs one operand");
        CqlType operandType = type;
        if (operator == Operator.CONTAINS || operator == Operator.CONTAINS_KEY) {
            if (!(type instanceof CollectionType collectionType)) {
                throw createFailure("a condition applies CONTAINS to a " + type.getCqlName());
            }
            operandType = operator == Operator.CONTAINS ? collectionType.getValueType() : collectionType.getKeyType();
        }
        boolean allowsNull = operator == Operator.EQUAL || operator == Operator.NOT_EQUAL || operator == Operator.IN;
        for (byte[] operand : condition.operands()) {
            require(allowsNull || operand != null, "a condition has a null operand");
            validateNullable(operandType, operand);
        }
    }

    /** Validates {@code key}, and returns the type of the element or field that it names. */
    private static CqlType getElementType(CqlType type, byte @Nullable [] key) {
        if (key == null) {
            throw createFailure("an element has no key");
        }
        if (type instanceof CollectionType collectionType && !isKind(type, CollectionType.Kind.LIST)) {
            validateNullable(collectionType.getKeyType(), key);
            return collectionType.getValueType();
        }
        require(key.length == Integer.BYTES, "an index is not an int");
        if (type instanceof CollectionType listType) {
            return listType.getValueType();
        }
        long fieldIndex = Values.decodeInteger(key);
        require(fieldIndex >= 0 && fieldIndex < type.getSubtypes().size(), "it names a field that does not exist");
        return type.getSubtypes().get((int) fieldIndex);
    }

    private static boolean isKind(CqlType type, CollectionType.Kind kind) {
        return type instanceof CollectionType collectionType && collectionType.kind() == kind;
    }

    /** Returns null for a column that was dropped after the write was planned. */
    private @Nullable Column findColumn(int columnId) {
        require(columnId < table.nextColumnId(), "it names a column that does not exist");
        return table.findColumn(columnId);
    }

    private void validateClustering(List<byte[]> clustering) {
        if (!clustering.isEmpty()) {
            validateKey(table.clusteringKey(), clustering);
        }
    }

    private static void validateKey(List<Column> columns, List<byte[]> values) {
        require(values.size() == columns.size(), "a key has the wrong number of values");
        for (int index = 0; index < columns.size(); index++) {
            validateNullable(columns.get(index).type(), values.get(index));
        }
    }

    private static void validateNullable(CqlType type, byte @Nullable [] value) {
        try {
            if (value != null) {
                type.validate(value);
            }
        } catch (InvalidValueException exception) {
            throw createFailure("a " + type.getCqlName() + " value is invalid: " + exception.getMessage());
        }
    }
}
