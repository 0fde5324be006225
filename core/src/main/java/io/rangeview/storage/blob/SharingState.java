package io.rangeview.storage.blob;

/** Whether a blob file accepts new references, and which flush makes the last accepted one durable. Thread-safe. */
final class SharingState {
    private long lastFlushNumber;
    private boolean isSealed;

    SharingState(long flushNumber) {
        lastFlushNumber = flushNumber;
    }

    /** Returns whether flush {@code flushNumber} may contain a new reference to the file. */
    synchronized boolean tryAddReference(long flushNumber) {
        if (!isSealed) {
            lastFlushNumber = Math.max(lastFlushNumber, flushNumber);
        }
        return !isSealed;
    }

    /** Refuses all further references. */
    synchronized void sealFile() {
        isSealed = true;
    }

    synchronized long getLastFlushNumber() {
        return lastFlushNumber;
    }
}
