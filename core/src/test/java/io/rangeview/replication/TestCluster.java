package io.rangeview.replication;

import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Membership;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.Simulator;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Raft hosts on simulated machines, with the real log and wire format. All durations are virtual. */
public final class TestCluster {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    public final Simulator simulator;
    public final SimulatedNetwork network;
    final int shardCount;
    public final List<TestNode> nodes = new ArrayList<>();

    private final Map<Integer, GroupHistory> histories = new TreeMap<>();

    public TestCluster(long seed, int nodeCount, int shardCount) {
        this.shardCount = shardCount;
        simulator = new Simulator(seed);
        network = new SimulatedNetwork(simulator);
        for (int index = 0; index < nodeCount; index++) {
            nodes.add(new TestNode(this, SimulatedNetwork.getAddress(index)));
        }
        nodes.forEach(TestNode::start);
    }

    /** Returns a cluster whose nodes all vote in group 0, which has committed an entry. The first node leads. */
    public static TestCluster createWithOneGroup(long seed, int nodeCount) {
        TestCluster cluster = new TestCluster(seed, nodeCount, 1);
        cluster.foundGroup(0, cluster.nodes);
        cluster.commitCommands(0, 1);
        cluster.waitUntilVerified(0);
        return cluster;
    }

    static AppliedPosition createFoundingPosition(List<TestNode> founders) {
        List<Long> voters = founders.stream().map(TestNode::getId).toList();
        return new AppliedPosition(0, 0, Membership.ofVoters(0, voters));
    }

    public void foundGroup(int groupId, List<TestNode> founders) {
        founders.forEach(node -> node.openGroup(groupId, 0, createFoundingPosition(founders)));
    }

    List<InetSocketAddress> listAddresses() {
        return nodes.stream().map(node -> node.address).toList();
    }

    GroupHistory getHistory(int groupId) {
        return histories.computeIfAbsent(groupId, _ -> new GroupHistory());
    }

    /** Returns the group's replicas on the nodes that are alive and not paused. */
    List<TestReplica> listReplicas(int groupId) {
        List<TestReplica> replicas = new ArrayList<>();
        for (TestNode node : nodes) {
            if (node.process.isRunning() && node.getReplica(groupId) != null) {
                replicas.add(node.getReplica(groupId));
            }
        }
        return replicas;
    }

    /** Returns the running leader with the highest term, or null. */
    TestReplica findLeader(int groupId) {
        return listReplicas(groupId).stream()
                .filter(replica -> replica.group.isLeader())
                .max(Comparator.comparingLong(replica -> replica.group.getTerm()))
                .orElse(null);
    }

    /** Returns the state of a running replica that has applied {@code minIndex}, or null. */
    AppliedPosition findSnapshot(int groupId, long minIndex) {
        return listReplicas(groupId).stream()
                .map(replica -> replica.applied)
                .filter(position -> position.index() >= minIndex)
                .findFirst()
                .orElse(null);
    }

    /** Proposes a random command at the leader, and returns its index, or -1. */
    public long proposeCommand(int groupId, int byteCount) {
        TestReplica leader = findLeader(groupId);
        byte[] command = new byte[byteCount];
        simulator.getRandom().nextBytes(command);
        return leader == null ? -1 : leader.group.propose(command);
    }

    /** Commits at least {@code count} commands of 200 bytes, one after another. */
    public void commitCommands(int groupId, int count) {
        for (int committedCount = 0; committedCount < count; committedCount++) {
            long deadlineNanos = simulator.getNowNanos() + TIMEOUT.toNanos();
            while (!tryCommit(groupId, Duration.ofMillis(500))) {
                if (simulator.getNowNanos() > deadlineNanos) {
                    throw new AssertionError("group " + groupId + " committed nothing within " + TIMEOUT);
                }
            }
        }
    }

    /** Proposes one command once there is a leader, and returns whether its index is applied within the timeout. */
    public boolean tryCommit(int groupId, Duration timeout) {
        simulator.runUntil(() -> findLeader(groupId) != null, timeout);
        long index = proposeCommand(groupId, 200);
        return simulator.runUntil(() -> index > 0 && getHistory(groupId).getLastIndex() >= index, timeout);
    }

    public void waitUntilApplied(int groupId) {
        long index = getHistory(groupId).getLastIndex();
        waitUntil(
                "all replicas of group " + groupId + " have applied index " + index,
                () -> listReplicas(groupId).stream().allMatch(replica -> replica.applied.index() >= index));
    }

    void waitUntilVerified(int groupId) {
        waitUntil(
                "all replicas of group " + groupId + " are verified",
                () -> listReplicas(groupId).stream().allMatch(replica -> replica.group.isVerified()));
    }

    public void waitUntil(String description, BooleanSupplier condition) {
        simulator.waitUntil(description, TIMEOUT, condition);
    }

    public void runForMillis(long durationMillis) {
        simulator.runFor(Duration.ofMillis(durationMillis));
    }

    /** Returns the virtual time that {@code action} takes. */
    public Duration measureDuration(Runnable action) {
        long startNanos = simulator.getNowNanos();
        action.run();
        return Duration.ofNanos(simulator.getNowNanos() - startNanos);
    }
}
