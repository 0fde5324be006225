package io.rangeview.query.write;

import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.Term;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.UserType;
import io.rangeview.schema.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The fields of user types that bound values end before. A driver encodes every field that it knows, null ones too. */
final class OmittedFields {
    private final Map<String, Integer> encodedCountsByType = new HashMap<>();

    /** Adds the fields that the variables in {@code term} omit. */
    void addTerm(Term term, Scope scope) {
        switch (term) {
            case Term.NullDefault wrapper -> addTerm(wrapper.term(), scope);
            case Term.Compound compound -> compound.parts().forEach(part -> addTerm(part, scope));
            case Term.Variable variable -> addValue(variable.type(), variable.evaluate(scope));
            default -> {}
        }
    }

    void addValue(CqlType valueType, byte @Nullable [] value) {
        visitUserValues(valueType, value, (type, fields) -> {
            if (fields.size() < type.fieldNames().size()) {
                encodedCountsByType.merge(type.name(), fields.size(), Math::min);
            }
        });
    }

    boolean isEmpty() {
        return encodedCountsByType.isEmpty();
    }

    /** Returns the names of the omitted fields that are not null in {@code storedValue}. */
    SortedSet<String> listStoredNames(CqlType storedType, byte @Nullable [] storedValue) {
        SortedSet<String> names = new TreeSet<>();
        visitUserValues(storedType, storedValue, (type, fields) -> {
            int encodedCount = encodedCountsByType.getOrDefault(type.name(), fields.size());
            for (int index = encodedCount; index < fields.size(); index++) {
                if (fields.get(index) != null) {
                    names.add(type.name() + "." + type.fieldNames().get(index));
                }
            }
        });
        return names;
    }

    private static void visitUserValues(
            CqlType type, byte @Nullable [] value, BiConsumer<UserType, List<byte @Nullable []>> visitor) {
        if (value == null || QueryOptions.isUnset(value) || !type.containsType(UserType.class::isInstance)) {
            return;
        }
        List<byte @Nullable []> parts = type instanceof CollectionType collection
                ? collection.decodeNullableElements(value)
                : Values.decodeFields(value);
        if (type instanceof UserType userType) {
            visitor.accept(userType, parts);
        }
        List<CqlType> partTypes = type.getSubtypes();
        for (int index = 0; index < parts.size(); index++) {
            visitUserValues(partTypes.get(index % partTypes.size()), parts.get(index), visitor);
        }
    }
}
