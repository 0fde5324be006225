package io.rangeview.storage.range;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Backlog;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSink;
import io.rangeview.storage.blob.BlobStore;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves one range from the shared store to a new, dedicated one while it is written. This is also the migration of the stores that earlier
 * releases have written. One thread uses it.
 *
 * <ol>
 *   <li>From the start, each flush writes the range's changes to both stores.
 *   <li>Between two flushes, a step copies the next records that the new store lacks. So it never replaces a newer value.
 *   <li>Snapshots of both stores are compared, and the routing changes.
 * </ol>
 *
 * <p>Until then the shared store has the range, and a crash leaves only a directory to delete.
 */
final class RangeExtraction implements AutoCloseable {
    /** The change log goes early, because a record below those that flushes append has to be merged into their pack. */
    private static final List<Family> FAMILIES =
            List.of(Family.STATE, Family.CHANGE_LOG, Family.ROWS, Family.LARGE_CELLS);

    private final StoreRouter router;
    private final BlobStore source;
    private final DedicatedStore target;

    /** The keys that remain to be copied, and then those that remain to be compared. */
    private final Deque<Part> remainingParts = new ArrayDeque<>();

    private @Nullable Snapshots snapshots;
    private long stepBytes;
    private boolean isFinished;

    private record Part(Family family, KeyRange keys) {}

    private record Snapshots(StoreSnapshot source, StoreSnapshot target) {}

    RangeExtraction(StoreRouter router, RangeBounds bounds) {
        this.router = router;
        this.source = router.getRouting().getSharedStore();
        this.target = router.openStore(StoreName.createName(bounds));
    }

    RangeBounds getBounds() {
        return target.getBounds();
    }

    void startCopy() {
        router.runLocked(() -> {
            if (router.getRouting().findDedicatedStore(getBounds().firstToken()) == null) {
                addParts(source.getDatabase());
                router.setExtractionTarget(target);
            }
        });
    }

    /** Returns whether the extraction has ended. It also ends if the range has got other files meanwhile. */
    boolean isFinished() {
        return isFinished;
    }

    /** Returns whether the next step should wait, because its flush could stall and hold up the round lock. */
    boolean hasCompactionBacklog() {
        target.files().refreshStatistics();
        return target.files().getCompactionBacklog() != Backlog.NONE;
    }

    /** Does the next step, and returns the bytes that it has read. */
    long runStep() {
        stepBytes = 0;
        if (snapshots != null && !remainingParts.isEmpty()) {
            compareRecords(snapshots);
        } else {
            router.runLocked(this::runLockedStep);
        }
        return stepBytes;
    }

    @Override
    public void close() {
        router.clearExtractionTarget();
        if (snapshots != null) {
            snapshots.source().close();
            snapshots.target().close();
        }
        if (router.closeUnfinishedStore(target)) {
            router.getDirectories().markObsolete(target.files().getDirectory());
        }
    }

    private void runLockedStep() {
        if (!router.isExtractionTarget(target)) {
            isFinished = true;
        } else if (snapshots != null) {
            router.changeStore(getBounds(), target);
            isFinished = true;
        } else if (remainingParts.isEmpty()) {
            snapshots = new Snapshots(source.openSnapshot(), target.files().openSnapshot());
            addParts(snapshots.source());
        } else if (remainingParts.getFirst().family() == Family.LARGE_CELLS) {
            target.files().writeDurably(this::copyRecords, _ -> {}, () -> {});
        } else {
            target.files().writeDurably(_ -> {}, this::copyRecords, () -> {});
        }
    }

    private void addParts(StoreReader reader) {
        for (Family family : FAMILIES) {
            getBounds().listStoredKeys(reader, family).forEach(keys -> remainingParts.add(new Part(family, keys)));
        }
    }

    /** Skips the records that flushes have written to the target. Otherwise a range that grows faster than it is copied would never be finished. */
    private void copyRecords(WriteSink sink) {
        Part part = remainingParts.removeFirst();
        try (StoreSnapshot snapshot = source.openResolvedSnapshot();
                StoreIterator records = openIterator(snapshot, part);
                StoreIterator targetRecords = openIterator(target.files().getDatabase(), part)) {
            byte[] targetKey = targetRecords.next() ? targetRecords.getKey() : null;
            while (records.next()) {
                byte[] key = records.getKey();
                int byteCount = key.length;
                if (Arrays.equals(key, targetKey)) {
                    targetKey = targetRecords.next() ? targetRecords.getKey() : null;
                } else {
                    byte[] value = records.getValue();
                    sink.put(part.family(), key, value);
                    byteCount += value.length;
                }
                if (endsStep(part, key, byteCount)) {
                    return;
                }
            }
        }
    }

    /** All replicas extract a range at about the same time, so no other would be left to repair a mistake. */
    private void compareRecords(Snapshots compared) {
        Part part = remainingParts.removeFirst();
        try (StoreIterator expected = openIterator(compared.source(), part);
                StoreIterator actual = openIterator(compared.target(), part)) {
            boolean isEqual = true;
            while (isEqual && expected.next()) {
                byte[] key = expected.getKey();
                byte[] value = expected.getValue();
                isEqual = actual.next()
                        && Arrays.equals(actual.getKey(), key)
                        && BlobStore.mayHaveEqualValues(part.family(), value, actual.getValue());
                if (isEqual && endsStep(part, key, key.length + value.length)) {
                    return;
                }
            }
            if (!isEqual || actual.next()) {
                throw new StorageException("the copy in " + target.files().getDirectory() + " differs in " + part);
            }
        }
    }

    /** Counts a record. If it is the step's last, the rest of {@code part} becomes the next. */
    private boolean endsStep(Part part, byte[] key, int byteCount) {
        stepBytes += byteCount;
        boolean isLast = stepBytes >= router.getOptions().stepBytes();
        if (isLast) {
            remainingParts.addFirst(new Part(part.family(), part.keys().withStart(KeyRange.getSuccessor(key))));
        }
        return isLast;
    }

    private static StoreIterator openIterator(StoreReader reader, Part part) {
        return reader.openIterator(
                part.family(), part.keys().start(), part.keys().end(), false, true);
    }
}
