package io.rangeview.cluster.metadata;

import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.FeatureState;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Membership;
import io.rangeview.schema.Schema;
import io.rangeview.storage.DurableFile;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's override for a metadata group that lost its majority for good. It runs on the metadata file of one
 * stopped survivor, which should be the one with the highest version. Changes that this survivor had not stored are
 * lost. When it starts, it is the only voter in a new epoch, and the other nodes adopt its state, unless they
 * know a later schema, range map or change of a role. Such a node stops.
 *
 * <p>No survivor may know of a revocation, so from feature version 8 on a recovery suspends all roles until an operator confirms them. In version 7, a node that
 * stops first gives the others its revocations.
 */
public final class MetadataRecovery {
    /** Added to versions once per epoch, so that they exceed any that lost changes or a replaced recovery used. */
    private static final long VERSION_GAP = 1_000_000;

    /** The member number selects one, so that recoveries from one point on different nodes do not both continue. */
    private static final int EPOCHS_PER_POINT = 256;

    private static final int TABLE_ID_GAP = 1_000;

    /** The ids of internal tables start here. */
    private static final int TABLE_ID_LIMIT = 1 << 30;

    /** One recovery skips at most this fraction of the unused table ids. */
    private static final int UNUSED_TABLE_ID_DIVISOR = 32;

    private MetadataRecovery() {}

    /** Returns the metadata that a node has stored, or null if it never joined. */
    public static @Nullable ClusterMetadata readMetadata(DurableFile file) {
        byte[] content = file.read();
        return content == null
                ? null
                : MetadataSnapshot.readFrom(new ByteReader(content)).getMetadata();
    }

    /** Returns the ids of the metadata voters that a node has stored, or none if it never joined. */
    public static List<Long> readVoterIds(DurableFile file) {
        byte[] content = file.read();
        return content == null
                ? List.of()
                : MetadataSnapshot.readFrom(new ByteReader(content))
                        .position()
                        .membership()
                        .voters();
    }

    /**
     * Makes {@code survivorId}, the stopped node that owns {@code file}, the only voter. The schema becomes the
     * newest of {@code rangeSchemas}, since an older one would make ranges delete rows and reuse column ids.
     *
     * @throws IllegalArgumentException if the file does not list the node as a member
     */
    public static void forceSingleVoter(DurableFile file, long survivorId, RangeSchemaSource rangeSchemas) {
        byte[] content = file.read();
        MetadataSnapshot snapshot = content == null ? null : MetadataSnapshot.readFrom(new ByteReader(content));
        if (snapshot == null || snapshot.getMetadata().findMember(survivorId) == null) {
            throw new IllegalArgumentException("the metadata file does not list node " + survivorId + " as a member");
        }
        AppliedPosition old = snapshot.position();
        Membership membership = Membership.ofVoters(old.membership().version() + 1, List.of(survivorId));
        MetadataState state = reconcileState(snapshot.state(), findNewestSchema(snapshot.getMetadata(), rangeSchemas));
        RecoveryPoint point = createPoint(snapshot.state(), state.metadata().schema());
        // Of two recoveries, the one from the later point has the higher epoch, and so replaces the other.
        Member survivor = Objects.requireNonNull(snapshot.getMetadata().findMember(survivorId));
        int epoch = Math.toIntExact(snapshot.epoch()
                + 1
                + (point.schemaVersion() + point.rangeMapVersion() + point.roleVersion()) * EPOCHS_PER_POINT
                + survivor.number() % EPOCHS_PER_POINT);
        // Sessions are reset, because a surviving node may have seen a later sequence than this file holds.
        MetadataState recovered = new MetadataState(
                raiseVersions(
                        state.metadata(),
                        (epoch - snapshot.epoch()) * VERSION_GAP,
                        computeTableIdGap(state.metadata(), epoch, survivorId)),
                Map.of(),
                state.nextJobId(),
                state.nextMemberNumber(),
                state.lastBackgroundRepairMillis(),
                state.statementHistory(),
                state.roleHistory(),
                point.roleVersion());
        FeatureState features = snapshot.getMetadata().features();
        // Without the roles of this point, no survivor reports a revocation.
        boolean mergesRevocations =
                features.activeVersion() >= FeatureVersions.CORRECTED_APPLY && !suspendsRoles(features);
        file.write(new MetadataSnapshot(
                        epoch,
                        new AppliedPosition(old.index(), old.term(), membership),
                        recovered,
                        snapshot.recoveryHistory()
                                .withRecovery(new RecoveryHistory.Recovery(
                                        snapshot.epoch(),
                                        point,
                                        mergesRevocations ? state.metadata().roles() : List.of())))
                .toBytes());
    }

    /** A survivor can have missed the end of a finalization. Once that has begun, no member returns to an earlier release. */
    private static boolean suspendsRoles(FeatureState features) {
        return features.getDirectoryVersion() >= FeatureVersions.DATA_PATH;
    }

    /** Gives the metadata of a stopped node, which must have joined, the identity of a clone. */
    public static void replaceIdentity(DurableFile file, ClusterIdentity identity) {
        MetadataSnapshot snapshot = MetadataSnapshot.readFrom(new ByteReader(Objects.requireNonNull(file.read())));
        MetadataState state = snapshot.state();
        MetadataState cloned = new MetadataState(
                state.metadata().withIdentity(identity),
                state.sessions(),
                state.nextJobId(),
                state.nextMemberNumber(),
                state.lastBackgroundRepairMillis(),
                state.statementHistory(),
                state.roleHistory(),
                state.roleVersion());
        file.write(new MetadataSnapshot(snapshot.epoch(), snapshot.position(), cloned, snapshot.recoveryHistory())
                .toBytes());
    }

    /** Returns the point that a recovery on the node with {@code file}, which must have joined, would start from. Blocks on the disk. */
    public static RecoveryPoint findRecoveryPoint(DurableFile file, RangeSchemaSource rangeSchemas) {
        return findRecoveryPoint(
                MetadataSnapshot.readFrom(new ByteReader(Objects.requireNonNull(file.read())))
                        .state(),
                rangeSchemas);
    }

    static RecoveryPoint findRecoveryPoint(MetadataState state, RangeSchemaSource rangeSchemas) {
        return createPoint(state, findNewestSchema(state.metadata(), rangeSchemas));
    }

    /** Returns whether a range of {@code metadata} has other voters than in {@code other}, and a higher version without the gaps. */
    static boolean hasLaterVoters(ClusterMetadata metadata, ClusterMetadata other) {
        return IntStream.range(
                        0, Math.min(metadata.ranges().size(), other.ranges().size()))
                .anyMatch(range -> {
                    RangePlacement placement = metadata.ranges().get(range);
                    RangePlacement otherPlacement = other.ranges().get(range);
                    return placement.version() % VERSION_GAP > otherPlacement.version() % VERSION_GAP
                            && !Set.copyOf(placement.getVoters()).equals(Set.copyOf(otherPlacement.getVoters()));
                });
    }

    /** Ignores the schema of another node's recovery, whose high version does not make it newer. */
    private static Schema findNewestSchema(ClusterMetadata metadata, RangeSchemaSource rangeSchemas) {
        return rangeSchemas.findNewestSchema(metadata, metadata.schema().version() + VERSION_GAP / 2);
    }

    private static RecoveryPoint createPoint(MetadataState state, Schema schema) {
        return new RecoveryPoint(
                schema.version() % VERSION_GAP,
                state.metadata().ranges().stream()
                        .mapToLong(placement -> placement.version() % VERSION_GAP)
                        .sum(),
                state.roleVersion());
    }

    /** Commits {@code schema}, with builds for its new views. Fails unfinished restores, whose end may have been lost. */
    private static MetadataState reconcileState(MetadataState state, Schema schema) {
        long timeMillis = state.metadata().jobs().stream()
                .mapToLong(Job::startedAtMillis)
                .reduce(state.lastBackgroundRepairMillis(), Math::max);
        MetadataDraft draft = new MetadataDraft(
                state,
                new MetadataEntry(
                        state.metadata().features(),
                        timeMillis,
                        false,
                        List.of(),
                        new CommandBatch(0, 0, 0, List.of())));
        JobScheduler scheduler = new JobScheduler(draft);
        for (Job job : draft.jobs) {
            if (job.getKind() == JobKind.RESTORE && !job.state().isTerminal()) {
                scheduler.endJob(
                        job,
                        JobState.FAILED,
                        "recover-metadata interrupted it; drop any restored tables, and restore again");
            }
        }
        if (schema.version() > draft.schema.version()) {
            new JobTransitions(draft).updateSchema(new MetadataCommand.UpdateSchema(draft.schema.version(), schema));
            new RoleTransitions(draft)
                    .revokeGrantsOnReplacedResources(state.metadata().schema());
        }
        if (suspendsRoles(draft.features)) {
            new RoleTransitions(draft).setSuspension(true);
        }
        scheduler.advanceJobs();
        draft.isChanged = true;
        return draft.toState();
    }

    /**
     * A recovery does not know the one that it replaces, and table ids have too few bits for a gap in proportion to the epoch.
     * So a hash of {@code epoch} and {@code survivorId} selects where its ids start.
     */
    private static int computeTableIdGap(ClusterMetadata metadata, int epoch, long survivorId) {
        int choiceCount = 1 + (TABLE_ID_LIMIT - metadata.schema().nextTableId()) / UNUSED_TABLE_ID_DIVISOR;
        return TABLE_ID_GAP + Math.floorMod(Hashing.xxh3_64().hashLongLongToLong(epoch, survivorId), choiceCount);
    }

    private static ClusterMetadata raiseVersions(ClusterMetadata metadata, long versionGap, int tableIdGap) {
        List<RangePlacement> ranges = metadata.ranges().stream()
                .map(old -> new RangePlacement(
                        old.version() + versionGap,
                        old.epoch(),
                        old.replicas(),
                        old.witnesses(),
                        old.founders(),
                        old.move(),
                        old.preferredLeaderId(),
                        old.requiresIntactFounder()))
                .toList();
        Schema schema = metadata.schema().withGaps(versionGap, tableIdGap);
        return new ClusterMetadata(
                metadata.version() + versionGap,
                metadata.identity(),
                metadata.members(),
                ranges,
                schema,
                metadata.jobs(),
                metadata.roles(),
                metadata.removedNodes(),
                metadata.unreportedDrift(),
                metadata.features(),
                metadata.replicaLayout(),
                metadata.preferredSite());
    }
}
