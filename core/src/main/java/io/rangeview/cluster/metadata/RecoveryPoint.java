package io.rangeview.cluster.metadata;

/**
 * How many of the changes that decide which rows a node keeps, and who may use them, are known to it. The versions omit the gaps that {@link
 * MetadataRecovery} adds, so they can be compared across epochs.
 *
 * @param rangeMapVersion the sum of the versions of all placements
 * @param roleVersion see {@link MetadataState#roleVersion}
 */
public record RecoveryPoint(long schemaVersion, long rangeMapVersion, long roleVersion) {
    public String describeVersions() {
        return "schema version " + schemaVersion + ", range map version " + rangeMapVersion + " and role version "
                + roleVersion;
    }

    boolean includesChangesOf(RecoveryPoint other) {
        return schemaVersion >= other.schemaVersion
                && rangeMapVersion >= other.rangeMapVersion
                && roleVersion >= other.roleVersion;
    }
}
