package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.placement.InitialPlacement;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.RowOperation.Assignment;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Counts what one node of a large simulated cluster costs, idle and under writes. {@code scripts/simulate census NODES
 * RANGES VIEWS} runs it. CPU time and memory include the simulator's own network and stores.
 */
public final class ScaleProfiler {
    private static final Duration SETTLING_TIME = Duration.ofSeconds(6);
    private static final Duration MEASURED_TIME = Duration.ofSeconds(2);
    private static final int WRITES_PER_SECOND_PER_NODE = 100;
    private static final int ROWS_PER_NODE = 50;

    private final Simulator simulator = new Simulator(1, 1);
    private final SimulatedCluster cluster;
    private final List<Machine> machines;
    private final PrintStream output;
    private final Map<Channel, Long> messageCounts = new EnumMap<>(Channel.class);
    private long messageBytes;
    private long viewStoreWriteBytes;
    private long acknowledgedWriteCount;

    private ScaleProfiler(int nodeCount, int rangeCount, PrintStream output) {
        var identity = new ClusterIdentity(new UUID(1, 1), "census", rangeCount, 1, nodeCount);
        var shape = new ClusterShape(identity, NodeOptions.DEFAULT, Duration.ofMinutes(5), Duration.ZERO, 1);
        this.cluster = SimulatedCluster.createWithoutHistory(simulator, shape, SimulatedProcess.SMALL_LOG_OPTIONS);
        this.machines = cluster.getMachines();
        this.output = output;
    }

    public static void main(String[] arguments) {
        if (arguments.length != 3) {
            throw new IllegalArgumentException("expected NODES RANGES VIEWS, got " + List.of(arguments));
        }
        var census = new ScaleProfiler(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]), System.out);
        census.startCluster();
        census.printPlacement();
        census.createViews(Integer.parseInt(arguments[2]));
        census.measurePhase("idle");
        census.machines.forEach(census::scheduleWrite);
        census.simulator.runFor(Duration.ofSeconds(1));
        census.measurePhase("writing");
        System.gc();
        long heapBytes =
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
        census.output.printf("heap per node: %.1f MB%n", heapBytes / 1e6 / census.machines.size());
    }

    private void startCluster() {
        for (Machine machine : machines) {
            machine.start();
            machine.getDisk().getViewStore().setWriteListener(writes -> viewStoreWriteBytes += writes.getByteCount());
        }
        cluster.getNetwork().setFilter((_, _, channel, message) -> {
            messageCounts.merge(channel, 1L, Long::sum);
            messageBytes += message.length;
            return false;
        });
        while (machines.stream()
                .anyMatch(machine -> machine.getMetadata().ranges().isEmpty())) {
            simulator.runFor(Duration.ofMillis(200));
        }
        output.printf("ranges placed after %.1f s%n", simulator.getNowNanos() / 1e9);
    }

    private void printPlacement() {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        List<Member> members = metadata.members();
        long startNanos = System.nanoTime();
        InitialPlacement.placeRanges(members, metadata.ranges().size());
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

    private void createViews(int viewCount) {
        List<Table> tables = new ArrayList<>(List.of(Shipments.TABLE));
        for (int index = 0; index < viewCount; index++) {
            tables.add(Shipments.createDriverView(2 + index));
        }
        List<Keyspace> keyspaces = List.of(new Keyspace(Shipments.KEYSPACE, Map.of(), true));
        machines.getFirst()
                .callNode(node -> node.getDatabase().changeSchema(schema -> schema.withContent(keyspaces, tables)));
        do {
            simulator.runFor(SETTLING_TIME);
        } while (cluster.getLatestMetadata().jobs().stream()
                .anyMatch(job -> !job.state().isTerminal()));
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
        machine.callNode(node -> node.getDatabase().write(write).thenRun(() -> acknowledgedWriteCount++));
    }

    private void measurePhase(String name) {
        messageCounts.clear();
        messageBytes = 0;
        viewStoreWriteBytes = 0;
        acknowledgedWriteCount = 0;
        long startPacketCount = cluster.getNetwork().getPacketCount();
        long startEventCount = simulator.getEventCount();
        long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        simulator.runFor(MEASURED_TIME);
        long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos;
        long nodeSeconds = MEASURED_TIME.toSeconds() * machines.size();
        Map<Channel, Long> rates = new TreeMap<>();
        messageCounts.forEach((channel, count) -> rates.put(channel, count / nodeSeconds));
        output.printf(
                "%s, per node and second: %d writes, %.1f ms of CPU, %,d events, %,d packets, %,d bytes to the view store, %,d bytes in messages %s%n",
                name,
                acknowledgedWriteCount / nodeSeconds,
                cpuNanos / 1e6 / nodeSeconds,
                (simulator.getEventCount() - startEventCount) / nodeSeconds,
                (cluster.getNetwork().getPacketCount() - startPacketCount) / nodeSeconds,
                viewStoreWriteBytes / nodeSeconds,
                messageBytes / nodeSeconds,
                rates);
    }
}
