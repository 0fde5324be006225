package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import org.jspecify.annotations.Nullable;

/**
 * Selects the resident versions that a reader uses. It reads all other keys from its tier.
 *
 * @param epoch it sees the versions up to this
 * @param includedEpoch its tier has the versions up to this
 * @param isCaching whether it also uses those, and gap flags
 */
record ReadView(long epoch, long includedEpoch, boolean isCaching) {
    static final long LATEST_EPOCH = Long.MAX_VALUE;

    ReadView withoutCache() {
        return isCaching ? new ReadView(epoch, includedEpoch, false) : this;
    }

    /** Returns whether the reader uses the current version of a record. */
    boolean usesRecord(long tag) {
        return Tags.getEpoch(tag) <= epoch && (isCaching ? !Tags.hasFlag(tag, Tags.BOUNDARY) : !isInTier(tag));
    }

    boolean isInTier(long tag) {
        return Tags.hasFlag(tag, Tags.CACHED) || Tags.getEpoch(tag) <= includedEpoch;
    }

    boolean usesGaps(Leaf leaf) {
        return isCaching && leaf.getGapEpoch() <= epoch;
    }

    /** Returns whether the reader may use an overwritten version of the record with {@code tag}. */
    boolean mayUseOldVersion(long tag) {
        return Tags.hasFlag(tag, Tags.OLD_VERSIONS) && Tags.getEpoch(tag) > epoch;
    }

    /** Returns the overwritten version of {@code key} that the reader uses, if any. */
    VersionLog.@Nullable Version findOldVersion(LeafTree tree, ByteSlice key) {
        VersionLog.Version version = tree.getVersions().findVersion(key, epoch);
        return version != null && usesRecord(version.tag()) ? version : null;
    }
}
