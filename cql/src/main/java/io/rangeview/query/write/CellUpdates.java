package io.rangeview.query.write;

import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.restriction.KeyTerms;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.Term;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.UserType;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The updates that a statement makes to one row, or to the static cells of a partition. */
record CellUpdates(List<CellUpdate> updates) {
    private static final CellUpdates NONE = new CellUpdates(List.of());

    static CellUpdates selectUpdates(List<CellUpdate> updates, boolean isStatic) {
        List<CellUpdate> selectedUpdates = new ArrayList<>(updates);
        selectedUpdates.removeIf(update -> update.column().isStatic() != isStatic);
        return selectedUpdates.isEmpty() ? NONE : new CellUpdates(selectedUpdates);
    }

    boolean hasIncrements() {
        return !updates.isEmpty()
                && updates.getFirst().kind() != null
                && updates.getFirst().column().isCounter();
    }

    /** Adds to {@code operations} one upsert for each of {@code clusterings}, unless it would change nothing. */
    void appendUpserts(
            Scope scope,
            List<List<byte[]>> clusterings,
            boolean isInsert,
            int ttlSeconds,
            long readMicros,
            List<RowOperation> operations) {
        List<RowOperation.Assignment> assignments = new ArrayList<>(updates.size());
        List<ElementUpdate> elementUpdates = List.of();
        List<CellUpdate> splitUpdates = splitPartlyUnsetValues(scope);
        for (int index = 0; index < splitUpdates.size(); index++) {
            CellUpdate update = splitUpdates.get(index);
            byte[] value = update.value().evaluate(scope);
            ElementUpdate.Kind kind = update.kind();
            if (kind != null) {
                elementUpdates = elementUpdates.isEmpty() ? new ArrayList<>() : elementUpdates;
                appendElementUpdate(update, kind, value, scope, elementUpdates);
            } else if (!QueryOptions.isUnset(value)) {
                if (value != null && update.isInViewKey()) {
                    KeyTerms.checkLength(value, update.column());
                }
                assignments.add(new RowOperation.Assignment(update.column().id(), value));
            }
        }
        if (isInsert || !assignments.isEmpty() || !elementUpdates.isEmpty()) {
            for (int index = 0; index < clusterings.size(); index++) {
                operations.add(new RowOperation.Upsert(
                        clusterings.get(index), isInsert, assignments, elementUpdates, ttlSeconds, readMicros));
            }
        }
    }

    /** Replaces each assignment of a multi-cell user type literal that has an unset field by one for each field. */
    private List<CellUpdate> splitPartlyUnsetValues(Scope scope) {
        if (!hasNullDefault()) {
            return updates;
        }
        List<CellUpdate> splitUpdates = new ArrayList<>(updates.size());
        for (CellUpdate update : updates) {
            if (update.value() instanceof Term.NullDefault(Term.Compound(UserType type, List<Term> fields), byte[] _)
                    && fields.stream()
                            .anyMatch(field ->
                                    field instanceof Term.Variable && QueryOptions.isUnset(field.evaluate(scope)))) {
                for (int index = 0; index < type.fieldTypes().size(); index++) {
                    Term key = new Term.Constant(ScalarType.INT, Values.encodeInt(index));
                    Term field = index < fields.size()
                            ? fields.get(index)
                            : new Term.Constant(type.fieldTypes().get(index), null);
                    splitUpdates.add(new CellUpdate(update.column(), ElementUpdate.Kind.SET, key, field, false));
                }
            } else {
                splitUpdates.add(update);
            }
        }
        return splitUpdates;
    }

    private boolean hasNullDefault() {
        for (int index = 0; index < updates.size(); index++) {
            if (updates.get(index).value() instanceof Term.NullDefault) {
                return true;
            }
        }
        return false;
    }

    private static void appendElementUpdate(
            CellUpdate update,
            ElementUpdate.Kind kind,
            byte @Nullable [] value,
            Scope scope,
            List<ElementUpdate> elementUpdates) {
        if (update.column().isCounter()) {
            if (!QueryOptions.isUnset(value)) {
                elementUpdates.add(
                        CounterRules.createIncrement(update.column(), value, kind == ElementUpdate.Kind.REMOVE));
            }
            return;
        }
        Term keyTerm = update.key();
        boolean isList =
                update.column().type() instanceof CollectionType type && type.kind() == CollectionType.Kind.LIST;
        if (isList && value == null && keyTerm != null && QueryOptions.isUnset(keyTerm.evaluate(scope))) {
            return;
        }
        byte[] key = null;
        if (keyTerm != null) {
            String subject = "the key or index of " + update.column().name();
            key = isList
                    ? Values.encodeInt((int) keyTerm.evaluateInteger(scope, subject))
                    : keyTerm.evaluateRequired(scope, subject);
        }
        if (!QueryOptions.isUnset(value) && (value != null || key != null)) {
            elementUpdates.add(new ElementUpdate(update.column().id(), kind, key, value));
        }
    }
}
