package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.getNodeId;
import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaMove;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.request.ReadRequest;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ScriptedCluster;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.replica.SurvivorCheck;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ranges with one replica, in a cluster of several nodes. */
final class SingleReplicaTest {
    private static final Table OTHER_TABLE = Shipments.createTable(9);

    /** A partition that is not in the range of partition 0, which {@link #addNodesThatCannotCopyOneRange} leaves uncopied. */
    private static final int COPIED_ROW_ID = 3;

    @Test
    void overriddenRangeRefusesWritesUntilItHasASecondReplica() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
        Machine survivor = cluster.getMachine(0);
        setSnapshotsDropped(cluster, true);
        var override = new MetadataCommand.OverrideRange(0, 0, getNodeId(survivor), true);
        cluster.waitFor(cluster.call(survivor, node -> node.getMetadataService().submit(override)));
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(ClusterFixtures.listFailedReads(cluster, survivor, Shipments.TABLE))
                .isEmpty();
        assertThat(isSuccessful(
                        cluster, cluster.startWrite(survivor, 0, List.of(ShipmentCluster.createUpsert(0, 1, 10)))))
                .isFalse();

        setSnapshotsDropped(cluster, false);
        cluster.waitUntilHealthy();
        cluster.writeRows(survivor, 10, 1, 10);
    }

    @Test
    void addedNodesAreJoiningUntilEveryRangeHasTheirReplicas() {
        ScriptedCluster cluster = new ScriptedCluster(1, Duration.ofDays(1), List.of(Shipments.TABLE));
        Machine founder = cluster.getMachine(0);
        cluster.addMachine();
        cluster.addMachine();

        cluster.waitUntil("both nodes have joined", Duration.ofSeconds(60), () -> {
            int joinedCount = founder.getMetadata().countJoinedMembers();
            assertThat(founder.getMetadata().getReplicas(0)).hasSize(joinedCount);
            assertThat(founder.getMetadata().acceptsSingleCopy())
                    .isEqualTo(founder.getMetadata().members().size() == 1);
            return joinedCount == 3;
        });
    }

    @Test
    void growingClusterAcknowledgesNoWriteWithOneCopy() {
        ScriptedCluster cluster = new ScriptedCluster(1, Duration.ofDays(1), List.of(Shipments.TABLE));
        Machine founder = cluster.getMachine(0);
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.SNAPSHOT);
        cluster.addMachine();
        cluster.addMachine();
        cluster.waitUntil(
                "three nodes are members",
                Duration.ofSeconds(60),
                () -> founder.getMetadata().members().size() == 3);

        Throwable failure = catchThrowableOfType(
                CompletionException.class,
                () -> cluster.write(
                        Shipments.TABLE,
                        List.of(Values.encodeInt(0)),
                        List.of(ShipmentCluster.createUpsert(0, 1, 10))));

        assertThat(founder.getMetadata().getReplicas(0)).hasSize(1);
        assertThat(failure == null).as("acknowledged with one copy").isFalse();
    }

    @Test
    void clusterWithAllRangesOverriddenAcknowledgesNoWriteWithOneCopy() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
        Machine survivor = cluster.getMachine(0);
        // No move starts while the other nodes report no free space.
        cluster.getMachine(1).setDiskUsage(new DiskUsage(0, 0));
        cluster.getMachine(2).setDiskUsage(new DiskUsage(0, 0));
        cluster.runFor(Duration.ofSeconds(5));
        var override = new MetadataCommand.OverrideRange(0, 0, getNodeId(survivor), true);
        cluster.waitFor(cluster.call(survivor, node -> node.getMetadataService().submit(override)));
        cluster.runFor(Duration.ofSeconds(10));

        boolean isAcknowledged =
                isSuccessful(cluster, cluster.startWrite(survivor, 0, List.of(ShipmentCluster.createUpsert(0, 1, 10))));

        assertThat(survivor.getMetadata().ranges().getFirst().getReplicasAfterMove())
                .hasSize(1);
        assertThat(isAcknowledged).as("acknowledged with one copy").isFalse();
    }

    @Test
    void writesResumeBeforeTheSecondReplicaHasItsViews() {
        ScriptedCluster cluster =
                new ScriptedCluster(1, Duration.ofDays(1), List.of(Shipments.TABLE, ShipmentCluster.DRIVER_VIEW));
        Machine founder = cluster.getMachine(0);
        writeRow(cluster, 0);
        cluster.getCluster()
                .getNetwork()
                .setFilter((_, receiverId, channel, _) ->
                        channel == Channel.FEED_SUBSCRIBER && receiverId != getNodeId(founder));

        cluster.addMachine();
        cluster.waitUntil(
                "the node has joined",
                Duration.ofSeconds(10),
                () -> founder.getMetadata().countJoinedMembers() == 2);
        writeRow(cluster, 1);

        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        cluster.waitUntilServing();
        assertThat(cluster.countRows(1, ShipmentCluster.DRIVER_VIEW)).isEqualTo(2);
    }

    @Test
    void founderAcceptsWritesOnceAFailedJoinIsRemoved() {
        ScriptedCluster cluster = new ScriptedCluster(1, Duration.ofDays(1), List.of(Shipments.TABLE));
        Machine founder = cluster.getMachine(0);
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.SNAPSHOT);
        Machine added = cluster.addMachine();
        cluster.waitUntil(
                "a move has started",
                Duration.ofSeconds(30),
                () -> founder.getMetadata().hasRangesOn(getNodeId(added)));
        added.getProcess().kill();
        cluster.runFor(Duration.ofSeconds(5));

        var removal = new MetadataCommand.RemoveNode(getNodeId(added));
        assertThat(cluster.callNode(0, node -> node.getMetadataService().submit(removal))
                        .isAccepted())
                .isTrue();

        writeRow(cluster, 0);
        assertThat(cluster.countRows(0, Shipments.TABLE)).isEqualTo(1);
    }

    @Test
    void founderAcceptsWritesOnceASecondNodeWithSomeRangesIsRemoved() {
        int rowCount = 40;
        ScriptedCluster cluster = addNodesThatCannotCopyOneRange(rowCount / 2, 1);
        Machine founder = cluster.getMachine(0);
        Machine added = cluster.getMachine(1);

        var removal = new MetadataCommand.RemoveNode(getNodeId(added));
        assertThat(cluster.callNode(0, node -> node.getMetadataService().submit(removal))
                        .isAccepted())
                .as("removal accepted")
                .isTrue();
        IntStream.range(rowCount / 2, rowCount).forEach(id -> writeRow(cluster, id));
        cluster.waitUntil(
                "the node is removed",
                Duration.ofSeconds(60),
                () -> founder.getMetadata().members().size() == 1);

        for (Table table : List.of(Shipments.TABLE, ShipmentCluster.DRIVER_VIEW)) {
            assertThat(IntStream.range(0, 4)
                            .map(range -> countRows(cluster, table, range))
                            .sum())
                    .isEqualTo(rowCount);
        }
        IntStream.range(0, rowCount).forEach(id -> writeRow(cluster, id));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aDamagedTableDoesNotBlockWritesDuringGrowth(int addedNodeCount) {
        ScriptedCluster cluster = addNodesBesideDamagedTable(addedNodeCount);

        assertThatCode(() -> IntStream.range(0, 40).forEach(id -> writeRow(cluster, id)))
                .as("writes to the intact table")
                .doesNotThrowAnyException();
        assertThat(cluster.getMachine(0).getMetadata().ranges())
                .allMatch(placement -> placement.replicas().size() == 1 + addedNodeCount && placement.move() == null);
        assertThat(countAllRows(cluster, ShipmentCluster.DRIVER_VIEW)).isEqualTo(40);
        assertOtherTableIsRefused(cluster);
    }

    @Test
    void copyOfADamagedTableStaysRefusedAfterARestartAndHasAllReadableRows() {
        ScriptedCluster cluster = addNodesBesideDamagedTable(1);
        Machine added = cluster.getMachine(1);
        added.getProcess().cutPower();
        cluster.startMachine(added);
        cluster.runFor(Duration.ofSeconds(60));
        assertOtherTableIsRefused(cluster);

        for (int range = 0; range < 4; range++) {
            var override = new MetadataCommand.OverrideRange(range, 0, getNodeId(added), true);
            assertThat(cluster.callNode(0, node -> node.getMetadataService().submit(override))
                            .isAccepted())
                    .isTrue();
        }
        cluster.runFor(Duration.ofSeconds(60));

        assertThat(countAllRows(cluster, OTHER_TABLE)).isEqualTo(3);
    }

    @Test
    void founderAcceptsWritesOnceTwoNodesWithSomeRangesAreRemoved() {
        ScriptedCluster cluster = addNodesThatCannotCopyOneRange(20, 2);

        for (int index = 2; index > 0; index--) {
            var removal = new MetadataCommand.RemoveNode(getNodeId(cluster.getMachine(index)));
            cluster.callNode(0, node -> node.getMetadataService().submit(removal));
            cluster.runFor(Duration.ofSeconds(60));
        }

        assertThat(cluster.getMachine(0).getMetadata().members())
                .as("members after both removals")
                .hasSize(1);
        IntStream.range(0, 40).forEach(id -> writeRow(cluster, id));
    }

    @Test
    void founderAcceptsWritesOnceTwoNodesWithSmallDisksAreRemoved() {
        int rowCount = 40;
        ScriptedCluster cluster =
                new ScriptedCluster(1, 16, Duration.ofDays(1), List.of(Shipments.TABLE, ShipmentCluster.DRIVER_VIEW));
        Machine founder = cluster.getMachine(0);
        IntStream.range(0, rowCount).forEach(id -> writeRow(cluster, id));
        founder.setDiskUsage(new DiskUsage(16L << 30, 16L << 30));
        cluster.runFor(Duration.ofSeconds(30));
        List<Machine> addedMachines = List.of(addNodeWithSmallDisk(cluster), addNodeWithSmallDisk(cluster));
        assertThat(founder.getMetadata().ranges())
                .extracting(placement -> placement.replicas().size())
                .containsOnly(1, 2);

        for (Machine added : addedMachines.reversed()) {
            var removal = new MetadataCommand.RemoveNode(getNodeId(added));
            var result = cluster.callNode(0, node -> node.getMetadataService().submit(removal));
            assertThat(result.isAccepted()).as("%s", result).isTrue();
            cluster.runFor(Duration.ofSeconds(10));
        }
        cluster.waitUntil(
                "both nodes are removed",
                Duration.ofSeconds(60),
                () -> founder.getMetadata().members().size() == 1);
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(IntStream.range(0, 16)
                        .map(range -> countRows(cluster, Shipments.TABLE, range))
                        .sum())
                .isEqualTo(rowCount);
        cluster.callNode(
                0, node -> node.getDatabase().changeSchema(schema -> schema.withTable(Shipments.createTable(9))));
        IntStream.range(rowCount, 2 * rowCount).forEach(id -> writeRow(cluster, id));
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(IntStream.range(0, 16)
                        .map(range -> countRows(cluster, ShipmentCluster.DRIVER_VIEW, range))
                        .sum())
                .isEqualTo(2 * rowCount);
    }

    @ParameterizedTest
    @CsvSource({"1, 2, 1", "1, 1, 2", "2, 2, 1", "2, 1, 2"})
    void founderKeepsAllRowsIfOneOfTwoRemovedNodesIsDead(int deadIndex, int firstRemovedIndex, int secondRemovedIndex) {
        int rowCount = 40;
        ScriptedCluster cluster =
                new ScriptedCluster(1, 16, Duration.ofDays(1), List.of(Shipments.TABLE, ShipmentCluster.DRIVER_VIEW));
        IntStream.range(0, rowCount).forEach(id -> writeRow(cluster, id));
        cluster.getMachine(0).setDiskUsage(new DiskUsage(16L << 30, 16L << 30));
        cluster.runFor(Duration.ofSeconds(30));
        addNodeWithSmallDisk(cluster);
        addNodeWithSmallDisk(cluster);
        cluster.getMachine(deadIndex).getProcess().kill();
        cluster.runFor(Duration.ofSeconds(10));

        removeNode(cluster, firstRemovedIndex);
        removeNode(cluster, secondRemovedIndex);

        assertFounderServesAlone(cluster, rowCount);
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "1, 2"})
    void rangesWithThreeReplicasShrinkBesideADeadNode(int firstRemovedIndex, int secondRemovedIndex) {
        ScriptedCluster cluster = addNodesThatCannotCopyOneRange(20, 2);
        cluster.getMachine(1).getProcess().kill();
        cluster.runFor(Duration.ofSeconds(10));

        removeNode(cluster, firstRemovedIndex);
        assertThat(countAllRows(cluster, Shipments.TABLE)).isEqualTo(20);
        removeNode(cluster, secondRemovedIndex);

        assertFounderServesAlone(cluster, 20);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 5", "1, 10", "1, 50", "1, 100", "2, 0", "2, 5", "2, 10", "2, 50", "2, 100"})
    void shrinkEndsAfterTheFounderRestartsDuringIt(int addedNodeCount, int delayMillis) {
        ScriptedCluster cluster = addNodesThatCannotCopyOneRange(20, addedNodeCount);
        Machine founder = cluster.getMachine(0);
        if (addedNodeCount == 2) {
            removeNode(cluster, 2);
        }
        var removal = new MetadataCommand.RemoveNode(getNodeId(cluster.getMachine(1)));
        cluster.callNode(0, node -> node.getMetadataService().submit(removal));
        cluster.waitUntil(
                "a range changes its voters",
                Duration.ofSeconds(60),
                () -> founder.getMetadata().ranges().stream()
                        .map(RangePlacement::move)
                        .anyMatch(move -> move != null && move.step() == ReplicaMove.Step.PROMOTING));
        cluster.runFor(Duration.ofMillis(delayMillis));

        founder.getProcess().kill();
        cluster.startMachine(founder);
        cluster.runFor(Duration.ofSeconds(60));

        assertFounderServesAlone(cluster, 20);
    }

    @Test
    void removalOfADeadSecondNodeThatHasJoinedIsRefused() {
        ScriptedCluster cluster = new ScriptedCluster(1, Duration.ofDays(1), List.of(Shipments.TABLE));
        Machine added = cluster.addMachine();
        cluster.runFor(Duration.ofSeconds(30));
        added.getProcess().kill();
        cluster.runFor(Duration.ofSeconds(10));

        var removal = new MetadataCommand.RemoveNode(getNodeId(added));

        assertThat(cluster.callNode(0, node -> node.getMetadataService().submit(removal))
                        .isAccepted())
                .isFalse();
        assertThat(cluster.getMachine(0).getMetadata().ranges().getFirst().epoch())
                .isZero();
    }

    @Test
    void intactFounderPassesTheSurvivorCheckWithAndWithoutTheJoiningNode() {
        ScriptedCluster cluster = addNodesThatCannotCopyOneRange(20, 1);
        assertThat(checkFounder(cluster)).containsOnly(SurvivorCheck.Result.INTACT);

        killSecondNode(cluster);

        assertThat(checkFounder(cluster)).containsOnly(SurvivorCheck.Result.INTACT);
    }

    @Test
    void survivorCheckFindsMissingRowsUntilTheJoiningNodeHasRestoredThem() {
        ScriptedCluster cluster = addNodesThatCannotCopyOneRange(20, 1);
        killSecondNode(cluster);
        assertThat(checkFounder(cluster)).containsOnly(SurvivorCheck.Result.INTACT);
        deleteStoredRow(cluster, 0);

        // The first check detects the damage. At the second, the replica serves its other tables again.
        for (int attempt = 0; attempt < 2; attempt++) {
            cluster.runFor(Duration.ofSeconds(30));
            assertThat(checkFounder(cluster)).containsOnlyOnce(SurvivorCheck.Result.DAMAGED);
        }

        cluster.startMachine(cluster.getMachine(1));
        cluster.runFor(Duration.ofSeconds(60));
        assertThat(checkFounder(cluster)).containsOnly(SurvivorCheck.Result.INTACT);
        removeNode(cluster, 1);
        assertFounderServesAlone(cluster, 20);
    }

    @Test
    void survivorCheckFailsAfterARestartWithoutTheJoiningNode() {
        ScriptedCluster cluster = addNodesThatCannotCopyOneRange(20, 1);
        killSecondNode(cluster);

        cluster.getMachine(0).getProcess().kill();
        cluster.startMachine(cluster.getMachine(0));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(checkFounder(cluster)).containsOnly(SurvivorCheck.Result.UNVERIFIED_DISK);
    }

    @Test
    void survivorCheckFailsAfterAMissedUpdate() {
        ScriptedCluster cluster = addNodesThatCannotCopyOneRange(20, 1);
        cluster.allowDrift();
        cluster.getMachine(1).callNode(node -> node.getFaultInjector().dropMessages(Channel.CHAIN, Integer.MAX_VALUE));
        cluster.getMachine(0).callNode(node -> {
            node.getFaultInjector().dropMessages(Channel.CHAIN, Integer.MAX_VALUE);
            node.getFaultInjector().skipWrites(1);
        });
        writeRow(cluster, COPIED_ROW_ID);

        killSecondNode(cluster);

        assertThat(checkFounder(cluster)).containsOnlyOnce(SurvivorCheck.Result.UNVERIFIED_WRITE);
    }

    @Test
    void deadJoiningNodeIsRemovableAfterAnotherHasCopiedTheRemainingRanges() {
        ScriptedCluster cluster = addNodesThatCannotCopyOneRange(20, 1);
        killSecondNode(cluster);
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        cluster.addMachine();
        cluster.runFor(Duration.ofMinutes(2));
        assertThat(cluster.getMachine(0).getMetadata().ranges())
                .allMatch(placement -> placement.replicas().size() == 2);

        removeNode(cluster, 1);

        assertThat(cluster.getMachine(0).getMetadata().members()).hasSize(2);
        IntStream.range(20, 40).forEach(id -> writeRow(cluster, id));
        assertThat(countAllRows(cluster, Shipments.TABLE)).isEqualTo(40);
        assertThat(countAllRows(cluster, ShipmentCluster.DRIVER_VIEW)).isEqualTo(40);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revocationDoesNotAcceptDamageThatIsDetectedAfterTheSurvivorCheck(boolean isDryRun) {
        ScriptedCluster cluster = addNodesThatCannotCopyOneRange(20, 1);
        Machine founder = cluster.getMachine(0);
        deleteStoredRow(cluster, 0);
        if (isDryRun) {
            runDryRun(cluster);
        }
        killSecondNode(cluster);
        assertThat(checkFounder(cluster)).containsOnlyOnce(SurvivorCheck.Result.DAMAGED);

        removeNode(cluster, 1);

        List<Integer> refusedRanges = listRefusedRanges(cluster);
        assertThat(refusedRanges).as("refused ranges").hasSize(1);
        founder.getProcess().kill();
        cluster.startMachine(founder);
        cluster.runFor(Duration.ofSeconds(30));
        assertThat(listRefusedRanges(cluster)).isEqualTo(refusedRanges);

        var override = new MetadataCommand.OverrideRange(refusedRanges.getFirst(), 1, getNodeId(founder), true);
        cluster.callNode(0, node -> node.getMetadataService().submit(override));
        cluster.runFor(Duration.ofSeconds(60));
        assertThat(countAllRows(cluster, Shipments.TABLE)).isEqualTo(19);
        assertThat(countAllRows(cluster, ShipmentCluster.DRIVER_VIEW)).isEqualTo(19);
    }

    @Test
    @ExpectedFailure(message = "[refused ranges after the return of the intact copy]")
    void intactCopyRestoresDamageThatFollowsTheSurvivorCheck() {
        ScriptedCluster cluster = addNodesThatCannotCopyOneRange(20, 1);
        killSecondNode(cluster);
        assertThat(checkFounder(cluster)).containsOnly(SurvivorCheck.Result.INTACT);
        deleteStoredRow(cluster, 0);

        var removal = new MetadataCommand.RemoveNode(getNodeId(cluster.getMachine(1)));
        cluster.callNode(0, node -> node.getMetadataService().submit(removal));
        cluster.runFor(Duration.ofSeconds(60));
        cluster.startMachine(cluster.getMachine(1));
        runDryRun(cluster);

        assertThat(listRefusedRanges(cluster))
                .as("refused ranges after the return of the intact copy")
                .isEmpty();
        assertThat(countAllRows(cluster, Shipments.TABLE)).isEqualTo(20);
    }

    @Test
    void shrinkFirstRestoresARemainingReplicaThatADryRunHasMarked() {
        ScriptedCluster cluster = addNodesThatCannotCopyOneRange(20, 1);
        deleteStoredRow(cluster, 0);
        runDryRun(cluster);

        removeNode(cluster, 1);

        assertFounderServesAlone(cluster, 20);
    }

    @Test
    void joiningNodeThatWasRemovedDuringAPauseDoesNotJoinAgain() {
        ScriptedCluster cluster = addNodesThatCannotCopyOneRange(20, 1);
        Machine added = cluster.getMachine(1);
        added.getProcess().pause();
        cluster.runFor(Duration.ofSeconds(10));
        removeNode(cluster, 1);

        added.getProcess().resume();
        cluster.waitUntil(
                "the node stops or joins",
                Duration.ofSeconds(60),
                () -> added.isRetired()
                        || cluster.getMachine(0).getMetadata().members().size() > 1);

        assertFounderServesAlone(cluster, 20);
    }

    private static void deleteStoredRow(ScriptedCluster cluster, int machineIndex) {
        cluster.allowDrift();
        WriteSet damage = new WriteSet();
        damage.delete(
                Family.ROWS,
                RowKeys.encodeRowKey(
                        Shipments.TABLE, List.of(Values.encodeInt(COPIED_ROW_ID)), List.of(Values.encodeInt(0))));
        cluster.getMachine(machineIndex).getDisk().getBaseStore().write(damage);
    }

    private static void runDryRun(ScriptedCluster cluster) {
        var command = new MetadataCommand.StartJob(
                new JobSpecification(JobKind.REPAIR, JobSpecification.ALL_VIEWS, 0, 3, true));
        cluster.callNode(0, node -> node.getMetadataService().submit(command));
        cluster.runFor(Duration.ofSeconds(30));
    }

    private static List<Integer> listRefusedRanges(ScriptedCluster cluster) {
        return IntStream.range(0, 4)
                .filter(range -> catchThrowableOfType(
                                CompletionException.class, () -> countRows(cluster, Shipments.TABLE, range))
                        != null)
                .boxed()
                .toList();
    }

    private static void killSecondNode(ScriptedCluster cluster) {
        cluster.getMachine(1).getProcess().kill();
        cluster.runFor(Duration.ofSeconds(10));
    }

    /** Returns the final results of the ranges that have two replicas. */
    private static Collection<SurvivorCheck.Result> checkFounder(ScriptedCluster cluster) {
        ClusterMetadata metadata = cluster.getMachine(0).getMetadata();
        List<Integer> ranges = IntStream.range(0, metadata.ranges().size())
                .filter(range -> metadata.getReplicas(range).size() == 2)
                .boxed()
                .toList();
        Collection<SurvivorCheck.Result> results = List.of(SurvivorCheck.Result.RUNNING);
        for (int pollCount = 0; pollCount < 60 && results.contains(SurvivorCheck.Result.RUNNING); pollCount++) {
            results =
                    cluster.callNode(0, node -> node.pollSurvivorChecks(ranges)).values();
            cluster.runFor(Duration.ofSeconds(1));
        }
        return results;
    }

    private static void removeNode(ScriptedCluster cluster, int machineIndex) {
        var removal = new MetadataCommand.RemoveNode(getNodeId(cluster.getMachine(machineIndex)));
        var result = cluster.callNode(0, node -> node.getMetadataService().submit(removal));
        assertThat(result.isAccepted()).as("%s", result).isTrue();
        cluster.runFor(Duration.ofSeconds(60));
    }

    private static void assertFounderServesAlone(ScriptedCluster cluster, int rowCount) {
        assertThat(cluster.getMachine(0).getMetadata().members()).hasSize(1);
        IntStream.range(rowCount, 2 * rowCount).forEach(id -> writeRow(cluster, id));
        assertThat(countAllRows(cluster, Shipments.TABLE)).isEqualTo(2 * rowCount);
        assertThat(countAllRows(cluster, ShipmentCluster.DRIVER_VIEW)).isEqualTo(2 * rowCount);
    }

    private static int countAllRows(ScriptedCluster cluster, Table table) {
        return IntStream.range(0, cluster.getMachine(0).getMetadata().ranges().size())
                .map(range -> countRows(cluster, table, range))
                .sum();
    }

    /** The disk has no room for further ranges once the first copy has started. */
    private static Machine addNodeWithSmallDisk(ScriptedCluster cluster) {
        Machine added = cluster.getCluster().addMachine();
        added.setDiskUsage(new DiskUsage(2L << 30, 2L << 30));
        cluster.startMachine(added);
        cluster.waitUntil(
                "a copy starts",
                Duration.ofSeconds(60),
                () -> cluster.getMachine(0).getMetadata().hasRangesOn(getNodeId(added)));
        added.setDiskUsage(new DiskUsage(100L << 20, 100L << 20));
        cluster.runFor(Duration.ofSeconds(30));
        return added;
    }

    private static ScriptedCluster startFounder() {
        return new ScriptedCluster(
                1, 4, Duration.ofDays(1), List.of(Shipments.TABLE, ShipmentCluster.DRIVER_VIEW, OTHER_TABLE));
    }

    /** Of five rows in one partition of {@link #OTHER_TABLE}, the second is malformed and the fourth is missing. */
    private static ScriptedCluster addNodesBesideDamagedTable(int addedNodeCount) {
        ScriptedCluster cluster = startFounder();
        List<byte[]> partitionKey = List.of(Values.encodeInt(0));
        cluster.write(
                OTHER_TABLE,
                partitionKey,
                IntStream.range(0, 5)
                        .mapToObj(stop -> ShipmentCluster.createUpsert(stop, 1, 2_000))
                        .toList());
        cluster.allowDrift();
        WriteSet damage = new WriteSet();
        damage.put(
                Family.ROWS,
                RowKeys.encodeRowKey(OTHER_TABLE, partitionKey, List.of(Values.encodeInt(1))),
                new byte[] {-1, -1, -1});
        damage.delete(Family.ROWS, RowKeys.encodeRowKey(OTHER_TABLE, partitionKey, List.of(Values.encodeInt(3))));
        cluster.getMachine(0).getDisk().getBaseStore().write(damage);
        IntStream.range(0, addedNodeCount).forEach(_ -> cluster.addMachine());
        cluster.runFor(Duration.ofSeconds(60));
        return cluster;
    }

    private static void assertOtherTableIsRefused(ScriptedCluster cluster) {
        assertThatCode(() -> countAllRows(cluster, OTHER_TABLE)).hasMessageContaining("are damaged");
    }

    private static ScriptedCluster addNodesThatCannotCopyOneRange(int rowCount, int addedNodeCount) {
        int droppedBytes = 100_000;
        ScriptedCluster cluster = startFounder();
        Machine founder = cluster.getMachine(0);
        IntStream.range(0, rowCount).forEach(id -> writeRow(cluster, id));
        cluster.write(
                OTHER_TABLE, List.of(Values.encodeInt(0)), List.of(ShipmentCluster.createUpsert(0, 1, droppedBytes)));
        cluster.getCluster()
                .getNetwork()
                .setFilter((_, _, channel, bytes) -> channel == Channel.SNAPSHOT && bytes.length > droppedBytes);
        IntStream.range(0, addedNodeCount).forEach(_ -> cluster.addMachine());
        cluster.runFor(Duration.ofSeconds(60));
        int nodeCount = 1 + addedNodeCount;
        assertThat(founder.getMetadata().ranges())
                .extracting(placement -> placement.replicas().size())
                .containsExactlyInAnyOrder(1, nodeCount, nodeCount, nodeCount);
        return cluster;
    }

    private static int countRows(ScriptedCluster cluster, Table table, int range) {
        ClusterMetadata metadata = cluster.getMachine(0).getMetadata();
        var request = new ReadRequest(
                table.id(),
                metadata.schema().version(),
                RowKeys.getKeyRange(table.id(), metadata.getLayout(), range),
                false,
                List.of(),
                Integer.MAX_VALUE,
                true);
        return cluster.callNode(0, node -> node.getDatabase().read(request)).rowCount();
    }

    private static void writeRow(ScriptedCluster cluster, int id) {
        cluster.write(Shipments.TABLE, List.of(Values.encodeInt(id)), List.of(ShipmentCluster.createUpsert(0, 1, 10)));
    }

    private static void setSnapshotsDropped(ShipmentCluster cluster, boolean isDropped) {
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> isDropped && channel == Channel.SNAPSHOT);
    }
}
