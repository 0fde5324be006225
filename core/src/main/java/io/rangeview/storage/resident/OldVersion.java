package io.rangeview.storage.resident;

import org.jspecify.annotations.Nullable;

/**
 * An overwritten version that the snapshots with epochs in {@code [epoch, endEpoch)} see. A snapshot that sees no version reads its tier.
 *
 * @param value is null for a deletion
 * @param isCached see {@link Tags#CACHED}
 */
@SuppressWarnings("ArrayRecordComponent")
record OldVersion(
        long epoch,
        long endEpoch,
        byte @Nullable [] value,
        boolean isCached,
        @Nullable OldVersion older) {

    /** Returns the versions from {@code newest} on that a snapshot still uses. It allocates nothing if those are all. */
    static @Nullable OldVersion pruneVersions(@Nullable OldVersion newest, StoreState state) {
        if (!isAnyUnused(newest, state)) {
            return newest;
        }
        // The versions cover disjoint epochs, so their order does not matter.
        OldVersion result = null;
        for (OldVersion version = newest; version != null; version = version.older) {
            if (state.shouldKeepVersion(version.epoch, version.endEpoch, version.isCached)) {
                result = new OldVersion(version.epoch, version.endEpoch, version.value, version.isCached, result);
            }
        }
        return result;
    }

    static boolean isAnyUnused(@Nullable OldVersion newest, StoreState state) {
        for (OldVersion version = newest; version != null; version = version.older) {
            if (!state.shouldKeepVersion(version.epoch, version.endEpoch, version.isCached)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a snapshot sees one of the versions from {@code newest} on, and its tier lacks that. */
    static boolean isAnyRequired(@Nullable OldVersion newest, StoreState state) {
        for (OldVersion version = newest; version != null; version = version.older) {
            if (!version.isCached && state.isVersionRequired(version.epoch, version.endEpoch)) {
                return true;
            }
        }
        return false;
    }
}
