package io.rangeview.simulation.availability;

import static io.rangeview.simulation.backup.BackupFixtures.submitCommand;
import static io.rangeview.simulation.cluster.ClusterFixtures.confirmDisks;
import static io.rangeview.simulation.cluster.ClusterFixtures.findMetadataLeader;
import static io.rangeview.simulation.cluster.ClusterFixtures.findReplica;
import static io.rangeview.simulation.cluster.ClusterFixtures.getNodeId;
import static io.rangeview.simulation.cluster.ClusterFixtures.listOthers;
import static io.rangeview.simulation.cluster.ClusterFixtures.readRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.InternalCommand;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.ReplicaMove;
import io.rangeview.cluster.metadata.MetadataRecovery;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.node.Node;
import io.rangeview.node.NodeStatus;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.command.StoredSchemas;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Three of five nodes are lost, and the metadata is recovered from a survivor that had missed a change. */
final class OutdatedMetadataRecoveryTest {
    private static final int ROW_COUNT = 100;
    private static final Grant READ_GRANT = new Grant(Permission.READ, null);

    /** Marks the tests of the revocations that survivors report, which only this feature version does. */
    private static final String VERSION_7 = "version-7";

    private ShipmentCluster cluster;

    /** A range without a replica on the metadata leader. Its leader is lost, and its followers survive. */
    private NodeStatus.Replica replica;

    private Machine writer;
    private List<Machine> survivors;
    private Machine recovered;

    @BeforeEach
    void startCluster(TestInfo test) {
        cluster = ShipmentCluster.createWithFeatureVersion(
                1,
                5,
                16,
                test.getTags().contains(VERSION_7)
                        ? FeatureVersions.CORRECTED_APPLY
                        : FeatureVersions.SUPPORTED.latest());
        replica = cluster.getStatus(cluster.getMachine(3)).replicas().getFirst();
        writer = ClusterFixtures.findMachine(cluster, replica.leaderId());
        survivors = IntStream.range(0, ReplicaLayout.THREE_REPLICAS.replicaCount())
                .mapToObj(slot -> findReplica(cluster, replica.range(), slot))
                .filter(machine -> !machine.equals(writer))
                .toList();
        recovered = survivors.getFirst();
    }

    @Test
    void missedTruncationLosesNoLaterWriteOfARangeWithAMajority() {
        Table truncated = Shipments.TABLE.withId(2);
        changeTableUnseenBySurvivors(truncated);
        writeRows(truncated, Shipments.DRIVER);
        int rowCount = readRange(cluster, writer, truncated, replica.range()).size();
        assertThat(rowCount).isPositive();

        recoverMetadata(recovered, survivors.getLast());

        assertThat(readRange(cluster, recovered, getRecoveredTable(), replica.range()))
                .as("rows written after the truncation")
                .hasSize(rowCount);
    }

    @Test
    void newColumnShowsNoValuesOfAMissedColumn() {
        Table withDoorCode = addColumn(Shipments.TABLE, "door_code");
        changeTableUnseenBySurvivors(withDoorCode);
        writeRows(withDoorCode, withDoorCode.findColumn("door_code").id());
        recoverMetadata(recovered, survivors.getLast());

        Table withWeight = addColumn(getRecoveredTable(), "weight");
        changeTable(recovered, withWeight);

        assertThat(ShipmentCluster.listValues(
                        readRange(cluster, recovered, withWeight, replica.range()),
                        withWeight.findColumn("weight").id()))
                .isNotEmpty()
                .as("values of the new column")
                .containsOnlyNulls();
    }

    @Test
    void survivorThatHasStoredTheDropOfARoleDoesNotAdoptThatRoleAgain() {
        Machine outdatedSurvivor = cluster.getMachine(2);
        Machine otherSurvivor = cluster.getMachine(1);
        dropRoleUnseenBy(outdatedSurvivor, otherSurvivor);

        Throwable failure = catchThrowable(() -> recoverMetadata(outdatedSurvivor, otherSurvivor));

        assertThat(otherSurvivor.getMetadata().roles())
                .as("roles of the other survivor")
                .isEmpty();
        assertThat(failure).hasStackTraceContaining("OutdatedRecoveryException");
    }

    @Test
    @Tag(VERSION_7)
    void recoveredNodeDropsARoleWhoseDropAnotherSurvivorHasStored() {
        Machine outdatedSurvivor = cluster.getMachine(2);
        Machine otherSurvivor = cluster.getMachine(1);
        dropRoleUnseenBy(outdatedSurvivor, otherSurvivor);

        var _ = catchThrowable(() -> recoverMetadata(outdatedSurvivor, otherSurvivor));

        assertThat(outdatedSurvivor.getMetadata().roles())
                .as("roles of the recovered node")
                .isEmpty();
    }

    private void dropRoleUnseenBy(Machine outdatedSurvivor, Machine otherSurvivor) {
        dropRoleUnseenBy(outdatedSurvivor);
        assertThat(otherSurvivor.getMetadata().roles()).isEmpty();
    }

    @Test
    @Tag(VERSION_7)
    void recoveryBesideARunningSurvivorRestoresNoDroppedRole() {
        Machine outdatedSurvivor = cluster.getMachine(2);
        dropRoleUnseenBy(outdatedSurvivor);

        var _ = catchThrowable(() -> recoverMetadata(outdatedSurvivor, cluster.getMachine(1)));

        assertThat(outdatedSurvivor.isRunning() ? outdatedSurvivor.getMetadata().findRole("former") : null)
                .as("dropped role on the recovered node")
                .isNull();
    }

    private void dropRoleUnseenBy(Machine outdatedSurvivor) {
        submitCommand(cluster, new MetadataCommand.CreateRole(new Role("former", null, List.of(), true)));
        cluster.runFor(Duration.ofSeconds(2));
        outdatedSurvivor.getProcess().kill();
        cluster.runFor(Duration.ofSeconds(5));
        submitCommand(cluster, new MetadataCommand.DropRole("former"));
        cluster.runFor(Duration.ofSeconds(2));
    }

    @Test
    @Tag(VERSION_7)
    void missedDropHoldsThroughARestartWhileTheRecoveredGroupCannotCommit() {
        Machine outdatedSurvivor = cluster.getMachine(2);
        Machine otherSurvivor = cluster.getMachine(1);
        dropRoleUnseenBy(outdatedSurvivor, otherSurvivor);
        startSurvivorBesideWaitingRecovery(outdatedSurvivor, otherSurvivor);
        assertThatThrownBy(() -> cluster.runFor(Duration.ofSeconds(10)))
                .hasStackTraceContaining("OutdatedRecoveryException");
        otherSurvivor.retire();

        outdatedSurvivor.getProcess().cutPower();
        outdatedSurvivor.start();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(outdatedSurvivor.getMetadata().roles()).as("committed roles").isNotEmpty();
        assertThat(listEffectiveRoles(outdatedSurvivor)).isEmpty();
        confirmDisks(outdatedSurvivor);
        cluster.waitUntil(
                "the drop is committed",
                () -> outdatedSurvivor.getMetadata().roles().isEmpty());
    }

    @Test
    @Tag(VERSION_7)
    void survivorTakesNoDroppedRoleFromTheLeaseOfARecoveredNode() {
        Machine outdatedSurvivor = cluster.getMachine(2);
        Machine otherSurvivor = cluster.getMachine(1);
        submitCommand(cluster, new MetadataCommand.CreateRole(new Role("other", null, List.of(), true)));
        dropRoleUnseenBy(outdatedSurvivor);
        startSurvivorBesideWaitingRecovery(outdatedSurvivor, otherSurvivor);
        Set<String> roleNames = new HashSet<>();

        Throwable failure = catchThrowable(() -> {
            for (int step = 0; step < 1000; step++) {
                cluster.runFor(Duration.ofMillis(10));
                if (otherSurvivor.isRunning()) {
                    listEffectiveRoles(otherSurvivor).forEach(role -> roleNames.add(role.name()));
                }
            }
        });

        assertThat(roleNames).containsExactly("other");
        assertThat(failure).hasStackTraceContaining("OutdatedRecoveryException");
    }

    @Test
    @Tag(VERSION_7)
    void lateSurvivorRevokesOnlyWhatTheRecoveryMissedAndOnlyOnce() {
        Machine outdatedSurvivor = cluster.getMachine(2);
        Machine lateSurvivor = cluster.getMachine(1);
        submitCommand(cluster, new MetadataCommand.CreateRole(new Role("clerk", null, List.of(READ_GRANT), false)));
        cluster.runFor(Duration.ofSeconds(2));
        outdatedSurvivor.getProcess().kill();
        cluster.runFor(Duration.ofSeconds(5));
        submitCommand(cluster, new MetadataCommand.RevokePermission("clerk", READ_GRANT));
        cluster.runFor(Duration.ofSeconds(2));
        lateSurvivor.getProcess().kill();
        recoverMetadata(outdatedSurvivor, lateSurvivor);
        Grant writeGrant = new Grant(Permission.WRITE, null);
        commitCommand(outdatedSurvivor, new MetadataCommand.GrantPermission("clerk", writeGrant));
        commitCommand(outdatedSurvivor, new MetadataCommand.CreateRole(new Role("later", null, List.of(), true)));

        lateSurvivor.start();
        assertThatThrownBy(() -> cluster.runFor(Duration.ofSeconds(10)))
                .hasStackTraceContaining("OutdatedRecoveryException");
        lateSurvivor.retire();
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(outdatedSurvivor.getMetadata().roles())
                .map(Role::grants)
                .containsExactly(List.of(writeGrant), List.of());
        commitCommand(outdatedSurvivor, new MetadataCommand.GrantPermission("clerk", READ_GRANT));
        assertThat(listEffectiveRoles(outdatedSurvivor).getFirst().grants()).containsExactly(writeGrant, READ_GRANT);
    }

    @Test
    @Tag(VERSION_7)
    void survivorThatWasRemovedInItsAbsenceSendsItsRevocations() {
        Machine outdatedSurvivor = cluster.getMachine(2);
        Machine removedSurvivor = cluster.getMachine(1);
        long removedId = removeSurvivorWithMissedDrop(outdatedSurvivor, removedSurvivor);

        removedSurvivor.start();
        waitForEmptyDisk(removedSurvivor, removedId);

        assertThat(outdatedSurvivor.getMetadata().roles()).isEmpty();
    }

    @Test
    void roleWhoseDropOnlyARemovedSurvivorHasStaysSuspended() {
        Machine outdatedSurvivor = cluster.getMachine(2);
        Machine removedSurvivor = cluster.getMachine(1);
        long removedId = removeSurvivorWithMissedDrop(outdatedSurvivor, removedSurvivor);
        assertOnlySuspendedRoles();

        removedSurvivor.start();
        waitForEmptyDisk(removedSurvivor, removedId);

        assertThat(outdatedSurvivor.getMetadata().roles()).hasSize(1);
        assertOnlySuspendedRoles();
    }

    @Test
    void rolesStaySuspendedThroughARestartUntilTheirConfirmation() {
        Machine survivor = cluster.getMachine(2);
        Machine otherSurvivor = cluster.getMachine(1);
        submitCommand(cluster, new MetadataCommand.CreateRole(new Role("clerk", null, List.of(READ_GRANT), false)));
        cluster.runFor(Duration.ofSeconds(2));
        List<Role> expectedRoles = survivor.getMetadata().roles();

        recoverMetadata(survivor, otherSurvivor);
        otherSurvivor.getProcess().cutPower();
        otherSurvivor.start();
        cluster.runFor(Duration.ofSeconds(10));
        assertOnlySuspendedRoles();

        confirmDisks(survivor);
        commitCommand(survivor, new MetadataCommand.ConfirmRoles());
        assertThat(List.of(survivor, otherSurvivor))
                .extracting(this::listEffectiveRoles)
                .containsOnly(expectedRoles);
    }

    private void assertOnlySuspendedRoles() {
        assertThat(cluster.getMachines().stream()
                        .filter(Machine::isRunning)
                        .flatMap(machine -> listEffectiveRoles(machine).stream()))
                .as("roles of the running nodes")
                .isNotEmpty()
                .allMatch(Role::isSuspended);
    }

    /** Returns the node id of {@code removedSurvivor}, which stays stopped. */
    private long removeSurvivorWithMissedDrop(Machine outdatedSurvivor, Machine removedSurvivor) {
        dropRoleUnseenBy(outdatedSurvivor, removedSurvivor);
        long removedId = getNodeId(removedSurvivor);
        removedSurvivor.getProcess().kill();
        recoverMetadata(outdatedSurvivor, removedSurvivor);
        long survivorId = getNodeId(outdatedSurvivor);
        for (int range = 0; range < outdatedSurvivor.getMetadata().ranges().size(); range++) {
            commitCommand(outdatedSurvivor, new MetadataCommand.OverrideRange(range, 0, survivorId, true));
        }
        IntStream.range(0, 2).forEach(_ -> cluster.getCluster().addMachine().start());
        cluster.runFor(Duration.ofSeconds(10));
        commitCommand(outdatedSurvivor, new MetadataCommand.RemoveNode(removedId));
        cluster.waitUntil(
                "the survivor is removed", () -> outdatedSurvivor.getMetadata().findRemovedNode(removedId) != null);
        return removedId;
    }

    private void waitForEmptyDisk(Machine removedSurvivor, long removedId) {
        cluster.waitUntil(
                "the removed survivor has an empty disk",
                () -> removedSurvivor.getDisk().getNodeId() != removedId);
        cluster.runFor(Duration.ofSeconds(2));
    }

    /** The member numbers decide which of two recoveries from one point replaces the other. */
    @ParameterizedTest
    @CsvSource({"1, 2", "2, 1"})
    @Tag(VERSION_7)
    void secondRecoveryOnAThirdSurvivorKeepsACommittedMissedDrop(int firstIndex, int thirdIndex) {
        Machine firstSurvivor = cluster.getMachine(firstIndex);
        Machine thirdSurvivor = cluster.getMachine(thirdIndex);
        Machine currentSurvivor = cluster.getMachine(3);
        submitCommand(cluster, new MetadataCommand.CreateRole(new Role("former", null, List.of(), true)));
        cluster.runFor(Duration.ofSeconds(2));
        List.of(firstSurvivor, thirdSurvivor)
                .forEach(machine -> machine.getProcess().kill());
        cluster.runFor(Duration.ofSeconds(5));
        commitCommand(currentSurvivor, new MetadataCommand.DropRole("former"));
        currentSurvivor.getProcess().kill();
        List.of(cluster.getMachine(0), cluster.getMachine(4)).forEach(Machine::retire);
        forceSingleVoter(firstSurvivor);
        firstSurvivor.start();
        cluster.runFor(Duration.ofSeconds(10));
        confirmDisks(firstSurvivor);
        currentSurvivor.start();
        assertThatThrownBy(() -> cluster.runFor(Duration.ofSeconds(10)))
                .hasStackTraceContaining("OutdatedRecoveryException");
        currentSurvivor.retire();
        cluster.waitUntil(
                "the drop is committed",
                () -> firstSurvivor.getMetadata().roles().isEmpty());

        recoverMetadata(thirdSurvivor, firstSurvivor);

        assertThat(listEffectiveRoles(firstSurvivor)).isEmpty();
        assertThat(listEffectiveRoles(thirdSurvivor)).isEmpty();
    }

    @Test
    void returningSurvivorKeepsAGrantThatFollowsTheSecondRecovery() {
        Machine firstSurvivor = cluster.getMachine(2);
        Machine secondSurvivor = cluster.getMachine(1);
        submitCommand(cluster, new MetadataCommand.CreateRole(new Role("former", null, List.of(READ_GRANT), false)));
        cluster.runFor(Duration.ofSeconds(2));
        firstSurvivor.getProcess().kill();
        cluster.runFor(Duration.ofSeconds(5));
        commitCommand(secondSurvivor, new MetadataCommand.RevokePermission("former", READ_GRANT));
        secondSurvivor.getProcess().kill();
        recoverMetadata(firstSurvivor, secondSurvivor);
        startRefusingSurvivor(secondSurvivor);
        firstSurvivor.getProcess().kill();
        recoverMetadata(secondSurvivor, firstSurvivor);
        commitCommand(secondSurvivor, new MetadataCommand.GrantPermission("former", READ_GRANT));

        firstSurvivor.start();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(listEffectiveRoles(firstSurvivor).getFirst().grants())
                .as("grants after the return of the first survivor")
                .containsExactly(READ_GRANT);
    }

    @Test
    void secondRecoveryOnALaterMemberGivesADroppedRoleNoAccess() {
        Machine firstSurvivor = cluster.getMachine(2);
        Machine currentSurvivor = cluster.getMachine(1);
        dropRoleUnseenBy(firstSurvivor, currentSurvivor);
        currentSurvivor.getProcess().kill();
        recoverMetadata(firstSurvivor, currentSurvivor);
        Machine laterMember = cluster.getCluster().addMachine();
        laterMember.start();
        cluster.getCluster().addMachine().start();
        cluster.runFor(Duration.ofSeconds(10));
        laterMember.getProcess().kill();
        startRefusingSurvivor(currentSurvivor);
        currentSurvivor.retire();

        recoverMetadata(laterMember, firstSurvivor);

        assertOnlySuspendedRoles();
    }

    @Test
    @Tag(VERSION_7)
    @ExpectedFailure(message = "[roles of the recovered node]")
    void removedSurvivorRepeatsRevocationsThatAreLostForFiveSeconds() {
        Machine outdatedSurvivor = cluster.getMachine(2);
        Machine removedSurvivor = cluster.getMachine(1);
        long removedId = removeSurvivorWithMissedDrop(outdatedSurvivor, removedSurvivor);
        SimulatedNetwork network = cluster.getCluster().getNetwork();
        AtomicBoolean hasDroppedReport = new AtomicBoolean();
        network.setFilter((senderId, _, channel, message) -> {
            boolean isReport = senderId == removedId
                    && channel == Channel.METADATA
                    && new String(message, StandardCharsets.ISO_8859_1).contains("former");
            hasDroppedReport.compareAndSet(false, isReport);
            return isReport;
        });

        removedSurvivor.start();
        cluster.waitUntil("a revocation report is dropped", hasDroppedReport::get);
        cluster.runFor(Duration.ofSeconds(5));
        network.setFilter((_, _, _, _) -> false);
        waitForEmptyDisk(removedSurvivor, removedId);

        assertThat(outdatedSurvivor.getMetadata().roles())
                .as("roles of the recovered node")
                .isEmpty();
    }

    @Test
    @Tag(VERSION_7)
    @ExpectedFailure(message = "[grants after the return of the first survivor]")
    void returningSurvivorKeepsAGrantThatFollowsTheSecondRecoveryInVersion7() {
        Machine firstSurvivor = cluster.getMachine(2);
        Machine secondSurvivor = cluster.getMachine(1);
        submitCommand(cluster, new MetadataCommand.CreateRole(new Role("former", null, List.of(READ_GRANT), false)));
        cluster.runFor(Duration.ofSeconds(2));
        firstSurvivor.getProcess().kill();
        cluster.runFor(Duration.ofSeconds(5));
        commitCommand(secondSurvivor, new MetadataCommand.RevokePermission("former", READ_GRANT));
        secondSurvivor.getProcess().kill();
        recoverMetadata(firstSurvivor, secondSurvivor);
        startRefusingSurvivor(secondSurvivor);
        cluster.waitUntil(
                "the revocation is committed",
                () -> firstSurvivor.getMetadata().findRole("former").grants().isEmpty());
        firstSurvivor.getProcess().kill();
        recoverMetadata(secondSurvivor, firstSurvivor);
        commitCommand(secondSurvivor, new MetadataCommand.GrantPermission("former", READ_GRANT));

        firstSurvivor.start();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(listEffectiveRoles(firstSurvivor).getFirst().grants())
                .as("grants after the return of the first survivor")
                .containsExactly(READ_GRANT);
    }

    @Test
    @Tag(VERSION_7)
    @ExpectedFailure(message = "[roles after the second recovery]")
    void secondRecoveryOnALaterMemberKeepsACommittedMissedDrop() {
        Machine firstSurvivor = cluster.getMachine(2);
        Machine currentSurvivor = cluster.getMachine(1);
        dropRoleUnseenBy(firstSurvivor, currentSurvivor);
        currentSurvivor.getProcess().kill();
        recoverMetadata(firstSurvivor, currentSurvivor);
        Machine laterMember = cluster.getCluster().addMachine();
        laterMember.start();
        cluster.getCluster().addMachine().start();
        cluster.runFor(Duration.ofSeconds(10));
        laterMember.getProcess().kill();
        startRefusingSurvivor(currentSurvivor);
        currentSurvivor.retire();
        cluster.waitUntil(
                "the drop is committed",
                () -> firstSurvivor.getMetadata().roles().isEmpty());

        recoverMetadata(laterMember, firstSurvivor);

        assertThat(listEffectiveRoles(firstSurvivor))
                .as("roles after the second recovery")
                .isEmpty();
    }

    private void startRefusingSurvivor(Machine survivor) {
        survivor.start();
        assertThatThrownBy(() -> cluster.runFor(Duration.ofSeconds(10)))
                .hasStackTraceContaining("OutdatedRecoveryException");
        survivor.crash();
    }

    /** After its second start, the recovered node commits nothing until its disk is confirmed. */
    private void startSurvivorBesideWaitingRecovery(Machine survivor, Machine otherSurvivor) {
        otherSurvivor.getProcess().kill();
        recoverMetadata(survivor, otherSurvivor);
        survivor.getProcess().kill();
        survivor.start();
        cluster.runFor(Duration.ofSeconds(2));
        otherSurvivor.start();
    }

    private void commitCommand(Machine machine, MetadataCommand command) {
        assertThat(cluster.waitFor(cluster.call(
                                machine, node -> node.getMetadataService().submit(command)))
                        .isAccepted())
                .isTrue();
        cluster.runFor(Duration.ofSeconds(2));
    }

    private List<Role> listEffectiveRoles(Machine machine) {
        return cluster.waitFor(cluster.call(
                machine,
                node -> CompletableFuture.completedFuture(
                        node.getMetadataService().getRoles().roles())));
    }

    @Test
    @Tag(VERSION_7)
    void secondRecoveryUndoesNoDropThatFollowedTheFirst() {
        Machine firstSurvivor = cluster.getMachine(2);
        Machine secondSurvivor = cluster.getMachine(1);
        Stream.of("first", "second")
                .forEach(name ->
                        submitCommand(cluster, new MetadataCommand.CreateRole(new Role(name, null, List.of(), true))));
        cluster.runFor(Duration.ofSeconds(2));
        firstSurvivor.getProcess().kill();
        cluster.runFor(Duration.ofSeconds(5));
        submitCommand(cluster, new MetadataCommand.DropRole("first"));
        cluster.runFor(Duration.ofSeconds(2));
        secondSurvivor.getProcess().kill();
        recoverMetadata(firstSurvivor, secondSurvivor);
        firstSurvivor.callNode(node -> node.getMetadataService().submit(new MetadataCommand.DropRole("second")));
        cluster.waitUntil(
                "the drop is stored", () -> firstSurvivor.getMetadata().findRole("second") == null);

        Throwable failure = catchThrowable(() -> recoverMetadata(secondSurvivor, firstSurvivor));

        assertThat(firstSurvivor.getMetadata().findRole("second")).isNull();
        assertThat(listEffectiveRoles(secondSurvivor))
                .as("roles after both drops")
                .isEmpty();
        assertThat(failure).hasStackTraceContaining("OutdatedRecoveryException");
    }

    @Test
    void secondRecoveryDropsNoTableThatFollowedTheFirst() {
        Machine firstSurvivor = cluster.getMachine(2);
        Machine secondSurvivor = cluster.getMachine(1);
        Table leases = new Table(
                2,
                Shipments.KEYSPACE,
                "leases",
                List.of(new Column(0, "id", ScalarType.INT, ColumnKind.PARTITION_KEY, false)),
                List.of(),
                List.of(),
                Map.of(),
                null);
        firstSurvivor.getProcess().kill();
        cluster.runFor(Duration.ofSeconds(5));
        changeTable(secondSurvivor, addColumn(Shipments.TABLE, "weight"));
        secondSurvivor.getProcess().kill();
        recoverMetadata(firstSurvivor, secondSurvivor);
        firstSurvivor.callNode(node ->
                node.getDatabase().changeSchema(schema -> schema.withTables(List.of(Shipments.TABLE, leases))));
        cluster.waitUntil(
                "the table is stored",
                () -> firstSurvivor.getMetadata().schema().tables().contains(leases));

        Throwable failure = catchThrowable(() -> recoverMetadata(secondSurvivor, firstSurvivor));

        assertThat(firstSurvivor.getMetadata().schema().tables())
                .as("table that was created between the recoveries")
                .contains(leases);
        assertThat(failure).hasStackTraceContaining("OutdatedRecoveryException");
    }

    @Test
    void secondRecoveryRevertsNoVotersThatFollowedTheFirst() {
        Machine firstSurvivor = cluster.getMachine(2);
        Machine secondSurvivor = cluster.getMachine(1);
        int range = recoverOnSurvivorThatHasMissedMoves(firstSurvivor, secondSurvivor);
        RangePlacement placement = firstSurvivor.getMetadata().ranges().get(range);
        long sourceId = placement.replicas().stream()
                .filter(nodeId -> nodeId != getNodeId(firstSurvivor))
                .findFirst()
                .orElseThrow();
        long targetId = firstSurvivor.getMetadata().members().stream()
                .map(Member::getId)
                .filter(nodeId -> !placement.hasMember(nodeId))
                .findFirst()
                .orElseThrow();
        var move = new ReplicaMove(
                sourceId,
                targetId,
                placement.getSlot(sourceId),
                ReplicaMove.Step.COPYING,
                ReplicaMove.Reason.REBALANCE);
        changePlacement(firstSurvivor, range, version -> new InternalCommand.StartMove(range, version, move));
        while (firstSurvivor.getMetadata().ranges().get(range).replicas().contains(sourceId)) {
            changePlacement(firstSurvivor, range, version -> new InternalCommand.AdvanceMove(range, version));
        }

        assertThatThrownBy(() -> recoverMetadata(secondSurvivor, firstSurvivor))
                .hasStackTraceContaining("the metadata was recovered twice");
    }

    @Test
    void secondRecoveryReplacesAPlacementChangeThatKeptTheVoters() {
        Machine firstSurvivor = cluster.getMachine(2);
        Machine secondSurvivor = cluster.getMachine(1);
        int range = recoverOnSurvivorThatHasMissedMoves(firstSurvivor, secondSurvivor);
        List<Long> replicas = firstSurvivor.getMetadata().ranges().get(range).replicas();
        changePlacement(
                firstSurvivor, range, version -> new InternalCommand.ReorderSlots(range, version, replicas.reversed()));

        recoverMetadata(secondSurvivor, firstSurvivor);

        assertThat(firstSurvivor.getMetadata().ranges())
                .isEqualTo(secondSurvivor.getMetadata().ranges());
    }

    /** Recovers the metadata on {@code firstSurvivor}, and returns one of its ranges that both survivors place alike. */
    private int recoverOnSurvivorThatHasMissedMoves(Machine firstSurvivor, Machine secondSurvivor) {
        ClusterMetadata oldMetadata = firstSurvivor.getMetadata();
        BitSet ranges = oldMetadata.findHeldRanges(getNodeId(firstSurvivor));
        firstSurvivor.getProcess().kill();
        Machine removed = cluster.getMachine(4);
        submitCommand(cluster, new MetadataCommand.RemoveNode(getNodeId(removed)));
        cluster.waitUntil("the removed node stops", removed::isRetired);
        List<RangePlacement> placements = secondSurvivor.getMetadata().ranges();
        secondSurvivor.getProcess().kill();
        recoverMetadata(firstSurvivor, secondSurvivor);
        return ranges.stream()
                .filter(range ->
                        placements.get(range).equals(oldMetadata.ranges().get(range)))
                .findFirst()
                .orElseThrow();
    }

    private void changePlacement(Machine machine, int range, LongFunction<InternalCommand> commandFactory) {
        long version = machine.getMetadata().ranges().get(range).version();
        machine.callNode(node -> node.getMetadataService().submit(commandFactory.apply(version)));
        cluster.waitUntil(
                "the placement is stored",
                () -> machine.getMetadata().ranges().get(range).version() > version);
    }

    static Stream<MetadataCommand> listRevocations() {
        return Stream.of(
                new MetadataCommand.DropRole("former"),
                new MetadataCommand.RevokePermission("former", READ_GRANT),
                new MetadataCommand.AlterRole("former", null, false, null, null));
    }

    @ParameterizedTest
    @MethodSource("listRevocations")
    @Tag(VERSION_7)
    void secondRecoveryOnTheSurvivorThatHasARevocationReplacesTheFirst(MetadataCommand revocation) {
        Machine outdatedSurvivor = cluster.getMachine(2);
        Machine otherSurvivor = cluster.getMachine(1);
        submitCommand(cluster, new MetadataCommand.CreateRole(new Role("former", null, List.of(READ_GRANT), false)));
        cluster.runFor(Duration.ofSeconds(2));
        outdatedSurvivor.getProcess().kill();
        cluster.runFor(Duration.ofSeconds(5));
        submitCommand(cluster, revocation);
        cluster.runFor(Duration.ofSeconds(2));
        List<Role> expectedRoles = otherSurvivor.getMetadata().roles();
        assertThat(outdatedSurvivor.getMetadata().roles()).isNotEqualTo(expectedRoles);

        assertThatThrownBy(() -> recoverMetadata(outdatedSurvivor, otherSurvivor))
                .hasStackTraceContaining("OutdatedRecoveryException");
        recoverMetadata(otherSurvivor, outdatedSurvivor);

        assertThat(List.of(outdatedSurvivor, otherSurvivor))
                .extracting(machine -> machine.getMetadata().roles())
                .containsOnly(expectedRoles);
    }

    @Test
    void missedMovesDeleteNoReplicaOfAnotherSurvivor() {
        Machine outdatedSurvivor = cluster.getMachine(2);
        Machine otherSurvivor = cluster.getMachine(1);
        cluster.writeRows(writer, ROW_COUNT, 1, 10);
        outdatedSurvivor.getProcess().kill();
        Machine removed = cluster.getMachine(4);
        submitCommand(cluster, new MetadataCommand.RemoveNode(getNodeId(removed)));
        cluster.waitUntil("the removed node stops", removed::isRetired);
        int rowCount = cluster.listStoredRows(otherSurvivor, Shipments.TABLE).size();

        assertThatThrownBy(() -> recoverMetadata(outdatedSurvivor, otherSurvivor))
                .hasStackTraceContaining("OutdatedRecoveryException");
        recoverMetadata(otherSurvivor, outdatedSurvivor);

        assertThat(outdatedSurvivor.getMetadata().ranges())
                .isEqualTo(otherSurvivor.getMetadata().ranges());

        assertThat(cluster.listStoredRows(otherSurvivor, Shipments.TABLE).size())
                .as("stored rows of the other survivor")
                .isEqualTo(rowCount);
    }

    @Test
    void secondRecoveryDeletesNoRowOfASurvivorThatWasDownDuringTheFirst() {
        Machine outdatedSurvivor = cluster.getMachine(2);
        Machine absentSurvivor = cluster.getMachine(1);
        outdatedSurvivor.getProcess().kill();
        cluster.runFor(Duration.ofSeconds(5));
        Table truncated = Shipments.TABLE.withId(2);
        changeTable(writer, truncated);
        writeRows(truncated, Shipments.DRIVER);
        cluster.waitFor(cluster.call(absentSurvivor, Node::flushStores));
        int rowCount = cluster.listStoredRows(absentSurvivor, truncated).size();
        recoverTwiceWithout(outdatedSurvivor, absentSurvivor);

        absentSurvivor.start();
        Throwable failure = catchThrowable(() -> {
            cluster.runFor(Duration.ofSeconds(10));
            confirmDisks(outdatedSurvivor);
            cluster.runFor(Duration.ofSeconds(30));
        });

        assertThat(cluster.listStoredRows(absentSurvivor, truncated).size())
                .as("rows written after the truncation")
                .isPositive()
                .isEqualTo(rowCount);
        assertThat(absentSurvivor.getMetadata().schema().tables()).as("tables").containsExactly(truncated);
        assertThat(failure).hasStackTraceContaining("OutdatedRecoveryException");
    }

    @Test
    void survivorThatLearnsOfAnOutdatedRecoveryLateKeepsItsRows() {
        Machine outdatedSurvivor = cluster.getMachine(2);
        Machine currentSurvivor = cluster.getMachine(1);
        outdatedSurvivor.getProcess().kill();
        cluster.runFor(Duration.ofSeconds(5));
        Table truncated = Shipments.TABLE.withId(2);
        changeTable(writer, truncated);
        writeRows(truncated, Shipments.DRIVER);
        cluster.waitFor(cluster.call(currentSurvivor, Node::flushStores));
        int rowCount = cluster.listStoredRows(currentSurvivor, truncated).size();
        currentSurvivor.getProcess().kill();
        recoverMetadata(outdatedSurvivor, currentSurvivor);
        // A leader proposes a schema only while a majority of the members confirms its clock.
        List.of(cluster.getCluster().addMachine(), cluster.getCluster().addMachine())
                .forEach(Machine::start);
        cluster.runFor(Duration.ofSeconds(10));

        SimulatedNetwork network = cluster.getCluster().getNetwork();
        long currentId = getNodeId(currentSurvivor);
        network.setFilter((senderId, receiverId, channel, _) ->
                channel == Channel.METADATA && senderId == currentId && receiverId != currentId);
        // The first start would bring the other's logs up to date, and the second would let that one lead.
        for (int startCount = 0; startCount < 2; startCount++) {
            currentSurvivor.getProcess().kill();
            currentSurvivor.start();
            cluster.runFor(Duration.ofSeconds(5));
            confirmDisks(outdatedSurvivor);
            cluster.runFor(Duration.ofSeconds(30));
        }

        assertThat(cluster.listStoredRows(currentSurvivor, truncated).size())
                .as("rows written after the truncation")
                .isPositive()
                .isEqualTo(rowCount);
        network.setFilter((_, _, _, _) -> false);
        assertThatThrownBy(() -> cluster.runFor(Duration.ofSeconds(10)))
                .hasStackTraceContaining("OutdatedRecoveryException");
    }

    @Test
    void survivorWithoutFurtherChangesAdoptsTwoMissedRecoveries() {
        Machine survivor = cluster.getMachine(2);
        Machine absentSurvivor = cluster.getMachine(1);
        recoverTwiceWithout(survivor, absentSurvivor);

        absentSurvivor.start();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(absentSurvivor.getMetadata().schema())
                .isEqualTo(survivor.getMetadata().schema());
    }

    @Test
    void recoveriesOnTwoSurvivorsWithEqualVersionsEndInOneGroup() {
        Machine first = cluster.getMachine(1);
        Machine second = cluster.getMachine(2);
        listOthers(cluster, first, second).forEach(Machine::retire);
        List.of(first, second).forEach(this::forceSingleVoter);
        List.of(first, second).forEach(Machine::start);
        cluster.runFor(Duration.ofSeconds(10));
        List.of(first, second).forEach(ClusterFixtures::confirmDisks);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(List.of(first, second))
                .extracting(machine -> cluster.waitFor(cluster.call(
                        machine,
                        node -> CompletableFuture.completedFuture(
                                node.getMetadataService().getLeaderId()))))
                .as("metadata leaders")
                .isIn(List.of(getNodeId(first), getNodeId(first)), List.of(getNodeId(second), getNodeId(second)));
        assertThat(first.getMetadata().schema()).isEqualTo(second.getMetadata().schema());
    }

    /** One schema change separates the recoveries. */
    private void recoverTwiceWithout(Machine survivor, Machine absentSurvivor) {
        absentSurvivor.getProcess().kill();
        recoverMetadata(survivor, absentSurvivor);
        changeTable(survivor, addColumn(Shipments.TABLE, "weight"));
        recoverMetadata(survivor, absentSurvivor);
    }

    /** The survivors get the change only through the log of the range that {@link #writer} leads. */
    private void changeTableUnseenBySurvivors(Table table) {
        SimulatedNetwork network = cluster.getCluster().getNetwork();
        List<Long> survivorIds =
                survivors.stream().map(ClusterFixtures::getNodeId).toList();
        network.partition(
                List.of(findMetadataLeader(cluster).getAddress()),
                survivors.stream().map(Machine::getAddress).toList());
        network.setFilter(
                (_, receiverId, channel, _) -> channel == Channel.METADATA && survivorIds.contains(receiverId));
        changeTable(writer, table);
        assertThat(getRecoveredTable()).isEqualTo(Shipments.TABLE);
    }

    /** The change is committed, but times out because some ranges cannot apply it. */
    private void changeTable(Machine machine, Table table) {
        machine.callNode(node -> node.getDatabase().changeSchema(schema -> schema.withTables(List.of(table))));
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(machine.getMetadata().schema().tables()).containsExactly(table);
    }

    /** Only the writes to ranges that have the schema of {@code table} succeed. */
    private void writeRows(Table table, int columnId) {
        long schemaVersion = writer.getMetadata().schema().version();
        for (int id = 0; id < ROW_COUNT; id++) {
            List<byte[]> key = List.of(Values.encodeInt(id));
            RowOperation upsert = new RowOperation.Upsert(
                    key, true, List.of(new RowOperation.Assignment(columnId, Values.encodeInt(7))));
            PartitionWrite write =
                    new PartitionWrite(table.id(), schemaVersion, key, List.of(upsert), WriteTimestamp.NONE, true);
            writer.callNode(node -> node.getDatabase().write(write));
        }
        cluster.runFor(Duration.ofSeconds(3));
    }

    private void recoverMetadata(Machine survivor, Machine otherSurvivor) {
        listOthers(cluster, survivor, otherSurvivor).forEach(Machine::retire);
        forceSingleVoter(survivor);
        survivor.start();
        cluster.runFor(Duration.ofSeconds(10));
        confirmDisks(survivor);
        cluster.runFor(Duration.ofSeconds(10));
    }

    private void forceSingleVoter(Machine survivor) {
        survivor.crash();
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        SimulatedDisk disk = survivor.getDisk();
        var command = new SimulatedProcess(cluster.getCluster().getNetwork(), survivor.getAddress(), disk, 1);
        MetadataRecovery.forceSingleVoter(
                disk.getMetadataFile(),
                getNodeId(survivor),
                new StoredSchemas(disk.getBaseStore(), command.getRaftLog()));
        command.kill();
    }

    private Table getRecoveredTable() {
        return recovered.getMetadata().schema().findTable(Shipments.KEYSPACE, Shipments.TABLE.name());
    }

    private static Table addColumn(Table table, String name) {
        List<Column> columns = new ArrayList<>(table.getColumns());
        columns.add(new Column(table.nextColumnId(), name, ScalarType.INT, ColumnKind.REGULAR, false));
        return table.withColumns(columns);
    }
}
