package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CheckpointSource;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.tablet.TabletDescriptors.Descriptor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** The difference between two {@link TabletSet}s: the descriptors to store or delete, and the extents that come and go. */
final class TabletChange {
    private final NavigableMap<byte[], Optional<byte[]>> descriptors = new TreeMap<>(Arrays::compareUnsigned);
    private final Map<Extent, Segment> removedExtents = new LinkedHashMap<>();
    private final List<Extent> addedExtents = new ArrayList<>();

    TabletChange(TabletSet oldSet, TabletSet newSet, ValueCodes valueCodes) {
        putDescriptor(TabletDescriptors.encodeHeader(newSet.getLastRunNumber(), valueCodes));
        List<Segment> newExtents = new ArrayList<>();
        compareLists(
                oldSet.getTablets(),
                newSet.getTablets(),
                Tablet::keys,
                tablet -> {
                    deleteDescriptor(TabletDescriptors.encodeTablet(tablet));
                    tablet.listExtents().forEach(this::removeExtent);
                },
                tablet -> {
                    putDescriptor(TabletDescriptors.encodeTablet(tablet));
                    tablet.listExtents().forEach(newExtents::add);
                });
        Map<Long, Run> remainingRuns = new TreeMap<>();
        oldSet.getRuns().forEach(run -> remainingRuns.put(run.number(), run));
        for (Run run : newSet.getRuns()) {
            Run oldRun = remainingRuns.remove(run.number());
            compareRuns(oldRun == null ? createEmptyRun(run) : oldRun, run, newExtents);
        }
        remainingRuns.values().forEach(run -> compareRuns(run, createEmptyRun(run), newExtents));
        for (Segment segment : newExtents) {
            if (removedExtents.remove(segment.extent()) == null) {
                addedExtents.add(segment.extent());
            }
        }
    }

    List<Extent> listAddedExtents() {
        return addedExtents;
    }

    List<Segment> listRemovedExtents() {
        return List.copyOf(removedExtents.values());
    }

    WriteSet createWriteSet() {
        WriteSet writes = new WriteSet();
        descriptors.forEach((key, value) -> value.ifPresentOrElse(
                bytes -> writes.put(Family.ROWS, key, bytes), () -> writes.delete(Family.ROWS, key)));
        return writes;
    }

    /** Returns {@code source} with the descriptors in place of its rows, and with its flush number as the epoch. */
    CheckpointSource replaceRows(CheckpointSource source) {
        return new CheckpointSource() {
            @Override
            public long getFlushNumber() {
                return source.getFlushNumber();
            }

            @Override
            public long getEpoch() {
                return source.getFlushNumber();
            }

            @Override
            public long estimateByteCount() {
                return source.estimateByteCount();
            }

            @Override
            public void markReadable() {
                source.markReadable();
            }

            @Override
            public List<KeyRange> listRangeDeletions(Family family) {
                return family == Family.ROWS ? List.of() : source.listRangeDeletions(family);
            }

            @Override
            public RecordCursor openChangedRecords(Family family, KeyRange keys) {
                return family == Family.ROWS
                        ? new DescriptorCursor(
                                descriptors.subMap(keys.start(), keys.isEmpty() ? keys.start() : keys.end()))
                        : source.openChangedRecords(family, keys);
            }
        };
    }

    private static Run createEmptyRun(Run run) {
        return new Run(run.number(), List.of(), List.of());
    }

    private void compareRuns(Run oldRun, Run newRun, List<Segment> newExtents) {
        long number = newRun.number();
        compareLists(
                oldRun.deletions(),
                newRun.deletions(),
                keys -> keys,
                keys -> deleteDescriptor(TabletDescriptors.encodeDeletion(number, keys)),
                keys -> putDescriptor(TabletDescriptors.encodeDeletion(number, keys)));
        compareLists(
                oldRun.segments(),
                newRun.segments(),
                Segment::keys,
                segment -> {
                    deleteDescriptor(TabletDescriptors.encodeSegment(number, segment));
                    removeExtent(segment);
                },
                segment -> {
                    putDescriptor(TabletDescriptors.encodeSegment(number, segment));
                    newExtents.add(segment);
                });
    }

    /** An unchanged element is the same object in both ascending lists. Of two with one start key, the old one is passed first. */
    @SuppressWarnings("ReferenceEquality")
    private static <T> void compareLists(
            List<T> oldList, List<T> newList, Function<T, KeyRange> keysOf, Consumer<T> remover, Consumer<T> adder) {
        int oldIndex = 0;
        int newIndex = 0;
        while (oldList != newList && (oldIndex < oldList.size() || newIndex < newList.size())) {
            if (oldIndex == oldList.size()) {
                adder.accept(newList.get(newIndex++));
            } else if (newIndex == newList.size()) {
                remover.accept(oldList.get(oldIndex++));
            } else if (oldList.get(oldIndex) == newList.get(newIndex)) {
                oldIndex++;
                newIndex++;
            } else if (Arrays.compareUnsigned(
                            keysOf.apply(oldList.get(oldIndex)).start(),
                            keysOf.apply(newList.get(newIndex)).start())
                    <= 0) {
                remover.accept(oldList.get(oldIndex++));
            } else {
                adder.accept(newList.get(newIndex++));
            }
        }
    }

    private void putDescriptor(Descriptor descriptor) {
        descriptors.put(descriptor.key(), Optional.of(descriptor.value()));
    }

    private void deleteDescriptor(Descriptor descriptor) {
        descriptors.put(descriptor.key(), Optional.empty());
    }

    private void removeExtent(Segment segment) {
        removedExtents.put(segment.extent(), segment);
    }

    private static final class DescriptorCursor implements CheckpointSource.RecordCursor {
        private final Iterator<Map.Entry<byte[], Optional<byte[]>>> entries;
        private Map.Entry<byte[], Optional<byte[]>> entry = Map.entry(new byte[0], Optional.empty());

        DescriptorCursor(Map<byte[], Optional<byte[]>> descriptors) {
            this.entries = descriptors.entrySet().iterator();
        }

        @Override
        public boolean next() {
            boolean hasNext = entries.hasNext();
            entry = hasNext ? entries.next() : entry;
            return hasNext;
        }

        @Override
        public ByteSlice getKey() {
            return new ByteSlice(entry.getKey());
        }

        @Override
        public boolean isDeletion() {
            return entry.getValue().isEmpty();
        }

        @Override
        public ByteSlice getValue() {
            return new ByteSlice(entry.getValue().orElseThrow());
        }

        @Override
        public void close() {}
    }
}
