package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.placement.InitialPlacement;
import io.rangeview.coordinator.read.IndexLookup;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.RowOperation.Assignment;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.IndexDefinition;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.log.RaftLogOptions;
import io.rangeview.transport.Channel;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Counts what the nodes of a large simulated cluster with witnesses cost: idle, under writes, and in a view build, a restore, a repair and index lookups. {@code
 * scripts/simulate census NODES RANGES VIEWS [EVENT...]} runs it. Task times are real, and like memory they include the simulator's own
 * network and stores.
 */
public final class ScaleProfiler {
    private static final Duration SETTLING_TIME = Duration.ofSeconds(2);
    private static final Duration MEASURED_TIME = Duration.ofSeconds(2);
    private static final int WRITES_PER_SECOND_PER_NODE = 100;
    private static final int ROWS_PER_NODE = 50;
    /** Each segment starts with a record of every peer, which would fill a tiny one. */
    private static final RaftLogOptions LOG_OPTIONS = ShipmentCluster.LARGE_LOG_OPTIONS;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final List<String> EVENTS = List.of("build", "restore", "repair", "lookups");
    private static final int LOOKUPS_PER_SECOND_PER_NODE = 200;

    private final Simulator simulator = new Simulator(1, 1);
    private final SimulatedCluster cluster;
    private final List<Machine> machines;
    private final PrintStream output;
    private final Map<Channel, Long> messageCounts = new EnumMap<>(Channel.class);
    private final Map<Long, NodeCost> costsByNodeId = new HashMap<>();
    private long messageBytes;
    private long viewStoreWriteBytes;
    private long acknowledgedWriteCount;
    private long failedWriteCount;

    /** What one node has done in the current phase. */
    private static final class NodeCost {
        LongSummaryStatistics taskNanos = new LongSummaryStatistics();
        long messageCount;
    }

    private ScaleProfiler(int nodeCount, int rangeCount, PrintStream output) {
        var identity =
                new ClusterIdentity(new UUID(1, 1), "census", rangeCount, 1, nodeCount, ReplicaLayout.TWO_WITNESSES);
        var shape = new ClusterShape(identity, NodeOptions.DEFAULT, Duration.ofMinutes(5), Duration.ZERO, 1);
        this.cluster = SimulatedCluster.createWithoutHistory(simulator, shape, LOG_OPTIONS);
        this.machines = cluster.getMachines();
        this.output = output;
        cluster.disablePolling();
    }

    public static void main(String[] arguments) {
        List<String> events = Stream.of(arguments).skip(3).toList();
        if (arguments.length < 3 || !EVENTS.containsAll(events)) {
            throw new IllegalArgumentException(
                    "expected NODES RANGES VIEWS and any of " + EVENTS + ", got " + List.of(arguments));
        }

        var census = new ScaleProfiler(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]), System.out);
        census.startCluster();
        census.printPlacement();
        int viewCount = Integer.parseInt(arguments[2]);
        census.measurePhase("first build", () -> census.createViews(viewCount));
        census.simulator.runFor(SETTLING_TIME);
        census.measurePhase("idle", () -> census.simulator.runFor(MEASURED_TIME));
        census.machines.forEach(census::scheduleWrite);
        census.simulator.runFor(Duration.ofSeconds(1));
        census.measurePhase("writing", () -> census.simulator.runFor(MEASURED_TIME));
        for (String event : events) {
            if (event.equals("lookups")) {
                census.createIndex();
            }
            census.measurePhase(event, () -> census.runEvent(event));
        }

        System.gc();
        long heapBytes =
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
        census.output.printf("heap per node: %.1f MB%n", heapBytes / 1e6 / census.machines.size());
    }

    private void startCluster() {
        for (Machine machine : machines) {
            machine.start();
            NodeCost cost = new NodeCost();
            costsByNodeId.put(machine.getDisk().getNodeId(), cost);
            machine.getProcess().getProcessor().setTaskTimeListener(nanos -> cost.taskNanos.accept(nanos));
            machine.getDisk().getViewStore().setWriteListener(writes -> viewStoreWriteBytes += writes.getByteCount());
        }
        cluster.getNetwork().setFilter((senderId, _, channel, message) -> {
            costsByNodeId.get(senderId).messageCount++;
            messageCounts.merge(channel, 1L, Long::sum);
            messageBytes += message.length;
            return false;
        });
        while (machines.stream()
                .anyMatch(machine -> machine.getMetadata().ranges().isEmpty())) {
            simulator.runFor(POLL_INTERVAL);
        }
        output.printf("ranges placed after %.1f s%n", simulator.getNowNanos() / 1e9);
    }

    private void printPlacement() {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        List<Member> members = metadata.members();
        long startNanos = System.nanoTime();
        InitialPlacement.placeRanges(members, metadata.ranges().size(), metadata.replicaLayout());
        output.printf("first range map: %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);
        printBalance("replicas", metadata.ranges().stream().flatMap(range -> range.replicas().stream()));
        printBalance("leaders", metadata.ranges().stream().map(RangePlacement::preferredLeaderId));
        byte[] file = machines.getFirst().getDisk().getMetadataFile().read();
        output.printf("metadata file: %,d bytes%n", file.length);
    }

    private void printBalance(String name, Stream<Long> nodeIds) {
        IntSummaryStatistics counts =
                nodeIds.collect(Collectors.groupingBy(id -> id, Collectors.counting())).values().stream()
                        .mapToInt(Long::intValue)
                        .summaryStatistics();
        output.printf("%s per node: %d to %d%n", name, counts.getMin(), counts.getMax());
    }

    private void runEvent(String event) {
        switch (event) {
            case "build" ->
                createViews(cluster.getLatestMetadata().schema().getViews().size() + 1);
            case "lookups" -> runLookups();
            case "restore" -> restoreLastMachine();
            default -> repairAllRanges();
        }
    }

    private void createIndex() {
        var index =
                new IndexDefinition("by_driver", Shipments.DRIVER, IndexDefinition.Target.WHOLE_VALUE, null, Map.of());
        machines.getFirst()
                .callNode(node -> node.getDatabase()
                        .changeSchema(schema -> schema.withTable(index.createView(
                                schema.nextTableId(), Shipments.TABLE, Schema.DEFAULT_MAX_STALENESS_MILLIS, 1))));
        runUntil(metadata ->
                !metadata.schema().listIndexesOf(Shipments.TABLE.id()).isEmpty() && haveJobsEnded(metadata));
        simulator.runFor(SETTLING_TIME);
    }

    /** Looks up absent values, so the phase counts the proofs and no base read. */
    private void runLookups() {
        Schema schema = cluster.getLatestMetadata().schema();
        Table index = schema.listIndexesOf(Shipments.TABLE.id()).getFirst();
        List<Long> latencyNanos = new ArrayList<>();
        long lookupCount = LOOKUPS_PER_SECOND_PER_NODE * MEASURED_TIME.toSeconds() * machines.size();
        for (int count = 0; count < lookupCount; count++) {
            simulator.schedule(simulator.getRandom().nextLong(MEASURED_TIME.toNanos()), () -> {
                long startNanos = simulator.getNowNanos();
                var restriction = new IndexLookup.Restriction(
                        index, List.of(simulator.getRandom().nextLong()));
                cluster.drawMachine()
                        .callNode(node -> new IndexLookup(
                                        Shipments.TABLE,
                                        schema.version(),
                                        List.of(restriction),
                                        node.getDatabase()::read)
                                .findCandidates(
                                        RowKeys.getTokenKeyRange(Shipments.TABLE.id(), Long.MIN_VALUE, Long.MAX_VALUE),
                                        1)
                                .thenRun(() -> latencyNanos.add(simulator.getNowNanos() - startNanos)));
            });
        }
        simulator.runUntil(() -> latencyNanos.size() == lookupCount, MEASURED_TIME.multipliedBy(2));
        Collections.sort(latencyNanos);
        output.printf(
                "%,d of %,d lookups answered: p50 %.1f ms, p99 %.1f ms%n",
                latencyNanos.size(),
                lookupCount,
                latencyNanos.get(latencyNanos.size() / 2) / 1e6,
                latencyNanos.get(latencyNanos.size() * 99 / 100) / 1e6);
    }

    private void restoreLastMachine() {
        Machine lostMachine = cluster.getMachines().getLast();
        long nodeId = lostMachine.getDisk().getNodeId();
        lostMachine.getProcess().kill();
        lostMachine.retire();
        simulator.runFor(POLL_INTERVAL);
        submitCommand(new MetadataCommand.RemoveNode(nodeId));
        runUntil(metadata -> metadata.findMember(nodeId) == null
                && metadata.ranges().stream().allMatch(range -> range.move() == null));
    }

    private void repairAllRanges() {
        int lastRange = cluster.getShape().identity().rangeCount() - 1;
        submitCommand(new MetadataCommand.StartJob(
                new JobSpecification(JobKind.REPAIR, JobSpecification.ALL_VIEWS, 0, lastRange, false)));
        runUntil(metadata -> !haveJobsEnded(metadata));
        runUntil(ScaleProfiler::haveJobsEnded);
    }

    private void submitCommand(MetadataCommand command) {
        machines.getFirst().callNode(node -> node.getMetadataService().submit(command));
    }

    private void runUntil(Predicate<ClusterMetadata> condition) {
        while (!condition.test(cluster.getLatestMetadata())) {
            simulator.runFor(POLL_INTERVAL);
        }
    }

    private static boolean haveJobsEnded(ClusterMetadata metadata) {
        return metadata.jobs().stream().allMatch(job -> job.state().isTerminal());
    }

    private void createViews(int viewCount) {
        List<Table> tables = new ArrayList<>(List.of(Shipments.TABLE));
        for (int index = 0; index < viewCount; index++) {
            tables.add(Shipments.createDriverView(2 + index));
        }
        List<Keyspace> keyspaces = List.of(new Keyspace(Shipments.KEYSPACE, Map.of(), true));
        machines.getFirst()
                .callNode(node -> node.getDatabase().changeSchema(schema -> schema.withContent(keyspaces, tables)));
        runUntil(metadata -> metadata.schema().findTable(tables.getLast().id()) != null && haveJobsEnded(metadata));
    }

    /** Each write moves a row to a random driver. */
    private void scheduleWrite(Machine machine) {
        var random = simulator.getRandom();
        simulator.schedule(random.nextLong(2_000_000_000L / WRITES_PER_SECOND_PER_NODE), () -> scheduleWrite(machine));
        var move = new Assignment(Shipments.DRIVER, Values.encodeInt(random.nextInt()));
        var write = new PartitionWrite(
                Shipments.TABLE.id(),
                machine.getMetadata().schema().version(),
                List.of(Values.encodeInt(random.nextInt(ROWS_PER_NODE * machines.size()))),
                List.of(new RowOperation.Upsert(List.of(Values.encodeInt(0)), true, List.of(move))),
                WriteTimestamp.NONE,
                true);
        machine.callNode(node -> node.getDatabase().write(write).whenComplete((_, failure) -> {
            if (failure == null) {
                acknowledgedWriteCount++;
            } else {
                failedWriteCount++;
            }
        }));
    }

    private void measurePhase(String name, Runnable phase) {
        resetCounts();
        long startPacketCount = cluster.getNetwork().getPacketCount();
        long startNanos = simulator.getNowNanos();
        phase.run();
        double seconds = (simulator.getNowNanos() - startNanos) / 1e9;
        double nodeSeconds = seconds * machines.size();
        Map<Channel, Long> rates = new TreeMap<>();
        messageCounts.forEach((channel, count) -> rates.put(channel, Math.round(count / nodeSeconds)));
        output.printf(
                "%s: %.1f s, %,d acknowledged and %,d failed writes%n",
                name, seconds, acknowledgedWriteCount, failedWriteCount);
        output.printf(
                "  per node and second: %,.0f packets, %,.0f bytes to the view store, %,.0f bytes in messages %s%n",
                (cluster.getNetwork().getPacketCount() - startPacketCount) / nodeSeconds,
                viewStoreWriteBytes / nodeSeconds,
                messageBytes / nodeSeconds,
                rates);
        printDistribution("messages a second", cost -> cost.messageCount / seconds);
        printDistribution("ms of tasks a second", cost -> cost.taskNanos.getSum() / 1e6 / seconds);
        printDistribution("ms of the longest task", cost -> Math.max(0, cost.taskNanos.getMax()) / 1e6);
    }

    private void resetCounts() {
        messageCounts.clear();
        messageBytes = 0;
        viewStoreWriteBytes = 0;
        acknowledgedWriteCount = 0;
        failedWriteCount = 0;
        for (NodeCost cost : costsByNodeId.values()) {
            cost.taskNanos = new LongSummaryStatistics();
            cost.messageCount = 0;
        }
    }

    private void printDistribution(String name, ToDoubleFunction<NodeCost> measure) {
        double[] values =
                costsByNodeId.values().stream().mapToDouble(measure).sorted().toArray();
        output.printf(
                "  %s: %,.1f on the median node, at most %,.1f%n",
                name, values[values.length / 2], values[values.length - 1]);
    }
}
