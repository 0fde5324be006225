package io.rangeview.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A condition on a column. It has no operand for a null test, any number for {@code IN} and {@code NOT IN}, otherwise one.
 *
 * @param isMultiColumn whether the value is a tuple of consecutive clustering columns, starting with {@code columnId}
 * @param selectsPartitions whether a value equals an operand only with the same canonical bytes ({@link PartitionKeys})
 */
public record ColumnFilter(
        int columnId,
        CqlType type,
        Operator operator,
        List<byte[]> operands,
        boolean isMultiColumn,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean selectsPartitions) {
    public ColumnFilter {
        operands = List.copyOf(operands);
    }

    public ColumnFilter(int columnId, CqlType type, Operator operator, List<byte[]> operands) {
        this(columnId, type, operator, operands, false, false);
    }

    /** Returns whether {@code value} satisfies the condition. Null satisfies only {@code IS NULL}. */
    public boolean matches(byte @Nullable [] value) {
        if (value == null) {
            return operator == Operator.IS_NULL;
        }
        return switch (operator) {
            case IS_NULL -> false;
            case IS_NOT_NULL -> true;
            case EQUAL, IN -> isOperand(value);
            case NOT_EQUAL, NOT_IN -> !isOperand(value);
            case CONTAINS -> ((CollectionType) type).containsValue(value, operands.getFirst());
            case CONTAINS_KEY -> ((CollectionType) type).findValue(value, operands.getFirst()) != null;
            case LESS -> type.compare(value, operands.getFirst()) < 0;
            case LESS_OR_EQUAL -> type.compare(value, operands.getFirst()) <= 0;
            case GREATER -> type.compare(value, operands.getFirst()) > 0;
            case GREATER_OR_EQUAL -> type.compare(value, operands.getFirst()) >= 0;
        };
    }

    /** Returns whether the filter names an element of a collection whose elements expire one by one. */
    public boolean testsExpirableElement() {
        return type.isMultiCell() && (operator == Operator.CONTAINS || operator == Operator.CONTAINS_KEY);
    }

    /** Returns the indexes of the entries of {@code collection} that satisfy {@code CONTAINS} or {@code CONTAINS KEY}. */
    public IntStream findMatchingEntries(byte[] collection) {
        CollectionType collectionType = (CollectionType) type;
        List<byte[]> elements = collectionType.decodeElements(collection);
        int entryWidth = collectionType.elementTypes().size();
        int offset = operator == Operator.CONTAINS_KEY ? 0 : entryWidth - 1;
        CqlType elementType = collectionType.getElementType(offset);
        return IntStream.range(0, elements.size() / entryWidth)
                .filter(index ->
                        elementType.compare(elements.get(index * entryWidth + offset), operands.getFirst()) == 0);
    }

    public ColumnFilter withType(CqlType newType) {
        return new ColumnFilter(columnId, newType, operator, operands, isMultiColumn, selectsPartitions);
    }

    ColumnFilter withColumnId(int newColumnId) {
        return new ColumnFilter(newColumnId, type, operator, operands, isMultiColumn, selectsPartitions);
    }

    ColumnFilter toPartitionSelection() {
        return new ColumnFilter(columnId, type, operator, operands, isMultiColumn, type.hasEquivalentValues());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ColumnFilter filter
                && columnId == filter.columnId
                && type.equals(filter.type)
                && operator == filter.operator
                && isMultiColumn == filter.isMultiColumn
                && selectsPartitions == filter.selectsPartitions
                && Arrays.deepEquals(operands.toArray(), filter.operands.toArray());
    }

    @Override
    public int hashCode() {
        return Objects.hash(columnId, operator.getSymbol(), Arrays.deepHashCode(operands.toArray()));
    }

    private boolean isOperand(byte[] value) {
        for (byte[] operand : operands) {
            if (type.compare(value, operand) == 0 && (!selectsPartitions || hasSameCanonicalBytes(value, operand))) {
                return true;
            }
        }
        return false;
    }

    private boolean hasSameCanonicalBytes(byte[] value, byte[] operand) {
        return Arrays.equals(
                PartitionKeys.addOmittedFields(type, value), PartitionKeys.addOmittedFields(type, operand));
    }
}
