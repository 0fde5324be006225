package io.rangeview.storage;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts the references to a shared object, starting at one. Once the count is 0 it stays so. Thread-safe. */
public final class ReferenceCounter {
    private final AtomicInteger count = new AtomicInteger(1);

    /** Returns false if the last reference has been released. */
    public boolean tryAddReference() {
        return count.getAndUpdate(oldCount -> oldCount == 0 ? 0 : oldCount + 1) > 0;
    }

    /** The caller must hold a reference. */
    public void addReference() {
        if (!tryAddReference()) {
            throw new IllegalStateException("cannot add a reference after the last one was released");
        }
    }

    /** Returns whether that was the last reference. */
    public boolean releaseReference() {
        int oldCount = count.getAndUpdate(currentCount -> Math.max(0, currentCount - 1));
        if (oldCount == 0) {
            throw new IllegalStateException("more references were released than added");
        }
        return oldCount == 1;
    }
}
