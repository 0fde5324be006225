package io.rangeview.table.edit;

import io.rangeview.schema.Column;
import io.rangeview.schema.Values;
import io.rangeview.table.row.Stamp;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** Edits a list for an entry of release 0.3.0 or earlier. It positions only an overtaken assignment, by {@link LaterListEdits}. */
final class Format4ListEditor extends ListEditor {
    /** The copied elements that were prepended since one last matched a stored element. */
    private final IntArrayList prependedCopyIndexes = new IntArrayList();

    Format4ListEditor(Column column) {
        super(column);
    }

    @Override
    boolean isRemovedLater(byte[] value, WriteOrder order) {
        return false;
    }

    @Override
    void addAssignedElements(byte[] list, boolean replacesValue, WriteOrder order, Stamp valueStamp) {
        List<Element> laterElements = replacesValue && order.isOvertaken() ? removeAppendedElements(order) : List.of();
        addElements(list, order, valueStamp);
        // The highest keys leave room for the write's own appends.
        for (int index = 0; index < laterElements.size(); index++) {
            elements.put(Values.encodeInt(Integer.MAX_VALUE - laterElements.size() + index), laterElements.get(index));
        }
    }

    /** Of the elements that survive the assignment, removes and returns those that belong after the assigned ones. */
    private List<Element> removeAppendedElements(WriteOrder order) {
        StoredElements stored = storedElements;
        if (stored == null) {
            return List.of();
        }
        List<Element> removedElements = new ArrayList<>();
        for (int index = 0; index < stored.getCount(); index++) {
            if (!stored.isRemoved(index)
                    && (!order.followsListElement(column.id(), stored.getStamp(index)) || !removedElements.isEmpty())) {
                stored.removeElement(index);
                removedElements.add(new Element(stored.getValue(index), stored.getStamp(index)));
            }
        }
        return removedElements;
    }

    /** New elements follow the nearest preceding one that is stored. */
    @Override
    void trackCopiedElement(int index) {
        if (index < 0) {
            prependedCopyIndexes.addInt(index);
            return;
        }
        prependedCopyIndexes.forEachInt(newIndex -> {
            Element element = elements.remove(Values.encodeInt(newIndex));
            if (element != null) {
                elements.put(createCopyKey(index, newIndex), element);
            }
        });
        prependedCopyIndexes.clear();
    }
}
