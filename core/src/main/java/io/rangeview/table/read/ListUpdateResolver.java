package io.rangeview.table.read;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.ElementUpdate;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the updates that one statement makes to one list, so that they refer only to the stored list. As in
 * Cassandra, each update sees the earlier ones of its statement, but not the other statements of its batch.
 */
public final class ListUpdateResolver {
    private static final int PREPENDED = -1;
    private static final int APPENDED = -2;

    /** @param origin the index in the stored list, {@link #PREPENDED} or {@link #APPENDED} */
    private record Element(int origin, byte[] value) {}

    private final Column column;
    private final CollectionType type;
    private final List<Element> elements = new ArrayList<>();
    private final List<ElementUpdate> resolvedUpdates = new ArrayList<>();

    private ListUpdateResolver(Column column, List<byte[]> storedValues) {
        this.column = column;
        this.type = (CollectionType) column.type();
        storedValues.forEach(value -> elements.add(new Element(elements.size(), value)));
    }

    /**
     * Returns equivalent updates without {@code REMOVE}, whose indexes exist in {@code storedValues}. An update whose index
     * is out of bounds is described to {@code errorHandler} and omitted.
     */
    public static List<ElementUpdate> resolveUpdates(
            Column column, List<byte[]> storedValues, List<ElementUpdate> updates, Consumer<String> errorHandler) {
        if (!decodesStoredValues(updates, storedValues.size())) {
            return updates;
        }
        ListUpdateResolver resolver = new ListUpdateResolver(column, storedValues);
        for (ElementUpdate update : updates) {
            switch (update.kind()) {
                case ADD -> resolver.elements.addAll(resolver.decodeElements(update, APPENDED));
                case INCREMENT ->
                    throw new IllegalArgumentException("list column " + update.columnId() + " got an increment");
                case PREPEND, COPY -> resolver.elements.addAll(0, resolver.decodeElements(update, PREPENDED));
                case REMOVE -> resolver.removeValues(update);
                case SET ->
                    resolver.setElement(
                            (int) Values.decodeInteger(requireNonNull(update.key())), update.value(), errorHandler);
            }
        }
        resolver.emitNewElements(ElementUpdate.Kind.PREPEND, PREPENDED);
        resolver.emitNewElements(ElementUpdate.Kind.ADD, APPENDED);
        return resolver.resolvedUpdates;
    }

    /** Decoding the list for each statement would make a batch of index assignments quadratic. */
    public static boolean decodesStoredValues(List<ElementUpdate> updates, int storedCount) {
        return updates.size() != 1 || !setsStoredElement(updates.getFirst(), storedCount);
    }

    private static boolean setsStoredElement(ElementUpdate update, int storedCount) {
        if (update.kind() != ElementUpdate.Kind.SET) {
            return false;
        }
        byte[] key = requireNonNull(update.key());
        return key.length == Integer.BYTES && Values.decodeInteger(key) >= 0 && Values.decodeInteger(key) < storedCount;
    }

    private List<Element> decodeElements(ElementUpdate update, int origin) {
        return type.decodeElements(requireNonNull(update.value())).stream()
                .map(value -> new Element(origin, value))
                .toList();
    }

    private void removeValues(ElementUpdate update) {
        Set<byte[]> values = new TreeSet<>(type.getValueType()::compare);
        values.addAll(type.decodeElements(requireNonNull(update.value())));
        Predicate<Element> isRemoved = element -> values.contains(element.value());
        elements.stream().filter(isRemoved).forEach(element -> emitChange(element, null));
        elements.removeIf(isRemoved);
    }

    private void setElement(int index, byte @Nullable [] value, Consumer<String> errorHandler) {
        if (index < 0 || index >= elements.size()) {
            errorHandler.accept("list index " + index + " is out of bounds; " + column.name() + " has "
                    + elements.size() + " elements");
            return;
        }
        emitChange(elements.get(index), value);
        if (value == null) {
            elements.remove(index);
        } else if (elements.get(index).origin() >= 0
                || Arrays.compareUnsigned(value, elements.get(index).value()) > 0) {
            // A new element has this statement's timestamp, and the greater value wins a tie.
            elements.set(index, new Element(elements.get(index).origin(), value));
        }
    }

    private void emitChange(Element element, byte @Nullable [] newValue) {
        if (element.origin() >= 0) {
            resolvedUpdates.add(new ElementUpdate(
                    column.id(), ElementUpdate.Kind.SET, Values.encodeInt(element.origin()), newValue));
        }
    }

    private void emitNewElements(ElementUpdate.Kind kind, int origin) {
        List<byte[]> values = elements.stream()
                .filter(element -> element.origin() == origin)
                .map(Element::value)
                .toList();
        if (!values.isEmpty()) {
            resolvedUpdates.add(new ElementUpdate(column.id(), kind, null, Values.encodeElements(values)));
        }
    }
}
