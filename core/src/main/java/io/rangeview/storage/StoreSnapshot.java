package io.rangeview.storage;

/** An unchanging view of all families of a {@link Store}. Close its iterators before the snapshot. */
public interface StoreSnapshot extends StoreReader, AutoCloseable {
    @Override
    void close();
}
