package io.rangeview.storage;

/** A store's access to the budget that all maintenance of its node shares. Thread-safe. */
public interface MaintenancePacer {
    /** Runs {@code onGranted}, which is cheap, on any thread once the store may read or write {@code byteCount} bytes. */
    void requestBudget(long byteCount, Runnable onGranted);
}
