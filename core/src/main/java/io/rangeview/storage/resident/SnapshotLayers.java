package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.resident.LeafTree.CachePolicy;
import io.rangeview.storage.resident.RecordFinder.Outcome;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What a snapshot reads: the leaves or excerpts, over its range deletions, over its tier. The snapshot and each of its iterators hold a
 * reference. Thread-safe.
 */
final class SnapshotLayers {

    private final ResidentMemory memory;
    private final TierLoader loader;
    private final TierSnapshot tier;
    private final ReadView view;
    private final StoreState state;
    private final @Nullable Map<Family, Excerpt> excerpts;
    private final Runnable memoryRelease;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    /**
     * Takes over {@code tier} and {@code excerpts}.
     *
     * @param state is from after the end of all writes that {@code view} sees
     * @param excerpts is null if the snapshot has a pin, and reads the leaves
     * @param memoryRelease runs when the last reference is released
     */
    SnapshotLayers(
            ResidentMemory memory,
            TierLoader loader,
            TierSnapshot tier,
            ReadView view,
            StoreState state,
            @Nullable Map<Family, Excerpt> excerpts,
            Runnable memoryRelease) {
        this.memory = memory;
        this.loader = loader;
        this.tier = tier;
        this.view = view;
        this.state = state;
        this.excerpts = excerpts;
        this.memoryRelease = memoryRelease;
    }

    /** Returns layers with the same records in {@code rangesByFamily}, which takes over {@code newExcerpts}. */
    SnapshotLayers narrowTo(Map<Family, List<KeyRange>> rangesByFamily, Map<Family, Excerpt> newExcerpts) {
        return new SnapshotLayers(
                memory,
                loader,
                tier.openNarrowedSnapshot(rangesByFamily),
                view.withoutCache(),
                state,
                newExcerpts,
                () -> newExcerpts.values().forEach(Excerpt::close));
    }

    boolean isNarrowed() {
        return excerpts != null;
    }

    /** Copies the records of {@code cursors}, whose keys ascend. */
    Excerpt copyRecords(List<BatchCursor> cursors) {
        return new PagedExcerpt(memory.excerptPages(), cursors);
    }

    TierSnapshot getTier() {
        return tier;
    }

    TierLoader getLoader() {
        return loader;
    }

    byte @Nullable [] readValue(Family family, byte[] key) {
        var keySlice = new ByteSlice(key);
        var value = new ByteSlice(RecordFormat.NO_BYTES);
        boolean isCaching = view.isCaching()
                && memory.getTree(family).getPolicy() != CachePolicy.NONE
                && !state.isBypassed(family, keySlice);
        Outcome outcome = findRecord(family, keySlice, isCaching ? view : view.withoutCache(), value);
        if (isCaching && outcome != Outcome.UNKNOWN) {
            loader.recordPointHit(family);
        }
        return switch (outcome) {
            case FOUND -> loader.takeValue(tier, family, key, value);
            case ABSENT -> null;
            case UNKNOWN -> {
                if (state.isKeyDeleted(family, keySlice, view.includedEpoch(), view.epoch())) {
                    yield null;
                }
                yield isCaching ? loader.loadRecord(tier, family, key) : tier.get(family, key);
            }
        };
    }

    /** Returns whether the tier alone decides the large cell at {@code key}. */
    boolean isCellInTier(byte[] key) {
        var keySlice = new ByteSlice(key);
        return findRecord(Family.LARGE_CELLS, keySlice, view.withoutCache(), new ByteSlice()) == Outcome.UNKNOWN
                && !state.isKeyDeleted(Family.LARGE_CELLS, keySlice, view.includedEpoch(), view.epoch());
    }

    /** Only a caching scan of rows uses {@code mode}, unless that is to stop. A bulk scan uses rows that are cached by key, and changes no cache. */
    MergingIterator openIterator(Family family, Scan scan, MergingIterator.Mode mode) {
        boolean isCaching = view.isCaching()
                && family == Family.ROWS
                && (!scan.isBulkScan() || memory.getTree(family).getPolicy() == CachePolicy.BY_KEY)
                && !state.isBypassed(family, new KeyRange(scan.start(), scan.end()));
        BatchCursor cursor = isCaching
                ? new LeafCursor(memory, memory.getTree(family), view, scan)
                : openChangedRecords(family, scan);
        referenceCount.incrementAndGet();
        return new MergingIterator(
                this,
                family,
                scan,
                (isCaching && !scan.isBulkScan()) || mode == MergingIterator.Mode.STOP
                        ? mode
                        : MergingIterator.Mode.READ,
                cursor);
    }

    /** Returns the records and deletions that the tier lacks. */
    BatchCursor openChangedRecords(Family family, Scan scan) {
        if (excerpts == null) {
            return new LeafCursor(memory, memory.getTree(family), view.withoutCache(), scan);
        }
        Excerpt excerpt = excerpts.get(family);
        return (excerpt == null ? copyRecords(List.of()) : excerpt).openCursor(scan);
    }

    List<KeyRange> listDeletedRanges(Family family, KeyRange keys) {
        return state.listDeletedRanges(family, keys, view.includedEpoch(), view.epoch());
    }

    /** Returns the value of a resident large cell, in an array that nobody may change. */
    byte[] resolveLargeCell(byte[] key, ByteSlice storedValue) {
        return tier.resolveLargeCell(key, shareArray(storedValue));
    }

    void releaseReference() {
        if (referenceCount.decrementAndGet() == 0) {
            memoryRelease.run();
            tier.close();
        }
    }

    /** Returns the bytes of a {@link BatchCursor}'s value in an array that nobody changes. */
    static byte[] shareArray(ByteSlice value) {
        return value.getLength() == value.getArray().length ? value.getArray() : value.toByteArray();
    }

    private Outcome findRecord(Family family, ByteSlice key, ReadView keyView, ByteSlice value) {
        if (excerpts == null) {
            return RecordFinder.findRecord(memory, memory.getTree(family), key, keyView, RecordFormat.NO_BYTES, value);
        }
        byte[] start = key.toByteArray();
        BatchCursor cursor = openChangedRecords(family, new Scan(start, KeyRange.getSuccessor(start), false, false));
        if (!cursor.nextRecord()) {
            return Outcome.UNKNOWN;
        }
        if (cursor.isDeletion()) {
            return Outcome.ABSENT;
        }
        byte[] array = shareArray(cursor.getValue(value));
        value.setBytes(array, 0, array.length);
        return Outcome.FOUND;
    }
}
