package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.LargeCellScan;
import io.rangeview.storage.ResidentSnapshot;
import io.rangeview.storage.Scan;
import io.rangeview.storage.SingleKeyIterator;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.resident.ResidentOptions.SpillDirectory;
import io.rangeview.storage.resident.StoreState.Pin;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A snapshot of a {@link ResidentStore}. It pins an epoch, until it is narrowed to a copy of the records that its tier lacks. */
final class PinnedSnapshot implements ResidentSnapshot {
    private static final Logger LOGGER = LoggerFactory.getLogger(PinnedSnapshot.class);

    /** An excerpt above this fraction of its flush period saves less than sharing that with other snapshots does. */
    private static final int MAX_EXCERPT_DIVISOR = 4;

    private static final long EMPTY_EXCERPT_BYTES = 8 << 10;
    private static final int RECORD_OVERHEAD_BYTES = 48;

    /** Each has up to four memory mappings, of which Linux allows a process 65,530 by default. */
    private static final int MAX_SPILLED_SNAPSHOT_COUNT = 2048;

    /** The limits of one store's retained snapshots. */
    record Retention(
            long checkpointBytes,
            RetentionBudget memoryBudget,
            RetentionBudget diskBudget,
            @Nullable SpillDirectory spillDirectory) {
        private static final int MAX_SPILLED_PERIOD_COUNT = 32;

        /** The memory is for one flush period, which its last write can take past its limit, and some excerpts. */
        Retention(long checkpointBytes, @Nullable SpillDirectory spillDirectory) {
            this(
                    checkpointBytes,
                    new RetentionBudget(checkpointBytes + checkpointBytes / 4),
                    new RetentionBudget(MAX_SPILLED_PERIOD_COUNT * checkpointBytes),
                    spillDirectory);
        }
    }

    private final Epochs epochs;
    private final Pin pin;
    private final Retention retention;
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private SnapshotLayers layers;
    private Runnable budgetRelease = () -> {};
    private MergingIterator.Mode scanMode = MergingIterator.Mode.READ_AND_OFFER;

    PinnedSnapshot(Epochs epochs, Pin pin, SnapshotLayers layers, Retention retention) {
        this.epochs = epochs;
        this.pin = pin;
        this.layers = layers;
        this.retention = retention;
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        return getLayers().readValue(family, key);
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        if (family == Family.ROWS && !isBulkScan && new KeyRange(start, end).isSingleKey()) {
            return new SingleKeyIterator(start, get(family, start));
        }
        Scan scan = new Scan(start, end, isReversed, isBulkScan);
        return getLayers().openIterator(family, scan, scanMode);
    }

    /** Makes scans add only their heads to the cache. Call it before the first. */
    void disableFilling() {
        scanMode = MergingIterator.Mode.READ_AND_CACHE_HEAD;
    }

    @Override
    public ResidentIterator openResidentIterator(Scan scan) {
        return getLayers().openIterator(Family.ROWS, scan, MergingIterator.Mode.STOP);
    }

    /** Caches the first {@code maxRecordCount} rows of {@code scan}. It blocks on the disk. */
    void loadInterval(Scan scan, int maxRecordCount) {
        try (StoreIterator rows = getLayers().openIterator(Family.ROWS, scan, MergingIterator.Mode.READ_AND_CACHE)) {
            int recordCount = 0;
            while (recordCount < maxRecordCount && rows.next()) {
                recordCount++;
            }
        }
    }

    /** The resident cells come last. */
    @Override
    public LargeCellScan scanLargeCells(List<byte[]> keys) {
        IntArrayList tierIndexes = new IntArrayList();
        IntArrayList residentIndexes = new IntArrayList();
        for (int index = 0; index < keys.size(); index++) {
            (getLayers().isCellInTier(keys.get(index)) ? tierIndexes : residentIndexes).addInt(index);
        }
        LargeCellScan tierCells = getLayers()
                .getTier()
                .scanLargeCells(tierIndexes.stream().map(keys::get).toList());
        LargeCellScan keyedReader = ResidentSnapshot.super.scanLargeCells(keys);
        return position -> {
            if (position >= tierIndexes.size()) {
                return keyedReader.readValue(residentIndexes.getInt(position - tierIndexes.size()));
            }
            LargeCellScan.Value value = tierCells.readValue(position);
            return new LargeCellScan.Value(tierIndexes.getInt(value.index()), value.bytes());
        };
    }

    @Override
    public void narrowTo(Map<Family, List<KeyRange>> rangesByFamily) {
        Map<Family, Excerpt> excerpts = new EnumMap<>(Family.class);
        try {
            rangesByFamily.forEach(
                    (family, ranges) -> excerpts.put(family, getLayers().copyRecords(openCursors(family, ranges))));
            replaceLayers(rangesByFamily, excerpts);
        } catch (StorageException exception) {
            excerpts.values().forEach(Excerpt::close);
            throw exception;
        }
    }

    @Override
    public boolean tryRetainRanges(Map<Family, List<KeyRange>> rangesByFamily) {
        long excerptBytes = EMPTY_EXCERPT_BYTES + estimateExcerptBytes(rangesByFamily);
        boolean lacksPreviousPeriod = pin.includedEpoch() < pin.period().startEpoch();
        long pinnedBytes = pin.period().dirtyBytes().get() + (lacksPreviousPeriod ? retention.checkpointBytes() : 0);
        RetentionBudget budget = retention.memoryBudget();
        if (!layers.isNarrowed()
                && excerptBytes > pinnedBytes / MAX_EXCERPT_DIVISOR
                && tryHoldBudget(budget.trySharePeriod(pin.period().flushNumber(), pinnedBytes))) {
            return true;
        }
        if (!tryHoldBudget(budget.tryReserveBytes(excerptBytes))) {
            return false;
        }
        narrowTo(rangesByFamily);
        return true;
    }

    @Override
    public boolean trySpillRanges(Map<Family, List<KeyRange>> rangesByFamily) {
        SpillDirectory directory = retention.spillDirectory();
        RetentionBudget budget = retention.diskBudget();
        long fileBytes =
                Math.max(estimateExcerptBytes(rangesByFamily), budget.getMaxBytes() / MAX_SPILLED_SNAPSHOT_COUNT);
        if (directory == null
                || fileBytes
                        > Math.min(Integer.MAX_VALUE, directory.availableBytes().getAsLong())
                || !tryHoldBudget(budget.tryReserveBytes(fileBytes))) {
            return false;
        }
        Map<Family, Excerpt> files = new EnumMap<>(Family.class);
        boolean isWritten = false;
        try {
            for (Map.Entry<Family, List<KeyRange>> entry : rangesByFamily.entrySet()) {
                Family family = entry.getKey();
                files.put(family, SpillFile.writeRecords(directory.path(), openCursors(family, entry.getValue())));
            }
            isWritten = true;
        } catch (IOException exception) {
            LOGGER.warn("Cannot write a snapshot of {} bytes to {}", fileBytes, directory.path(), exception);
            return false;
        } finally {
            if (!isWritten) {
                files.values().forEach(Excerpt::close);
            }
        }
        replaceLayers(rangesByFamily, files);
        return true;
    }

    @Override
    public boolean pinsObsoleteMemory() {
        StoreState state = epochs.getState();
        boolean isCheckpointed = state.tier().evictableEpoch() >= pin.epoch();
        return !layers.isNarrowed()
                && (pin.isObsolete(state)
                        || (isCheckpointed
                                && Checkpointer.isOversized(
                                        pin.period().dirtyBytes().get() - retention.checkpointBytes(),
                                        retention.checkpointBytes())));
    }

    @Override
    public void close() {
        if (isClosed.compareAndSet(false, true)) {
            budgetRelease.run();
            layers.releaseReference();
        }
    }

    /** Keeps a reservation until {@link #close}, in place of any earlier one. */
    private boolean tryHoldBudget(@Nullable Runnable release) {
        if (release == null) {
            return false;
        }
        budgetRelease.run();
        budgetRelease = release;
        return true;
    }

    private void replaceLayers(Map<Family, List<KeyRange>> rangesByFamily, Map<Family, Excerpt> excerpts) {
        SnapshotLayers previous = getLayers();
        layers = previous.narrowTo(rangesByFamily, excerpts);
        previous.releaseReference();
    }

    private List<BatchCursor> openCursors(Family family, List<KeyRange> ranges) {
        return KeyRanges.mergeRanges(ranges).stream()
                .map(keys -> getLayers().openChangedRecords(family, new Scan(keys.start(), keys.end(), false, true)))
                .toList();
    }

    private long estimateExcerptBytes(Map<Family, List<KeyRange>> rangesByFamily) {
        long byteCount = 0;
        var slice = new ByteSlice();
        for (Map.Entry<Family, List<KeyRange>> entry : rangesByFamily.entrySet()) {
            for (BatchCursor cursor : openCursors(entry.getKey(), entry.getValue())) {
                while (cursor.nextRecord()) {
                    byteCount += RECORD_OVERHEAD_BYTES + cursor.getKey(slice).getLength();
                    byteCount +=
                            cursor.isDeletion() ? 0 : cursor.getValue(slice).getLength();
                }
            }
        }
        return byteCount;
    }

    private SnapshotLayers getLayers() {
        if (isClosed.get()) {
            throw new StorageException("the snapshot is closed");
        }
        return layers;
    }
}
