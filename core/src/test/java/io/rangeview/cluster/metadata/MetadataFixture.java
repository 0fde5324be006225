package io.rangeview.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.FeatureState;
import io.rangeview.cluster.InternalCommand.AdvanceMove;
import io.rangeview.cluster.InternalCommand.JoinNode;
import io.rangeview.cluster.InternalCommand.StartMove;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.ReplicaMove;
import io.rangeview.cluster.SlowNode;
import io.rangeview.cluster.placement.ClusterHealth;
import io.rangeview.cluster.placement.FailureDetector;
import io.rangeview.cluster.placement.Planner;
import io.rangeview.cluster.placement.VoterSelector;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/** A metadata state machine without Raft. Every command and state passes through its encoding. */
public final class MetadataFixture {
    public static final Duration NODE_DOWN_TIMEOUT = Duration.ofMinutes(5);
    public static final int MAX_MOVES_PER_RECEIVER = 4;

    private final Planner planner = new Planner(NODE_DOWN_TIMEOUT, MAX_MOVES_PER_RECEIVER);
    private final FailureDetector failureDetector = new FailureDetector(NODE_DOWN_TIMEOUT);
    private final Set<Long> downNodeIds = new TreeSet<>();
    private final Map<Long, DiskUsage> diskUsages = new TreeMap<>();
    private final Map<Long, SlowNode> slowNodes = new TreeMap<>();
    private MetadataState state;
    private Duration elapsedTime = Duration.ZERO;
    private long nextNodeId = 2;
    private int startedMoveCount;

    /** Creates a cluster with an assigned range map. Node ids count from 1, and each character names a node's rack. */
    public MetadataFixture(String racks, int rangeCount) {
        this(racks, rangeCount, ReplicaLayout.THREE_REPLICAS);
    }

    public MetadataFixture(String racks, int rangeCount, ReplicaLayout layout) {
        this(racks, rangeCount, layout, FeatureVersions.FIRST);
    }

    public MetadataFixture(String racks, int rangeCount, ReplicaLayout layout, int featureVersion) {
        ClusterIdentity identity = new ClusterIdentity(new UUID(1, 2), "test", rangeCount, 1, racks.length(), layout);
        state = MetadataState.createFounding(
                identity, createNode(1, racks.charAt(0)), List.of(), FeatureState.createActive(featureVersion));
        diskUsages.put(1L, DiskUsage.UNLIMITED);
        racks.substring(1).chars().forEach(rack -> addNode((char) rack));
        runPlanner();
    }

    /** An uppercase {@code rack} names a site instead, whose nodes are in two racks that have the same names in every site. */
    public static NodeInfo createNode(long nodeId, char rack) {
        boolean isSite = Character.isUpperCase(rack);
        return new NodeInfo(
                nodeId,
                isSite ? "site-" + rack : NodeInfo.DEFAULT_SITE,
                isSite ? "rack-" + nodeId % 2 : "rack-" + rack,
                "machine-" + nodeId,
                "127.0." + nodeId / 256 + "." + nodeId % 256,
                7000,
                9042,
                7180);
    }

    /** Returns the next version of {@code schema}, with one more view. */
    public static Schema addView(Schema schema) {
        List<Column> key = List.of(new Column(0, "id", ScalarType.INT, ColumnKind.PARTITION_KEY, false));
        int tableId = schema.nextTableId();
        ViewDefinition definition = new ViewDefinition(tableId, List.of(), "id IS NOT NULL", true, 8000);
        List<Table> tables = new ArrayList<>(schema.tables());
        tables.add(new Table(tableId, "freight", "table" + tableId, key, List.of(), List.of(), Map.of(), null));
        tables.add(
                new Table(tableId + 1, "freight", "view" + tableId, key, List.of(), List.of(), Map.of(), definition));
        return schema.withContent(List.of(new Keyspace("freight", Map.of(), true)), tables);
    }

    public long addNode(char rack) {
        long nodeId = nextNodeId++;
        diskUsages.put(nodeId, DiskUsage.UNLIMITED);
        submit(new JoinNode(createNode(nodeId, rack)));
        return nodeId;
    }

    /** Stops the node, and joins one with a new id at its address. */
    public long replaceDisk(long oldNodeId) {
        NodeInfo old = getMetadata().findMember(oldNodeId).info();
        long nodeId = nextNodeId++;
        stopNodes(oldNodeId);
        diskUsages.put(nodeId, DiskUsage.UNLIMITED);
        submit(new JoinNode(
                new NodeInfo(nodeId, old.site(), old.rack(), old.machine(), old.address(), 7000, 9042, 7180)));
        return nodeId;
    }

    public void stopNodes(long... nodeIds) {
        Arrays.stream(nodeIds).forEach(downNodeIds::add);
        observeHealth();
    }

    public void restartNode(long nodeId) {
        downNodeIds.remove(nodeId);
        submit(new JoinNode(getMetadata().findMember(nodeId).info()));
        observeHealth();
    }

    public void setSlow(long nodeId, List<Integer> behindRanges) {
        slowNodes.put(nodeId, new SlowNode(false, behindRanges));
        observeHealth();
    }

    public void clearSlow(long nodeId) {
        slowNodes.remove(nodeId);
    }

    public void setDiskUsage(long nodeId, DiskUsage usage) {
        diskUsages.put(nodeId, usage);
    }

    public void advanceTime(Duration duration) {
        elapsedTime = elapsedTime.plus(duration);
    }

    public CommandResult submit(MetadataCommand command) {
        return submitAll(List.of(command)).getResult(0);
    }

    /** Runs and applies one planner round, and returns its commands. */
    public List<MetadataCommand> runPlanner() {
        List<Long> voters = VoterSelector.selectVoters(
                getMetadata().members(), getMetadata().replicaLayout(), List.of(), _ -> true);
        List<MetadataCommand> commands = planner.planCommands(getMetadata(), observeHealth(), voters);
        assertThat(submitAll(commands).results())
                .as("refusals of planned commands")
                .isEmpty();
        startedMoveCount +=
                (int) commands.stream().filter(StartMove.class::isInstance).count();
        return commands;
    }

    /** Completes the current step of every move, and returns whether there was any. */
    public boolean advanceMoves() {
        List<MetadataCommand> commands = new ArrayList<>();
        for (int range = 0; range < getMetadata().ranges().size(); range++) {
            if (getPlacement(range).move() != null) {
                commands.add(new AdvanceMove(range, getPlacement(range).version()));
            }
        }
        submitAll(commands);
        return !commands.isEmpty();
    }

    /** Alternates planner rounds and move steps until nothing is left to do. */
    public void runUntilStable() {
        for (int round = 0; round < 1000; round++) {
            boolean hasCommands = !runPlanner().isEmpty();
            if (!advanceMoves() && !hasCommands) {
                return;
            }
        }
        throw new AssertionError("the planner did not converge in 1000 rounds");
    }

    public ClusterMetadata getMetadata() {
        return state.metadata();
    }

    public RangePlacement getPlacement(int range) {
        return getMetadata().ranges().get(range);
    }

    public List<ReplicaMove> listMoves() {
        return getMetadata().ranges().stream()
                .map(RangePlacement::move)
                .filter(Objects::nonNull)
                .toList();
    }

    public int countReplicas(long nodeId) {
        return (int) getMetadata().ranges().stream()
                .filter(placement -> placement.replicas().contains(nodeId))
                .count();
    }

    public int getStartedMoveCount() {
        return startedMoveCount;
    }

    MetadataState getState() {
        return state;
    }

    private Session submitAll(List<MetadataCommand> commands) {
        long senderId = getMetadata().members().stream()
                .filter(Member::isActive)
                .findFirst()
                .orElseThrow()
                .getId();
        CommandBatch batch =
                new CommandBatch(senderId, state.getSession(senderId).sequence() + 1, 1, commands);
        byte[] payload = new MetadataEntry(
                        getMetadata().features(), elapsedTime.toMillis(), true, List.copyOf(downNodeIds), batch)
                .toBytes();
        state = state.applyEntry(MetadataEntry.readFrom(new ByteReader(payload)));
        return state.getSession(senderId);
    }

    private ClusterHealth observeHealth() {
        return failureDetector
                .observeMembers(
                        getMetadata().members(),
                        getMetadata().replicaLayout(),
                        nodeId -> !downNodeIds.contains(nodeId),
                        diskUsages,
                        elapsedTime.toNanos())
                .withSlowNodes(slowNodes, failureDetector.observeSlowNodes(slowNodes, elapsedTime.toNanos()));
    }
}
