package io.rangeview.replication;

import io.rangeview.raft.Membership;
import io.rangeview.raft.RaftNode;
import io.rangeview.replication.audit.DiskAudit;
import io.rangeview.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies a restarted replica by its peers' records when neither a leader nor a unanimous election can, because a
 * voter is missing. This keeps a group available when one node is dead and another restarts.
 *
 * <p>It is the weakest way to verify: peers that have restarted too know only the sync counts that they had saved, up
 * to a second earlier. So it waits for the missing voter first. It also needs a majority of the {@link WitnessSet},
 * because a peer that was away when the disk was copied vouches for any copy.
 */
final class PeerVerification {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerVerification.class);

    /** Applies when a voter is unreachable and every reachable node has vouched. */
    private static final int MISSING_VOTER_TICKS = 20;

    /** Applies otherwise: a node that is connected but takes no part for this long counts as unreachable. */
    private static final int SILENT_NODE_TICKS = 80;

    private final int groupId;
    private final Transport transport;
    private final DiskAudit audit;
    private final RaftNode node;
    private int waitedTicks;

    PeerVerification(int groupId, Transport transport, DiskAudit audit, RaftNode node) {
        this.groupId = groupId;
        this.transport = transport;
        this.audit = audit;
        this.node = node;
    }

    void handleConnection(long nodeId) {
        if (node.getMembership().isVoter(nodeId) && !audit.hasVouched(nodeId)) {
            waitedTicks = 0;
        }
    }

    /** Advances the wait of a replica that is not verified. */
    void handleTick() {
        boolean hasMajority = node.canBeVerifiedBy(nodeId -> transport.isReachable(nodeId) && audit.hasVouched(nodeId));
        waitedTicks = hasMajority ? waitedTicks + 1 : 0;
        if (!audit.haveWitnessesVouched()) {
            if (waitedTicks == SILENT_NODE_TICKS) {
                LOGGER.warn(
                        "Group {}: too few of nodes {} have confirmed that this disk is current; the replica waits for"
                                + " them, for all voters, or for an operator's override",
                        groupId,
                        audit.getWitnesses().getWitnessIdsAtStart());
            }
        } else if (waitedTicks >= SILENT_NODE_TICKS
                || (waitedTicks >= MISSING_VOTER_TICKS && isVoterUnreachable() && haveAllReachableNodesVouched())) {
            node.markVerified();
        }
    }

    private boolean isVoterUnreachable() {
        Membership membership = node.getMembership();
        return membership.listMembers().stream()
                .anyMatch(nodeId -> membership.isVoter(nodeId) && !transport.isReachable(nodeId));
    }

    private boolean haveAllReachableNodesVouched() {
        return transport.getReachablePeers().stream().allMatch(audit::hasVouched);
    }
}
