package io.rangeview.query.term;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.CqlFormatter;
import io.rangeview.query.parse.Expression;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.UserType;
import io.rangeview.schema.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An element of a collection or a field of a user type, as in {@code column[key]} and {@code column.field}.
 *
 * @param key a map key or set element, or a list or field index as an {@code int}
 * @param name names the part in errors, and names a {@code ?} marker of its value
 */
public record ValuePart(CqlType containerType, Term key, CqlType type, String name) {
    /** Returns the column of {@code part}, which must be an element or field directly in a column. */
    public static Column getColumn(Expression part, TermCompiler compiler) {
        return switch (part) {
            case Expression.Element(Expression.ColumnName(String name), Expression _) -> compiler.getColumn(name);
            case Expression.Field(Expression.ColumnName(String name), String _) -> compiler.getColumn(name);
            default ->
                throw createInvalid(
                        "expected column, column[key] or column.field, got " + CqlFormatter.formatExpression(part));
        };
    }

    /** Compiles the key of {@code part}, an element or field of a value of {@code containerType}. */
    public static ValuePart compilePart(Expression part, CqlType containerType, TermCompiler compiler) {
        if (part instanceof Expression.Element element && containerType instanceof CollectionType collection) {
            String name = CqlFormatter.formatExpression(element.collection());
            Term key = collection.kind() == CollectionType.Kind.LIST
                    ? compiler.compileTerm(element.key(), ScalarType.INT, "idx(" + name + ")")
                    : compiler.compileTerm(element.key(), collection.getKeyType(), "key(" + name + ")");
            return new ValuePart(containerType, key, collection.getValueType(), "value(" + name + ")");
        }
        if (part instanceof Expression.Field field && containerType instanceof UserType userType) {
            int index = getFieldIndex(userType, field.name());
            String name = CqlFormatter.formatExpression(field.value()) + "." + field.name();
            Term key = new Term.Constant(ScalarType.INT, Values.encodeInt(index));
            return new ValuePart(
                    containerType, key, userType.fieldTypes().get(index).toFrozen(), name);
        }
        throw createInvalid(
                "type " + containerType.getCqlName() + " has no part " + CqlFormatter.formatExpression(part));
    }

    static int getFieldIndex(UserType type, String fieldName) {
        int index = type.fieldNames().indexOf(fieldName);
        if (index < 0) {
            throw QueryException.createUndefined("undefined field " + fieldName + " in user type " + type.name());
        }
        return index;
    }

    /** Compiles the value of {@code part} in the value of {@code container}. */
    static Term compileSelection(Expression part, Expression container, TermCompiler compiler, String subject) {
        Term containerTerm = compiler.compileTypedTerm(container, subject);
        ValuePart valuePart = compilePart(part, containerTerm.type(), compiler);
        return Function.createRawCall(
                valuePart.name,
                List.of(containerTerm, valuePart.key),
                valuePart.type,
                (arguments, _) -> valuePart.findValue(arguments.getFirst(), arguments.getLast()));
    }

    /** Returns the timestamp or TTL of this part, given that of {@code container}: a list if that is multi-cell. */
    Term selectAttribute(Term container, Term attribute) {
        CqlType resultType = attribute.type() instanceof CollectionType list ? list.getValueType() : attribute.type();
        return Function.createRawCall(name, List.of(container, key, attribute), resultType, (arguments, _) -> {
            if (findValue(arguments.get(0), arguments.get(1)) == null) {
                return null;
            }
            return attribute.type() instanceof CollectionType listType
                    ? getNullableElement(listType, arguments.get(2), findIndex(arguments.get(0), arguments.get(1)))
                    : arguments.get(2);
        });
    }

    /** Returns this part of {@code container}, given the value of its key. */
    public byte @Nullable [] findValue(byte[] container, byte[] keyValue) {
        if (containerType instanceof UserType userType) {
            return userType.decodeFields(container).get(findIndex(container, keyValue));
        }
        CollectionType collection = (CollectionType) containerType;
        return collection.kind() == CollectionType.Kind.LIST
                ? getNullableElement(collection, container, findIndex(container, keyValue))
                : collection.findValue(container, keyValue);
    }

    /** Returns the index of a field or list element, or the number of keys below {@code keyValue}. */
    private int findIndex(byte[] container, byte[] keyValue) {
        if (!(containerType instanceof CollectionType collection) || collection.kind() == CollectionType.Kind.LIST) {
            return keyValue.length == 0 ? -1 : (int) Values.decodeInteger(keyValue);
        }
        List<byte[]> elements = collection.decodeElements(container);
        int entrySize = collection.elementTypes().size();
        int index = 0;
        while (index < elements.size() && collection.getKeyType().compare(elements.get(index), keyValue) < 0) {
            index += entrySize;
        }
        return index / entrySize;
    }

    private static byte @Nullable [] getNullableElement(CollectionType type, byte[] list, int elementIndex) {
        List<byte @Nullable []> elements = type.decodeNullableElements(list);
        return elementIndex >= 0 && elementIndex < elements.size() ? elements.get(elementIndex) : null;
    }
}
