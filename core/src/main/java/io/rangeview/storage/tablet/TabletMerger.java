package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.io.BlockFile;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the runs into the tablets, one tablet in each step, while the runs exceed their size. It goes round in key order, so it always takes
 * the tablet that has waited longest, and a run's segments are dropped one after the other. Tablets that a range deletion covers go first, and
 * at once. Thread-safe.
 *
 * <p>Only this class replaces tablets, and it merges none twice for one commit. So no merge is outdated by the time of its commit.
 */
final class TabletMerger {
    private static final Logger LOGGER = LoggerFactory.getLogger(TabletMerger.class);

    /** While a checkpoint keeps it from committing, the merger continues up to this many batches. */
    private static final int MAX_UNCOMMITTED_BATCH_COUNT = 4;

    private static final int NO_TABLET = -1;

    private final TabletCommitter committer;
    private final TabletOptions options;
    private final Executor executor;
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private volatile boolean isClosed;

    // The lock guards the other fields.
    private final ReentrantLock lock = new ReentrantLock(true);
    private final ExtentWriter writer;
    private final SegmentCache segments;
    private final NavigableMap<byte[], Tablet> uncommittedTabletsByStart = new TreeMap<>(Arrays::compareUnsigned);
    private final Queue<byte[]> deletedTabletStarts = new ArrayDeque<>();
    private long uncommittedBytes;
    private byte[] nextKey = {};

    /** The last run whose range deletions have been searched for deleted tablets. */
    private long searchedRunNumber;

    /** A task of {@code executor} runs one step, which blocks on the disk. */
    TabletMerger(
            TabletCommitter committer,
            ExtentFiles files,
            TabletOptions options,
            Executor executor,
            LongConsumer pacer) {
        this.committer = committer;
        this.options = options;
        this.executor = executor;
        this.segments = new SegmentCache(files.getWindowBuffers());
        this.writer = new ExtentWriter(files, pacer);
    }

    /** Never blocks. */
    void scheduleStep() {
        if (!isClosed && isScheduled.compareAndSet(false, true)) {
            try {
                executor.execute(this::runScheduledStep);
            } catch (RejectedExecutionException exception) {
                LOGGER.debug("The merges have stopped", exception);
            }
        }
    }

    /** Runs steps on the calling thread while the runs exceed their limit. */
    void mergeExcessRuns() {
        while (committer.getSet().getRunBytes() > options.getMaxRunBytes()) {
            if (!tryRunStep()) {
                return;
            }
        }
    }

    /** Waits for a running step. The uncommitted merges are lost. */
    void close() {
        lock.lock();
        try {
            isClosed = true;
        } finally {
            lock.unlock();
        }
    }

    private void runScheduledStep() {
        isScheduled.set(false);
        if (tryRunStep()) {
            scheduleStep();
        }
    }

    /** Returns whether it has made progress. A failed write, as on a full disk, only postpones the merges. */
    private boolean tryRunStep() {
        lock.lock();
        try {
            if (isClosed) {
                return false;
            }
            committer.checkNoFailure();
            return runStep();
        } catch (RuntimeException exception) {
            writer.discardExtents();
            if (exception instanceof CorruptionException || !(exception instanceof StorageException)) {
                committer.recordFailure(exception);
            }
            LOGGER.warn("Cannot merge tablets: {}", exception.toString());
            return false;
        } finally {
            lock.unlock();
        }
    }

    private boolean runStep() {
        boolean hasMerged;
        try {
            hasMerged = mergeNextTablet();
        } catch (StorageException exception) {
            // The commit frees the space of the extents that the finished merges replace.
            if (!(exception instanceof CorruptionException)) {
                commitTablets();
            }
            throw exception;
        }
        boolean hasProgressed = hasMerged || !uncommittedTabletsByStart.isEmpty();
        int batchCount = committer.isCommitRunning() ? MAX_UNCOMMITTED_BATCH_COUNT : 1;
        if (!hasMerged || uncommittedBytes >= batchCount * options.mergeBatchBytes()) {
            commitTablets();
        }
        return hasProgressed;
    }

    private boolean mergeNextTablet() {
        TabletVersions.Pin pin = committer.pinSet();
        try {
            TabletSet set = pin.getSet();
            int index = findDeletedTablet(set);
            boolean isInTurn = index == NO_TABLET;
            index = isInTurn && set.getRunBytes() > options.computeRunBytes(set) ? findTabletInTurn(set) : index;
            if (index == NO_TABLET) {
                if (set.getRuns().isEmpty()) {
                    segments.clearSegments();
                }
                return false;
            }
            byte[] laterStart = uncommittedTabletsByStart.higherKey(
                    set.getTablets().get(index).keys().start());
            List<Tablet> tablets = new TabletRewrite(set, options, writer, segments)
                    .rewriteTablet(
                            index, laterStart == null ? set.getTablets().size() : set.findTabletIndex(laterStart));
            for (Tablet tablet : tablets) {
                uncommittedTabletsByStart.put(tablet.keys().start(), tablet);
                uncommittedBytes += BlockFile.PAGE_BYTES
                        + tablet.listExtents()
                                .limit(1)
                                .mapToInt(newest -> newest.extent().getByteCount())
                                .sum();
            }
            nextKey = isInTurn ? tablets.getLast().keys().end() : nextKey;
            return true;
        } finally {
            pin.releaseReference();
        }
    }

    private int findDeletedTablet(TabletSet set) {
        for (Run run : set.getRuns()) {
            for (KeyRange deletion : run.number() > searchedRunNumber ? run.deletions() : List.<KeyRange>of()) {
                set.listTablets(deletion)
                        .forEach(tablet -> deletedTabletStarts.add(tablet.keys().start()));
            }
        }
        searchedRunNumber = set.getLastRunNumber();
        for (byte[] start = deletedTabletStarts.peek(); start != null; start = deletedTabletStarts.peek()) {
            int index = set.findTabletIndex(start);
            Tablet tablet = set.getTablets().get(index);
            boolean isDeleted = tablet.main() != null && TabletRewrite.isDeleted(set, tablet);
            if (isDeleted) {
                // One that is being merged is examined again after the commit, because its merge may predate the
                // deletion.
                return isUncommitted(tablet) ? NO_TABLET : index;
            }
            deletedTabletStarts.remove();
        }
        return NO_TABLET;
    }

    /** Returns no tablet if the round has reached an uncommitted one. */
    private int findTabletInTurn(TabletSet set) {
        List<Tablet> tablets = set.getTablets();
        int startIndex = set.findTabletIndex(nextKey);
        for (int count = 0; count < tablets.size(); count++) {
            int index = (startIndex + count) % tablets.size();
            if (set.overlapsUnmergedRun(tablets.get(index))) {
                return isUncommitted(tablets.get(index)) ? NO_TABLET : index;
            }
        }
        return NO_TABLET;
    }

    private boolean isUncommitted(Tablet tablet) {
        var merged = uncommittedTabletsByStart.floorEntry(tablet.keys().start());
        return merged != null && merged.getValue().keys().contains(tablet.keys().start());
    }

    private void commitTablets() {
        if (!uncommittedTabletsByStart.isEmpty()) {
            List<Tablet> tablets = List.copyOf(uncommittedTabletsByStart.values());
            uncommittedTabletsByStart.clear();
            uncommittedBytes = 0;
            committer.commitChange(set -> set.withTablets(tablets));
        }
    }
}
