package io.rangeview.table.edit;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ElementUpdate;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.Values;
import io.rangeview.table.read.ListUpdateResolver;
import io.rangeview.table.row.ElementStamps;
import io.rangeview.table.row.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges one log entry's operations into a list, in log order. Its subclasses position a write that was overtaken.
 *
 * <p>The key of an element is its index before the entry. Appended elements continue those indexes, and prepended ones count down
 * from -1. A longer key starts with the index of the stored element that it follows.
 */
abstract sealed class ListEditor extends ElementEditor permits Format4ListEditor, OrderedListEditor {
    /** Sorting a list costs about as much as this many scans. */
    private static final int MAX_UNINDEXED_REMOVAL_COUNT = 16;

    final CollectionType type;

    private final CopyTombstones copyTombstones = new CopyTombstones();

    private @Nullable CopiedElements copiedElements;
    private @Nullable ListValueIndex valueIndex;
    private int removalCount;
    private int appendedCount;
    private int prependedCount;

    ListEditor(Column column) {
        super(column, ListEditor::compareKeys);
        this.type = (CollectionType) column.type();
    }

    /** Returns whether the write must not insert {@code value}, because a later one has removed it. */
    abstract boolean isRemovedLater(byte[] value, WriteOrder order);

    /** Takes the elements of a copy from its last to its first. {@code index} is that of the stored match, or negative for a new element. */
    abstract void trackCopiedElement(int index);

    @Override
    void loadElements(byte @Nullable [] value, ElementStamps stamps, long leaderTimeMicros) {
        super.loadElements(value, stamps, leaderTimeMicros);
        stamps.tombstones().forEach(tombstone -> copyTombstones.loadTombstone(tombstone, leaderTimeMicros));
        // The indexes of a list count only its live elements.
        storedElements = storedElements == null ? null : storedElements.compactElements();
    }

    @Override
    void loadTombstone(byte[] key, Stamp stamp, long leaderTimeMicros) {
        // No write can name a removed element.
    }

    @Override
    List<ElementUpdate> resolveUpdates(List<ElementUpdate> updates, WriteOrder order, Consumer<String> errorHandler) {
        if (updates.size() == 1
                && updates.getFirst().kind() == ElementUpdate.Kind.REMOVE
                && ++removalCount > MAX_UNINDEXED_REMOVAL_COUNT) {
            if (valueIndex == null) {
                valueIndex = new ListValueIndex(type, listStoredValues());
            }
            return valueIndex.resolveRemoval(updates.getFirst());
        }
        return needsResolution(updates)
                ? ListUpdateResolver.resolveUpdates(column, listStoredValues(), updates, errorHandler)
                : updates;
    }

    @Override
    int countResolvedElements(List<ElementUpdate> updates) {
        return needsResolution(updates) && ListUpdateResolver.decodesStoredValues(updates, countStoredElements())
                ? countStoredElements()
                : 0;
    }

    /** It refuses a replacement that would undo an earlier statement's edit. */
    @Override
    void startStatement(List<ElementUpdate> updates, WriteOrder order) {
        copyTombstones.checkReplacement(order);
        for (ElementUpdate update : updates) {
            if (update.kind() == ElementUpdate.Kind.REMOVE
                    || update.kind() == ElementUpdate.Kind.SET
                    || (update.kind() == ElementUpdate.Kind.PREPEND && !order.isCopy())) {
                copyTombstones.recordEdit(order);
            }
        }
    }

    @Override
    void applyUpdate(ElementUpdate update, WriteOrder order, Stamp valueStamp) {
        if (update.kind() == ElementUpdate.Kind.PREPEND) {
            prependElements(requireNonNull(update.value()), order, valueStamp);
        } else {
            super.applyUpdate(update, order, valueStamp);
        }
    }

    @Override
    void addElements(byte[] list, WriteOrder order, Stamp valueStamp) {
        for (byte[] value : type.decodeElements(list)) {
            if (matchStoredElement(value, order) == CopiedElements.NO_MATCH && isNewElement(value, order)) {
                putElement(Values.encodeInt(countStoredElements() + appendedCount++), value, order, valueStamp);
            }
        }
    }

    @Override
    void replaceElement(byte[] key, @Nullable Element oldElement, Element newElement, WriteOrder order) {
        if (oldElement != null && oldElement.value() != null) {
            copyTombstones.recordRemoval(oldElement.stamp(), oldElement.value(), order);
        }
        boolean isCopy = newElement.value() != null && order.isCopy();
        elements.put(key, isCopy ? new Element(newElement.value(), markAsCopy(newElement.stamp())) : newElement);
    }

    @Override
    void removeMatchingElements(Predicate<Stamp> isRemoved) {
        elements.values().removeIf(element -> isRemoved.test(element.stamp()));
        copyTombstones.removeMatchingTombstones(isRemoved);
        if (storedElements != null) {
            storedElements.removeMatchingElements(isRemoved);
        }
    }

    @Override
    List<ElementStamps.Tombstone> listTombstones() {
        List<ElementStamps.Tombstone> tombstones = new ArrayList<>(0);
        copyTombstones.appendTombstones(tombstones);
        return tombstones;
    }

    final int countStoredElements() {
        return storedElements == null ? 0 : storedElements.getCount();
    }

    final List<byte[]> listStoredValues() {
        return storedElements == null ? List.of() : storedElements.listValues();
    }

    private static boolean needsResolution(List<ElementUpdate> updates) {
        // Resolving takes time in the size of the list, which each append of a large batch must not.
        return updates.size() != 1
                || (updates.getFirst().kind() != ElementUpdate.Kind.ADD
                        && updates.getFirst().kind() != ElementUpdate.Kind.PREPEND);
    }

    private void prependElements(byte[] list, WriteOrder order, Stamp valueStamp) {
        for (byte[] value : type.decodeElements(list).reversed()) {
            int index = matchStoredElement(value, order);
            if (index == CopiedElements.NO_MATCH) {
                if (!isNewElement(value, order)) {
                    continue;
                }
                index = - ++prependedCount;
                putElement(Values.encodeInt(index), value, order, valueStamp);
            }
            if (order.isCopy()) {
                trackCopiedElement(index);
            }
        }
    }

    /** Returns the key that puts the prepended element with {@code index} after the stored one with {@code storedIndex}. */
    static byte[] createCopyKey(int storedIndex, int index) {
        return new ByteWriter(2 * Integer.BYTES)
                .writeInt(storedIndex)
                .writeInt(index)
                .finishArray();
    }

    /** Call it only after an element has matched. */
    final CopiedElements getCopiedElements() {
        return requireNonNull(copiedElements);
    }

    /** Returns the index of the stored element that {@code value} is a copy or the original of. */
    private int matchStoredElement(byte[] value, WriteOrder order) {
        if (storedElements == null || order.isFormat3()) {
            return CopiedElements.NO_MATCH;
        }
        if (copiedElements == null) {
            copiedElements = new CopiedElements(storedElements, type.getValueType(), copyTombstones);
        }
        return copiedElements.matchElement(value, order);
    }

    private boolean isNewElement(byte[] value, WriteOrder order) {
        return order.isCopy()
                ? order.isFormat3() || !copyTombstones.takeTombstone(value, order)
                : !isRemovedLater(value, order);
    }

    private static Stamp markAsCopy(Stamp stamp) {
        return new Stamp(
                stamp.micros(),
                StampOrigin.markAsCopy(stamp.origin()),
                stamp.expiresAtSeconds(),
                stamp.isOfCurrentWrite());
    }

    /** Only the first byte is signed, and a key precedes its extensions. */
    private static int compareKeys(byte[] left, byte[] right) {
        return left[0] != right[0] ? Byte.compare(left[0], right[0]) : Arrays.compareUnsigned(left, right);
    }
}
