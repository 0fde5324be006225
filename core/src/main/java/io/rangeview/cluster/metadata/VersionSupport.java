package io.rangeview.cluster.metadata;

import io.rangeview.cluster.FeatureState;
import io.rangeview.cluster.InternalCommand;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.codec.FeatureVersions;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a node's build and data directory contribute to an upgrade.
 *
 * @param directoryMarker durably makes the data directory refuse builds without the given feature version. It blocks
 */
public record VersionSupport(FeatureVersions versions, IntConsumer directoryMarker) {
    /** For a node without a data directory. */
    public static final VersionSupport DEFAULT = new VersionSupport(FeatureVersions.SUPPORTED, _ -> {});

    /**
     * Marks the directory, which must precede storing {@code features}. A build that was rolled back just as a finalization
     * started marks nothing, and so blocks that finalization.
     *
     * @throws UnsupportedVersionException if this build lacks the active version
     */
    void markDirectory(FeatureState features) {
        if (features.activeVersion() > versions.latest()) {
            throw new UnsupportedVersionException("the cluster", features.activeVersion(), versions);
        }
        directoryMarker.accept(Math.min(features.getDirectoryVersion(), versions.latest()));
    }

    /** Returns what the node with {@code nodeId} must submit once it has stored {@code features}, if anything. */
    @Nullable
    MetadataCommand findDueCommand(FeatureState features, long nodeId) {
        if (features.equals(FeatureState.UNVERSIONED)) {
            return new MetadataCommand.FinalizeUpgrade(versions.latest());
        }
        return features.awaitsMarkOf(nodeId) && features.targetVersion() <= versions.latest()
                ? new InternalCommand.ConfirmDirectoryMark(nodeId, features.targetVersion())
                : null;
    }
}
