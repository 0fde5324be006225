package io.rangeview.storage.rocks;

/** A snapshot or iterator, which must be closed before its database. Closing is thread-safe and idempotent. */
interface RocksHandle {
    void close();
}
