package io.rangeview.cluster.metadata;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import java.util.List;

/** The recoveries that led to one epoch of the metadata, oldest first. It lacks those of release 0.2.0 and earlier. */
record RecoveryHistory(List<Recovery> recoveries) {
    static final RecoveryHistory EMPTY = new RecoveryHistory(List.of());

    /** A recovery kept the changes of {@code previousEpoch} up to {@code point}. */
    record Recovery(int previousEpoch, RecoveryPoint point) {}

    static RecoveryHistory readFrom(ByteReader reader, boolean hasRoleVersions) {
        return new RecoveryHistory(reader.readList(input -> new Recovery(
                input.readVarInt(),
                new RecoveryPoint(
                        input.readVarLong(), input.readVarLong(), hasRoleVersions ? input.readVarLong() : 0))));
    }

    void writeTo(ByteWriter writer) {
        boolean hasRoleVersions = hasRoleVersions();
        writer.writeList(recoveries, (recovery, output) -> {
            output.writeVarLong(recovery.previousEpoch())
                    .writeVarLong(recovery.point().schemaVersion())
                    .writeVarLong(recovery.point().rangeMapVersion());
            if (hasRoleVersions) {
                output.writeVarLong(recovery.point().roleVersion());
            }
        });
    }

    /** Returns whether the encoding has the role versions. Only feature version 7 raises those. */
    boolean hasRoleVersions() {
        return recoveries.stream().anyMatch(recovery -> recovery.point().roleVersion() > 0);
    }

    boolean isEmpty() {
        return recoveries.isEmpty();
    }

    RecoveryHistory withRecovery(int previousEpoch, RecoveryPoint point) {
        return new RecoveryHistory(MetadataDraft.append(recoveries, new Recovery(previousEpoch, point)));
    }

    /**
     * Returns the point at which this history, which must not be empty, left that of {@code local}. Later points count changes
     * that {@code local} never had, so they say nothing about its own.
     */
    RecoveryPoint findBranchPoint(MetadataSnapshot local) {
        return recoveries.reversed().stream()
                .filter(recovery -> recovery.previousEpoch() == local.epoch()
                        || local.recoveryHistory().containsEpoch(recovery.previousEpoch()))
                .findFirst()
                .orElseGet(recoveries::getFirst)
                .point();
    }

    /**
     * Returns whether {@code local}, which is at {@code localPoint}, has a change from an epoch that does not lead to {@code other}. The
     * versions of such epochs count different changes, so they are not comparable. A placement counts only if it has other voters,
     * because the planner cancels moves without an operator.
     */
    static boolean hasChangeOnOtherBranch(MetadataSnapshot local, RecoveryPoint localPoint, MetadataSnapshot other) {
        if (local.recoveryHistory().isEmpty() || other.recoveryHistory().containsEpoch(local.epoch())) {
            return false;
        }
        RecoveryPoint branchPoint = local.recoveryHistory().findBranchPoint(other);
        return localPoint.schemaVersion() > branchPoint.schemaVersion()
                || localPoint.roleVersion() > branchPoint.roleVersion()
                || (localPoint.rangeMapVersion() > branchPoint.rangeMapVersion()
                        && MetadataRecovery.hasLaterVoters(local.getMetadata(), other.getMetadata()));
    }

    private boolean containsEpoch(int epoch) {
        return recoveries.stream().anyMatch(recovery -> recovery.previousEpoch() == epoch);
    }
}
