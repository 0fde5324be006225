package io.rangeview.query.term;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.TypeName;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.CollectionType.Kind;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.TupleType;
import io.rangeview.schema.TypeRules;
import io.rangeview.schema.UserType;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns the syntax of a type into a {@link CqlType}, by Cassandra's rules on what must be frozen.
 *
 * @param userTypes the user types of {@code keyspace}
 */
public record TypeResolver(String keyspace, List<UserType> userTypes) {
    public static final TypeRules RULES = new TypeRules(QueryException::createInvalid);

    public static TypeResolver ofKeyspace(Keyspace keyspace) {
        return new TypeResolver(keyspace.name(), keyspace.userTypes());
    }

    /** Returns whether {@code name} is that of a built-in type, so that no user type can have it. */
    public static boolean isBuiltInName(String name) {
        return ScalarType.findByName(name) != null
                || List.of("frozen", "list", "map", "set", "tuple", "vector").contains(name);
    }

    /** Refuses a type that is too deep or too large. A change to a user type must check every type that uses it. */
    public static CqlType checkSize(CqlType type) {
        return RULES.checkSize(type);
    }

    public CqlType resolveColumnType(TypeName name) {
        CqlType type = checkSize(resolveType(name, false));
        if (type instanceof UserType
                && type.isMultiCell()
                && type.getSubtypes().stream().anyMatch(CqlType::isMultiCell)) {
            throw createInvalid(
                    "user type " + name + " holds a collection that is not frozen; use frozen<" + name + ">");
        }
        return type;
    }

    /** Resolves the type of a field of a user type. */
    public CqlType resolveFieldType(TypeName name) {
        CqlType type = checkSize(resolveSubtype(name, false));
        if (type instanceof UserType && type.isMultiCell()) {
            throw createNestingError(name);
        }
        return type;
    }

    /** Resolves the type in a type hint or cast, where freezing has no meaning. */
    CqlType resolveValueType(TypeName name) {
        return checkSize(resolveType(name, true));
    }

    private CqlType resolveType(TypeName name, boolean isInFrozenType) {
        List<TypeName> parameters = name.parameters();
        if (parameters.isEmpty()) {
            return resolveSimpleType(name);
        }
        if (name.name().equals("tuple")) {
            return new TupleType(parameters.stream()
                    .map(parameter -> resolveSubtype(parameter, true))
                    .toList());
        }
        if (parameters.size() != (name.name().equals("map") ? 2 : 1)) {
            throw createSyntaxError(name);
        }
        return switch (name.name()) {
            case "frozen" -> freezeType(resolveType(parameters.getFirst(), true));
            case "list" -> resolveCollection(Kind.LIST, parameters, isInFrozenType);
            case "set" -> resolveCollection(Kind.SET, parameters, isInFrozenType);
            case "map" -> resolveCollection(Kind.MAP, parameters, isInFrozenType);
            default -> throw createSyntaxError(name);
        };
    }

    private CqlType resolveSubtype(TypeName name, boolean isInFrozenType) {
        CqlType type = resolveType(name, isInFrozenType);
        if (type == ScalarType.COUNTER) {
            throw createInvalid("a collection, tuple or user type cannot hold a counter");
        }
        return type;
    }

    private CqlType resolveSimpleType(TypeName name) {
        if (name.keyspace() == null && isBuiltInName(name.name())) {
            ScalarType type = ScalarType.findByName(name.name());
            if (type == null) {
                throw createSyntaxError(name);
            }
            return type;
        }
        if (name.keyspace() != null && !name.keyspace().equals(keyspace)) {
            throw createInvalid("user type " + name + " cannot be used outside its keyspace, in " + keyspace);
        }
        for (UserType type : userTypes) {
            if (type.name().equals(name.name())) {
                return type;
            }
        }
        throw QueryException.createUndefined("unknown type " + name + " in keyspace " + keyspace);
    }

    private CqlType resolveCollection(Kind kind, List<TypeName> parameters, boolean isInFrozenType) {
        List<CqlType> elementTypes = new ArrayList<>();
        for (TypeName parameter : parameters) {
            elementTypes.add(resolveSubtype(parameter, isInFrozenType));
            if (!isInFrozenType && elementTypes.getLast().isMultiCell()) {
                throw createNestingError(parameter);
            }
        }
        if (kind != Kind.LIST && !elementTypes.getFirst().isOrdered()) {
            throw createInvalid(
                    "the elements of a set and the keys of a map cannot hold a duration, which has no order");
        }
        return new CollectionType(kind, elementTypes, false);
    }

    private static CqlType freezeType(CqlType type) {
        if (type instanceof ScalarType) {
            throw createInvalid("frozen takes a collection, tuple or user type, got " + type.getCqlName());
        }
        return type.toFrozen();
    }

    private static QueryException createNestingError(TypeName name) {
        return createInvalid("type " + name + " must be frozen inside another type; use frozen<" + name + ">");
    }

    private static QueryException createSyntaxError(TypeName name) {
        return new QueryException(QueryException.Kind.SYNTAX, "type " + name + " has the wrong number of parameters");
    }
}
