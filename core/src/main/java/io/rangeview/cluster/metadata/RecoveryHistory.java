package io.rangeview.cluster.metadata;

import io.rangeview.cluster.role.MissedRevocation;
import io.rangeview.cluster.role.Role;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.codec.Json;
import io.rangeview.schema.Schema;
import java.util.List;
import java.util.stream.Stream;

/**
 * The recoveries that led to one epoch of the metadata, oldest first. It lacks those of release 0.2.0 and earlier.
 *
 * @param pendingRevocations reported by another survivor, and not committed yet. They are outside the replicated state, because a recovered
 *     group can commit nothing until an operator confirms its disks
 */
record RecoveryHistory(List<Recovery> recoveries, List<MissedRevocation> pendingRevocations) {
    static final RecoveryHistory EMPTY = new RecoveryHistory(List.of(), List.of());

    /**
     * A recovery kept the changes of {@code previousEpoch} up to {@code point}.
     *
     * @param roles those at {@code point}, with the grants adapted to its schema; empty except in feature version 7
     */
    record Recovery(int previousEpoch, RecoveryPoint point, List<Role> roles) {}

    static RecoveryHistory readFrom(ByteReader reader, boolean hasRoles) {
        List<Recovery> recoveries = reader.readList(input -> new Recovery(
                input.readVarInt(),
                new RecoveryPoint(input.readVarLong(), input.readVarLong(), hasRoles ? input.readVarLong() : 0),
                hasRoles ? List.of(Json.decode(input.readBytes(), Role[].class)) : List.of()));
        return new RecoveryHistory(
                recoveries, hasRoles ? List.of(Json.decode(reader.readBytes(), MissedRevocation[].class)) : List.of());
    }

    void writeTo(ByteWriter writer) {
        boolean hasRoles = hasRoles();
        writer.writeList(recoveries, (recovery, output) -> {
            output.writeVarLong(recovery.previousEpoch())
                    .writeVarLong(recovery.point().schemaVersion())
                    .writeVarLong(recovery.point().rangeMapVersion());
            if (hasRoles) {
                output.writeVarLong(recovery.point().roleVersion()).writeBytes(Json.encode(recovery.roles()));
            }
        });
        if (hasRoles) {
            writer.writeBytes(Json.encode(pendingRevocations));
        }
    }

    /** Returns whether the encoding has the role versions, roles and revocations. Only feature version 7 sets those. */
    boolean hasRoles() {
        return !pendingRevocations.isEmpty()
                || recoveries.stream()
                        .anyMatch(recovery -> recovery.point().roleVersion() > 0
                                || !recovery.roles().isEmpty());
    }

    boolean isEmpty() {
        return recoveries.isEmpty();
    }

    RecoveryHistory withRecovery(Recovery recovery) {
        return new RecoveryHistory(MetadataDraft.append(recoveries, recovery), pendingRevocations);
    }

    /** Returns this history with those of its pending revocations and of {@code revocations} that {@code roles} lack. */
    RecoveryHistory withPendingRevocations(List<MissedRevocation> revocations, List<Role> roles) {
        return new RecoveryHistory(
                recoveries,
                Stream.concat(pendingRevocations.stream(), revocations.stream())
                        .distinct()
                        .filter(revocation -> revocation.changesRoles(roles))
                        .toList());
    }

    /** Returns the revocations that {@code local} has stored since its history left that of {@code other}, which must have a recovery. */
    static List<MissedRevocation> listMissedRevocations(MetadataSnapshot local, MetadataSnapshot other) {
        Recovery branch = other.recoveryHistory().findBranch(local);
        boolean isOnOtherBranch = isOnOtherBranch(local, other);
        if (isOnOtherBranch) {
            // Both start from one log. The local roles follow from the other point only if that is the earlier one.
            Recovery localBranch = local.recoveryHistory().findBranch(other);
            branch = branch.point().roleVersion() < localBranch.point().roleVersion() ? branch : localBranch;
        }
        // On another branch, local may have committed missed revocations, which leave its role version.
        return (isOnOtherBranch || local.state().roleVersion() > branch.point().roleVersion())
                        && other.getMetadata().features().activeVersion() >= FeatureVersions.CORRECTED_APPLY
                ? MissedRevocation.listRevocations(
                        followRenames(branch.roles(), local, other),
                        followRenames(local.getMetadata().roles(), local, other))
                : List.of();
    }

    /** Returns {@code roles} with the names that the views of {@code local} have in {@code other}. */
    private static List<Role> followRenames(List<Role> roles, MetadataSnapshot local, MetadataSnapshot other) {
        Schema localSchema = local.getMetadata().schema();
        Schema otherSchema = other.getMetadata().schema();
        return roles.stream()
                .map(role -> role.withGrants(role.grants().stream()
                        .map(grant -> grant.followRename(localSchema, otherSchema))
                        .toList()))
                .toList();
    }

    /**
     * Returns the point at which this history, which must not be empty, left that of {@code local}. Later points count changes
     * that {@code local} never had, so they say nothing about its own.
     */
    RecoveryPoint findBranchPoint(MetadataSnapshot local) {
        return findBranch(local).point();
    }

    private Recovery findBranch(MetadataSnapshot local) {
        return recoveries.reversed().stream()
                .filter(recovery -> recovery.previousEpoch() == local.epoch()
                        || local.recoveryHistory().containsEpoch(recovery.previousEpoch()))
                .findFirst()
                .orElseGet(recoveries::getFirst);
    }

    /**
     * Returns whether {@code local}, which is at {@code localPoint}, has a change from an epoch that does not lead to {@code other}. The
     * versions of such epochs count different changes, so they are not comparable. A placement counts only if it has other voters,
     * because the planner cancels moves without an operator.
     */
    static boolean hasChangeOnOtherBranch(MetadataSnapshot local, RecoveryPoint localPoint, MetadataSnapshot other) {
        if (!isOnOtherBranch(local, other)) {
            return false;
        }
        RecoveryPoint branchPoint = local.recoveryHistory().findBranchPoint(other);
        return localPoint.schemaVersion() > branchPoint.schemaVersion()
                || localPoint.roleVersion() > branchPoint.roleVersion()
                || (localPoint.rangeMapVersion() > branchPoint.rangeMapVersion()
                        && MetadataRecovery.hasLaterVoters(local.getMetadata(), other.getMetadata()));
    }

    private static boolean isOnOtherBranch(MetadataSnapshot local, MetadataSnapshot other) {
        return !local.recoveryHistory().isEmpty() && !other.recoveryHistory().containsEpoch(local.epoch());
    }

    private boolean containsEpoch(int epoch) {
        return recoveries.stream().anyMatch(recovery -> recovery.previousEpoch() == epoch);
    }
}
