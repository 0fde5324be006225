package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.storage.StorageException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.collections.LongArrayList;

/** An excerpt in {@link OverflowPages}, so that the cache makes room for it. */
final class PagedExcerpt implements Excerpt {
    private final OverflowPages pages;
    private final LongArrayList locations = new LongArrayList();
    private final long freeCount;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    /** The keys of {@code cursors} ascend. */
    PagedExcerpt(OverflowPages pages, List<BatchCursor> cursors) {
        this.pages = pages;
        var key = new ByteSlice();
        var value = new ByteSlice();
        try {
            for (BatchCursor cursor : cursors) {
                while (cursor.nextRecord()) {
                    locations.addLong(
                            pages.storeRecord(cursor.getKey(key), cursor.isDeletion() ? null : cursor.getValue(value)));
                }
            }
        } catch (StorageException exception) {
            close();
            throw exception;
        }
        this.freeCount = pages.getFreeCount();
    }

    @Override
    public int getRecordCount() {
        return locations.size();
    }

    @Override
    public ByteSlice getKey(int index, ByteSlice key) {
        byte[] bytes = readRecord(index, false).key();
        return key.setBytes(bytes, 0, bytes.length);
    }

    @Override
    public boolean isDeletion(int index) {
        return readRecord(index, false).value() == null;
    }

    @Override
    public ByteSlice getValue(int index, ByteSlice value) {
        OverflowPages.Content content = readRecord(index, true);
        byte[] bytes = content.value();
        if (bytes == null || !content.isIntact()) {
            throw new StorageException("record " + index + " of a snapshot has a checksum mismatch in memory");
        }
        return value.setBytes(bytes, 0, bytes.length);
    }

    @Override
    public void close() {
        if (isClosed.compareAndSet(false, true)) {
            locations.forEachLong(pages::releaseRecord);
        }
    }

    private OverflowPages.Content readRecord(int index, boolean readsValue) {
        OverflowPages.Content content = pages.tryReadRecord(locations.getLong(index), freeCount, readsValue);
        if (content == null) {
            throw new StorageException("the snapshot is closed");
        }
        return content;
    }
}
