package io.rangeview.cluster.metadata;

/**
 * How many of the changes that decide which rows a node keeps are known to it. Both versions omit the gaps that {@link
 * MetadataRecovery} adds, so they can be compared across epochs.
 *
 * @param rangeMapVersion the sum of the versions of all placements
 */
public record RecoveryPoint(long schemaVersion, long rangeMapVersion) {
    public String describeVersions() {
        return "schema version " + schemaVersion + " and range map version " + rangeMapVersion;
    }

    boolean includesChangesOf(RecoveryPoint other) {
        return schemaVersion >= other.schemaVersion && rangeMapVersion >= other.rangeMapVersion;
    }
}
