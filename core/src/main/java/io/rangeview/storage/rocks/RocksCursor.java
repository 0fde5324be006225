package io.rangeview.storage.rocks;

import io.rangeview.codec.ByteReader;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** An iterator of a {@link RocksStore}. Its monitor lets the store close it safely while a worker uses it. */
final class RocksCursor implements StoreIterator, RocksHandle {
    private static final long BULK_READAHEAD_BYTES = 256 << 10;
    private static final byte[] NO_BYTES = {};

    private final Path directory;
    private final Set<RocksHandle> openHandles;
    private final Scan scan;
    private final Slice lowerBound;
    private final Slice upperBound;
    private final ReadOptions options;
    private final RocksIterator iterator;
    private byte @Nullable [] valueBuffer;
    private boolean isAtRecord;
    private boolean isExhausted;
    private boolean isClosed;

    RocksCursor(
            RocksDB database,
            ColumnFamilyHandle family,
            @Nullable Snapshot snapshot,
            Scan scan,
            boolean hasUpperBound,
            Path directory,
            Set<RocksHandle> openHandles) {
        this.directory = directory;
        this.openHandles = openHandles;
        this.scan = scan;
        isExhausted = hasUpperBound && scan.isEmpty();
        // With bounds, RocksDB stops at the end of the range instead of skipping the tombstones beyond it.
        lowerBound = new Slice(scan.start());
        upperBound = new Slice(scan.end());
        options = new ReadOptions().setIterateLowerBound(lowerBound);
        if (hasUpperBound) {
            options.setIterateUpperBound(upperBound);
        }
        if (snapshot != null) {
            options.setSnapshot(snapshot);
        }
        if (scan.isBulkScan()) {
            options.setFillCache(false).setReadaheadSize(scan.isReversed() ? 0 : BULK_READAHEAD_BYTES);
        }
        iterator = database.newIterator(family, options);
    }

    @Override
    public synchronized boolean next() {
        checkOpen();
        if (isExhausted) {
            return false;
        }
        advance();
        isAtRecord = iterator.isValid();
        if (!isAtRecord) {
            try {
                iterator.status();
            } catch (RocksDBException exception) {
                throw RocksErrors.translate(directory, exception);
            }
            isExhausted = true;
        }
        return isAtRecord;
    }

    @Override
    public synchronized byte[] getKey() {
        checkAtRecord();
        return iterator.key();
    }

    @Override
    public synchronized byte[] getValue() {
        checkAtRecord();
        return iterator.value();
    }

    /** Reuses one array, because allocating one in JNI costs as much as filling it. */
    @Override
    public synchronized ByteReader borrowValue() {
        checkAtRecord();
        byte[] buffer = valueBuffer;
        int length = buffer == null ? 0 : iterator.value(buffer);
        if (buffer == null || length > buffer.length) {
            buffer = iterator.value();
            length = buffer.length;
            valueBuffer = buffer;
        }
        return new ByteReader(buffer, 0, length);
    }

    @Override
    public synchronized int getValueLength() {
        checkAtRecord();
        return iterator.value(NO_BYTES);
    }

    @Override
    public synchronized ByteReader borrowValuePrefix(int minBytes) {
        byte[] prefix = new byte[Math.min(minBytes, getValueLength())];
        iterator.value(prefix);
        return new ByteReader(prefix);
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        iterator.close();
        options.close();
        lowerBound.close();
        upperBound.close();
        openHandles.remove(this);
    }

    private void advance() {
        if (scan.isReversed()) {
            if (isAtRecord) {
                iterator.prev();
            } else {
                iterator.seekToLast();
            }
        } else if (isAtRecord) {
            iterator.next();
        } else {
            iterator.seekToFirst();
        }
    }

    private void checkAtRecord() {
        checkOpen();
        if (!isAtRecord) {
            throw new IllegalStateException("the iterator is not at a record");
        }
    }

    private void checkOpen() {
        if (isClosed) {
            throw new StorageException("an iterator of the store in " + directory + " is closed");
        }
    }
}
