package io.rangeview.storage.tablet;

import io.rangeview.storage.CheckpointSource;
import io.rangeview.storage.CommitTier;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.tablet.TabletVersions.Pin;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes each new {@link TabletSet} durable, one commit at a time, and pairs it with the wrapped tier's snapshots. Thread-safe.
 *
 * <p>After a failed commit it is unknown which set a restart will find. So no other commit follows, and the extents of both sets stay.
 */
final class TabletCommitter {
    /** {@code flushNumber} and {@code epoch} are those of the last checkpoint. The former is the wrapped tier's epoch. */
    private record Version(Pin pin, long flushNumber, long epoch) {}

    private final CommitTier wrappedTier;
    private final ExtentFiles files;
    private final TabletVersions versions;

    /** Fair, so that checkpoints and merges take turns. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private volatile Version current;

    /** The version of a running checkpoint, which the wrapped tier's snapshots may include before it ends. */
    private volatile @Nullable Version next;

    private volatile @Nullable RuntimeException failure;

    /** What the descriptors say. It differs from the current set only until a new store's first commit. */
    private TabletSet storedSet;

    TabletCommitter(CommitTier wrappedTier, ExtentFiles files, TabletSet storedSet) {
        this.wrappedTier = wrappedTier;
        this.files = files;
        this.versions = new TabletVersions(files);
        this.storedSet = storedSet;
        TabletSet set = storedSet.getTablets().isEmpty()
                ? new TabletSet(List.of(Tablet.ofMainExtent(TabletSet.getAllKeys(), 0, null)), List.of(), 0)
                : storedSet;
        // The memory layer may have snapshots of the wrapped tier already, and no later version may be lower.
        try (TierSnapshot wrapped = wrappedTier.getSnapshot()) {
            this.current = new Version(versions.createVersion(wrapped.getVersion(), set, List.of()), 0, 0);
        }
    }

    /** Returns the latest durable set. Only a pin or a running commit keeps its extents. */
    TabletSet getSet() {
        return current.pin().getSet();
    }

    /** Returns a reference to the latest durable set. */
    Pin pinSet() {
        while (true) {
            Pin pin = current.pin();
            if (pin.tryAddReference()) {
                return pin;
            }
        }
    }

    TierSnapshot openSnapshot() {
        while (true) {
            TierSnapshot wrapped = wrappedTier.getSnapshot();
            Version running = next;
            Version version = running != null && running.flushNumber() == wrapped.getEpoch() ? running : current;
            if (version.flushNumber() == wrapped.getEpoch() && version.pin().tryAddReference()) {
                return new TabletSnapshot(version.pin(), wrapped, version.epoch(), files);
            }
            wrapped.close();
        }
    }

    /** Commits the other families of {@code source}, with the set that {@code editor} returns for the current one. */
    void commitCheckpoint(CheckpointSource source, UnaryOperator<TabletSet> editor) {
        runLocked(() -> commitSet(editor.apply(getSet()), source.getFlushNumber(), source.getEpoch(), change -> {
            wrappedTier.writeCheckpoint(change.replaceRows(source));
        }));
    }

    /** Commits the set that {@code editor} returns for the current one. It takes over the new extents, even if it fails. */
    void commitChange(UnaryOperator<TabletSet> editor) {
        runLocked(() -> commitSet(editor.apply(getSet()), current.flushNumber(), current.epoch(), change -> {
            wrappedTier.commitWrites(change.createWriteSet());
        }));
    }

    boolean isCommitRunning() {
        return lock.isLocked();
    }

    /** Frees the removed extents that the last snapshots have left. */
    void reclaimSpace(long spareBytes) {
        versions.freeUnpinnedExtents();
        files.releaseEmptyZones(spareBytes);
    }

    void recordFailure(RuntimeException exception) {
        failure = failure == null ? exception : failure;
    }

    void checkNoFailure() {
        RuntimeException currentFailure = failure;
        if (currentFailure != null) {
            throw currentFailure;
        }
    }

    /** Waits for a running commit, and refuses later ones. */
    void stopCommits() {
        lock.lock();
        try {
            recordFailure(new StorageException("the store is closed"));
        } finally {
            lock.unlock();
        }
    }

    private void runLocked(Runnable commit) {
        lock.lock();
        try {
            checkNoFailure();
            commit.run();
        } catch (RuntimeException exception) {
            recordFailure(exception);
            throw exception;
        } finally {
            lock.unlock();
        }
    }

    private void commitSet(TabletSet set, long flushNumber, long epoch, Consumer<TabletChange> descriptorWriter) {
        Version previous = current;
        long number = previous.pin().getVersion() + 1;
        var change = new TabletChange(storedSet, set, files.getValueCodes());
        files.syncExtents();
        var version = new Version(versions.createVersion(number, set, change.listAddedExtents()), flushNumber, epoch);
        next = flushNumber == previous.flushNumber() ? null : version;
        descriptorWriter.accept(change);
        storedSet = set;
        current = version;
        next = null;
        previous.pin().releaseReference();
        versions.retireExtents(change.listRemovedExtents(), number);
        versions.freeUnpinnedExtents();
    }
}
