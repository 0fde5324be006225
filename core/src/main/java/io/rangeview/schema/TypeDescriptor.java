package io.rangeview.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The form of a {@link CqlType} in the schema's JSON. It holds the definitions of its user types, so it is decoded
 * without a keyspace.
 *
 * @param name of a scalar or user type, or {@code list}, {@code set}, {@code map} or {@code tuple}
 * @param keyspace null unless this is a user type
 * @param fieldNames null unless this is a user type
 * @param subtypes null for a scalar type
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record TypeDescriptor(
        String name,
        boolean isFrozen,
        @Nullable String keyspace,
        @Nullable List<String> fieldNames,
        @Nullable List<TypeDescriptor> subtypes) {

    static TypeDescriptor describeType(CqlType type) {
        List<TypeDescriptor> subtypes =
                type.getSubtypes().stream().map(TypeDescriptor::describeType).toList();
        return switch (type) {
            case ScalarType scalar -> new TypeDescriptor(scalar.getCqlName(), false, null, null, null);
            case CollectionType collection ->
                new TypeDescriptor(collection.kind().getCqlName(), collection.isFrozen(), null, null, subtypes);
            case TupleType _ -> new TypeDescriptor("tuple", true, null, null, subtypes);
            case UserType user ->
                new TypeDescriptor(user.name(), user.isFrozen(), user.keyspace(), user.fieldNames(), subtypes);
        };
    }

    static TypeDescriptor parseName(String cqlName) {
        int openIndex = cqlName.indexOf('<');
        if (openIndex < 0 || !cqlName.endsWith(">")) {
            return new TypeDescriptor(cqlName, false, null, null, null);
        }
        String name = cqlName.substring(0, openIndex);
        List<TypeDescriptor> parameters = parseParameters(cqlName.substring(openIndex + 1, cqlName.length() - 1));
        TypeDescriptor first = parameters.getFirst();
        return name.equals("frozen")
                ? new TypeDescriptor(first.name, true, null, null, first.subtypes)
                : new TypeDescriptor(name, false, null, null, parameters);
    }

    CqlType toType() {
        if (subtypes == null) {
            ScalarType type = ScalarType.findByName(name);
            if (type == null) {
                throw new IllegalArgumentException("unknown CQL type " + name);
            }
            return type;
        }
        List<CqlType> types = subtypes.stream().map(TypeDescriptor::toType).toList();
        if (keyspace != null) {
            return new UserType(keyspace, name, Objects.requireNonNull(fieldNames), types, isFrozen);
        }
        return switch (name) {
            case "list" -> new CollectionType(CollectionType.Kind.LIST, types, isFrozen);
            case "set" -> new CollectionType(CollectionType.Kind.SET, types, isFrozen);
            case "map" -> new CollectionType(CollectionType.Kind.MAP, types, isFrozen);
            case "tuple" -> new TupleType(types);
            default -> throw new IllegalArgumentException("unknown CQL type " + name);
        };
    }

    private static List<TypeDescriptor> parseParameters(String parameters) {
        List<TypeDescriptor> types = new ArrayList<>();
        int depth = 0;
        int start = 0;
        for (int index = 0; index <= parameters.length(); index++) {
            char character = index < parameters.length() ? parameters.charAt(index) : ',';
            if (character == '<' || character == '>') {
                depth += character == '<' ? 1 : -1;
            } else if (character == ',' && depth == 0) {
                types.add(parseName(parameters.substring(start, index).strip()));
                start = index + 1;
            }
        }
        return types;
    }
}
