package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Backlog;
import io.rangeview.storage.BulkWriteTarget;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.CheckpointSource;
import io.rangeview.storage.CommitTier;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.DiskTier;
import io.rangeview.storage.MaintenancePacer;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.RangeHandler;
import io.rangeview.storage.RowSalvage;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.io.BlockDirectory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Keeps the rows of one store in tablets, and its other families in a wrapped tier. It has no files for single ranges. See the package. */
public final class TabletTier implements DiskTier {
    /** Spreads the writes over time. */
    @FunctionalInterface
    public interface WritePacer {
        /** May block, before a merge or else a commit writes {@code byteCount} bytes. */
        void waitForWrite(long byteCount, boolean isMerge);
    }

    /** Merges start at half of the limit of the runs. */
    private static final double GROWING_RUN_FRACTION = 0.6;

    /** Overwritten rows stay in the main extents until the delta extents reach this fraction of them. */
    private static final int MAX_OVERWRITTEN_DIVISOR = 2;

    private static final int TABLETS_PER_CHECK = 64;

    private final CommitTier wrappedTier;
    private final TabletOptions options;
    private final ExtentFiles files;
    private final TabletCommitter committer;
    private final TabletMerger merger;
    private final RunWriter runWriter;
    private final LongConsumer runPacer;

    /** A store that is opened for its salvage merges nothing before that is written, because the damage would fail it. */
    private volatile boolean mayMerge;

    /**
     * Opens or creates the tablets, and reads their indexes. Takes over {@code wrappedTier}, which has had no checkpoint since it was opened.
     *
     * @param random gives the ids of extents, so it must differ at each start
     * @param mergeExecutor runs tasks that block on the disk, never within {@code execute}
     * @throws CorruptionException if a file is missing or damaged
     */
    public TabletTier(
            CommitTier wrappedTier,
            BlockDirectory directory,
            TabletOptions options,
            RandomGenerator random,
            Executor mergeExecutor,
            WritePacer pacer) {
        this.wrappedTier = wrappedTier;
        this.options = options;
        this.files = new ExtentFiles(directory, options, random);
        try (TierSnapshot descriptors = wrappedTier.getSnapshot()) {
            files.openFiles();
            this.committer = new TabletCommitter(
                    wrappedTier, files, TabletDescriptors.readSet(descriptors, files, directory.getPath()));
        } catch (RuntimeException exception) {
            files.close();
            wrappedTier.close();
            throw exception;
        }
        this.merger = new TabletMerger(
                committer, files, options, mergeExecutor, byteCount -> pacer.waitForWrite(byteCount, true));
        this.runPacer = byteCount -> pacer.waitForWrite(byteCount, false);
        this.runWriter = new RunWriter(files, options, runPacer);
    }

    /** Returns whether one of {@link CorruptionException#getTableFileNames} is for {@link #planSalvage}. */
    public static boolean isSalvageableName(String name) {
        return name.startsWith(ExtentLocation.NAME_PREFIX) || isFileName(name);
    }

    /** Returns whether {@code name} is that of a file of extents. If one is missing, the store opens only with an empty one in its place. */
    public static boolean isFileName(String name) {
        return name.startsWith(ExtentFiles.FILE_NAME_PREFIX);
    }

    /**
     * Returns nothing if the extents and files in {@code names} are intact. No write may precede the result's.
     *
     * @throws CorruptionException if a read fails outside the named files
     */
    public Optional<RowSalvage> planSalvage(List<String> names) {
        TabletVersions.Pin pin = committer.pinSet();
        try {
            return new DamageSearch(pin.getSet(), files.getValueCodes(), names).planSalvage();
        } finally {
            pin.releaseReference();
        }
    }

    @Override
    public TierSnapshot getSnapshot() {
        return committer.openSnapshot();
    }

    @Override
    public void writeCheckpoint(CheckpointSource source) {
        merger.mergeExcessRuns();
        committer.commitCheckpoint(source, set -> runWriter.addRun(set, source));
        mayMerge = true;
        merger.scheduleStep();
    }

    @Override
    public LongFunction<WriteSet> deduplicateWrites(WriteSet writes) {
        return wrappedTier.deduplicateWrites(writes);
    }

    @Override
    public BulkWriter openBulkWriter(RangeBounds range, BulkWriteTarget target) {
        return new TabletBulkWriter(
                wrappedTier.openBulkWriter(range, target), target, files, createBulkSegmentWriter(), this::commitRun);
    }

    @Override
    public void checkNoFailure() {
        committer.checkNoFailure();
        wrappedTier.checkNoFailure();
    }

    @Override
    public void refreshStatistics() {
        wrappedTier.refreshStatistics();
        committer.reclaimSpace(wrappedTier.isDiskFull() ? 0 : options.computeSpareBytes(committer.getSet()));
        if (mayMerge) {
            merger.scheduleStep();
        }
    }

    /** The newest run does not count, because the merger has until the next checkpoint to make up for it. */
    @Override
    public Backlog getBacklog() {
        TabletSet set = committer.getSet();
        long excusedBytes = Math.min(set.getNewestRunBytes(), options.runBytes());
        double runFraction = (double) (set.getRunBytes() - excusedBytes) / options.getMaxRunBytes();
        return Collections.max(List.of(Backlog.classify(runFraction, GROWING_RUN_FRACTION), wrappedTier.getBacklog()));
    }

    @Override
    public boolean hasSpaceForCheckpoint(long byteCount) {
        return wrappedTier.hasSpaceForCheckpoint(RunWriter.estimateDiskBytes(byteCount, options));
    }

    @Override
    public boolean isDiskFull() {
        return wrappedTier.isDiskFull();
    }

    @Override
    public long getDiskBytes() {
        return files.getDiskBytes() + wrappedTier.getDiskBytes();
    }

    @Override
    public long getPendingDiskBytes() {
        return wrappedTier.getPendingDiskBytes();
    }

    /** A merge writes its rows before the commit frees the runs and extents that had them. */
    @Override
    public long computeCompactionReserveBytes(long unflushedBytes) {
        return Math.max(
                wrappedTier.computeCompactionReserveBytes(unflushedBytes),
                Math.min(
                                files.getDiskBytes(),
                                options.mergeBatchBytes() + committer.getSet().getRunBytes())
                        + unflushedBytes);
    }

    @Override
    public long estimateRowBytes(KeyRange keys) {
        return committer.getSet().estimateBytes(keys) + wrappedTier.estimateRowBytes(keys);
    }

    @Override
    public long estimateOverwriteBytes(KeyRange keys) {
        long byteCount = committer.getSet().estimateBytes(keys);
        return Math.min(byteCount, byteCount / MAX_OVERWRITTEN_DIVISOR + options.getMaxRunBytes())
                + wrappedTier.estimateOverwriteBytes(keys);
    }

    @Override
    public List<LongSupplier> listFileChecks() {
        List<LongSupplier> checks = new ArrayList<>(wrappedTier.listFileChecks());
        checks.add(() -> {
            files.checkFilesExist();
            return 0;
        });
        List<Tablet> tablets = committer.getSet().getTablets();
        for (int start = 0; start < tablets.size(); start += TABLETS_PER_CHECK) {
            KeyRange keys = tablets.get(start)
                    .keys()
                    .withEnd(tablets.get(Math.min(start + TABLETS_PER_CHECK, tablets.size()) - 1)
                            .keys()
                            .end());
            checks.add(() -> verifyIndexes(keys));
        }
        return checks;
    }

    @Override
    public void setRangeHandler(RangeHandler handler) {
        wrappedTier.setRangeHandler(handler);
    }

    @Override
    public void startMaintenance(MaintenancePacer pacer) {
        wrappedTier.startMaintenance(pacer);
        mayMerge = true;
    }

    @Override
    public void reclaimNextRangeDeletions() {
        wrappedTier.reclaimNextRangeDeletions();
    }

    @Override
    public void close() {
        merger.close();
        committer.stopCommits();
        files.close();
        wrappedTier.close();
    }

    TabletSet getSet() {
        return committer.getSet();
    }

    /** Its segments can become main extents. */
    private ExtentWriter createBulkSegmentWriter() {
        var writer = new ExtentWriter(files, runPacer);
        writer.setLayout(options.blockBytes(), options.tabletBytes() / 4 * 3, TabletOptions.CHANGE_FILTER_BITS);
        return writer;
    }

    /** A scan reads those that are not cached, unless a salvage has hidden them. */
    private long verifyIndexes(KeyRange keys) {
        TabletVersions.Pin pin = committer.pinSet();
        try {
            List<Extent> extents =
                    pin.getSet().listExtents(keys).filter(Extent::isIndexCached).toList();
            extents.forEach(Extent::verifyStoredIndex);
            return extents.stream()
                    .mapToLong(extent ->
                            extent.getByteCount() - extent.getLocation().dataBytes())
                    .sum();
        } finally {
            pin.releaseReference();
        }
    }

    private void commitRun(List<Segment> segments) {
        merger.mergeExcessRuns();
        committer.commitChange(set -> set.withRun(new Run(set.getLastRunNumber() + 1, List.of(), segments), 0));
        merger.scheduleStep();
    }
}
