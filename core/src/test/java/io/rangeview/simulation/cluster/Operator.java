package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.node.NodeStatus;
import io.rangeview.replication.QuorumStatus.WaitCause;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.Shipments;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;

/** Changes the schema, starts jobs and removes nodes through random nodes. A request to a failed node is lost. */
final class Operator {
    /** The base table and the two views that are never dropped. */
    static final List<Integer> PERMANENT_TABLE_IDS = List.of(1, 2, 3);

    private static final int PERMANENT_VIEW_COUNT = 2;
    private static final List<Integer> BUCKET_COUNTS = List.of(1, 2, 1, 3, 1, 5);
    private static final int MAX_VIEW_COUNT = 4;
    private static final long RETRY_INTERVAL_NANOS = 1_000_000_000;

    private final SimulatedCluster cluster;
    private final Simulator simulator;

    Operator(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
    }

    void createTable() {
        List<Keyspace> keyspaces = List.of(new Keyspace(Shipments.KEYSPACE, Map.of(), true));
        changeSchema(schema -> schema.withContent(keyspaces, List.of(Shipments.TABLE)));
    }

    void createPermanentViews() {
        List<Table> tables = List.of(
                Shipments.TABLE,
                addReferences(Shipments.createDriverView(2)),
                addBuckets(Shipments.createDepotView(3)));
        changeSchema(schema -> schema.withTables(tables));
    }

    void createOrDropView() {
        boolean isDropPreferred = simulator.drawBoolean(0.3);
        boolean isVersionView = simulator.drawBoolean(0.5);
        changeSchema(schema -> {
            List<Table> views = schema.getViewsOf(Shipments.TABLE.id());
            if (views.size() >= MAX_VIEW_COUNT || (isDropPreferred && views.size() > PERMANENT_VIEW_COUNT)) {
                return schema.withTables(schema.tables().stream()
                        .filter(table -> !table.equals(views.getLast()))
                        .toList());
            }
            int id = schema.nextTableId();
            Table view = isVersionView ? Shipments.createVersionView(id) : Shipments.createDriverView(id);
            return schema.withTable(addReferences(addBuckets(view)));
        });
    }

    /** Creates, truncates or drops a second base table with one view. As in CQL, TRUNCATE gives both new ids. */
    void changeSecondTable() {
        boolean isDropPreferred = simulator.drawBoolean(0.25);
        changeSchema(schema -> {
            List<Table> tables = new ArrayList<>(schema.getViewsOf(Shipments.TABLE.id()));
            tables.addFirst(schema.findTable(Shipments.TABLE.id()));
            schema.tables().stream()
                    .filter(table -> !table.keyspace().equals(Shipments.KEYSPACE))
                    .forEach(tables::add);
            if (!isDropPreferred || tables.size() == schema.tables().size()) {
                Table table = Shipments.createTable(schema.nextTableId());
                Table view = addReferences(Shipments.createDriverView(table.id() + 1));
                tables.add(table);
                tables.add(view.withView(view.view().withBaseTableId(table.id())));
            }
            return schema.withTables(tables);
        });
    }

    /** Starts a job on random base ranges. */
    void startJob(JobKind kind) {
        int rangeCount = cluster.getShape().identity().rangeCount();
        int firstRange = simulator.drawBoolean(0.5) ? 0 : simulator.getRandom().nextInt(rangeCount);
        int viewId = kind == JobKind.REPAIR
                ? JobSpecification.ALL_VIEWS
                : simulator.getRandom().nextInt(2, 4);
        submit(new MetadataCommand.StartJob(new JobSpecification(kind, viewId, firstRange, rangeCount - 1, false)));
    }

    /**
     * Repeats an unacknowledged request only for the last node of a site. The cluster must replace any other by itself, but never a
     * whole site. An acknowledged removal that is lost fails the run.
     */
    void removeNode(long nodeId) {
        AtomicBoolean isAcknowledged = new AtomicBoolean();
        submit(new MetadataCommand.RemoveNode(nodeId), result -> isAcknowledged.set(result.isAccepted()));
        simulator.schedule(10 * RETRY_INTERVAL_NANOS, () -> {
            if (isAcknowledged.get()) {
                checkRemoval(nodeId);
            } else if (isLastActiveNodeOfSite(nodeId)) {
                removeNode(nodeId);
            }
        });
    }

    /** Waits for a healthy cluster, because restarted nodes show older metadata until they have replayed their logs. */
    private void checkRemoval(long nodeId) {
        Member member = cluster.getLatestMetadata().findMember(nodeId);
        if (member == null || !member.isActive()) {
            cluster.countEvent("acknowledged_removal");
        } else if (ClusterHealth.findProblem(cluster) == null) {
            throw new AssertionError("node " + nodeId + " is active after its acknowledged removal");
        } else {
            simulator.schedule(RETRY_INTERVAL_NANOS, () -> checkRemoval(nodeId));
        }
    }

    private boolean isLastActiveNodeOfSite(long nodeId) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        Member member = metadata.findMember(nodeId);
        return member != null
                && metadata.members().stream()
                        .filter(other -> other.isActive()
                                && other.info().site().equals(member.info().site()))
                        .toList()
                        .equals(List.of(member));
    }

    /** Returns the statuses that the status command merges: those of the nodes that answer. */
    List<NodeStatus> listStatuses() {
        return cluster.getMachines().stream()
                .filter(Machine::isRunning)
                .map(Machine::getStatus)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Runs confirm-disks whenever a status says that a group waits for one of the destroyed machines. That counts as one stall. */
    void confirmDisksWhileAwaited(List<Machine> lostMachines) {
        confirmDisksWhileAwaited(
                lostMachines.stream()
                        .map(machine -> machine.getDisk().getNodeId())
                        .toList(),
                false);
    }

    private void confirmDisksWhileAwaited(List<Long> lostIds, boolean isStallRecorded) {
        if (lostIds.stream().allMatch(nodeId -> cluster.getLatestMetadata().findMember(nodeId) == null)) {
            return;
        }
        List<Long> waitingIds = listStatuses().stream()
                .filter(status -> status.quorums().stream()
                        .anyMatch(quorum -> quorum.waitCause() == WaitCause.UNREACHABLE_VOTER
                                && lostIds.containsAll(quorum.awaitedNodeIds())))
                .map(NodeStatus::nodeId)
                .toList();
        if (!waitingIds.isEmpty() && !isStallRecorded) {
            cluster.getOperatorStalls()
                    .recordStall(OperatorStalls.Kind.CONFIRM_DISKS, "nodes " + waitingIds + " wait for " + lostIds);
        }
        for (Machine machine : cluster.getMachines()) {
            if (waitingIds.contains(machine.getDisk().getNodeId())) {
                cluster.logEvent("confirm the disks through " + machine);
                machine.callNode(node -> node.getMetadataService().confirmDisks());
            }
        }
        simulator.schedule(
                RETRY_INTERVAL_NANOS,
                () -> confirmDisksWhileAwaited(lostIds, isStallRecorded || !waitingIds.isEmpty()));
    }

    /** Repairs everything with a job that starts after this call, and runs {@code callback} once that job is done. */
    void repairEverything(Runnable callback) {
        int rangeCount = cluster.getShape().identity().rangeCount();
        var specification = new JobSpecification(JobKind.REPAIR, JobSpecification.ALL_VIEWS, 0, rangeCount - 1, false);
        AtomicLong jobId = new AtomicLong();
        cluster.drawMachine()
                .callNode(node -> node.getMetadataService()
                        .submit(new MetadataCommand.StartJob(specification))
                        .thenAccept(result -> jobId.set(result.jobId())));
        simulator.schedule(RETRY_INTERVAL_NANOS, () -> waitForRepair(jobId.get(), callback));
    }

    private void waitForRepair(long jobId, Runnable callback) {
        Job job = cluster.getLatestMetadata().findJob(jobId);
        if (job == null || job.state() == JobState.FAILED) {
            repairEverything(callback);
        } else if (job.state() == JobState.DONE) {
            callback.run();
        } else {
            simulator.schedule(RETRY_INTERVAL_NANOS / 20, () -> waitForRepair(jobId, callback));
        }
    }

    void submit(MetadataCommand command) {
        submit(command, _ -> {});
    }

    private void submit(MetadataCommand command, Consumer<CommandResult> callback) {
        cluster.logEvent("request " + command);
        cluster.drawMachine()
                .callNode(node -> node.getMetadataService().submit(command).thenAccept(result -> {
                    cluster.logEvent(command + ": " + result);
                    callback.accept(result);
                }));
    }

    /** Gives a view 2, 3 or 5 buckets in half of the cases. The cluster id is random, and takes no further draw. */
    private Table addBuckets(Table view) {
        long number = cluster.getShape().identity().clusterId().getLeastSignificantBits() + view.id();
        return Shipments.withBuckets(view, BUCKET_COUNTS.get(Math.floorMod(number, BUCKET_COUNTS.size())));
    }

    /** Gives three of five views references. That period has no common factor with that of the buckets. */
    private Table addReferences(Table view) {
        long number = cluster.getShape().identity().clusterId().getLeastSignificantBits() + view.id();
        return Math.floorMod(number, 5) < 3 ? Shipments.withReferences(view) : view;
    }

    void changeSchema(UnaryOperator<Schema> change) {
        changeSchema(change, _ -> {});
    }

    /** Passes the new version to {@code callback} if the change is acknowledged. */
    void changeSchema(UnaryOperator<Schema> change, LongConsumer callback) {
        AtomicLong newVersion = new AtomicLong();
        cluster.logEvent("request a schema change");
        List<Table> droppedTables = new ArrayList<>();
        UnaryOperator<Schema> recordingChange = schema -> {
            Schema newSchema = change.apply(schema);
            newVersion.set(newSchema.version());
            droppedTables.clear();
            droppedTables.addAll(schema.tables());
            droppedTables.removeIf(table -> newSchema.findTable(table.id()) != null);
            return newSchema;
        };
        cluster.drawMachine()
                .callNode(node -> node.getDatabase()
                        .changeSchema(recordingChange)
                        .thenRun(() -> {
                            droppedTables.forEach(table -> cluster.recordDrop(table.id()));
                            callback.accept(newVersion.get());
                            logTables();
                        }));
    }

    private void logTables() {
        List<Table> tables = cluster.getLatestMetadata().schema().tables();
        cluster.logEvent("the tables are " + tables.stream().map(Table::name).toList());
    }
}
