package io.rangeview.coordinator;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.replica.RangeMember;
import io.rangeview.table.replica.ReplicaHost;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * What one shard's coordinator believes about the leaders of its ranges. A wrong belief costs one redirect.
 *
 * <p>A new leader announces itself to all nodes on the LEADERS channel, as a list of ranges (varints). Writes that
 * wait for its silent predecessor then move at once, not when their attempt times out.
 */
final class LeaderDirectory {
    private final long nodeId;
    private final Transport transport;
    private final ReplicaHost replicas;
    private final Listener listener;
    private final CoalescedTask announcer;
    private final long[] leaderHints;
    private List<Integer> unannouncedRanges = new ArrayList<>();

    @FunctionalInterface
    interface Listener {
        void handleNewLeader(long leaderId, BitSet ranges);
    }

    /** The sender now leads {@code ranges}. */
    private record Announcement(List<Integer> ranges) implements ProtobufMessage {}

    LeaderDirectory(CoordinatorEnvironment environment, ReplicaHost replicas, Listener listener) {
        this.nodeId = environment.runtime().nodeId();
        this.transport = environment.transport();
        this.replicas = replicas;
        this.listener = listener;
        this.announcer = new CoalescedTask(environment.runtime().loop(), this::sendAnnouncements);
        this.leaderHints = new long[environment.metadata().get().getLayout().rangeCount()];
        transport.setHandler(Channel.LEADERS, this::handleAnnouncement);
    }

    /** Returns a reachable node that probably leads {@code range}, or 0. Attempts alternate between the two sources. */
    long findLeader(int range, int earlierAttemptCount) {
        RangeMember member = replicas.findMember(range);
        long localLeaderId =
                member == null ? ShardRuntime.NO_NODE : member.getRaftGroup().getLeaderId();
        boolean isLocalKnowledgeUsable = localLeaderId != ShardRuntime.NO_NODE && earlierAttemptCount % 2 == 0;
        long leaderId = isLocalKnowledgeUsable ? localLeaderId : leaderHints[range];
        return leaderId != ShardRuntime.NO_NODE && transport.isReachable(leaderId) ? leaderId : ShardRuntime.NO_NODE;
    }

    /** Returns the node that another replica has named as the leader of {@code range} if it is unreachable, or 0. */
    long findUnreachableLeader(int range) {
        long leaderId = leaderHints[range];
        return leaderId != ShardRuntime.NO_NODE && !transport.isReachable(leaderId) ? leaderId : ShardRuntime.NO_NODE;
    }

    /** Records the leader of {@code range}, or with 0 that it is unknown. */
    void setHint(int range, long leaderId) {
        leaderHints[range] = leaderId;
    }

    /** Tells all nodes, this one included, that this node now leads {@code range}. */
    void announceLeadership(int range) {
        unannouncedRanges.add(range);
        announcer.requestRun();
    }

    private void sendAnnouncements() {
        List<Integer> ranges = unannouncedRanges;
        unannouncedRanges = new ArrayList<>();
        for (long peerId : transport.getReachablePeers()) {
            transport.send(peerId, Channel.LEADERS, new Announcement(ranges));
        }
        recordLeader(nodeId, ranges);
    }

    private void handleAnnouncement(long senderId, ByteReader reader) {
        List<Integer> ranges =
                ProtobufMessage.readMessage(reader, Announcement.class).ranges();
        if (ranges.stream().anyMatch(range -> range >= leaderHints.length)) {
            throw new DecodingException("announced ranges must be below " + leaderHints.length + ", got " + ranges);
        }
        recordLeader(senderId, ranges);
    }

    private void recordLeader(long leaderId, List<Integer> ranges) {
        BitSet rangeSet = new BitSet();
        for (int range : ranges) {
            leaderHints[range] = leaderId;
            rangeSet.set(range);
        }
        listener.handleNewLeader(leaderId, rangeSet);
    }
}
