package io.rangeview.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.node.Node;
import io.rangeview.node.NodeOptions;
import io.rangeview.node.NodeStatus;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.log.RaftLogOptions;
import io.rangeview.table.read.RowReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A simulated cluster with the table {@link Shipments#TABLE}, which a test drives step by step. */
public final class ShipmentCluster {
    public static final int RANGE_COUNT = 4;
    public static final Table DRIVER_VIEW = Shipments.createDriverView(2);
    public static final RaftLogOptions LARGE_LOG_OPTIONS = new RaftLogOptions(1 << 20, 256 << 20, 512 << 20, 0);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final int rangeCount;
    private final Simulator simulator;
    private final SimulatedCluster cluster;

    /** Starts {@code nodeCount} nodes with one shard each, and creates the table. */
    public ShipmentCluster(long seed, int nodeCount, long queueBytes, RaftLogOptions logOptions) {
        this(seed, nodeCount, RANGE_COUNT, queueBytes, logOptions);
    }

    public ShipmentCluster(long seed, int nodeCount, int rangeCount, long queueBytes, RaftLogOptions logOptions) {
        this(
                seed,
                new ClusterIdentity(new UUID(0, seed), "scripted", rangeCount, 1, nodeCount),
                createOptions(NodeOptions.DEFAULT.changeLogRetention(), queueBytes),
                logOptions);
    }

    public ShipmentCluster(long seed, ClusterIdentity identity, NodeOptions options, RaftLogOptions logOptions) {
        this(seed, identity, options, logOptions, SiteLayout.ONE_SITE);
    }

    public ShipmentCluster(
            long seed, ClusterIdentity identity, NodeOptions options, RaftLogOptions logOptions, SiteLayout sites) {
        this(seed, identity, options, logOptions, sites, FeatureVersions.SUPPORTED.latest());
    }

    /** As {@link #ShipmentCluster(long, int, int)}, with nodes whose latest feature version is {@code featureVersion}. */
    public static ShipmentCluster createWithFeatureVersion(
            long seed, int nodeCount, int rangeCount, int featureVersion) {
        return new ShipmentCluster(
                seed,
                new ClusterIdentity(new UUID(0, seed), "scripted", rangeCount, 1, nodeCount),
                createOptions(NodeOptions.DEFAULT.changeLogRetention(), NodeOptions.DEFAULT.queueBytes()),
                LARGE_LOG_OPTIONS,
                SiteLayout.ONE_SITE,
                featureVersion);
    }

    public static ShipmentCluster createWithFeatureVersion(
            ClusterIdentity identity, RaftLogOptions logOptions, int featureVersion) {
        return new ShipmentCluster(1, identity, NodeOptions.DEFAULT, logOptions, SiteLayout.ONE_SITE, featureVersion);
    }

    private ShipmentCluster(
            long seed,
            ClusterIdentity identity,
            NodeOptions options,
            RaftLogOptions logOptions,
            SiteLayout sites,
            int featureVersion) {
        this(seed, identity, options, logOptions, sites, featureVersion, true);
    }

    public static ShipmentCluster createWithoutTable(long seed, ClusterIdentity identity) {
        return createWithoutTable(seed, identity, FeatureVersions.SUPPORTED.latest());
    }

    public static ShipmentCluster createWithoutTable(long seed, ClusterIdentity identity, int featureVersion) {
        return new ShipmentCluster(
                seed, identity, NodeOptions.DEFAULT, LARGE_LOG_OPTIONS, SiteLayout.ONE_SITE, featureVersion, false);
    }

    private ShipmentCluster(
            long seed,
            ClusterIdentity identity,
            NodeOptions options,
            RaftLogOptions logOptions,
            SiteLayout sites,
            int featureVersion,
            boolean createsTable) {
        this.rangeCount = identity.rangeCount();
        this.simulator = new Simulator(seed);
        this.cluster = SimulatedCluster.createWithoutHistory(
                simulator,
                new ClusterShape(identity, options, Duration.ofMinutes(1), Duration.ofDays(1), 1, sites),
                logOptions);
        cluster.setLatestFeatureVersion(featureVersion);
        getMachines().forEach(Machine::start);
        waitUntilHealthy();
        if (!createsTable) {
            return;
        }
        List<Keyspace> keyspaces = List.of(new Keyspace(Shipments.KEYSPACE, Map.of(), true));
        waitFor(call(
                getMachine(0),
                node -> node.getDatabase()
                        .changeSchema(schema -> schema.withContent(keyspaces, List.of(Shipments.TABLE)))));
        waitUntilHealthy();
    }

    public ShipmentCluster(long seed, int nodeCount) {
        this(seed, nodeCount, NodeOptions.DEFAULT.queueBytes(), LARGE_LOG_OPTIONS);
    }

    public ShipmentCluster(long seed, int nodeCount, int rangeCount) {
        this(seed, nodeCount, rangeCount, NodeOptions.DEFAULT.queueBytes(), LARGE_LOG_OPTIONS);
    }

    public static NodeOptions createOptions(Duration changeLogRetention, long queueBytes) {
        NodeOptions defaults = NodeOptions.DEFAULT;
        return new NodeOptions(
                defaults.requestTimeout(),
                changeLogRetention,
                defaults.changeLogMaxBytes(),
                defaults.imageLogMaxBytes(),
                MemoryAccounts.computeShardBytes(queueBytes));
    }

    public int getRangeCount() {
        return rangeCount;
    }

    public Simulator getSimulator() {
        return simulator;
    }

    public SimulatedCluster getCluster() {
        return cluster;
    }

    public List<Machine> getMachines() {
        return cluster.getMachines();
    }

    public Machine getMachine(int index) {
        return getMachines().get(index);
    }

    /** Restarts one node after another with the latest feature version, and finalizes that. */
    public void upgradeNodes() {
        int version = FeatureVersions.SUPPORTED.latest();
        cluster.setLatestFeatureVersion(version);
        for (Machine machine : getMachines()) {
            machine.stop();
            machine.start();
            waitUntilHealthy();
        }
        waitFor(call(
                getMachine(0), node -> node.getMetadataService().submit(new MetadataCommand.FinalizeUpgrade(version))));
        waitUntil(
                "version " + version + " is active",
                () -> cluster.getLatestMetadata().features().activeVersion() == version);
    }

    /** Commits {@code view}, without waiting for its build. */
    public void startView(Table view) {
        waitFor(call(getMachine(0), node -> node.getDatabase().changeSchema(schema -> schema.withTable(view))));
    }

    public void createView(Table view) {
        startView(view);
        waitUntilHealthy();
    }

    /** Returns an upsert of one row that sets {@code driver} and a manifest of {@code manifestBytes}. */
    public static RowOperation createUpsert(int stop, int driver, int manifestBytes) {
        return new RowOperation.Upsert(
                List.of(Values.encodeInt(stop)),
                true,
                List.of(
                        new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(driver)),
                        new RowOperation.Assignment(Shipments.MANIFEST, new byte[manifestBytes])));
    }

    public CompletableFuture<Void> startWrite(Machine machine, int id, List<RowOperation> operations) {
        return call(machine, node -> {
            long schemaVersion = node.getDatabase().getMetadata().schema().version();
            List<byte[]> key = List.of(Values.encodeInt(id));
            return node.getDatabase()
                    .write(new PartitionWrite(
                            Shipments.TABLE.id(), schemaVersion, key, operations, WriteTimestamp.NONE, true));
        });
    }

    /** Writes stop 0 of the partitions below {@code rowCount} through {@code machine}, and requires success. */
    public void writeRows(Machine machine, int rowCount, int driver, int manifestBytes) {
        IntStream.range(0, rowCount)
                .mapToObj(id -> startWrite(machine, id, List.of(createUpsert(0, driver, manifestBytes))))
                .toList()
                .forEach(this::waitFor);
    }

    /** Reads the first rows of one range through {@code machine}. */
    public CompletableFuture<ReadResult> startRead(Machine machine, Table table, int range, boolean isSerial) {
        long schemaVersion = machine.getMetadata().schema().version();
        ReadRequest request =
                ModelRow.createRequest(table, schemaVersion, getKeys(table, range), false, Integer.MAX_VALUE, isSerial);
        return call(machine, node -> node.getDatabase().read(request));
    }

    /** Reads all of {@code keys} through the first machine, {@code rowLimit} rows at a time. */
    public List<ModelRow> readPages(Table view, KeyRange keys, boolean isReversed, int rowLimit) {
        List<ModelRow> rows = new ArrayList<>();
        for (KeyRange remainingKeys = keys; remainingKeys != null; ) {
            ReadResult result = readPage(view, remainingKeys, isReversed, rowLimit);
            assertThat(result.rowCount()).isLessThanOrEqualTo(rowLimit);
            rows.addAll(ModelRow.decodeRows(view, result));
            remainingKeys = result.remainingKeys();
        }
        return rows;
    }

    public ReadResult readPage(Table view, KeyRange keys, boolean isReversed, int rowLimit) {
        ReadRequest request = ModelRow.createRequest(view, 0, keys, isReversed, rowLimit, false);
        return waitFor(call(getMachine(0), node -> node.getDatabase().read(request)));
    }

    /** Runs a job on all ranges and views until it is done. */
    public Job runJob(JobKind kind, int viewId) {
        var command = new MetadataCommand.StartJob(new JobSpecification(kind, viewId, 0, rangeCount - 1, false));
        CommandResult result =
                waitFor(call(getMachine(0), node -> node.getMetadataService().submit(command)));
        waitUntil(
                "job " + result.jobId() + " ends",
                () -> findJob(result.jobId()).state().isTerminal());
        assertThat(findJob(result.jobId()).state()).isEqualTo(JobState.DONE);
        return findJob(result.jobId());
    }

    /** Passes the node to {@code call} on its event loop. The result stays incomplete if the node is not running. */
    public <T> CompletableFuture<T> call(Machine machine, Function<Node, CompletableFuture<T>> call) {
        CompletableFuture<Node> node = new CompletableFuture<>();
        machine.callNode(node::complete);
        return node.thenCompose(call);
    }

    public <T> T waitFor(CompletableFuture<T> future) {
        waitUntil("a request completes", future::isDone);
        return future.join();
    }

    public void waitUntil(String description, BooleanSupplier condition) {
        simulator.waitUntil(description, TIMEOUT, condition);
    }

    public void runFor(Duration duration) {
        simulator.runFor(duration);
    }

    public void waitUntilHealthy() {
        long deadlineNanos = simulator.getNowNanos() + TIMEOUT.toNanos();
        do {
            runFor(Duration.ofMillis(500));
        } while (ClusterHealth.findProblem(cluster) != null && simulator.getNowNanos() < deadlineNanos);
        assertThat(ClusterHealth.findProblem(cluster)).isNull();
    }

    public NodeStatus getStatus(Machine machine) {
        return waitFor(call(machine, Node::getLocalStatus));
    }

    public long getCounter(Machine machine, Counter counter) {
        return getStatus(machine).counters().get(counter.name().toLowerCase(Locale.ROOT));
    }

    public long sumCounter(Counter counter) {
        return getMachines().stream()
                .mapToLong(machine -> getCounter(machine, counter))
                .sum();
    }

    /** Returns the rows of all ranges in the store of {@code machine}, bypassing the node. */
    public List<ModelRow> listStoredRows(Machine machine, Table table) {
        return IntStream.range(0, rangeCount)
                .mapToObj(range -> listStoredRows(machine, table, range))
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the rows that the first replica of each range stores. */
    public List<ModelRow> listRows(Table table) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        List<ModelRow> rows = new ArrayList<>();
        for (int range = 0; range < rangeCount; range++) {
            long nodeId = metadata.ranges().get(range).replicas().getFirst();
            Machine holder = getMachines().stream()
                    .filter(machine -> machine.getDisk().getNodeId() == nodeId)
                    .findFirst()
                    .orElseThrow();
            rows.addAll(listStoredRows(holder, table, range));
        }
        return rows;
    }

    /** Requires now that all replicas store the same bytes, and that {@link #DRIVER_VIEW} equals its base table. */
    public void assertViewEqualsBase() {
        StoredRows.checkReplicasAreEqual(cluster);
        List<String> expectedRows = listRows(Shipments.TABLE).stream()
                .filter(row -> row.values().containsKey(Shipments.DRIVER))
                .map(ModelRow::toString)
                .sorted()
                .toList();
        assertThat(listRows(DRIVER_VIEW).stream()
                        .map(ModelRow::toString)
                        .sorted()
                        .toList())
                .isEqualTo(expectedRows);
    }

    /** Requires that the cluster becomes healthy, and then that the view has exactly {@code rowCount} base rows. */
    public void assertConvergence(int rowCount) {
        waitUntilHealthy();
        runFor(Duration.ofSeconds(2));
        assertViewEqualsBase();
        assertThat(listRows(DRIVER_VIEW).size()).as("view rows").isEqualTo(rowCount);
    }

    public static List<Integer> listValues(List<ModelRow> rows, int columnId) {
        return rows.stream().map(row -> row.values().get(columnId)).toList();
    }

    private Job findJob(long jobId) {
        return getMachine(0).getMetadata().findJob(jobId);
    }

    public List<ModelRow> listStoredRows(Machine machine, Table table, int range) {
        StoreReader store =
                StoredRows.getVisibleRows(machine, cluster.getLatestMetadata().getLayout(), table);
        List<ModelRow> rows = new ArrayList<>();
        for (KeyRange keys = getKeys(table, range); keys != null; ) {
            ReadResult result = RowReader.readRows(store, createRequest(table, keys, false), List.of());
            rows.addAll(ModelRow.decodeRows(table, result));
            keys = result.remainingKeys();
        }
        return rows;
    }

    private KeyRange getKeys(Table table, int range) {
        return RowKeys.getKeyRange(table.id(), cluster.getLatestMetadata().getLayout(), range);
    }

    private static ReadRequest createRequest(Table table, KeyRange keys, boolean isSerial) {
        return ModelRow.createRequest(table, 0, keys, false, Integer.MAX_VALUE, isSerial);
    }
}
