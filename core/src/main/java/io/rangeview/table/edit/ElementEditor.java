package io.rangeview.table.edit;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.CompositeType;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Values;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.ElementLayout;
import io.rangeview.table.row.ElementStamps;
import io.rangeview.table.row.ListHistory;
import io.rangeview.table.row.Stamp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges one log entry's operations into one multi-cell column. Each element conflicts on its own, like a cell.
 *
 * <p>The key of a set element is its value, and that of a field its index. {@link ListEditor} assigns the keys of a list. The elements of
 * a collection stay in {@link StoredElements}, and its tombstones in their sorted list, until an operation concerns them.
 */
sealed class ElementEditor permits ListEditor {
    static final byte[] SET_MEMBER_VALUE = new byte[0];

    final Column column;

    /** The loaded and new elements. Each replaces the one with its key in {@link #storedElements} or {@link #storedTombstones}. */
    final NavigableMap<byte[], Element> elements;

    @Nullable
    StoredElements storedElements;

    @Nullable
    Stamp deletion;

    private final Comparator<byte[]> keyOrder;

    /** The unexpired tombstones that no operation has concerned, in key order. A set can have thousands for each live element. */
    private List<ElementStamps.Tombstone> storedTombstones = List.of();

    /** A value, or with a null {@code value} a tombstone. */
    record Element(byte @Nullable [] value, Stamp stamp) {}

    /** The column's value, which is null without live elements, and its stamps. */
    record Result(byte @Nullable [] value, ElementStamps stamps) {}

    private record Entry(byte[] key, byte @Nullable [] value) {}

    ElementEditor(Column column, Comparator<byte[]> keyOrder) {
        this.column = column;
        this.keyOrder = keyOrder;
        this.elements = new TreeMap<>(keyOrder);
    }

    /** {@code timestamp} is that of the entry's write, as its client sent it. */
    static ElementEditor createEditor(
            Column column, EntryFormat format, WriteTimestamp timestamp, long leaderTimeMicros) {
        if (!(column.type() instanceof CollectionType type)) {
            return new ElementEditor(column, ScalarType.INT::compare);
        }
        if (type.kind() != CollectionType.Kind.LIST) {
            return new ElementEditor(column, type.getKeyType()::compare);
        }
        return format.isAtLeast(EntryFormat.FORMAT_5)
                ? new OrderedListEditor(column, timestamp, leaderTimeMicros, format.isAtLeast(EntryFormat.FORMAT_8))
                : new Format4ListEditor(column);
    }

    /** Loads the stored column. Expired values become tombstones, and expired tombstones are dropped. */
    void loadElements(byte @Nullable [] value, ElementStamps stamps, long leaderTimeMicros) {
        deletion =
                stamps.deletion() == null || stamps.deletion().isExpired(leaderTimeMicros) ? null : stamps.deletion();
        if (!stamps.tombstones().isEmpty() && !(this instanceof ListEditor)) {
            storedTombstones = new ArrayList<>(stamps.tombstones());
            storedTombstones.removeIf(tombstone -> tombstone.stamp().isExpired(leaderTimeMicros));
        }
        if (value != null
                && column.type() instanceof CollectionType type
                && Collections.frequency(stamps.valueStamps(), null) == 0) {
            storedElements = expireElements(new StoredElements(type, value, stamps.valueStamps()), leaderTimeMicros);
        } else if (value != null) {
            loadEntries(decodeEntries(value), stamps, leaderTimeMicros);
        }
    }

    private StoredElements expireElements(StoredElements stored, long leaderTimeMicros) {
        for (int index = 0; index < stored.getCount(); index++) {
            if (stored.getStamp(index).isExpired(leaderTimeMicros)) {
                stored.removeElement(index);
                loadTombstone(stored.getKey(index), stored.getStamp(index).toExpiryTombstone(), leaderTimeMicros);
            }
        }
        return stored;
    }

    private void loadEntries(List<Entry> entries, ElementStamps stamps, long leaderTimeMicros) {
        for (int index = 0; index < entries.size(); index++) {
            byte[] elementValue = entries.get(index).value();
            if (elementValue == null) {
                continue;
            }
            Stamp stamp =
                    index < stamps.valueStamps().size() ? stamps.valueStamps().get(index) : null;
            if (stamp == null) {
                throw new DriftException("element " + index + " of stored column " + column.name() + " has no stamp");
            }
            if (stamp.isExpired(leaderTimeMicros)) {
                loadTombstone(entries.get(index).key(), stamp.toExpiryTombstone(), leaderTimeMicros);
            } else {
                elements.put(entries.get(index).key(), new Element(elementValue, stamp));
            }
        }
    }

    int getColumnId() {
        return column.id();
    }

    /**
     * Replaces all elements, or deletes them if {@code value} is null. As in Cassandra, a replacement is a deletion one
     * microsecond before the new elements.
     */
    void assignValue(byte @Nullable [] value, WriteOrder order, Stamp valueStamp) {
        Stamp tombstone = order.createTombstoneStamp();
        if (value == null) {
            deletion = order.overrides(deletion) ? tombstone : deletion;
            removeMatchingElements(order::overrides);
            return;
        }
        boolean replacesValue = order.beatsColumnDeletion(deletion);
        if (replacesValue) {
            long micros = Math.max(Long.MIN_VALUE + 1, tombstone.micros()) - 1;
            deletion = new Stamp(micros, tombstone.origin(), tombstone.expiresAtSeconds(), true);
        }
        removeMatchingElements(order::beats);
        addAssignedElements(value, replacesValue, order, valueStamp);
    }

    /** @param replacesValue whether the assignment has beaten the column's deletion */
    void addAssignedElements(byte[] value, boolean replacesValue, WriteOrder order, Stamp valueStamp) {
        addElements(value, order, valueStamp);
    }

    /** Applies a row or range delete, which holds the tombstone. */
    void removeElements(WriteOrder order) {
        deletion = order.overrides(deletion) ? null : deletion;
        removeMatchingElements(order::overrides);
    }

    /** Announces one statement's unresolved {@code updates} of this column. */
    void startStatement(List<ElementUpdate> updates, WriteOrder order) {}

    /** Returns one statement's {@code updates} of this column as {@link #applyUpdate} takes them. It changes no element. */
    List<ElementUpdate> resolveUpdates(List<ElementUpdate> updates, WriteOrder order, Consumer<String> errorHandler) {
        return updates;
    }

    /** Returns how many stored elements {@link #resolveUpdates} decodes. */
    int countResolvedElements(List<ElementUpdate> updates) {
        return 0;
    }

    void applyUpdate(ElementUpdate update, WriteOrder order, Stamp valueStamp) {
        switch (update.kind()) {
            case ADD -> addElements(requireNonNull(update.value()), order, valueStamp);
            case PREPEND, COPY, INCREMENT ->
                throw new IllegalArgumentException("column " + column.name() + " got " + update.kind());
            case REMOVE -> removeKeys(requireNonNull(update.value()), order, valueStamp);
            case SET -> putElement(requireNonNull(update.key()), update.value(), order, valueStamp);
        }
    }

    /** Returns null if the column has neither elements nor tombstones. */
    @Nullable
    Result buildResult() {
        List<ElementStamps.Tombstone> tombstones = listTombstones();
        List<@Nullable Stamp> valueStamps = new ArrayList<>();
        byte[] value = null;
        if (column.type() instanceof CollectionType type) {
            value = encodeCollection(type, valueStamps);
        } else if (elements.values().stream().anyMatch(element -> element.value() != null)) {
            return buildFields(tombstones);
        }
        ListHistory history = buildHistory();
        return value == null && deletion == null && tombstones.isEmpty() && history.isEmpty()
                ? null
                : new Result(value, new ElementStamps(getLayout(), deletion, valueStamps, tombstones, history));
    }

    List<ElementStamps.Tombstone> listTombstones() {
        List<ElementStamps.Tombstone> tombstones = new ArrayList<>(storedTombstones.size() + 1);
        int nextIndex = 0;
        for (Map.Entry<byte[], Element> entry : elements.entrySet()) {
            int index = searchStoredTombstone(entry.getKey());
            int endIndex = index >= 0 ? index : -index - 1;
            if (endIndex > nextIndex) {
                tombstones.addAll(storedTombstones.subList(nextIndex, endIndex));
            }
            nextIndex = index >= 0 ? index + 1 : endIndex;
            if (entry.getValue().value() == null) {
                tombstones.add(new ElementStamps.Tombstone(
                        entry.getKey(), entry.getValue().stamp()));
            }
        }
        if (nextIndex < storedTombstones.size()) {
            tombstones.addAll(storedTombstones.subList(nextIndex, storedTombstones.size()));
        }
        return tombstones;
    }

    ListHistory buildHistory() {
        return ListHistory.NONE;
    }

    private Result buildFields(List<ElementStamps.Tombstone> tombstones) {
        List<byte @Nullable []> fields = new ArrayList<>();
        List<@Nullable Stamp> valueStamps = new ArrayList<>();
        for (int index = 0; index < column.type().getSubtypes().size(); index++) {
            Element field = elements.get(Values.encodeInt(index));
            fields.add(field == null ? null : field.value());
            valueStamps.add(field == null || field.value() == null ? null : field.stamp());
        }
        return new Result(
                Values.encodeFields(fields),
                new ElementStamps(ElementLayout.FIELDS, deletion, valueStamps, tombstones, ListHistory.NONE));
    }

    void loadTombstone(byte[] key, Stamp stamp, long leaderTimeMicros) {
        if (!stamp.isExpired(leaderTimeMicros)) {
            elements.put(key, new Element(null, stamp));
        }
    }

    void addElements(byte[] value, WriteOrder order, Stamp valueStamp) {
        for (Entry entry : decodeEntries(value)) {
            if (entry.value() != null) {
                putElement(entry.key(), entry.value(), order, valueStamp);
            }
        }
    }

    private void removeKeys(byte[] collection, WriteOrder order, Stamp valueStamp) {
        CqlType keyType = ((CollectionType) column.type()).getKeyType();
        CollectionType.ofSet(keyType)
                .decodeElements(collection)
                .forEach(key -> putElement(key, null, order, valueStamp));
    }

    final void putElement(byte[] key, byte @Nullable [] value, WriteOrder order, Stamp valueStamp) {
        int storedIndex = searchStoredKey(key);
        if (storedIndex >= 0) {
            loadElement(storedIndex);
        }
        int tombstoneIndex = searchStoredTombstone(key);
        if (tombstoneIndex >= 0) {
            loadStoredTombstone(storedTombstones.get(tombstoneIndex));
        }
        Element stored = elements.get(key);
        boolean overridesElement =
                stored == null || order.overridesCell(stored.stamp(), stored::value, value, valueStamp);
        if (order.beatsColumnDeletion(deletion) && overridesElement) {
            Stamp stamp = value == null ? order.createTombstoneStamp() : valueStamp;
            replaceElement(key, stored, new Element(value, stamp), order);
        }
    }

    void replaceElement(byte[] key, @Nullable Element oldElement, Element newElement, WriteOrder order) {
        if (oldElement != null && !order.isFormat3()) {
            // The map would keep the stored key, which may have other bytes, as 1.0 has for 1.00.
            elements.remove(key);
        }
        elements.put(key, newElement);
    }

    private List<Entry> decodeEntries(byte[] value) {
        List<Entry> entries = new ArrayList<>();
        if (!(column.type() instanceof CollectionType type)) {
            for (byte[] field : ((CompositeType) column.type()).decodeFields(value)) {
                entries.add(new Entry(Values.encodeInt(entries.size()), field));
            }
            return entries;
        }
        Iterator<byte[]> values = type.decodeElements(value).iterator();
        while (values.hasNext()) {
            entries.add(
                    switch (type.kind()) {
                        case LIST -> new Entry(Values.encodeInt(entries.size()), values.next());
                        case SET -> new Entry(values.next(), SET_MEMBER_VALUE);
                        case MAP -> new Entry(values.next(), values.next());
                    });
        }
        return entries;
    }

    private int searchStoredKey(byte[] key) {
        return storedElements == null ? -1 : storedElements.searchKey(key, keyOrder);
    }

    private int searchStoredTombstone(byte[] key) {
        return storedTombstones.isEmpty()
                ? -1
                : Collections.binarySearch(
                        storedTombstones,
                        new ElementStamps.Tombstone(key, Stamp.NONE),
                        Comparator.comparing(ElementStamps.Tombstone::key, keyOrder));
    }

    private void loadStoredTombstone(ElementStamps.Tombstone tombstone) {
        elements.putIfAbsent(tombstone.key(), new Element(null, tombstone.stamp()));
    }

    private void loadElement(int index) {
        StoredElements stored = requireNonNull(storedElements);
        if (stored.removeElement(index)) {
            elements.putIfAbsent(stored.getKey(index), new Element(stored.getValue(index), stored.getStamp(index)));
        }
    }

    void removeMatchingElements(Predicate<Stamp> isRemoved) {
        storedTombstones.forEach(this::loadStoredTombstone);
        storedTombstones = List.of();
        elements.values().removeIf(element -> isRemoved.test(element.stamp()));
        if (storedElements != null) {
            storedElements.removeMatchingElements(isRemoved);
        }
    }

    /** Returns the value of the live elements, or null without any, and adds their stamps to {@code valueStamps}. */
    private byte @Nullable [] encodeCollection(CollectionType type, List<@Nullable Stamp> valueStamps) {
        StoredElements stored =
                storedElements == null ? new StoredElements(type, Values.encodeInt(0), List.of()) : storedElements;
        ByteWriter output = new ByteWriter().writeInt(0);
        int nextIndex = 0;
        for (Map.Entry<byte[], Element> entry : elements.entrySet()) {
            int index = stored.searchKey(entry.getKey(), keyOrder);
            int endIndex = index >= 0 ? index : -index - 1;
            stored.copyElements(nextIndex, endIndex, output, valueStamps);
            nextIndex = index >= 0 ? index + 1 : endIndex;
            byte[] value = entry.getValue().value();
            if (value != null) {
                appendEntry(type, entry.getKey(), value, output);
                valueStamps.add(entry.getValue().stamp());
            }
        }
        stored.copyElements(nextIndex, stored.getCount(), output, valueStamps);
        output.setInt(0, valueStamps.size());
        return valueStamps.isEmpty() ? null : output.finishArray();
    }

    private static void appendEntry(CollectionType type, byte[] key, byte[] value, ByteWriter output) {
        if (type.kind() != CollectionType.Kind.LIST) {
            output.writeInt(key.length).writeRaw(key);
        }
        if (type.kind() != CollectionType.Kind.SET) {
            output.writeInt(value.length).writeRaw(value);
        }
    }

    private ElementLayout getLayout() {
        if (column.type() instanceof CollectionType type) {
            return type.kind() == CollectionType.Kind.MAP ? ElementLayout.ENTRIES : ElementLayout.VALUES;
        }
        return ElementLayout.FIELDS;
    }
}
