package io.rangeview.storage;

import java.util.Iterator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the damage of a store's files that no scan would: a scan takes blocks and indexes from memory, and reads a deleted file through its
 * open descriptor. One thread uses it at a time.
 */
public final class FileCheck {
    public static final long END = -1;

    private final Supplier<List<LongSupplier>> stepLister;
    private @Nullable Iterator<LongSupplier> steps;

    /** See {@link DiskTier#listFileChecks}. */
    public FileCheck(Supplier<List<LongSupplier>> stepLister) {
        this.stepLister = stepLister;
    }

    /**
     * Returns the number of bytes that it has read, or {@link #END}. It blocks on the disk.
     *
     * @throws CorruptionException if a file is missing or damaged
     */
    public long runNextStep() {
        steps = steps == null ? stepLister.get().iterator() : steps;
        return steps.hasNext() ? steps.next().getAsLong() : END;
    }
}
