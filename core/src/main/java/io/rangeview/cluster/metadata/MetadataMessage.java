package io.rangeview.cluster.metadata;

import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.role.MissedRevocation;
import io.rangeview.cluster.role.Role;
import io.rangeview.codec.Checksums;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.protobuf.OneofField;
import io.rangeview.codec.protobuf.ProtobufMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests and notifications of {@link io.rangeview.transport.Channel#METADATA}. Each response follows its request. */
sealed interface MetadataMessage extends ProtobufMessage {
    /** Asks the leader to propose a batch. There is no reply: the sender sees the outcome in the log. */
    @OneofField(1)
    record Submit(CommandBatch batch) implements MetadataMessage {}

    /**
     * A node's periodic statement about itself.
     *
     * @param minSnapshotIndex the sender asks for a snapshot with at least this index; 0 for none
     * @param unavailableIds the members that the sender cannot reach, or knows to have a stalled disk
     */
    @OneofField(2)
    record NodeReport(NodeInfo info, int epoch, long minSnapshotIndex, DiskUsage diskUsage, List<Long> unavailableIds)
            implements MetadataMessage {}

    /**
     * An encoded {@link MetadataSnapshot}, for a node whose {@link NodeReport} shows that it needs one. It has a checksum, because a node that stored one with
     * too high an index would ignore all later metadata.
     */
    @OneofField(3)
    @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
    record Snapshot(byte[] content, long checksum) implements MetadataMessage {
        public Snapshot {
            if (checksum != Checksums.computeCrc32c(content)) {
                throw new DecodingException("a metadata snapshot of " + content.length + " bytes has a wrong checksum");
            }
        }

        Snapshot(byte[] content) {
            this(content, Checksums.computeCrc32c(content));
        }
    }

    /** An operator's statement that no reachable node runs on an old copy of its disk. It needs no leader. */
    @OneofField(4)
    record DiskConfirmation() implements MetadataMessage {}

    /**
     * Asks any peer for a {@link RoleLease}.
     *
     * @param requestNanos the sender's clock, which orders the requests of one {@code incarnation}
     */
    @OneofField(5)
    record LeaseRequest(long incarnation, long requestNanos, long durationNanos, long rolesHash)
            implements MetadataMessage {}

    /**
     * Answers a {@link LeaseRequest}. The granted duration counts from its {@code requestNanos}.
     *
     * @param update null if the request had the same {@code rolesHash}
     * @param releasedNodeIds the removed nodes that have released their leases, which a restarted node no longer knows
     * @param epoch of the sender's metadata; 0 from release 0.4.0
     */
    record LeaseGrant(
            long durationNanos,
            long version,
            long rolesHash,
            @Nullable RoleUpdate update,
            List<Long> releasedNodeIds,
            int epoch)
            implements ProtobufMessage {}

    /** All roles of the metadata version of a {@link LeaseGrant}. */
    record RoleUpdate(List<Role> roles) implements ProtobufMessage {}

    /** The question of a barrier. {@code absentNodeId} is the only member that lacks the change, or 0. */
    @OneofField(6)
    record VersionQuery(long absentNodeId) implements MetadataMessage {}

    /**
     * Answers a {@link VersionQuery}.
     *
     * @param durableVersion of the metadata on the sender's disk
     * @param rolesVersion of the roles by which the sender authorizes
     * @param remainingLeaseNanos of the leases that the sender has granted to the query's {@code absentNodeId}
     * @param removedNodeLeaseNanos the same for all nodes that were removed while they were unreachable
     */
    record VersionReport(long durableVersion, long rolesVersion, long remainingLeaseNanos, long removedNodeLeaseNanos)
            implements ProtobufMessage {}

    /** The revocations that the recovery of {@code epoch} lacks. It needs feature version 7. */
    @OneofField(7)
    record RevocationReport(int epoch, List<MissedRevocation> revocations) implements MetadataMessage {}

    /** Answers a {@link RevocationReport} that is on the sender's disk. */
    record RevocationReceipt() implements ProtobufMessage {}
}
