package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What decides which versions a store must keep, and what it may cache. {@link Epochs} replaces it as a whole.
 *
 * <p>Whoever drops a version or installs a load must read the state <em>after</em> latching the leaf. An older one may lack a snapshot for
 * which a writer has kept a version, or the checkpoint after which the load's key was evicted.
 *
 * @param epoch is that of the writes that start now
 * @param pins ascend by epoch and by included epoch
 */
record StoreState(long epoch, PinList pins, FlushPeriod period, TierState tier) {

    /**
     * An open snapshot or a running checkpoint, which sees the versions up to {@code epoch}.
     *
     * @param includedEpoch is the epoch up to which its tier has all versions
     * @param isCaching is whether it also reads the resident versions that its tier has
     */
    record Pin(long epoch, long includedEpoch, long tierVersion, FlushPeriod period, boolean isCaching) {
        /** Returns whether the store has started two flush periods since, so that the pin holds memory beyond their budget. */
        boolean isObsolete(StoreState state) {
            return state.period.flushNumber() >= period.flushNumber() + 2;
        }
    }

    /** The writes with epochs above {@code startEpoch}, which flush {@code flushNumber} makes durable. They take {@code dirtyBytes}. */
    record FlushPeriod(long flushNumber, long startEpoch, AtomicLong dirtyBytes) {}

    /** Hides {@code keys} in each tier that lacks {@code epoch}. The resident records of those keys were deleted one by one. */
    record RangeDeletion(Family family, KeyRange keys, long epoch) {
        boolean containsKey(Family keyFamily, ByteSlice key) {
            return family == keyFamily
                    && Leaf.compareBound(keys.start(), key) <= 0
                    && Leaf.compareBound(keys.end(), key) > 0;
        }

        boolean overlapsKeys(Family keyFamily, KeyRange otherKeys) {
            return family == keyFamily && !keys.intersect(otherKeys).isEmpty();
        }
    }

    /** The keys of {@code range} within {@code keys}, which the tier gets without a checkpoint. Nothing cached of them is valid. */
    record Bypass(KeyRange keys, RangeBounds range) {
        boolean overlapsKeys(Family family, KeyRange otherKeys) {
            KeyRange sharedKeys = keys.intersect(otherKeys);
            return !sharedKeys.isEmpty()
                    && (range.equals(RangeBounds.ALL_TOKENS) || range.mayOverlapKeys(family, sharedKeys));
        }
    }

    /**
     * @param evictableEpoch is the epoch of the last checkpoint that all new snapshots of the tier include
     * @param minLoadVersion is the tier's version after the commits of all bypasses that have ended
     */
    record TierState(
            long evictableEpoch, long minLoadVersion, List<RangeDeletion> rangeDeletions, List<Bypass> bypasses) {}

    StoreState withTier(TierState newTier) {
        return new StoreState(epoch, pins, period, newTier);
    }

    /** Returns whether a snapshot requires a version that it sees in {@code [versionEpoch, endEpoch)}, because its tier lacks it. */
    boolean isVersionRequired(long versionEpoch, long endEpoch) {
        int index = pins.findFirstPin(versionEpoch);
        return index < pins.size() && pins.get(index).epoch < endEpoch && pins.get(index).includedEpoch < versionEpoch;
    }

    /** Returns what the snapshots need of the version with {@code tag}, which was overwritten at {@code endEpoch}. */
    VersionLog.Use findVersionUse(long tag, long endEpoch) {
        long versionEpoch = Tags.getEpoch(tag);
        if (pins.isEmpty() || pins.getLast().epoch < versionEpoch || Tags.hasFlag(tag, Tags.BOUNDARY)) {
            return VersionLog.Use.NONE;
        }
        if (!Tags.hasFlag(tag, Tags.CACHED) && isVersionRequired(versionEpoch, endEpoch)) {
            return VersionLog.Use.REQUIRED;
        }
        for (int index = pins.findFirstPin(endEpoch) - 1;
                index >= 0
                        && pins.get(index).epoch >= versionEpoch
                        && !pins.get(index).isObsolete(this);
                index--) {
            if (pins.get(index).isCaching) {
                return VersionLog.Use.OPTIONAL;
            }
        }
        return VersionLog.Use.NONE;
    }

    /** Returns whether a snapshot may see a version that ended at {@code endEpoch} or earlier. */
    boolean hasPinBefore(long endEpoch) {
        return !pins.isEmpty() && pins.get(0).epoch < endEpoch;
    }

    /** Returns false if no snapshot sees an old version of the record with {@code tag}. */
    boolean mayUseOldVersions(long tag) {
        return Tags.hasFlag(tag, Tags.OLD_VERSIONS) && hasPinBefore(Tags.getEpoch(tag));
    }

    /** Returns whether every reader that sees a current version of {@code versionEpoch} also finds it in its tier. */
    boolean isEvictable(long versionEpoch) {
        return versionEpoch <= tier.evictableEpoch && !isVersionRequired(versionEpoch, Long.MAX_VALUE);
    }

    /** Returns whether a range deletion in {@code (includedEpoch, readEpoch]} contains {@code key}. */
    boolean isKeyDeleted(Family family, ByteSlice key, long includedEpoch, long readEpoch) {
        List<RangeDeletion> deletions = tier.rangeDeletions;
        for (int index = 0; index < deletions.size(); index++) {
            RangeDeletion deletion = deletions.get(index);
            if (deletion.epoch > includedEpoch && deletion.epoch <= readEpoch && deletion.containsKey(family, key)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the range deletions in {@code (includedEpoch, readEpoch]} that overlap {@code keys}, in any order. */
    List<KeyRange> listDeletedRanges(Family family, KeyRange keys, long includedEpoch, long readEpoch) {
        return tier.rangeDeletions.isEmpty()
                ? List.of()
                : tier.rangeDeletions.stream()
                        .filter(deletion -> deletion.epoch > includedEpoch
                                && deletion.epoch <= readEpoch
                                && deletion.overlapsKeys(family, keys))
                        .map(RangeDeletion::keys)
                        .toList();
    }

    boolean isBypassed(Family family, KeyRange keys) {
        return !tier.bypasses.isEmpty() && tier.bypasses.stream().anyMatch(bypass -> bypass.overlapsKeys(family, keys));
    }

    boolean isBypassed(Family family, ByteSlice key) {
        return !tier.bypasses.isEmpty() && isBypassed(family, KeyRange.ofKey(key.toByteArray()));
    }

    StoreState addPin(Pin pin, FlushPeriod nextPeriod) {
        return new StoreState(epoch + 1, pins.withPin(pin), nextPeriod, tier);
    }

    StoreState removePin(Pin pin) {
        return new StoreState(epoch, pins.withoutPin(pin), period, tier);
    }
}
