package io.rangeview.raft;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The nodes of a Raft group. While {@code outgoingVoters} is not empty the membership is joint: elections and commits
 * need a majority of {@code voters} and a majority of {@code outgoingVoters}.
 *
 * <p>Encoding: {@code [formatVersion:1][version:8]}, then for each list {@code [count:2][nodeId:8]...}, big-endian.
 * Format version 2 lacks the last list, and version 1 the last three. Each is written while those are empty.
 *
 * @param version chosen by the caller of a membership change; the joint and the final membership both carry it
 * @param voters the first one campaigns first when the group is founded
 * @param learners nodes that receive the log and do not vote
 * @param suspendedVoters voters whose replies count toward no verified majority, see {@link VoterExclusion}
 * @param excludedVoters suspended voters for which no {@link Quorum} waits
 * @param witnesses the voters and learners that have a log but no state machine, see {@link Witness}
 */
public record Membership(
        long version,
        List<Long> voters,
        List<Long> outgoingVoters,
        List<Long> learners,
        List<Long> suspendedVoters,
        List<Long> excludedVoters,
        List<Long> witnesses) {
    /** The membership of a replica that does not know its group's nodes yet. */
    public static final Membership EMPTY = new Membership(0, List.of(), List.of(), List.of());

    private static final byte FORMAT_VERSION = 3;
    private static final byte FORMAT_VERSION_WITHOUT_WITNESSES = 2;
    private static final byte FORMAT_VERSION_WITHOUT_SUSPENSION = 1;

    public Membership {
        voters = List.copyOf(voters);
        outgoingVoters = List.copyOf(outgoingVoters);
        learners = List.copyOf(learners);
        suspendedVoters = List.copyOf(suspendedVoters);
        excludedVoters = List.copyOf(excludedVoters);
        witnesses = List.copyOf(witnesses);
    }

    /** Creates a membership without witnesses, in which no voter is suspended. */
    public Membership(long version, List<Long> voters, List<Long> outgoingVoters, List<Long> learners) {
        this(version, voters, outgoingVoters, learners, List.of(), List.of(), List.of());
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
        return containsNode(voters, nodeId) || containsNode(outgoingVoters, nodeId);
    }

    /** Returns whether the nodes that satisfy {@code isCounted} are a majority of both voter sets. */
    public boolean hasMajority(LongPredicate isCounted) {
        return hasMajorityOf(voters, isCounted) && (!isJoint() || hasMajorityOf(outgoingVoters, isCounted));
    }

    /** Returns whether the node is in {@code voters}, and is not suspended. */
    public boolean isCountedVoter(long nodeId) {
        return containsNode(voters, nodeId) && !containsNode(suspendedVoters, nodeId);
    }

    /** Returns whether exclusions leave exactly a majority of the voters, so that every quorum needs each of those. */
    public boolean hasBareMajority() {
        return !excludedVoters.isEmpty()
                && !isJoint()
                && voters.size() - excludedVoters.size() == voters.size() / 2 + 1;
    }

    public boolean isMember(long nodeId) {
        return isVoter(nodeId) || learners.contains(nodeId);
    }

    /** Returns whether the node is a voter with a state machine. */
    public boolean isFullVoter(long nodeId) {
        return isVoter(nodeId) && !witnesses.contains(nodeId);
    }

    /** Returns this membership with those of its nodes as witnesses that are in {@code nodeIds}. */
    public Membership withWitnesses(List<Long> nodeIds) {
        return new Membership(
                version,
                voters,
                outgoingVoters,
                learners,
                suspendedVoters,
                excludedVoters,
                listMembers().stream().filter(nodeIds::contains).sorted().toList());
    }

    /** Returns the membership of the nodes that have a state machine. Its majorities are no Raft quorums. */
    public Membership withoutWitnesses() {
        if (witnesses.isEmpty()) {
            return this;
        }
        return new Membership(
                version,
                omitWitnesses(voters),
                omitWitnesses(outgoingVoters),
                omitWitnesses(learners),
                omitWitnesses(suspendedVoters),
                omitWitnesses(excludedVoters),
                List.of());
    }

    /** Returns each voter, outgoing voter and learner once, in that order. */
    public List<Long> listMembers() {
        Set<Long> members = new LinkedHashSet<>(voters);
        members.addAll(outgoingVoters);
        members.addAll(learners);
        return List.copyOf(members);
    }

    /** Returns the nodes of {@code target} with {@code newOutgoingVoters}. Each remaining voter keeps its suspension. */
    Membership withNodes(Membership target, List<Long> newOutgoingVoters) {
        Predicate<Long> isRetained = nodeId -> target.voters.contains(nodeId) || newOutgoingVoters.contains(nodeId);
        return new Membership(
                        target.version,
                        target.voters,
                        newOutgoingVoters,
                        target.learners,
                        suspendedVoters.stream().filter(isRetained).toList(),
                        excludedVoters.stream().filter(isRetained).toList(),
                        List.of())
                .withWitnesses(Stream.concat(
                                target.witnesses.stream(), witnesses.stream().filter(newOutgoingVoters::contains))
                        .toList());
    }

    Membership withSuspensions(List<Long> suspendedIds, List<Long> excludedIds) {
        return new Membership(version, voters, outgoingVoters, learners, suspendedIds, excludedIds, witnesses);
    }

    public byte[] toBytes() {
        byte formatVersion = selectFormatVersion();
        List<List<Long>> lists = switch (formatVersion) {
            case FORMAT_VERSION_WITHOUT_SUSPENSION -> List.of(voters, outgoingVoters, learners);
            case FORMAT_VERSION_WITHOUT_WITNESSES ->
                List.of(voters, outgoingVoters, learners, suspendedVoters, excludedVoters);
            default -> List.of(voters, outgoingVoters, learners, suspendedVoters, excludedVoters, witnesses);
        };
        int nodeCount = lists.stream().mapToInt(List::size).sum();
        ByteBuffer buffer = ByteBuffer.allocate(1 + Long.BYTES + lists.size() * Short.BYTES + nodeCount * Long.BYTES);
        buffer.put(formatVersion).putLong(version);
        for (List<Long> nodeIds : lists) {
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
            if (formatVersion < FORMAT_VERSION_WITHOUT_SUSPENSION || formatVersion > FORMAT_VERSION) {
                throw new IllegalArgumentException(
                        "membership format version must be from 1 to " + FORMAT_VERSION + ", got " + formatVersion);
            }
            boolean hasSuspension = formatVersion != FORMAT_VERSION_WITHOUT_SUSPENSION;
            return new Membership(
                    buffer.getLong(),
                    readNodeIds(buffer),
                    readNodeIds(buffer),
                    readNodeIds(buffer),
                    hasSuspension ? readNodeIds(buffer) : List.of(),
                    hasSuspension ? readNodeIds(buffer) : List.of(),
                    formatVersion == FORMAT_VERSION ? readNodeIds(buffer) : List.of());
        } catch (BufferUnderflowException exception) {
            throw new IllegalArgumentException("membership of " + bytes.length + " bytes is truncated", exception);
        }
    }

    private byte selectFormatVersion() {
        if (!witnesses.isEmpty()) {
            return FORMAT_VERSION;
        }
        return suspendedVoters.isEmpty() ? FORMAT_VERSION_WITHOUT_SUSPENSION : FORMAT_VERSION_WITHOUT_WITNESSES;
    }

    private List<Long> omitWitnesses(List<Long> nodeIds) {
        return nodeIds.stream().filter(nodeId -> !witnesses.contains(nodeId)).toList();
    }

    private static boolean hasMajorityOf(List<Long> nodeIds, LongPredicate isCounted) {
        int count = 0;
        for (int index = 0; index < nodeIds.size(); index++) {
            count += isCounted.test(nodeIds.get(index)) ? 1 : 0;
        }
        return count > nodeIds.size() / 2;
    }

    /** Allocates nothing, unlike {@link List#contains}. Each write causes about ten calls. */
    private static boolean containsNode(List<Long> nodeIds, long nodeId) {
        for (int index = 0; index < nodeIds.size(); index++) {
            if (nodeIds.get(index) == nodeId) {
                return true;
            }
        }
        return false;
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
