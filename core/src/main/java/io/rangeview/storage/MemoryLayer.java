package io.rangeview.storage;

/** A store over a {@link DiskTier}, as the thread that ticks it uses it. */
public interface MemoryLayer extends Stores, AutoCloseable {
    /** A number of {@link #write} calls, and the bytes that they added to the flushes. */
    record WriteVolume(long writeCount, long byteCount) {}

    /** Updates the statistics, starts the flush of old writes, and frees memory. One thread calls it, about five times a second. */
    void handleTick();

    /** Returns false if {@link #adjustCache} would change nothing, whatever its argument. */
    boolean isCacheAdjustable();

    /**
     * Lets a full cache grow by one step if {@code spareBytes} allows that. A negative {@code spareBytes} makes it return as much to the
     * operating system. The ticking thread calls it.
     */
    void adjustCache(long spareBytes);

    /** Chooses whether a flush that lacks disk space waits, and with it the writers. By default it fails. */
    void setWaitsForSpace(boolean isEnabled);

    /** Returns what the store has taken since it was opened. */
    WriteVolume getWriteVolume();

    CacheUsage getCacheUsage();

    /** Flushes if the disk allows, and closes the tier. Threads that still use the store get a {@link StorageException}. */
    @Override
    void close();
}
