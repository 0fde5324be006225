package io.rangeview.cluster;

import io.rangeview.codec.FeatureVersions;
import io.rangeview.schema.Column;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's {@linkplain FeatureVersions feature version}, and the progress of raising it.
 *
 * <p>Invariant: {@code activeVersion} rises to {@code targetVersion} only after every member has marked its data directory with
 * {@code targetVersion}. So no member can start a build that cannot read what the others write.
 *
 * @param activeVersion selects the encodings that the nodes write
 * @param targetVersion above {@code activeVersion} during a finalization, and otherwise equal to it, except in {@link #UNVERSIONED}
 * @param markedNodeIds the members that have confirmed their mark; empty unless a finalization is in progress
 */
public record FeatureState(int activeVersion, int targetVersion, List<Long> markedNodeIds) {
    /** The state after a release up to 0.3.0. That upgrade has no rollback, so the nodes finalize it by themselves. */
    public static final FeatureState UNVERSIONED = new FeatureState(FeatureVersions.FIRST, 0, List.of());

    public FeatureState {
        markedNodeIds = List.copyOf(markedNodeIds);
    }

    public static FeatureState createActive(int version) {
        return new FeatureState(version, version, List.of());
    }

    public boolean isFinalizing() {
        return targetVersion > activeVersion;
    }

    /** Returns the version with which a node marks its data directory before it stores this state. */
    public int getDirectoryVersion() {
        return Math.max(activeVersion, targetVersion);
    }

    /** Returns whether a finalization waits for the member with {@code nodeId}. */
    public boolean awaitsMarkOf(long nodeId) {
        return isFinalizing() && !markedNodeIds.contains(nodeId);
    }

    /** Returns why the nodes must not store {@code schema} yet, or null if the active version has all that it uses. */
    public @Nullable String findRefusal(Schema schema) {
        if (activeVersion < FeatureVersions.COUNTERS && schema.tables().stream().anyMatch(Table::isCounterTable)) {
            return describeMissingVersion("counters", FeatureVersions.COUNTERS);
        }
        if (activeVersion < FeatureVersions.DATA_PATH
                && schema.getViews().stream().anyMatch(Table::isAggregateView)) {
            return describeMissingVersion("views with GROUP BY", FeatureVersions.DATA_PATH);
        }
        if (activeVersion < FeatureVersions.DATA_PATH
                && schema.getViews().stream()
                        .flatMap(view -> view.clusteringKey().stream())
                        .anyMatch(Column::isNullableKey)) {
            return describeMissingVersion("a view's clustering columns without a filter", FeatureVersions.DATA_PATH);
        }
        return null;
    }

    private String describeMissingVersion(String features, int version) {
        return features + " need feature version " + version + ", and version " + activeVersion
                + " is active. Upgrade all nodes, and then run 'rangeview upgrade --finalize'";
    }
}
