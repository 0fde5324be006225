package io.rangeview.table.edit;

import io.rangeview.schema.KeyRange;
import io.rangeview.table.row.PartitionHeader;
import io.rangeview.table.row.PartitionHeader.RangeTombstone;
import io.rangeview.table.row.Stamp;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** A partition's range tombstones during one write, with indexes so that each of its range deletes need not scan them all. */
final class RangeTombstoneSet {
    /** Building the indexes costs about as much as this many scans. */
    private static final int MAX_UNINDEXED_DELETE_COUNT = 16;

    /** In the order in which they are stored. */
    private final Map<Integer, Entry> entriesById = new LinkedHashMap<>();

    private final NavigableSet<Entry> entriesByStart =
            new TreeSet<>(Comparator.comparing((Entry entry) -> entry.keys().start(), Arrays::compareUnsigned)
                    .thenComparingInt(Entry::id));

    private final NavigableSet<Entry> entriesByTimestamp = new TreeSet<>(
            Comparator.comparingLong((Entry entry) -> entry.stamp().micros()).thenComparingInt(entry -> -entry.id()));

    private final int storedCount;
    private int nextId;
    private int deleteCount;
    private boolean isIndexed;
    private long boundBytes;

    private record Entry(int id, KeyRange keys, Stamp stamp) {}

    RangeTombstoneSet(List<RangeTombstone> storedTombstones) {
        storedCount = storedTombstones.size();
        storedTombstones.forEach(tombstone -> addTombstone(tombstone.keys(), tombstone.stamp()));
    }

    /** Replaces the tombstones within {@code keys} that {@code order} beats. It adds none if one that it does not beat covers {@code keys}. */
    void deleteRange(KeyRange keys, WriteOrder order) {
        if (deleteCount++ == MAX_UNINDEXED_DELETE_COUNT) {
            isIndexed = true;
            entriesByStart.addAll(entriesById.values());
            entriesByTimestamp.addAll(entriesById.values());
        }
        Stamp stamp = order.createTombstoneStamp();
        WriteOrder replacementOrder = order.toTombstoneReplacement();
        Collection<Entry> candidates = isIndexed
                ? entriesByStart.subSet(new Entry(-1, keys, stamp), new Entry(-1, keys.withStart(keys.end()), stamp))
                : entriesById.values();
        for (Entry entry : List.copyOf(candidates)) {
            if (entry.keys().intersect(keys).equals(entry.keys()) && replacementOrder.overrides(entry.stamp())) {
                removeEntry(entry);
            }
        }
        if (order.isFormat3() || !isCovered(keys, stamp, order.withoutRefusal())) {
            addTombstone(keys, stamp);
        }
    }

    /** Replaces any tombstone that has exactly {@code keys}. */
    void putTombstone(KeyRange keys, Stamp stamp) {
        entriesById.values().stream()
                .filter(entry -> entry.keys().equals(keys))
                .toList()
                .forEach(this::removeEntry);
        addTombstone(keys, stamp);
    }

    int getCount() {
        return entriesById.size();
    }

    long getBoundBytes() {
        return boundBytes;
    }

    /** As in {@link PartitionHeader}. */
    List<Stamp> listCoveringStamps(byte[] rowKey) {
        return entriesById.values().stream()
                .filter(entry -> entry.keys().contains(rowKey))
                .map(Entry::stamp)
                .toList();
    }

    PartitionHeader buildHeader() {
        return new PartitionHeader(entriesById.values().stream()
                .map(entry -> new RangeTombstone(entry.keys(), entry.stamp()))
                .toList());
    }

    /** It skips the lower timestamps, and the write's own tombstones with the same one, which cannot cover {@code stamp}. */
    private boolean isCovered(KeyRange keys, Stamp stamp, WriteOrder order) {
        Collection<Entry> candidates = isIndexed
                ? entriesByTimestamp.tailSet(new Entry(storedCount, keys, stamp), false)
                : entriesById.values();
        for (Entry entry : candidates) {
            if (entry.stamp().micros() >= stamp.micros()
                    && entry.keys().intersect(keys).equals(keys)
                    && !order.overrides(entry.stamp())) {
                return true;
            }
        }
        return false;
    }

    private void removeEntry(Entry entry) {
        entriesById.remove(entry.id());
        entriesByStart.remove(entry);
        entriesByTimestamp.remove(entry);
        boundBytes -= countBoundBytes(entry.keys());
    }

    private void addTombstone(KeyRange keys, Stamp stamp) {
        Entry entry = new Entry(nextId++, keys, stamp);
        entriesById.put(entry.id(), entry);
        boundBytes += countBoundBytes(keys);
        if (isIndexed) {
            entriesByStart.add(entry);
            entriesByTimestamp.add(entry);
        }
    }

    private static int countBoundBytes(KeyRange keys) {
        return keys.start().length + keys.end().length;
    }
}
