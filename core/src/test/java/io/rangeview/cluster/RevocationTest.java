package io.rangeview.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.cluster.metadata.MetadataFixture;
import io.rangeview.cluster.metadata.MetadataRecovery;
import io.rangeview.cluster.metadata.VersionSupport;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleSnapshot;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An acknowledged revocation holds on every node, and roles work without the metadata group. */
class RevocationTest {
    private static final String ROLE_NAME = "dispatcher";

    @Test
    void noNodeHonoursARoleAfterItsDropIsAcknowledged() {
        SimulatedCluster cluster = createClusterWithRole(5);
        cluster.getNetwork().setLossProbability(0.05);
        cluster.getNetwork().setDuplicationProbability(0.3);

        for (int round = 0; round < 10; round++) {
            dropRole(cluster, round % 5);
            assertThat(cluster.listLiveNodes()).noneMatch(RevocationTest::honoursRole);
            createRole(cluster, ROLE_NAME);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recoveryKeepsTheGrantOnATruncatedTableButNotOnADroppedOne(boolean isDropped) {
        SimulatedCluster cluster = createClusterWithRole(1);
        SimulatedMember node = cluster.getNode(0);
        Schema schema = MetadataFixture.addView(node.getMetadata().schema());
        updateSchema(cluster, schema);
        Table table = schema.tables().getFirst();
        var grant = new Grant(Permission.ADMIN, table.keyspace(), table.name());
        cluster.waitForResult(node.getService().submit(new MetadataCommand.GrantPermission(ROLE_NAME, grant)));
        cluster.getSimulator().runFor(Duration.ofSeconds(2));
        cluster.killNode(0);
        Schema rangeSchema = schema.withTables(isDropped ? List.of() : List.of(table))
                .withTables(List.of(table.withId(schema.nextTableId())));
        var file = node.getProcess().getDisk().getMetadataFile();

        MetadataRecovery.forceSingleVoter(file, node.getNodeId(), (_, _) -> rangeSchema);

        assertThat(MetadataRecovery.readMetadata(file).findRole(ROLE_NAME).grants())
                .isEqualTo(isDropped ? List.of() : List.of(grant));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recoveryKeepsTheGrantOnAnAlteredKeyspaceButNotOnADroppedOne(boolean isDropped) {
        SimulatedCluster cluster = createClusterWithRole(1);
        SimulatedMember node = cluster.getNode(0);
        var otherKeyspace = new Keyspace("other", Map.of(), true);
        var keyspace = new Keyspace("freight", Map.of(), true);
        Schema schema = node.getMetadata().schema().withKeyspaces(List.of(otherKeyspace, keyspace));
        updateSchema(cluster, schema);
        var grant = new Grant(Permission.READ, keyspace.name());
        cluster.waitForResult(node.getService().submit(new MetadataCommand.GrantPermission(ROLE_NAME, grant)));
        cluster.getSimulator().runFor(Duration.ofSeconds(2));
        cluster.killNode(0);
        Schema rangeSchema = schema.withKeyspaces(isDropped ? List.of() : List.of(keyspace))
                .withKeyspaces(List.of(new Keyspace(keyspace.name(), Map.of(), false)));
        var file = node.getProcess().getDisk().getMetadataFile();

        MetadataRecovery.forceSingleVoter(file, node.getNodeId(), (_, _) -> rangeSchema);

        assertThat(MetadataRecovery.readMetadata(file).findRole(ROLE_NAME).grants())
                .isEqualTo(isDropped ? List.of() : List.of(grant));
    }

    @Test
    void recoveryKeepsTheGrantOnAKeyspaceInTheHashBucketOfADroppedOne() {
        assertThat(recoverAfterCollidingKeyspaceDrop(true)).hasSize(1);
    }

    @Test
    @ExpectedFailure(message = "[grants on the empty keyspace]")
    void recoveryKeepsTheGrantOnAnEmptyKeyspaceInTheHashBucketOfADroppedOne() {
        assertThat(recoverAfterCollidingKeyspaceDrop(false))
                .as("grants on the empty keyspace")
                .hasSize(1);
    }

    /** Returns the grants of a role that had one on the keyspace "an", whose hash code equals that of the dropped "c0". */
    private static List<Grant> recoverAfterCollidingKeyspaceDrop(boolean hasTable) {
        SimulatedCluster cluster = createClusterWithRole(1);
        SimulatedMember node = cluster.getNode(0);
        var keyspace = new Keyspace("an", Map.of(), true);
        var key = new Column(0, "id", ScalarType.INT, ColumnKind.PARTITION_KEY, false);
        var table = new Table(1, keyspace.name(), "t", List.of(key), List.of(), List.of(), Map.of(), null);
        Schema schema =
                node.getMetadata().schema().withKeyspaces(List.of(keyspace, new Keyspace("c0", Map.of(), true)));
        updateSchema(cluster, schema);
        if (hasTable) {
            updateSchema(cluster, schema.withTables(List.of(table)));
        }
        var grant = new Grant(Permission.READ, keyspace.name());
        cluster.waitForResult(node.getService().submit(new MetadataCommand.GrantPermission(ROLE_NAME, grant)));
        cluster.getSimulator().runFor(Duration.ofSeconds(2));
        Schema rangeSchema = node.getMetadata().schema().withKeyspaces(List.of(keyspace));
        cluster.killNode(0);
        var file = node.getProcess().getDisk().getMetadataFile();

        MetadataRecovery.forceSingleVoter(file, node.getNodeId(), (_, _) -> rangeSchema);

        return MetadataRecovery.readMetadata(file).findRole(ROLE_NAME).grants();
    }

    @Test
    void dropWaitsForTheLeaseOfAnIsolatedNode() {
        SimulatedCluster cluster = createClusterWithRole(3);
        cluster.getNetwork().isolate(SimulatedNetwork.getAddress(2));
        assertThat(honoursRole(cluster.getNode(2))).isTrue();

        dropRole(cluster, 0);

        assertThat(honoursRole(cluster.getNode(2))).isFalse();
        cluster.waitForResult(cluster.getNode(2).getService().awaitRoleConfirmation());
        assertThat(honoursRole(cluster.getNode(2))).isFalse();
    }

    @Test
    void dropTimesOutWhileTwoNodesAreAbsent() {
        SimulatedCluster cluster = createClusterWithRole(5);
        cluster.killNode(3);
        cluster.killNode(4);

        assertThatThrownBy(() -> dropRole(cluster, 0))
                .hasCauseInstanceOf(TimeoutException.class)
                .hasMessageContaining("is committed");
        assertThat(cluster.listLiveNodes()).noneMatch(RevocationTest::honoursRole);
    }

    @Test
    void nodeWithAStalledDiskTakesTheRolesFromAPeer() {
        SimulatedCluster cluster = createClusterWithRole(3);
        int leaderIndex = cluster.getNodeIndex(cluster.getNode(0).getService().getLeaderId());
        SimulatedMember stalled = cluster.getNode((leaderIndex + 1) % 3);
        stalled.getProcess().getDisk().setLatencyNanos(Duration.ofDays(1).toNanos());

        dropRole(cluster, leaderIndex);

        assertThat(stalled.getMetadata().findRole(ROLE_NAME)).isNotNull();
        assertThat(stalled.getService().getRoles().isConfirmed()).isTrue();
        assertThat(stalled.getService().getRoles().roles()).map(Role::name).containsExactly("other");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removedNodeWithAStalledDiskGetsNoLeaseAndDelaysNoDrop(boolean isRemovedByOperator) {
        SimulatedCluster cluster = createClusterWithRole(4);
        SimulatedMember stalled = cluster.getNode(3);
        stalled.getProcess().getDisk().setLatencyNanos(Duration.ofDays(1).toNanos());
        createRole(cluster, "unstored");
        if (isRemovedByOperator) {
            cluster.getSimulator().runFor(Duration.ofSeconds(15));
            removeNodes(cluster, List.of(3));
        } else {
            cluster.getNetwork().isolate(SimulatedNetwork.getAddress(3));
            waitForMemberCount(cluster, 3);
            cluster.getNetwork().healPartitions();
        }
        cluster.getSimulator().runFor(Duration.ofSeconds(10));

        dropRole(cluster, 0);

        assertThat(stalled.getService().getRoles().isConfirmed()).isFalse();
    }

    @Test
    void restartedNodeNeverHonoursARoleThatWasDroppedInItsAbsence() {
        SimulatedCluster cluster = createClusterWithRole(3);
        cluster.killNode(2);
        dropRole(cluster, 0);

        cluster.restartNode(2);

        assertThat(cluster.getNode(2).getMetadata().findRole(ROLE_NAME)).isNotNull();
        cluster.waitUntil(
                "the roles are confirmed",
                () -> cluster.getNode(2).getService().getRoles().isConfirmed());
        assertThat(honoursRole(cluster.getNode(2))).isFalse();
    }

    @Test
    void rolesWorkWithoutAMetadataMajorityAlsoAfterARestart() {
        SimulatedCluster cluster = createClusterWithRole(5);
        IntStream.range(0, 3).forEach(cluster::killNode);
        cluster.restartNode(3);

        cluster.getSimulator().runFor(Duration.ofMinutes(1));

        assertThatThrownBy(() ->
                        cluster.waitForResult(cluster.getNode(4).getService().readLatest()))
                .hasCauseInstanceOf(TimeoutException.class);
        assertThat(cluster.listLiveNodes()).hasSize(2).allMatch(RevocationTest::honoursRole);
    }

    @Test
    void nodeWhoseClocksStoppedDuringAPauseDoesNotHonourADroppedRole() {
        SimulatedCluster cluster = createClusterWithRole(3);
        SimulatedProcess process = cluster.getNode(2).getProcess();
        long pauseNanos = cluster.getSimulator().getNowNanos();
        process.pause();
        dropRole(cluster, 0);

        process.getClock()
                .shiftClocks(
                        Duration.ofNanos(pauseNanos - cluster.getSimulator().getNowNanos()));
        cluster.getNetwork().isolate(process.getAddress());
        process.resume();
        cluster.waitForResult(cluster.getNode(2).getService().awaitRoleConfirmation());

        assertThat(honoursRole(cluster.getNode(2)))
                .as("honours the dropped role")
                .isFalse();
    }

    @Test
    void recoveredNodeHonoursNoRoleWhoseDropARunningSurvivorHas() {
        SimulatedCluster cluster = createClusterWithRole(4);
        recoverWithoutDrop(cluster);

        cluster.restartNode(0);

        assertThatThrownBy(() -> cluster.getSimulator().runFor(Duration.ofSeconds(5)))
                .hasStackTraceContaining("OutdatedRecoveryException");
        assertRecoveredNodeRefusesRole(cluster);
    }

    @Test
    void recoveredNodeHonoursNoRoleWhoseDropAStoppedSurvivorHas() {
        SimulatedCluster cluster = createClusterWithRole(4);

        recoverWithoutDrop(cluster);

        assertRecoveredNodeRefusesRole(cluster);
    }

    @Test
    @ExpectedFailure(message = "[recovered node honours the dropped role]")
    void recoveredNodeHonoursNoRoleThatWasDroppedBeforeTheFinalization() {
        SimulatedCluster cluster = createClusterBeforeFinalization();
        recoverWithoutDrop(cluster);

        cluster.restartNode(0);
        cluster.getSimulator().runFor(Duration.ofSeconds(5));

        assertRecoveredNodeRefusesRole(cluster);
    }

    /** Leaves only node 2 running, which has missed the drop. */
    private static void recoverWithoutDrop(SimulatedCluster cluster) {
        cluster.killNode(2);
        dropRole(cluster, 0);
        cluster.killNode(3);
        recoverMetadata(cluster, 2);
    }

    private static void assertRecoveredNodeRefusesRole(SimulatedCluster cluster) {
        assertThat(honoursRole(cluster.getNode(2)))
                .as("recovered node honours the dropped role")
                .isFalse();
    }

    @Test
    void dropHoldsAfterASecondMetadataRecoveryReplacedTheFirst() {
        SimulatedCluster cluster = createClusterWithRole(3);
        cluster.killNode(2);
        setMaxStaleness(cluster, Duration.ofSeconds(8));
        recoverMetadata(cluster, 2);
        IntStream.range(0, 30).forEach(index -> createRole(cluster, 2, "role" + index));
        recoverMetadata(cluster, 0);
        cluster.restartNode(1);
        // Node 1 would stop if it first received the recovery of node 2, which lacks its schema change.
        cluster.getSimulator().runFor(Duration.ofSeconds(2));
        cluster.restartNode(2);
        cluster.getSimulator().runFor(Duration.ofSeconds(20));

        dropRole(cluster, 0);

        assertThat(cluster.listLiveNodes()).hasSize(3).noneMatch(RevocationTest::honoursRole);
    }

    @Test
    @ExpectedFailure(message = "[honours the role after an acknowledged drop]")
    void liveNodesThatARecoveryExcludedDoNotRenewEachOthersLeases() {
        SimulatedCluster cluster = createClusterWithRole(3);
        partitionNodes(cluster, List.of(0, 3, 4), List.of(1, 2));
        recoverMetadata(cluster, 0);
        for (int nodeIndex : List.of(1, 2)) {
            cluster.restartNode(nodeIndex);
            cluster.addNode();
        }
        cluster.getSimulator().runFor(Duration.ofSeconds(8));
        SimulatedMember survivor = cluster.getNode(0);
        for (int range = 0; range < survivor.getMetadata().ranges().size(); range++) {
            var override = new MetadataCommand.OverrideRange(range, 0, survivor.getNodeId(), false);
            assertThat(cluster.waitForResult(survivor.getService().submit(override))
                            .isAccepted())
                    .isTrue();
        }
        removeNodes(cluster, List.of(1, 2));
        waitForMemberCount(cluster, 3);
        cluster.getSimulator().runFor(Duration.ofSeconds(30));

        dropRole(cluster, 0);

        assertThat(honoursRole(cluster.getNode(2)))
                .as("honours the role after an acknowledged drop")
                .isFalse();
    }

    @Test
    void loweredMaxStalenessShortensTheLeaseOnHolderAndGrantors() {
        SimulatedCluster cluster = createClusterWithRole(3);
        setMaxStaleness(cluster, Duration.ofDays(1));
        setMaxStaleness(cluster, Duration.ofSeconds(8));
        cluster.getNetwork().isolate(SimulatedNetwork.getAddress(2));

        dropRole(cluster, 0);

        assertThat(honoursRole(cluster.getNode(2))).isFalse();
    }

    @Test
    void dropIsNotAcknowledgedDuringTheLeaseOfARemovedNode() {
        SimulatedCluster cluster = createClusterWithRole(4);
        setMaxStaleness(cluster, Duration.ofMinutes(2));
        cluster.getNetwork().isolate(SimulatedNetwork.getAddress(3));
        waitForMemberCount(cluster, 3);

        assertThatThrownBy(() -> dropRole(cluster, 0)).hasMessageContaining("removed node");

        assertThat(honoursRole(cluster.getNode(3))).isTrue();
        cluster.getSimulator().runFor(Duration.ofMinutes(2));
        cluster.restartNode(1);
        cluster.waitForResult(cluster.getNode(0).getService().awaitRolesOnAllNodes());
        assertThat(honoursRole(cluster.getNode(3))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropWaitsForTheLeaseOfANodeThatIsIsolatedAsItsRemovalCompletes(boolean restartsPeers) {
        SimulatedCluster cluster = createClusterWithRole(4);
        SimulatedMember removed = cluster.getNode(3);
        removeNodes(cluster, List.of(3));
        for (int step = 0; step < 1_000_000 && cluster.getNewestMetadata().hasRangesOn(removed.getNodeId()); step++) {
            cluster.getSimulator().runFor(Duration.ofNanos(50_000));
        }
        cluster.getNetwork().isolate(SimulatedNetwork.getAddress(3));
        waitForMemberCount(cluster, 3);
        assertThat(cluster.getNewestMetadata()
                        .findRemovedNode(removed.getNodeId())
                        .wasAlive())
                .isTrue();
        assertThat(removed.getService().getRemoval()).isNotDone();
        if (restartsPeers) {
            IntStream.range(0, 3).forEach(cluster::restartNode);
            cluster.getSimulator().runFor(Duration.ofSeconds(2));
        }

        dropRole(cluster, 0);

        assertThat(honoursRole(removed)).as("honours the dropped role").isFalse();
    }

    @Test
    void nodeThatLearnsOfItsRemovalReleasesItsLease() {
        SimulatedCluster cluster = createClusterWithRole(4);
        setMaxStaleness(cluster, Duration.ofDays(1));
        removeNodes(cluster, List.of(3));
        cluster.waitForResult(cluster.getNode(3).getService().getRemoval());
        assertThat(honoursRole(cluster.getNode(3))).isFalse();
        cluster.getSimulator().runFor(Duration.ofMillis(50));
        cluster.killNode(3);

        dropRole(cluster, 0);

        assertThat(cluster.listLiveNodes()).noneMatch(RevocationTest::honoursRole);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releasedLeaseStaysKnownThroughARollingRestart(boolean isFinalized) {
        dropRoleAfterRemovalAndRestarts(
                isFinalized ? createClusterWithRole(4) : createClusterBeforeFinalization(), Duration.ofSeconds(10));
    }

    @Test
    void releasedLeaseStaysKnownThroughARestartOfAllNodes() {
        dropRoleAfterRemovalAndRestarts(createClusterWithRole(4), Duration.ZERO);
    }

    @Test
    @ExpectedFailure(message = "is committed")
    void releasedLeaseStaysKnownThroughARestartOfAllNodesBeforeTheFinalization() {
        dropRoleAfterRemovalAndRestarts(createClusterBeforeFinalization(), Duration.ZERO);
    }

    private static SimulatedCluster createClusterBeforeFinalization() {
        var versions = new FeatureVersions(FeatureVersions.SUPPORTED.oldest(), FeatureVersions.CORRECTED_APPLY - 1);
        return createRoles(new SimulatedCluster(1, 4, _ -> new VersionSupport(versions, _ -> {})));
    }

    private static void dropRoleAfterRemovalAndRestarts(SimulatedCluster cluster, Duration restartInterval) {
        setMaxStaleness(cluster, Duration.ofDays(1));
        removeNodes(cluster, List.of(3));
        cluster.waitForResult(cluster.getNode(3).getService().getRemoval());
        cluster.getSimulator().runFor(Duration.ofMillis(50));
        cluster.killNode(3);
        for (int index = 0; index < 3; index++) {
            cluster.restartNode(index);
            cluster.getSimulator().runFor(restartInterval);
        }
        cluster.getSimulator().runFor(Duration.ofSeconds(10));

        dropRole(cluster, 0);

        assertThat(cluster.listLiveNodes()).noneMatch(RevocationTest::honoursRole);
    }

    @Test
    void dropIgnoresTheLeaseOfANodeWhoseAddressWasReused() {
        SimulatedCluster cluster = createClusterWithRole(4);
        setMaxStaleness(cluster, Duration.ofDays(1));
        cluster.restartWithEmptyDisk(3);
        cluster.waitUntilStable(4);

        dropRole(cluster, 0);

        assertThat(cluster.listLiveNodes()).hasSize(4).noneMatch(RevocationTest::honoursRole);
    }

    @Test
    void removedNodesDoNotRenewEachOthersLeases() {
        SimulatedCluster cluster = createClusterWithRole(5);
        partitionNodes(cluster, List.of(0, 2, 3), List.of(1, 4));
        cluster.getSimulator().runFor(Duration.ofSeconds(8));
        removeNodes(cluster, List.of(1, 4));

        dropRole(cluster, 0);

        assertThat(honoursRole(cluster.getNode(4)))
                .as("honours the dropped role")
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatIsBeingRemovedRenewsNoLeaseAfterAnAcknowledgedDrop(boolean doesMemberKnowOfRemoval) {
        SimulatedCluster cluster = createClusterWithRole(5);
        cluster.killNode(3);
        cluster.getSimulator().runFor(Duration.ofSeconds(8));
        if (doesMemberKnowOfRemoval) {
            removeNodes(cluster, List.of(3));
            cluster.waitUntil(
                    "node 4 knows of the removal",
                    () -> cluster.getNode(4).getMetadata().members().stream().anyMatch(Member::isDiskLost));
        }
        partitionNodes(cluster, List.of(0, 1, 2), List.of(3, 4));
        if (!doesMemberKnowOfRemoval) {
            removeNodes(cluster, List.of(3));
        }
        cluster.restartNode(3);
        MetadataService service = cluster.getNode(0).getService();
        cluster.getSimulator().runFor(Duration.ofSeconds(10));

        cluster.waitForResult(service.submit(new MetadataCommand.DropRole(ROLE_NAME)));
        boolean isAcknowledged =
                cluster.waitForResult(service.awaitRolesOnAllNodes().handle((_, failure) -> failure == null));

        assertThat(honoursRole(cluster.getNode(4))).as("has a lease").isEqualTo(!doesMemberKnowOfRemoval);
        assertThat(isAcknowledged && honoursRole(cluster.getNode(4)))
                .as("honours the role after an acknowledged drop")
                .isFalse();
    }

    @Test
    void restartedPeersWaitForALeaseFromBeforeMaxStalenessWasLowered() {
        SimulatedCluster cluster = createClusterWithRole(3);
        setMaxStaleness(cluster, Duration.ofHours(1));
        cluster.getNetwork().isolate(SimulatedNetwork.getAddress(2));
        setMaxStaleness(cluster, Duration.ofSeconds(8));
        cluster.restartNode(0);
        cluster.restartNode(1);
        cluster.getSimulator().runFor(Duration.ofSeconds(5));
        MetadataService service = cluster.getNode(0).getService();

        assertThat(cluster.waitForResult(service.submit(new MetadataCommand.DropRole(ROLE_NAME))))
                .isEqualTo(CommandResult.ACCEPTED);
        boolean isAcknowledged =
                cluster.waitForResult(service.awaitRolesOnAllNodes().handle((_, failure) -> failure == null));

        assertThat(isAcknowledged && honoursRole(cluster.getNode(2)))
                .as("honours the role after an acknowledged drop")
                .isFalse();
    }

    @Test
    void secondMetadataRecoveryDoesNotReuseTheTableIdsOfTheFirst() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        recoverMetadata(cluster, 0);
        Schema firstSchema =
                MetadataFixture.addView(cluster.getNode(0).getMetadata().schema());
        updateSchema(cluster, firstSchema);

        recoverMetadata(cluster, 1);

        assertThat(cluster.getNode(1).getMetadata().schema().nextTableId())
                .as("next table id after the second recovery")
                .isNotIn(firstSchema.tables().stream().map(Table::id).toList());
    }

    @Test
    void restartedPeersDoNotWaitForAFormerMaxStalenessThatAllNodesHaveLowered() {
        SimulatedCluster cluster = createClusterWithRole(3);
        setMaxStaleness(cluster, Duration.ofHours(1));
        setMaxStaleness(cluster, Duration.ofSeconds(8));
        cluster.getNetwork().isolate(SimulatedNetwork.getAddress(2));
        cluster.getSimulator().runFor(Duration.ofSeconds(6));
        cluster.restartNode(0);
        cluster.restartNode(1);
        cluster.getSimulator().runFor(Duration.ofSeconds(5));

        dropRole(cluster, 0);

        assertThat(honoursRole(cluster.getNode(2))).isFalse();
    }

    @Test
    void leaseExpiresByTheWallClockIfOnlyTheMonotonicClockStopped() {
        SimulatedCluster cluster = createClusterWithRole(3);

        cluster.getNode(2).getProcess().getClock().setWallClockOffsetMicros(TimeUnit.MINUTES.toMicros(1));

        assertThat(honoursRole(cluster.getNode(2))).isFalse();
        cluster.waitForResult(cluster.getNode(2).getService().awaitRoleConfirmation());
        assertThat(honoursRole(cluster.getNode(2))).isTrue();
    }

    private static void partitionNodes(SimulatedCluster cluster, List<Integer> indexes, List<Integer> otherIndexes) {
        cluster.getNetwork()
                .partition(
                        indexes.stream().map(SimulatedNetwork::getAddress).toList(),
                        otherIndexes.stream().map(SimulatedNetwork::getAddress).toList());
    }

    private static void removeNodes(SimulatedCluster cluster, List<Integer> nodeIndexes) {
        for (int nodeIndex : nodeIndexes) {
            var removal =
                    new MetadataCommand.RemoveNode(cluster.getNode(nodeIndex).getNodeId());
            assertThat(cluster.waitForResult(cluster.getNode(0).getService().submit(removal)))
                    .isEqualTo(CommandResult.ACCEPTED);
        }
    }

    private static void waitForMemberCount(SimulatedCluster cluster, int memberCount) {
        cluster.waitUntil(
                memberCount + " members remain",
                () -> cluster.getNode(0).getMetadata().members().size() == memberCount);
    }

    private static void recoverMetadata(SimulatedCluster cluster, int nodeIndex) {
        IntStream.range(0, 3).forEach(cluster::killNode);
        SimulatedMember survivor = cluster.getNode(nodeIndex);
        MetadataRecovery.forceSingleVoter(
                survivor.getProcess().getDisk().getMetadataFile(),
                survivor.getNodeId(),
                (metadata, _) -> metadata.schema());
        cluster.restartNode(nodeIndex);
        cluster.getSimulator().runFor(Duration.ofSeconds(2));
    }

    /** Creates a view if the schema has none. */
    private static void setMaxStaleness(SimulatedCluster cluster, Duration maxStaleness) {
        Schema schema = cluster.getNode(0).getMetadata().schema();
        if (schema.getViews().isEmpty()) {
            schema = MetadataFixture.addView(schema);
            updateSchema(cluster, schema);
        }
        Table view = schema.getViews().getFirst();
        updateSchema(
                cluster,
                schema.withTables(List.of(
                        schema.tables().getFirst(),
                        view.withView(view.view().withMaxStalenessMillis(maxStaleness.toMillis())))));
    }

    private static void updateSchema(SimulatedCluster cluster, Schema schema) {
        MetadataService service = cluster.getNode(0).getService();
        assertThat(cluster.waitForResult(service.submit(new MetadataCommand.UpdateSchema(schema.version() - 1, schema)))
                        .isAccepted())
                .isTrue();
        cluster.getSimulator().runFor(Duration.ofSeconds(3));
    }

    private static SimulatedCluster createClusterWithRole(int nodeCount) {
        return createRoles(new SimulatedCluster(1, nodeCount));
    }

    private static SimulatedCluster createRoles(SimulatedCluster cluster) {
        createRole(cluster, "other");
        createRole(cluster, ROLE_NAME);
        return cluster;
    }

    private static void createRole(SimulatedCluster cluster, String name) {
        createRole(cluster, 0, name);
    }

    private static void createRole(SimulatedCluster cluster, int nodeIndex, String name) {
        cluster.waitForResult(cluster.getNode(nodeIndex)
                .getService()
                .submit(new MetadataCommand.CreateRole(new Role(name, null, List.of(), false))));
        cluster.getSimulator().runFor(Duration.ofSeconds(2));
    }

    private static void dropRole(SimulatedCluster cluster, int nodeIndex) {
        MetadataService service = cluster.getNode(nodeIndex).getService();
        assertThat(cluster.waitForResult(service.submit(new MetadataCommand.DropRole(ROLE_NAME))))
                .isEqualTo(CommandResult.ACCEPTED);
        cluster.waitForResult(service.awaitRolesOnAllNodes());
    }

    private static boolean honoursRole(SimulatedMember node) {
        RoleSnapshot roles = node.getService().getRoles();
        return roles.isConfirmed() && roles.findRole(ROLE_NAME) != null && !roles.isLoginSuspended(ROLE_NAME);
    }
}
