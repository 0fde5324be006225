package io.rangeview.raft;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The nodes of a Raft group. While {@code outgoingVoters} is not empty the membership is joint: elections and commits
 * need a majority of {@code voters} and a majority of {@code outgoingVoters}.
 *
 * <p>Encoding: {@code [formatVersion:1][version:8]}, then for each list {@code [count:2][nodeId:8]...}, big-endian.
 *
 * @param version chosen by the caller of a membership change; the joint and the final membership both carry it
 * @param voters the first one campaigns first when the group is founded
 * @param learners nodes that receive the log and do not vote
 */
public record Membership(long version, List<Long> voters, List<Long> outgoingVoters, List<Long> learners) {
    /** The membership of a replica that does not know its group's nodes yet. */
    public static final Membership EMPTY = new Membership(0, List.of(), List.of(), List.of());

    private static final byte FORMAT_VERSION = 1;

    public Membership {
        voters = List.copyOf(voters);
        outgoingVoters = List.copyOf(outgoingVoters);
        learners = List.copyOf(learners);
    }

    /** Returns a membership of {@code voters} only. */
    public static Membership ofVoters(long version, List<Long> voters) {
        return new Membership(version, voters, List.of(), List.of());
    }

    public boolean isJoint() {
        return !outgoingVoters.isEmpty();
    }

    /** Returns whether the node is in {@code voters} or {@code outgoingVoters}. */
    public boolean isVoter(long nodeId) {
        return voters.contains(nodeId) || outgoingVoters.contains(nodeId);
    }

    public boolean isMember(long nodeId) {
        return isVoter(nodeId) || learners.contains(nodeId);
    }

    /** Returns each voter, outgoing voter and learner once, in that order. */
    public List<Long> listMembers() {
        Set<Long> members = new LinkedHashSet<>(voters);
        members.addAll(outgoingVoters);
        members.addAll(learners);
        return List.copyOf(members);
    }

    public byte[] toBytes() {
        int nodeCount = voters.size() + outgoingVoters.size() + learners.size();
        ByteBuffer buffer = ByteBuffer.allocate(1 + Long.BYTES + 3 * Short.BYTES + nodeCount * Long.BYTES);
        buffer.put(FORMAT_VERSION).putLong(version);
        for (List<Long> nodeIds : List.of(voters, outgoingVoters, learners)) {
            buffer.putChar((char) nodeIds.size());
            nodeIds.forEach(buffer::putLong);
        }
        return buffer.array();
    }

    /** Decodes {@link #toBytes}. Malformed {@code bytes} throw {@link IllegalArgumentException}. */
    public static Membership fromBytes(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        try {
            byte formatVersion = buffer.get();
            if (formatVersion != FORMAT_VERSION) {
                throw new IllegalArgumentException(
                        "membership format version must be " + FORMAT_VERSION + ", got " + formatVersion);
            }
            return new Membership(buffer.getLong(), readNodeIds(buffer), readNodeIds(buffer), readNodeIds(buffer));
        } catch (BufferUnderflowException exception) {
            throw new IllegalArgumentException("membership of " + bytes.length + " bytes is truncated", exception);
        }
    }

    private static List<Long> readNodeIds(ByteBuffer buffer) {
        int count = buffer.getChar();
        List<Long> nodeIds = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            nodeIds.add(buffer.getLong());
        }
        return nodeIds;
    }
}
