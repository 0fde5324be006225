package io.rangeview.cluster;

import io.rangeview.cluster.metadata.MetadataOptions;
import io.rangeview.cluster.metadata.VersionSupport;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Simulated nodes in three racks. Node i, from 0, is in rack i % 3 and keeps its address across restarts. */
final class SimulatedCluster {
    static final int RANGE_COUNT = 8;
    static final Duration NODE_DOWN_TIMEOUT = Duration.ofSeconds(10);

    private static final int SHARD_COUNT = 2;
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(90);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final Simulator simulator;
    private final SimulatedNetwork network;
    private final ClusterIdentity identity;
    private final RangeHistory history = new RangeHistory();
    private final List<SimulatedMember> nodes = new ArrayList<>();
    private final long founderId;
    private final IntFunction<VersionSupport> versionSupports;

    /** Starts the nodes and waits until they are stable. */
    private List<InetSocketAddress> seeds =
            IntStream.range(0, 3).mapToObj(SimulatedNetwork::getAddress).toList();

    SimulatedCluster(long seed, int nodeCount) {
        this(seed, nodeCount, _ -> VersionSupport.DEFAULT);
    }

    /** {@code versionSupports} gets the index of a node at each of its starts. */
    SimulatedCluster(long seed, int nodeCount, IntFunction<VersionSupport> versionSupports) {
        this.versionSupports = versionSupports;
        simulator = new Simulator(seed);
        network = new SimulatedNetwork(simulator);
        identity = new ClusterIdentity(new UUID(1, seed), "test", RANGE_COUNT, SHARD_COUNT, nodeCount);
        founderId = simulator.drawId();
        nodes.add(startProcess(0, new SimulatedDisk(simulator, founderId), new TreeMap<>()));
        while (nodes.size() < nodeCount) {
            addNode();
        }
        waitUntilStable(nodeCount);
    }

    SimulatedMember addNode() {
        nodes.add(startProcess(nodes.size(), new SimulatedDisk(simulator), new TreeMap<>()));
        return nodes.getLast();
    }

    void setSeeds(List<InetSocketAddress> seeds) {
        this.seeds = seeds;
    }

    void killNode(int index) {
        if (getNode(index).getProcess().isAlive()) {
            getNode(index).getProcess().kill();
        }
    }

    void restartNode(int index) {
        killNode(index);
        nodes.set(
                index,
                startProcess(
                        index,
                        getNode(index).getProcess().getDisk(),
                        getNode(index).getStoredStates()));
    }

    void restartWithEmptyDisk(int index) {
        killNode(index);
        nodes.set(index, startProcess(index, new SimulatedDisk(simulator), new TreeMap<>()));
    }

    SimulatedMember getNode(int index) {
        return nodes.get(index);
    }

    int getNodeIndex(long nodeId) {
        return nodes.stream().map(SimulatedMember::getNodeId).toList().indexOf(nodeId);
    }

    Simulator getSimulator() {
        return simulator;
    }

    SimulatedNetwork getNetwork() {
        return network;
    }

    RangeHistory getHistory() {
        return history;
    }

    /** Returns the running nodes that do not know of their removal. */
    List<SimulatedMember> listLiveNodes() {
        return nodes.stream()
                .filter(node -> node.getProcess().isRunning()
                        && !node.getService().getRemoval().isDone())
                .toList();
    }

    ClusterMetadata getNewestMetadata() {
        return nodes.stream()
                .map(SimulatedMember::getMetadata)
                .max(Comparator.comparingLong(ClusterMetadata::version))
                .orElseThrow();
    }

    CountingReplica.@Nullable State findSnapshot(int range, int epoch, long minIndex) {
        return listLiveNodes().stream()
                .map(node -> node.getStoredStates().get(range))
                .filter(state -> state != null
                        && state.epoch() == epoch
                        && state.position().index() >= minIndex)
                .findFirst()
                .orElse(null);
    }

    <T> T waitForResult(CompletableFuture<T> future) {
        simulator.waitUntil("the future completes", WAIT_TIMEOUT, future::isDone);
        return future.join();
    }

    void waitUntil(String description, BooleanSupplier condition) {
        long deadlineNanos = simulator.getNowNanos() + WAIT_TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (simulator.getNowNanos() > deadlineNanos) {
                throw new AssertionError("seed " + simulator.getSeed() + ": timeout waiting until " + description + ": "
                        + getNewestMetadata());
            }
            simulator.runFor(POLL_INTERVAL);
        }
    }

    /**
     * Waits until {@code memberCount} live, active members agree on the metadata, and every range has all replicas,
     * follows its preferred leader and commits writes.
     */
    void waitUntilStable(int memberCount) {
        waitUntil(memberCount + " members are stable", () -> isStable(memberCount));
        List<Long> counts = IntStream.range(0, RANGE_COUNT)
                .mapToObj(history::getCommandCount)
                .toList();
        waitUntil(
                "every range commits",
                () -> IntStream.range(0, RANGE_COUNT)
                        .allMatch(range -> history.getCommandCount(range) > counts.get(range)));
        simulator.runFor(Duration.ofSeconds(1));
        waitUntil(memberCount + " members are stable again", () -> isStable(memberCount));
    }

    private boolean isStable(int memberCount) {
        ClusterMetadata metadata = getNewestMetadata();
        List<SimulatedMember> liveNodes = listLiveNodes();
        boolean areMembersSettled = metadata.members().size() == memberCount
                && liveNodes.size() == memberCount
                && metadata.countActiveMembers() == memberCount
                && liveNodes.stream().allMatch(node -> node.getMetadata().version() == metadata.version());
        return areMembersSettled
                && !metadata.ranges().isEmpty()
                && IntStream.range(0, RANGE_COUNT).allMatch(range -> isRangeStable(range, metadata));
    }

    private boolean isRangeStable(int range, ClusterMetadata metadata) {
        RangePlacement placement = metadata.ranges().get(range);
        if (placement.move() != null
                || placement.replicas().size() != Math.min(3, metadata.members().size())) {
            return false;
        }
        for (long nodeId : placement.replicas()) {
            CountingReplica replica = getNodeIndex(nodeId) < 0
                    ? null
                    : getNode(getNodeIndex(nodeId)).findReplica(range);
            if (replica == null || replica.getRaftGroup().getLeaderId() != placement.preferredLeaderId()) {
                return false;
            }
            if (!new HashSet<>(replica.getRaftGroup().getMembership().listMembers())
                    .equals(new HashSet<>(placement.replicas()))) {
                return false;
            }
        }
        return true;
    }

    private SimulatedMember startProcess(
            int index, SimulatedDisk disk, Map<Integer, CountingReplica.State> storedStates) {
        InetSocketAddress address = SimulatedNetwork.getAddress(index);
        String host = address.getAddress().getHostAddress();
        NodeInfo self = new NodeInfo(
                disk.getNodeId(), "rack-" + index % 3, "machine-" + index, host, address.getPort(), 9042, 7180);
        MetadataOptions options = MetadataOptions.createDefault(
                        identity, self, disk.getNodeId() == founderId, () -> seeds)
                .withNodeDownTimeout(NODE_DOWN_TIMEOUT)
                .withBackgroundRepairInterval(Duration.ofMinutes(1))
                .withMaxMovesPerReceiver(3)
                .withVersionSupport(versionSupports.apply(index));
        return new SimulatedMember(
                this, new SimulatedProcess(network, address, disk, SHARD_COUNT), options, storedStates);
    }
}
