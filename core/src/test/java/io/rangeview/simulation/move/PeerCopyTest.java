package io.rangeview.simulation.move;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.RANGE_COUNT;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.node.Node;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.replication.QuorumStatus;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.WriteSet;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The third of three nodes returns with an empty disk, and copies its view replicas from the other two. */
final class PeerCopyTest {
    private static final int ROW_COUNT = 200;
    private static final int MANIFEST_BYTES = 2_000;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private final Machine target = cluster.getMachine(2);

    @BeforeEach
    void loadRows() {
        cluster.createView(DRIVER_VIEW);
        moveAllRows(500);
        cluster.assertConvergence(ROW_COUNT);
    }

    @Test
    void scansNoBaseRowWhileWritesContinue() {
        AtomicBoolean isWriting = new AtomicBoolean(true);
        IntStream.range(0, 10).forEach(id -> moveRowRepeatedly(id, 0, isWriting));
        cluster.getMachine(1).getDisk().setLatencyNanos(Duration.ofMillis(30).toNanos());

        emptyTargetDisk();
        cluster.waitUntilHealthy();
        isWriting.set(false);

        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.getCounter(target, Counter.PEER_COPIES)).isEqualTo(RANGE_COUNT);
        assertThat(cluster.sumCounter(Counter.SCANNED_BASE_ROWS)).isZero();
    }

    @Test
    void resumesFromLaterSnapshotsAfterPowerLoss() {
        delayChunks(Duration.ofSeconds(1));
        emptyTargetDisk();
        while (cluster.getCounter(target, Counter.COPIED_VIEW_BYTES) < ROW_COUNT * MANIFEST_BYTES * 2 / 3) {
            cluster.runFor(Duration.ofMillis(100));
        }
        target.getProcess().cutPower();
        moveAllRows(1_000);
        target.start();

        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.getCounter(target, Counter.COPIED_VIEW_BYTES))
                .isBetween(1L, ROW_COUNT * MANIFEST_BYTES * 3L / 4);
        assertThat(cluster.sumCounter(Counter.SCANNED_BASE_ROWS)).isZero();
    }

    /** The rows change while the node is down, so a row of the interrupted part that stayed would be stale. */
    @ParameterizedTest
    @CsvSource({"2, 1", "2, 2", "2, 5", "2, 30", "2, 31", "2, 60", "2, 95", "0, 1", "0, 30", "1, 30", "1, 95"})
    void resumesAfterPowerLossOfEitherSideAtAPart(int machineIndex, int partCount) {
        delayChunks(Duration.ofMillis(300));
        target.replaceDisk(new SimulatedDisk(cluster.getSimulator()));
        target.start();
        // A part has two rows.
        cluster.waitUntil(
                "the parts have arrived",
                () -> target.isRunning()
                        && cluster.getCounter(target, Counter.COPIED_VIEW_BYTES) >= 2L * partCount * MANIFEST_BYTES);

        cluster.getMachine(machineIndex).getProcess().cutPower();
        if (machineIndex == 2) {
            moveAllRows(1_000);
        }
        cluster.getMachine(machineIndex).start();

        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.sumCounter(Counter.SCANNED_BASE_ROWS)).isZero();
    }

    /** One stream would need 100 s of simulated time for the 100 parts. */
    @Test
    void copiesAHotRangeOnParallelStreams() {
        IntStream.range(0, ROW_COUNT).mapToObj(id -> moveRow(id, 7)).toList().forEach(cluster::waitFor);
        delayChunks(Duration.ofSeconds(1));

        emptyTargetDisk();
        cluster.runFor(Duration.ofSeconds(40));

        assertThat(cluster.getCounter(target, Counter.PEER_COPIES)).isEqualTo(RANGE_COUNT);
        cluster.assertConvergence(ROW_COUNT);
    }

    @Test
    void waitsForDiskSpaceAndKeepsItsRows() {
        delayChunks(Duration.ofSeconds(3));
        emptyTargetDisk();
        cluster.waitUntil(
                "half of the rows are copied",
                () -> cluster.getCounter(target, Counter.COPIED_VIEW_BYTES) > ROW_COUNT * MANIFEST_BYTES / 2);

        target.setFreeDiskBytes(() -> 0);
        cluster.runFor(Duration.ofMinutes(3));
        assertThat(cluster.listStoredRows(target, DRIVER_VIEW).size()).isBetween(ROW_COUNT / 3, ROW_COUNT * 3 / 4);
        target.setFreeDiskBytes(() -> 1L << 50);

        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.sumCounter(Counter.SCANNED_BASE_ROWS)).isZero();
    }

    @Test
    void resumesAfterLostChunk() {
        delayChunks(Duration.ofMillis(100));
        emptyTargetDisk();
        while (cluster.getCounter(target, Counter.COPIED_VIEW_BYTES) == 0) {
            cluster.runFor(Duration.ofMillis(100));
        }
        target.callNode(node -> node.getFaultInjector().dropMessages(Channel.PEER_COPY, RANGE_COUNT));

        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.sumCounter(Counter.SCANNED_BASE_ROWS)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, MISSING", "0, EXTRA", "1, MISSING", "1, STALE"})
    void rebuildsFromTheBaseOnlyTheSegmentsInWhichPeersDiffer(int peerIndex, DriftKind kind) {
        injectDrift(cluster.getMachine(peerIndex), kind);

        emptyTargetDisk();
        cluster.waitUntilHealthy();

        assertTargetEqualsPeer(1 - peerIndex);
        assertThat(cluster.getCounter(target, Counter.DRIFTED_SEGMENTS)).isEqualTo(RANGE_COUNT);
        assertThat(cluster.getCounter(target, Counter.COPIED_VIEW_ROWS)).isBetween(1L, ROW_COUNT / 2L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void rebuildsTheRowsThatAPeerWasFoundToLack(int peerIndex) {
        removeViewRows(cluster.getMachine(peerIndex));

        emptyTargetDisk();

        cluster.assertConvergence(ROW_COUNT);
    }

    @Test
    void rebuildsTheRowsThatAPeerWasFoundToLackAfterARestartBeforeItsNotification() {
        Machine driftedPeer = cluster.getMachine(0);
        removeViewRows(driftedPeer);
        AtomicBoolean isNotifying = dropNotifications(driftedPeer);
        SimulatedNetwork network = cluster.getCluster().getNetwork();
        emptyTargetDisk();
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(isNotifying).isTrue();

        target.crash();
        network.setFilter((_, _, _, _) -> false);
        target.start();
        cluster.waitUntilHealthy();

        cluster.assertConvergence(ROW_COUNT);
    }

    @Test
    @ExpectedFailure(message = "[rows that the drifted peer returns]")
    void peerThatMissesItsNotificationReturnsNoIncompleteRange() {
        Machine driftedPeer = cluster.getMachine(0);
        removeViewRows(driftedPeer);
        AtomicBoolean isNotifying = dropNotifications(driftedPeer);
        emptyTargetDisk();
        cluster.waitUntil("the copy has compared its peers", isNotifying::get);
        cluster.runFor(Duration.ofMillis(100));

        for (int range = 0; range < RANGE_COUNT; range++) {
            var read = cluster.startRead(driftedPeer, DRIVER_VIEW, range, false);
            if (ClusterFixtures.isSuccessful(cluster, read)) {
                assertThat(read.join().rowCount())
                        .as("rows that the drifted peer returns")
                        .isEqualTo(cluster.listStoredRows(cluster.getMachine(1), DRIVER_VIEW, range)
                                .size());
            }
        }
    }

    /** Drops the copy's messages to {@code peer} from the first notification on. The result becomes true at that time. */
    private AtomicBoolean dropNotifications(Machine peer) {
        long peerId = peer.getDisk().getNodeId();
        AtomicBoolean isNotifying = new AtomicBoolean();
        SimulatedNetwork network = cluster.getCluster().getNetwork();
        // A transfer's request is opaque, so the sending class identifies the first notification.
        network.setObserver((channel, _) ->
                isNotifying.compareAndSet(false, channel == Channel.PEER_COPY && isCalledBy("DriftNotification")));
        network.setFilter((_, receiverId, channel, _) ->
                isNotifying.get() && channel == Channel.PEER_COPY && receiverId == peerId);
        return isNotifying;
    }

    @Test
    void notifiesAPeerThatWasUnreachableUntilTheCopyEndedAfterARestart() {
        Machine driftedPeer = cluster.getMachine(0);
        removeViewRows(driftedPeer);
        AtomicBoolean isNotifying = dropNotifications(driftedPeer);
        SimulatedNetwork network = cluster.getCluster().getNetwork();
        emptyTargetDisk();
        cluster.waitUntil("the copy has compared its peers", isNotifying::get);
        // A repair of a large table takes hours to reach those rows.
        driftedPeer.getProcess().setWorkerDelayNanos(Duration.ofMillis(100).toNanos());
        for (int step = 0; step < 6000; step++) {
            cluster.runFor(Duration.ofMillis(50));
            target.getMetadata().jobs().stream()
                    .filter(job -> job.getKind() == JobKind.REPAIR && job.state() == JobState.RUNNING)
                    .forEach(job -> submitCommand(new MetadataCommand.SetJobState(job.id(), JobState.PAUSED)));
        }
        assertThat(cluster.listStoredRows(target, DRIVER_VIEW).size())
                .as("view rows of the target")
                .isEqualTo(ROW_COUNT);
        assertThat(cluster.listStoredRows(driftedPeer, DRIVER_VIEW).size()).isLessThan(ROW_COUNT);
        cluster.waitFor(cluster.call(target, Node::flushStores));

        target.crash();
        target.start();
        network.setFilter((_, _, _, _) -> false);
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.listStoredRows(driftedPeer, DRIVER_VIEW).size())
                .as("view rows of the drifted peer")
                .isEqualTo(ROW_COUNT);
    }

    @Test
    void readsNoBaseReplicaThatTheDryRunFoundDrifted() {
        removeTargetBaseRows();

        runDryRun();

        assertThat(IntStream.range(0, RANGE_COUNT)
                        .map(range -> cluster.waitFor(cluster.startRead(target, Shipments.TABLE, range, true))
                                .rowCount())
                        .sum())
                .isEqualTo(ROW_COUNT);
        assertThat(cluster.getStatus(target).quorums())
                .filteredOn(quorum -> quorum.waitCause() == QuorumStatus.WaitCause.DAMAGED_ROWS)
                .hasSize(RANGE_COUNT);
    }

    @Test
    void nextRepairReportsTheSegmentsInWhichPeersDiffered() {
        removeViewRows(cluster.getMachine(0));

        emptyTargetDisk();
        cluster.assertConvergence(ROW_COUNT);

        assertThat(countSegmentsReportedByRepair()).isEqualTo(RANGE_COUNT);
        assertThat(countSegmentsReportedByRepair()).isZero();
    }

    @Test
    void rebuildsTheRowsThatADryRunFindsMissing() {
        removeViewRows(target);

        long jobId = runDryRun();

        assertThat(target.getMetadata().findJob(jobId).getTotals().driftedSegmentCount())
                .isEqualTo(RANGE_COUNT);
        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.runJob(JobKind.REPAIR, DRIVER_VIEW.id()).getTotals().driftedSegmentCount())
                .isEqualTo(RANGE_COUNT);
    }

    @Test
    void rebuildsNoSegmentFromABaseReplicaThatTheDryRunFoundDrifted() {
        removeTargetBaseRows();
        removeViewRows(target);

        long jobId = runDryRun();
        cluster.waitUntilHealthy();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(target.getMetadata().findJob(jobId).getTotals().driftedBaseRanges())
                .hasSize(RANGE_COUNT);
        assertTargetEqualsPeer(0);
    }

    @Test
    void rebuildsNoSegmentFromADriftedBaseReplicaAfterItsRestart() {
        removeTargetBaseRows();
        removeViewRows(target);
        delayChunks(Duration.ofSeconds(30));
        runDryRun();

        target.crash();
        target.start();
        cluster.runFor(Duration.ofSeconds(1));
        delayChunks(Duration.ZERO);
        cluster.runFor(Duration.ofMinutes(1));
        cluster.waitUntilHealthy();

        assertThat(cluster.listStoredRows(target, DRIVER_VIEW).size())
                .as("view rows after the restart")
                .isEqualTo(ROW_COUNT);
    }

    @Test
    void copiesNoSegmentThatARunningRebuildHasYetToCorrectInBothPeers() {
        long firstSlotId = target.getMetadata().getReplicas(0).getFirst();
        cluster.getMachines().forEach(this::removeViewRows);
        cluster.getCluster()
                .getNetwork()
                .setFilter(
                        (_, receiverId, channel, _) -> channel == Channel.FEED_SUBSCRIBER && receiverId == firstSlotId);
        Machine added = cluster.getCluster().addMachine();
        var rebuild = new JobSpecification(JobKind.REBUILD, DRIVER_VIEW.id(), 0, RANGE_COUNT - 1, false);
        long jobId = submitCommand(new MetadataCommand.StartJob(rebuild)).jobId();

        added.start();
        cluster.runFor(Duration.ofMinutes(3));
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        cluster.waitUntil(
                "the rebuild has ended",
                () -> added.getMetadata().findJob(jobId).state().isTerminal());

        cluster.assertConvergence(ROW_COUNT);
    }

    @Test
    void keepsAllRowsIfTheTargetBecomesTheOnlyReplicaDuringItsCopy() {
        delayChunks(Duration.ofSeconds(3));
        emptyTargetDisk();
        long targetId = target.getDisk().getNodeId();
        cluster.waitUntil(
                "the target has its base replicas",
                () -> cluster.getCluster().getLatestMetadata().ranges().stream()
                        .allMatch(placement -> placement.replicas().contains(targetId)));
        assertThat(cluster.getCounter(target, Counter.PEER_COPIES)).isZero();

        target.callNode(node -> node.getFaultInjector().setCopyChunkDelay(Duration.ZERO));
        for (int range = 0; range < RANGE_COUNT; range++) {
            submitCommand(new MetadataCommand.OverrideRange(range, 0, targetId, true));
        }
        delayChunks(Duration.ZERO);
        cluster.runFor(Duration.ofMinutes(3));

        cluster.assertConvergence(ROW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void switchesToTheOtherPeerAfterMissingLargeCell(int peerIndex) {
        deleteLargeCells(cluster.getMachine(peerIndex));

        emptyTargetDisk();
        cluster.waitUntilHealthy();

        assertTargetEqualsPeer(1 - peerIndex);
        assertThat(cluster.sumCounter(Counter.SCANNED_BASE_ROWS)).isZero();
    }

    @Test
    void rebuildsFromTheBaseIfPeersStopAnsweringInMidCopy() {
        delayChunks(Duration.ofSeconds(1));
        emptyTargetDisk();
        while (cluster.getCounter(target, Counter.COPIED_VIEW_BYTES) == 0) {
            cluster.runFor(Duration.ofMillis(100));
        }
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.PEER_COPY);
        moveAllRows(1_000);
        delayChunks(Duration.ZERO);
        cluster.runFor(Duration.ofMinutes(1));

        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.getCounter(target, Counter.COPIED_VIEW_ROWS)).isEqualTo(ROW_COUNT);
    }

    @Test
    void keepsItsRowsWhileAPeerIsDownForThreeMinutes() {
        long copiedBytes = crashPeerInMidCopy();
        cluster.runFor(Duration.ofMinutes(3));
        cluster.getMachine(1).start();

        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.sumCounter(Counter.SCANNED_BASE_ROWS)).isZero();
        assertThat(cluster.getCounter(target, Counter.COPIED_VIEW_BYTES) - copiedBytes)
                .isLessThan(ROW_COUNT * MANIFEST_BYTES * 3L / 4);
        assertThat(target.getMetadata().jobs()).noneMatch(job -> job.getKind() == JobKind.REPAIR);
    }

    @Test
    void copiesTheOnlySurvivingPeerAndRepairsItsDriftAfterwards() {
        crashPeerInMidCopy();
        injectDrift(cluster.getMachine(0), DriftKind.MISSING, ROW_COUNT / 2);
        cluster.runFor(Duration.ofMinutes(6));

        assertThat(cluster.getCounter(target, Counter.PEER_COPIES)).isEqualTo(RANGE_COUNT);
        assertThat(cluster.getCounter(target, Counter.COPIED_VIEW_ROWS))
                .as("rows from the base")
                .isZero();
        assertThat(cluster.listStoredRows(target, DRIVER_VIEW).size()).isLessThan(ROW_COUNT);

        cluster.getMachine(1).start();
        cluster.waitUntil(
                "one repair has ended",
                () -> target.getMetadata().jobs().stream()
                        .filter(job -> job.getKind() == JobKind.REPAIR)
                        .map(Job::state)
                        .toList()
                        .equals(List.of(JobState.DONE)));
        cluster.assertConvergence(ROW_COUNT);
    }

    /** Returns the bytes that the target has copied, which are over half of all. Its base replicas are voters by then. */
    private long crashPeerInMidCopy() {
        delayChunks(Duration.ofSeconds(3));
        emptyTargetDisk();
        cluster.waitUntil(
                "half of the rows are copied",
                () -> cluster.getCounter(target, Counter.COPIED_VIEW_BYTES) > ROW_COUNT * MANIFEST_BYTES / 2);
        cluster.getMachine(1).crash();
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.PEER_COPY);
        cluster.runFor(Duration.ofSeconds(10));
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        return cluster.getCounter(target, Counter.COPIED_VIEW_BYTES);
    }

    @Test
    void leavesRangeWhoseOtherSegmentsHaveFeedsToTheBase() {
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.SNAPSHOT);
        emptyTargetDisk();
        while (cluster.getCounter(target, Counter.PEER_COPIES) < RANGE_COUNT) {
            cluster.runFor(Duration.ofSeconds(1));
        }
        cluster.runFor(Duration.ofSeconds(5));
        target.crash();
        SimulatedStore store = target.getDisk().getViewStore();
        KeyRange feedKeys = KeyRange.ofPrefix(Values.encodeInt(DRIVER_VIEW.id()));
        WriteSet writes = new WriteSet();
        try (StoreIterator records = store.openIterator(Family.STATE, feedKeys.start(), feedKeys.end(), false, false)) {
            assertThat(records.next()).isTrue();
            writes.delete(Family.STATE, records.getKey());
        }
        store.write(writes);
        store.flush();
        target.start();
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);

        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.getCounter(target, Counter.PEER_COPIES)).isZero();
        assertThat(cluster.getCounter(target, Counter.COPIED_VIEW_ROWS)).isBetween(1L, ROW_COUNT / 2L);
    }

    /** Each copy chooses its source at random. Two runs of one seed choose alike, so each range meets the damage in one of them. */
    @Test
    void replacesARangeInWhichItsSourceHasMetADamagedRow() {
        var secondRun = new PeerCopyTest();
        secondRun.loadRows();

        assertThat(countRangesReplacedAfterOneCopy(0) + secondRun.countRangesReplacedAfterOneCopy(1))
                .isEqualTo(RANGE_COUNT);
    }

    private long countRangesReplacedAfterOneCopy(int damagedIndex) {
        Machine damaged = cluster.getMachine(damagedIndex);
        deleteLargeCells(damaged);

        emptyTargetDisk();
        cluster.waitUntilHealthy();
        cluster.runFor(Duration.ofSeconds(10));

        long replacedRangeCount = cluster.getCounter(damaged, Counter.PEER_COPIES);
        assertThat(damaged.getMetadata().unreportedDrift().driftedSegmentCount())
                .as("segments for the next repair's result")
                .isEqualTo(replacedRangeCount);
        return replacedRangeCount;
    }

    private long countSegmentsReportedByRepair() {
        return cluster.runJob(JobKind.REPAIR, DRIVER_VIEW.id()).getTotals().driftedSegmentCount();
    }

    private void removeTargetBaseRows() {
        cluster.getCluster().allowDriftMarks(target);
        SimulatedDisk disk = target.getDisk();
        ClusterMetadata metadata = target.getMetadata();
        var baseTable = metadata.schema().findTable(DRIVER_VIEW.view().baseTableId());
        DriftInjector.injectDrift(
                disk.getBaseStore(), disk.getViewStore(), metadata, baseTable, DriftKind.MISSING, ROW_COUNT / 2);
    }

    private long runDryRun() {
        var dryRun = new JobSpecification(JobKind.REPAIR, DRIVER_VIEW.id(), 0, RANGE_COUNT - 1, true);
        long jobId = submitCommand(new MetadataCommand.StartJob(dryRun)).jobId();
        cluster.waitUntil(
                "the dry run has ended",
                () -> target.getMetadata().findJob(jobId).state().isTerminal());
        return jobId;
    }

    private static void deleteLargeCells(Machine machine) {
        KeyRange keys = KeyRange.ofPrefix(Values.encodeInt(DRIVER_VIEW.id()));
        WriteSet writes = new WriteSet();
        writes.deleteRange(Family.LARGE_CELLS, keys.start(), keys.end());
        machine.getDisk().getViewStore().write(writes);
    }

    private static boolean isCalledBy(String className) {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith(className)));
    }

    private void removeViewRows(Machine machine) {
        injectDrift(machine, DriftKind.MISSING);
    }

    private void injectDrift(Machine machine, DriftKind kind) {
        injectDrift(machine, kind, RANGE_COUNT);
    }

    private void injectDrift(Machine machine, DriftKind kind, int rowCount) {
        SimulatedDisk disk = machine.getDisk();
        ClusterMetadata metadata = cluster.getCluster().getLatestMetadata();
        DriftInjector.injectDrift(disk.getBaseStore(), disk.getViewStore(), metadata, DRIVER_VIEW, kind, rowCount);
    }

    private CommandResult submitCommand(MetadataCommand command) {
        CommandResult result = cluster.waitFor(
                cluster.call(target, node -> node.getMetadataService().submit(command)));
        assertThat(result.isAccepted()).as(result.message()).isTrue();
        return result;
    }

    private void emptyTargetDisk() {
        target.replaceDisk(new SimulatedDisk(cluster.getSimulator()));
        target.start();
        cluster.runFor(Duration.ofSeconds(1));
    }

    private void delayChunks(Duration delay) {
        cluster.getMachines()
                .forEach(machine -> machine.callNode(node -> {
                    node.getFaultInjector().setChunkDivisor(50);
                    node.getFaultInjector().setCopyChunkDelay(delay);
                }));
    }

    private void moveAllRows(int firstDriver) {
        IntStream.range(0, ROW_COUNT)
                .mapToObj(id -> moveRow(id, firstDriver + id))
                .toList()
                .forEach(cluster::waitFor);
    }

    private void moveRowRepeatedly(int id, int driver, AtomicBoolean isEnabled) {
        moveRow(id, driver).whenComplete((_, _) -> {
            if (isEnabled.get()) {
                moveRowRepeatedly(id, driver + 1, isEnabled);
            }
        });
    }

    private CompletableFuture<Void> moveRow(int id, int driver) {
        List<RowOperation.Assignment> assignments =
                List.of(new RowOperation.Assignment(Shipments.DEPOT, Values.encodeInt(0)));
        RowOperation depotUpdate = new RowOperation.Upsert(List.of(Values.encodeInt(0)), false, assignments);
        return cluster.startWrite(
                cluster.getMachine(0), id, List.of(createUpsert(0, driver, MANIFEST_BYTES), depotUpdate));
    }

    private void assertTargetEqualsPeer(int peerIndex) {
        assertThat(cluster.listStoredRows(target, DRIVER_VIEW).toString())
                .isEqualTo(cluster.listStoredRows(cluster.getMachine(peerIndex), DRIVER_VIEW)
                        .toString());
    }
}
