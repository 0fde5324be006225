package io.rangeview.storage.buffer;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.LargeCellScan;
import io.rangeview.storage.Scan;
import io.rangeview.storage.SingleKeyIterator;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A snapshot of a {@link BufferedStore}: pins of its write buffers, over a snapshot of RocksDB. */
final class LayeredSnapshot implements StoreSnapshot {
    private static final Logger LOGGER = LoggerFactory.getLogger(LayeredSnapshot.class);

    /** An excerpt above this fraction of its buffers saves less than sharing those with other snapshots does. */
    private static final int MAX_EXCERPT_DIVISOR = 4;

    private static final long EMPTY_EXCERPT_BYTES = 8 << 10;

    private final AtomicBoolean isReleased = new AtomicBoolean();
    private final RetentionBudget retentionBudget;
    private final @Nullable SpillDirectory spillDirectory;
    private StoreSnapshot databaseSnapshot;
    private WriteBuffer activeBuffer;
    private @Nullable WriteBuffer flushingBuffer;
    private long sequence;
    private Runnable budgetRelease = () -> {};

    /** Creates a snapshot that cannot be retained. */
    LayeredSnapshot(WriteBuffer activeBuffer, @Nullable WriteBuffer flushingBuffer, StoreSnapshot databaseSnapshot) {
        this(activeBuffer, flushingBuffer, databaseSnapshot, new RetentionBudget(0), null);
    }

    /** Takes over {@code databaseSnapshot}. {@code flushingBuffer} is null if that holds the previous buffer. */
    LayeredSnapshot(
            WriteBuffer activeBuffer,
            @Nullable WriteBuffer flushingBuffer,
            StoreSnapshot databaseSnapshot,
            RetentionBudget retentionBudget,
            @Nullable SpillDirectory spillDirectory) {
        this.spillDirectory = spillDirectory;
        this.retentionBudget = retentionBudget;
        this.activeBuffer = activeBuffer;
        this.flushingBuffer = flushingBuffer;
        this.databaseSnapshot = databaseSnapshot;
        this.sequence = activeBuffer.pin();
        if (flushingBuffer != null) {
            flushingBuffer.pin();
        }
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        WriteBuffer.Lookup lookup = findInBuffers(family, key);
        return lookup == null ? databaseSnapshot.get(family, key) : lookup.value();
    }

    private WriteBuffer.@Nullable Lookup findInBuffers(Family family, byte[] key) {
        checkNotReleased();
        WriteBuffer.Lookup lookup = activeBuffer.findKey(family, key, sequence);
        return lookup == null && flushingBuffer != null
                ? flushingBuffer.findKey(family, key, WriteBuffer.LATEST)
                : lookup;
    }

    /** The cells in the buffers come last. */
    @Override
    public LargeCellScan scanLargeCells(List<byte[]> keys) {
        IntArrayList flushedIndexes = new IntArrayList();
        IntArrayList bufferedIndexes = new IntArrayList();
        for (int index = 0; index < keys.size(); index++) {
            (findInBuffers(Family.LARGE_CELLS, keys.get(index)) == null ? flushedIndexes : bufferedIndexes)
                    .addInt(index);
        }
        LargeCellScan flushedCells = databaseSnapshot.scanLargeCells(
                flushedIndexes.stream().map(keys::get).toList());
        LargeCellScan keyedReader = StoreSnapshot.super.scanLargeCells(keys);
        return position -> {
            if (position >= flushedIndexes.size()) {
                return keyedReader.readValue(bufferedIndexes.getInt(position - flushedIndexes.size()));
            }
            LargeCellScan.Value value = flushedCells.readValue(position);
            return new LargeCellScan.Value(flushedIndexes.getInt(value.index()), value.bytes());
        };
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        checkNotReleased();
        if (family == Family.ROWS && !isBulkScan && new KeyRange(start, end).isSingleKey()) {
            return new SingleKeyIterator(start, get(family, start));
        }
        WriteBuffer olderBuffer = flushingBuffer;
        Function<Scan, StoreIterator> databaseLayer =
                scan -> databaseSnapshot.openIterator(family, scan.start(), scan.end(), isReversed, isBulkScan);
        Function<Scan, StoreIterator> olderLayers = olderBuffer == null
                ? databaseLayer
                : scan -> new BufferIterator(olderBuffer, WriteBuffer.LATEST, family, scan, databaseLayer);
        Scan scan = new Scan(start, end, isReversed, isBulkScan);
        return new BufferIterator(activeBuffer, sequence, family, scan, olderLayers);
    }

    @Override
    public void narrowTo(Map<Family, List<KeyRange>> rangesByFamily) {
        checkNotReleased();
        BufferExcerpt excerpt = new BufferExcerpt(rangesByFamily);
        if (flushingBuffer != null) {
            excerpt.addBuffer(flushingBuffer, WriteBuffer.LATEST);
        }
        excerpt.addBuffer(activeBuffer, sequence);
        unpinBuffers();
        activeBuffer = excerpt.getBuffer();
        flushingBuffer = null;
        sequence = activeBuffer.pin();
    }

    @Override
    public boolean tryRetainRanges(Map<Family, List<KeyRange>> rangesByFamily) {
        checkNotReleased();
        List<WriteBuffer> buffers =
                flushingBuffer == null ? List.of(activeBuffer) : List.of(activeBuffer, flushingBuffer);
        long excerptBytes = EMPTY_EXCERPT_BYTES + estimateExcerptBytes(rangesByFamily);
        long pinnedBytes = buffers.stream().mapToLong(WriteBuffer::getByteCount).sum();
        if (excerptBytes > pinnedBytes / MAX_EXCERPT_DIVISOR && retentionBudget.tryShareBuffers(buffers)) {
            budgetRelease = () -> retentionBudget.releaseBuffers(buffers);
            return true;
        }
        if (!retentionBudget.tryReserveBytes(excerptBytes)) {
            return false;
        }
        budgetRelease = () -> retentionBudget.releaseBytes(excerptBytes);
        narrowTo(rangesByFamily);
        return true;
    }

    @Override
    public boolean trySpillRanges(Map<Family, List<KeyRange>> rangesByFamily) {
        checkNotReleased();
        SpillDirectory directory = spillDirectory;
        if (directory == null) {
            return false;
        }
        // The estimate counts each version twice.
        long fileBytes = Math.max(estimateExcerptBytes(rangesByFamily) / 2, directory.getMinSnapshotBytes());
        if (!directory.tryReserveBytes(fileBytes)) {
            return false;
        }
        budgetRelease = () -> directory.budget().releaseBytes(fileBytes);
        try {
            if (flushingBuffer != null) {
                spillBuffer(directory, flushingBuffer, WriteBuffer.LATEST, rangesByFamily);
            }
            spillBuffer(directory, activeBuffer, sequence, rangesByFamily);
        } catch (UncheckedIOException exception) {
            LOGGER.warn("Cannot write a snapshot of {} bytes to {}", fileBytes, directory.path(), exception);
            return false;
        }
        narrowTo(Map.of());
        return true;
    }

    private void spillBuffer(
            SpillDirectory directory,
            WriteBuffer buffer,
            long bufferSequence,
            Map<Family, List<KeyRange>> rangesByFamily) {
        rangesByFamily.forEach((family, ranges) -> {
            SpillFile file = SpillFile.writeVersions(directory.path(), buffer, bufferSequence, family, ranges);
            databaseSnapshot = new SpilledSnapshot(
                    databaseSnapshot, family, file, buffer.listRangeDeletions(family, bufferSequence));
        });
    }

    /** Ignores {@code flushingBuffer}: until their active buffers are retired, all snapshots share one retired buffer at most. */
    @Override
    public boolean pinsObsoleteMemory() {
        return activeBuffer.isRetired();
    }

    @Override
    public void close() {
        if (isReleased.compareAndSet(false, true)) {
            databaseSnapshot.close();
            budgetRelease.run();
            unpinBuffers();
        }
    }

    private long estimateExcerptBytes(Map<Family, List<KeyRange>> rangesByFamily) {
        return BufferExcerpt.estimatePeakBytes(activeBuffer, sequence, rangesByFamily)
                + (flushingBuffer == null
                        ? 0
                        : BufferExcerpt.estimatePeakBytes(flushingBuffer, WriteBuffer.LATEST, rangesByFamily));
    }

    private void unpinBuffers() {
        activeBuffer.unpin();
        if (flushingBuffer != null) {
            flushingBuffer.unpin();
        }
    }

    private void checkNotReleased() {
        if (isReleased.get()) {
            throw new StorageException("the snapshot is closed");
        }
    }
}
