package io.rangeview.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.format.StandbyFiles;
import io.rangeview.backup.standby.StandbyControl;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandOrigin;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.codec.ByteReader;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.ClusterMode;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedClock;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.backup.BackupFixtures;
import io.rangeview.simulation.model.Cargo;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.read.RowReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The standby of a {@link ClusterSimulation}: a cluster of another shape, with faults of its own. At a random time it replaces the primary, by a
 * switchover with an even seed, and otherwise by a failover. It must then have the rows of the fenced primary, or of a restore at the time that it reports, and exact views.
 */
final class StandbyRun {
    private static final String LOCATION = "/backups";
    private static final Duration TICK = Duration.ofMillis(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration MAX_PROMOTION_DELAY = Duration.ofSeconds(45);
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final List<Scenario> SCENARIOS = List.of(
            Scenario.FAULT_FREE,
            Scenario.CRASHES,
            Scenario.NETWORK,
            Scenario.TIMING,
            Scenario.MEMBERSHIP,
            Scenario.DISK_LOSS,
            Scenario.FULL_DISKS);

    private final SimulatedCluster primary;
    private final SimulatedCluster standby;
    private final SplittableRandom random;
    private final FaultSchedule faults;
    private final boolean isSwitchover;
    private boolean isStopped;

    /** @param mayLoseWrites whether the primary can lose rows after its fence, which leaves a switchover without a reference */
    StandbyRun(SimulatedCluster primary, boolean mayLoseWrites) {
        this.primary = primary;
        this.random = primary.getSimulator().getRandom().split();
        this.standby = SimulatedCluster.createWithoutHistory(
                new Simulator(random.nextLong()), ClusterShape.draw(random), SimulatedProcess.SMALL_LOG_OPTIONS);
        standby.getBackupStorage().shareFilesOf(primary.getBackupStorage());
        standby.getSimulator().runFor(Duration.ofNanos(primary.getSimulator().getNowNanos()));
        standby.getMachines().forEach(Machine::start);
        this.faults = new FaultSchedule(standby, SCENARIOS.get(random.nextInt(SCENARIOS.size())));
        faults.excludeSchemaChanges();
        this.isSwitchover = primary.getSimulator().getSeed() % 2 == 0 && !mayLoseWrites;
        advanceStandby();
    }

    /** Starts the archive, the standby and its faults, and schedules the promotion. In half of the runs, it waits for the first load. */
    void startStandby() {
        primary.logEvent("start a standby: " + standby.getShape());
        primary.getBackupStorage().reserveLocation(primary.getShape().identity().clusterId());
        new Operator(primary)
                .submit(new MetadataCommand.StartJob(JobSpecification.createBackupJob(
                        JobKind.ARCHIVE,
                        primary.getShape().identity().rangeCount(),
                        BackupOptions.createForBackup(LOCATION, "", 0),
                        false)));
        waitUntil(
                "the archive has a round",
                () -> primary.getBackupStorage().getFiles().keySet().stream()
                        .anyMatch(name -> name.endsWith(".round")));
        waitUntil("the standby's nodes serve", () -> ClusterHealth.findProblem(standby) == null);
        repeatRequest(standby, control -> control.startStandby(LOCATION, 60_000).thenApply(_ -> true), () -> {});
        if (random.nextBoolean()) {
            waitUntil(
                    "the standby follows",
                    () -> findState() != null && findState().position().timeMicros() != 0);
        }
        faults.start();
        primary.getSimulator()
                .schedule(
                        random.nextLong(MAX_PROMOTION_DELAY.toNanos()),
                        isSwitchover ? this::fencePrimary : this::promoteStandby);
    }

    /** Ends the standby's faults, and waits for its promotion. The primary's faults must have ended. */
    void finishPromotion() {
        faults.stop();
        waitUntil(
                "the standby is promoted",
                () -> findState() != null && findState().phase() == StandbyState.Phase.PROMOTED);
        primary.countEvent(isSwitchover ? "switchover" : "failover");
    }

    /** The primary must take no writes. */
    void checkRows() {
        waitUntil(
                "the standby is healthy", () -> !faults.hasActiveFault() && ClusterHealth.findProblem(standby) == null);
        primary.getSimulator().runFor(Duration.ofSeconds(12));
        boolean[] isRepaired = {false};
        new Operator(standby).repairEverything(() -> isRepaired[0] = true);
        waitUntil("the standby is repaired", () -> isRepaired[0] && ClusterHealth.findProblem(standby) == null);
        isStopped = true;
        for (Machine machine : standby.getMachines()) {
            assertThat(machine.getStatus().counters())
                    .containsEntry("drifted_segments", 0L)
                    .containsEntry("drifted_base_replicas", 0L);
        }
        SimulatedCluster reference =
                isSwitchover ? primary : restorePosition(findState().position());
        long nowSeconds = TimeUnit.MICROSECONDS.toSeconds(SimulatedClock.START_WALL_CLOCK_MICROS
                        + primary.getSimulator().getNowNanos() / 1000)
                + 1;
        assertThat(readTables(standby, nowSeconds))
                .as("rows after the promotion")
                .isEqualTo(readTables(reference, nowSeconds));
        if (Cargo.findTable(standby.getLatestMetadata().schema()) != null) {
            StoredTotals.checkViews(standby, nowSeconds);
        }
    }

    /** Lets later checks restore backups into the primary. It submits the metadata command, because a lift is refused after the promotion. */
    void removeFence() {
        waitUntil("the primary has no fence", () -> {
            ClusterMode mode = primary.getLatestMetadata().schema().getMode();
            if (mode.kind() == ClusterMode.Kind.FENCED) {
                new Operator(primary).submit(new MetadataCommand.SetFence(mode.version(), false));
            }
            return mode.kind() == ClusterMode.Kind.PRIMARY;
        });
    }

    SimulatedCluster getCluster() {
        return standby;
    }

    private void advanceStandby() {
        primary.getSimulator().schedule(TICK.toNanos(), () -> {
            if (!isStopped) {
                standby.getSimulator().runFor(TICK);
                advanceStandby();
            }
        });
    }

    /** A request that has timed out can still replace the fence, so this starts anew whenever the fence does not advance. */
    private void fencePrimary() {
        primary.logEvent("fence the primary");
        StandbyFiles.Fence[] fence = {null};
        repeatRequest(
                primary,
                control -> fence[0] == null
                        ? control.startFence()
                                .thenAccept(newFence -> fence[0] = newFence)
                                .thenApply(_ -> false)
                        : control.advanceFence(fence[0])
                                .whenComplete((_, failure) -> fence[0] = failure == null ? fence[0] : null),
                this::promoteStandby);
    }

    private void promoteStandby() {
        primary.logEvent("promote the standby " + (isSwitchover ? "without a loss" : "with a loss"));
        repeatRequest(standby, control -> control.requestPromotion(!isSwitchover, random.nextLong()), () -> {});
    }

    /** Sends {@code request} to random nodes, one at a time, until it yields true. */
    private void repeatRequest(
            SimulatedCluster cluster, Function<StandbyControl, CompletableFuture<Boolean>> request, Runnable next) {
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        cluster.drawMachine()
                .callNode(node -> request.apply(new StandbyControl(
                                node.getDatabase(), cluster.getBackupStorage(), CommandOrigin.INTERNAL))
                        .whenComplete((isDone, failure) -> answer.complete(failure == null && isDone)));
        primary.getSimulator().schedule(REQUEST_TIMEOUT.toNanos(), () -> answer.complete(false));
        answer.thenAccept(isDone -> primary.getSimulator()
                .schedule(POLL_INTERVAL.toNanos(), isDone ? next : () -> repeatRequest(cluster, request, next)));
    }

    private SimulatedCluster restorePosition(StandbyState.Position position) {
        ShipmentCluster cluster =
                ShipmentCluster.createWithoutTable(1, new ClusterIdentity(new UUID(2, 2), "restored", 2, 1, 3));
        cluster.getCluster().getBackupStorage().shareFilesOf(primary.getBackupStorage());
        BackupFixtures.completeJob(
                cluster,
                JobKind.RESTORE,
                new BackupOptions(LOCATION, position.backupName(), null, null, false, position.timeMicros(), 0));
        cluster.waitUntilHealthy();
        return cluster.getCluster();
    }

    /** Returns the rows of each base table by its name, and an empty list for each view. */
    private static Map<String, List<String>> readTables(SimulatedCluster cluster, long nowSeconds) {
        Map<String, List<String>> rowsByName = new TreeMap<>();
        for (Table table : cluster.getLatestMetadata().schema().tables()) {
            rowsByName.put(table.getQualifiedName(), table.isView() ? List.of() : readRows(cluster, table, nowSeconds));
        }
        return rowsByName;
    }

    /** Returns the values and write times in hexadecimal, in the order of the tokens. */
    private static List<String> readRows(SimulatedCluster cluster, Table table, long nowSeconds) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        List<ReadRequest.Selector> selectors = Stream.concat(
                        table.getColumns().stream().map(column -> new ReadRequest.Selector(column.id(), false)),
                        table.regularColumns().stream()
                                .filter(column -> column.type() instanceof ScalarType && !table.isCounterTable())
                                .map(column -> new ReadRequest.Selector(column.id(), true)))
                .toList();
        List<String> rows = new ArrayList<>();
        for (int range = 0; range < metadata.ranges().size(); range++) {
            StoreReader store = StoredRows.getStore(
                    StoredRows.findHolders(cluster, metadata, range).getFirst(), false);
            for (KeyRange keys = RowKeys.getKeyRange(table.id(), metadata.getLayout(), range); keys != null; ) {
                var request = new ReadRequest(table.id(), 0, keys, false, selectors, Integer.MAX_VALUE, true);
                ReadResult result = RowReader.readRows(store, request.withNowSeconds(nowSeconds), List.of());
                var reader = new ByteReader(result.rows());
                for (int index = 0; index < result.rowCount(); index++) {
                    rows.add(selectors.stream().map(_ -> describeValue(reader)).collect(Collectors.joining(" ")));
                }
                keys = result.remainingKeys();
            }
        }
        return rows;
    }

    private static String describeValue(ByteReader reader) {
        int length = reader.readInt();
        byte[] value = reader.readRaw(Math.max(0, length));
        return length < 0
                ? "null"
                : length > 16
                        ? length + "#" + Arrays.hashCode(value)
                        : HexFormat.of().formatHex(value);
    }

    private @Nullable StandbyState findState() {
        return StandbyState.findState(standby.getLatestMetadata().jobs());
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        long deadlineNanos = primary.getSimulator().getNowNanos() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (primary.getSimulator().getNowNanos() > deadlineNanos) {
                throw new AssertionError(
                        "timeout until " + description + ": " + ClusterHealth.findProblem(standby) + "; " + findState()
                                + "; " + primary.getLatestMetadata().findArchiveJob());
            }
            primary.getSimulator().runFor(POLL_INTERVAL);
        }
    }
}
