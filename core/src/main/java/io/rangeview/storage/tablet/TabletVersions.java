package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.ReferenceCounter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Keeps the extents that an open snapshot can read, and frees the others that commits have removed. Thread-safe. */
final class TabletVersions {
    /** A counted reference to some keys of one version. */
    final class Pin {
        private final long version;
        private final TabletSet set;
        private final List<KeyRange> keys;
        private final ReferenceCounter references = new ReferenceCounter();

        private Pin(long version, TabletSet set, List<KeyRange> keys) {
            this.version = version;
            this.set = set;
            this.keys = keys;
        }

        long getVersion() {
            return version;
        }

        TabletSet getSet() {
            return set;
        }

        /** Returns the keys that may be read, ascending and disjoint. */
        List<KeyRange> getKeys() {
            return keys;
        }

        boolean tryAddReference() {
            return references.tryAddReference();
        }

        Pin addReference() {
            references.addReference();
            return this;
        }

        /** Returns a new pin of those keys of this one that are in {@code ranges}. */
        Pin openNarrowedPin(List<KeyRange> ranges) {
            List<KeyRange> commonKeys = SortedRanges.joinRanges(ranges).stream()
                    .flatMap(range -> SortedRanges.listOverlapping(keys, each -> each, range).stream()
                            .map(range::intersect))
                    .toList();
            return registerPin(new Pin(version, set, commonKeys));
        }

        /** Never blocks. */
        void releaseReference() {
            if (references.releaseReference()) {
                synchronized (pins) {
                    pins.remove(this);
                }
            }
        }

        private boolean canRead(RemovedExtent removed) {
            return removed.segment().extent().getFirstVersion() <= version
                    && version < removed.version()
                    && !SortedRanges.listOverlapping(
                                    keys, each -> each, removed.segment().keys())
                            .isEmpty();
        }
    }

    /** {@code version} is the first without it. */
    private record RemovedExtent(Segment segment, long version) {}

    private final ExtentFiles files;
    private final Set<Pin> pins = new LinkedHashSet<>();

    /** The monitor guards it. */
    private final List<RemovedExtent> removedExtents = new ArrayList<>();

    TabletVersions(ExtentFiles files) {
        this.files = files;
    }

    /** Returns a pin of all keys of a new version, which {@code addedExtents} are the first to have. */
    Pin createVersion(long version, TabletSet set, List<Extent> addedExtents) {
        addedExtents.forEach(extent -> extent.setFirstVersion(version));
        return registerPin(new Pin(version, set, List.of(TabletSet.getAllKeys())));
    }

    /** Takes over the extents that the durable {@code version} has removed. */
    synchronized void retireExtents(List<Segment> segments, long version) {
        for (Segment segment : segments) {
            removedExtents.add(new RemovedExtent(segment, version));
        }
    }

    synchronized void freeUnpinnedExtents() {
        List<Pin> currentPins;
        synchronized (pins) {
            currentPins = List.copyOf(pins);
        }
        removedExtents.removeIf(removed -> {
            boolean isUnpinned = currentPins.stream().noneMatch(pin -> pin.canRead(removed));
            if (isUnpinned) {
                files.freeExtent(removed.segment().extent());
            }
            return isUnpinned;
        });
    }

    private Pin registerPin(Pin pin) {
        synchronized (pins) {
            pins.add(pin);
        }
        return pin;
    }
}
