package io.rangeview.query.write;

import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.restriction.KeyTerms;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.Term;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.CollectionType;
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

    /** Adds to {@code operations} one upsert for each of {@code clusterings}, unless it would change nothing. */
    void appendUpserts(
            Scope scope,
            List<List<byte[]>> clusterings,
            boolean isInsert,
            int ttlSeconds,
            List<RowOperation> operations) {
        List<RowOperation.Assignment> assignments = new ArrayList<>(updates.size());
        List<ElementUpdate> elementUpdates = List.of();
        for (CellUpdate update : updates) {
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
            for (List<byte[]> clustering : clusterings) {
                operations.add(new RowOperation.Upsert(clustering, isInsert, assignments, elementUpdates, ttlSeconds));
            }
        }
    }

    private static void appendElementUpdate(
            CellUpdate update,
            ElementUpdate.Kind kind,
            byte @Nullable [] value,
            Scope scope,
            List<ElementUpdate> elementUpdates) {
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
