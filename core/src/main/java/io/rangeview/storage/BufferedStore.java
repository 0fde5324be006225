package io.rangeview.storage;

import io.rangeview.schema.KeyRange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Store} that collects writes in a {@link WriteBuffer} and hands them to RocksDB in key order, which costs a
 * fraction of random memtable inserts. See journal/write-buffer.md.
 *
 * <p>A read consults three layers: the active buffer, the previous one and RocksDB. When the active buffer is full, old
 * or asked to flush, it becomes the previous one, and this store's thread writes it to RocksDB as one atomic batch and
 * flushes that. It then stays as a cache for point reads.
 *
 * <p>Invariant: RocksDB holds all buffers before the previous one, and nothing of the active one.
 */
final class BufferedStore implements Store, AutoCloseable {
    /** Bounds the writes that the Raft log and the feeds must repeat after a crash. */
    private static final long MAX_BUFFER_AGE_NANOS = TimeUnit.SECONDS.toNanos(60);

    private record Layers(WriteBuffer active, WriteBuffer previous, boolean isPreviousDurable) {}

    private final RocksStore database;
    private final long bufferBytes;
    private final Thread flushThread;

    // The monitor guards the changes of all mutable fields.
    private final Object monitor = new Object();
    private volatile Layers layers = new Layers(new WriteBuffer(), new WriteBuffer(), true);
    private volatile boolean isClosed;
    private @Nullable RuntimeException flushFailure;
    private long activeBufferNumber = 1;
    private long durableBufferNumber;
    private long firstWriteNanos;

    /** Takes over {@code database}. The two buffers take up to {@code bufferBytes} of heap each. */
    BufferedStore(RocksStore database, long bufferBytes, String threadName) {
        this.database = database;
        this.bufferBytes = bufferBytes;
        this.flushThread = Thread.ofPlatform().name(threadName).daemon().start(this::flushUntilClosed);
    }

    @Override
    public void write(WriteSet writes) {
        if (writes.isEmpty()) {
            return;
        }
        synchronized (monitor) {
            checkWritable();
            while (layers.active().getByteCount() >= bufferBytes) {
                rotateBuffersOrWait();
            }
            if (layers.active().isEmpty()) {
                firstWriteNanos = System.nanoTime();
            }
            layers.active().write(writes);
        }
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        checkOpen();
        WriteBuffer.Lookup lookup = findKey(layers, family, key, WriteBuffer.LATEST);
        return lookup == null ? database.get(family, key) : lookup.value();
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        try (StoreSnapshot snapshot = openSnapshot()) {
            return snapshot.openIterator(family, start, end, isReversed, isBulkScan);
        }
    }

    @Override
    public StoreSnapshot openSnapshot() {
        while (true) {
            Layers currentLayers = layers;
            StoreSnapshot databaseSnapshot = database.openSnapshot();
            LayeredSnapshot snapshot = new LayeredSnapshot(currentLayers, databaseSnapshot);
            // After a rotation, RocksDB's snapshot might hold later writes than the pinned ones.
            if (layers.active() == currentLayers.active()) {
                return snapshot;
            }
            snapshot.close();
        }
    }

    @Override
    public void flush() {
        synchronized (monitor) {
            checkWritable();
            long requiredNumber = layers.active().isEmpty() ? activeBufferNumber - 1 : activeBufferNumber;
            while (activeBufferNumber == requiredNumber) {
                rotateBuffersOrWait();
            }
            while (durableBufferNumber < requiredNumber) {
                waitForFlush();
            }
        }
    }

    @Override
    public boolean isNearWriteStall() {
        Layers currentLayers = layers;
        return database.isNearWriteStall()
                || (!currentLayers.isPreviousDurable() && currentLayers.active().getByteCount() >= bufferBytes / 4 * 3);
    }

    @Override
    public long getDiskBytes() {
        return database.getDiskBytes();
    }

    /** Updates the statistics, and starts the flush of an old buffer. */
    void handleTick() {
        database.refreshStatistics();
        synchronized (monitor) {
            boolean isOld = !layers.active().isEmpty() && System.nanoTime() - firstWriteNanos >= MAX_BUFFER_AGE_NANOS;
            if (isOld && layers.isPreviousDurable()) {
                rotateBuffers();
            }
        }
    }

    /** Flushes if the disk allows, and closes RocksDB. Workers that still use the store get a StorageException. */
    @Override
    public void close() {
        synchronized (monitor) {
            isClosed = true;
            monitor.notifyAll();
        }
        try {
            flushThread.join();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
        database.close();
    }

    private static WriteBuffer.@Nullable Lookup findKey(Layers layers, Family family, byte[] key, long sequence) {
        WriteBuffer.Lookup lookup = layers.active().findKey(family, key, sequence);
        return lookup == null ? layers.previous().findKey(family, key, WriteBuffer.LATEST) : lookup;
    }

    private void rotateBuffersOrWait() {
        if (layers.isPreviousDurable()) {
            rotateBuffers();
        } else {
            waitForFlush();
        }
    }

    private void rotateBuffers() {
        layers = new Layers(new WriteBuffer(), layers.active(), false);
        activeBufferNumber++;
        monitor.notifyAll();
    }

    private void waitForFlush() {
        waitForChange();
        checkWritable();
    }

    @SuppressWarnings("WaitNotInLoop") // Every caller loops on its own condition.
    private void waitForChange() {
        try {
            monitor.wait();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new StorageException("interrupted while waiting for a flush", exception);
        }
    }

    private void flushUntilClosed() {
        try {
            for (WriteBuffer buffer = takeBuffer(); buffer != null; buffer = takeBuffer()) {
                database.writeDurably(buffer::copyTo, buffer.getByteCount());
                synchronized (monitor) {
                    layers = new Layers(layers.active(), buffer, true);
                    durableBufferNumber++;
                    monitor.notifyAll();
                }
            }
        } catch (RuntimeException failure) {
            synchronized (monitor) {
                flushFailure = failure;
                monitor.notifyAll();
            }
        }
    }

    /** Waits for a buffer to flush. Returns null once the store is closed and all its writes are durable. */
    private @Nullable WriteBuffer takeBuffer() {
        synchronized (monitor) {
            while (layers.isPreviousDurable() && !isClosed) {
                waitForChange();
            }
            if (layers.isPreviousDurable() && !layers.active().isEmpty()) {
                rotateBuffers();
            }
            return layers.isPreviousDurable() ? null : layers.previous();
        }
    }

    private void checkWritable() {
        checkOpen();
        if (flushFailure != null) {
            throw flushFailure;
        }
    }

    private void checkOpen() {
        if (isClosed) {
            throw new StorageException("the store is closed");
        }
    }

    private final class LayeredSnapshot implements StoreSnapshot {
        private final StoreSnapshot databaseSnapshot;
        private final AtomicBoolean isReleased = new AtomicBoolean();
        private Layers pinnedLayers;
        private long sequence;

        LayeredSnapshot(Layers pinnedLayers, StoreSnapshot databaseSnapshot) {
            this.pinnedLayers = pinnedLayers;
            this.databaseSnapshot = databaseSnapshot;
            this.sequence = pinnedLayers.active().pin();
        }

        @Override
        public byte @Nullable [] get(Family family, byte[] key) {
            checkNotReleased();
            WriteBuffer.Lookup lookup = findKey(pinnedLayers, family, key, sequence);
            return lookup == null ? databaseSnapshot.get(family, key) : lookup.value();
        }

        @Override
        public StoreIterator openIterator(
                Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
            checkNotReleased();
            Function<Scan, StoreIterator> databaseLayer =
                    scan -> databaseSnapshot.openIterator(family, scan.start(), scan.end(), isReversed, isBulkScan);
            Function<Scan, StoreIterator> olderLayers = pinnedLayers.isPreviousDurable()
                    ? databaseLayer
                    : scan -> new BufferIterator(
                            pinnedLayers.previous(), WriteBuffer.LATEST, family, scan, databaseLayer);
            Scan scan = new Scan(start, end, isReversed, isBulkScan);
            return new BufferIterator(pinnedLayers.active(), sequence, family, scan, olderLayers);
        }

        @Override
        public void narrowTo(Map<Family, List<KeyRange>> rangesByFamily) {
            checkNotReleased();
            BufferExcerpt excerpt = new BufferExcerpt(rangesByFamily);
            if (!pinnedLayers.isPreviousDurable()) {
                excerpt.addBuffer(pinnedLayers.previous(), WriteBuffer.LATEST);
            }
            excerpt.addBuffer(pinnedLayers.active(), sequence);
            pinnedLayers.active().unpin();
            pinnedLayers = new Layers(excerpt.getBuffer(), new WriteBuffer(), true);
            sequence = excerpt.getBuffer().pin();
        }

        @Override
        public void close() {
            if (isReleased.compareAndSet(false, true)) {
                databaseSnapshot.close();
                pinnedLayers.active().unpin();
            }
        }

        private void checkNotReleased() {
            checkOpen();
            if (isReleased.get()) {
                throw new StorageException("the snapshot is closed");
            }
        }
    }
}
