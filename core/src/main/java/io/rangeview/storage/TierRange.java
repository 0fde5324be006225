package io.rangeview.storage;

import java.util.Optional;
import java.util.function.Consumer;

/** The files of one base range in a {@link DiskTier}. {@link RangeStore} describes the methods. The defaults are for a tier without any. */
public interface TierRange {
    TierRange WITHOUT_OWN_FILES = new TierRange() {};

    default boolean hasOwnFiles() {
        return false;
    }

    default boolean isQuarantined() {
        return false;
    }

    /** The files hold the checkpoints that have ended, so the memory layer flushes first. */
    default Optional<RangeCheckpoint> openCheckpoint() {
        return Optional.empty();
    }

    default boolean canInstallFiles() {
        return false;
    }

    /**
     * @param installer is called by {@link IncomingFiles#installStore}. It flushes the memory layer, runs its argument, which is the commit,
     *     and then discards all that it has cached of the range, in every family
     */
    default IncomingFiles openIncomingFiles(Consumer<Runnable> installer) {
        throw new UnsupportedOperationException("this tier has no files for single ranges");
    }

    default void deleteIncomingFiles() {}
}
