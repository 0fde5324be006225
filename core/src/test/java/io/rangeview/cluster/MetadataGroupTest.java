package io.rangeview.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.cluster.MetadataCommand.DropRole;
import io.rangeview.cluster.MetadataCommand.OverrideRange;
import io.rangeview.cluster.MetadataCommand.ReportSegmentDrift;
import io.rangeview.cluster.MetadataCommand.UpdateSchema;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.metadata.MetadataFixture;
import io.rangeview.cluster.metadata.MetadataRecovery;
import io.rangeview.schema.Schema;
import io.rangeview.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MetadataGroupTest {
    private static final int METADATA_GROUP_ID = -1;

    @Test
    void appliesEachCommandOnceUnderLossDuplicationAndLeaderCrashes() {
        SimulatedCluster cluster = new SimulatedCluster(1, 5);
        cluster.getNetwork().setLossProbability(0.05);
        cluster.getNetwork().setDuplicationProbability(0.3);
        int commandCount = 0;
        for (int round = 0; round < 6; round++) {
            int leaderIndex = waitForLeaderIndex(cluster);
            SimulatedMember sender = cluster.getNode((leaderIndex + 1) % 5);
            List<CompletableFuture<CommandResult>> results = new ArrayList<>();
            for (int count = 0; count < 10; count++) {
                results.add(sender.getService().submit(new ReportSegmentDrift(sender.getNodeId(), 1, 0)));
                cluster.getSimulator().runFor(Duration.ofMillis(1));
            }
            cluster.restartNode(leaderIndex);
            results.forEach(result ->
                    assertThat(cluster.waitForResult(result).isAccepted()).isTrue());
            commandCount += results.size();
            assertThat(sender.getMetadata().unreportedDrift().driftedSegmentCount())
                    .isEqualTo(commandCount);
            cluster.getSimulator().runFor(Duration.ofSeconds(3));
        }
    }

    @Test
    void logsOneEntryForACommandThatIsResentWhileItsCommitWaits() {
        SimulatedCluster cluster = new SimulatedCluster(7, 3);
        cluster.waitUntilStable(3);
        int leaderIndex = waitForLeaderIndex(cluster);
        SimulatedMember leader = cluster.getNode(leaderIndex);
        SimulatedMember sender = cluster.getNode((leaderIndex + 1) % 3);
        long startIndex = getLastLogIndex(leader);
        for (int index = 0; index < 3; index++) {
            cluster.getNode(index)
                    .getProcess()
                    .getDisk()
                    .setLatencyNanos(Duration.ofSeconds(4).toNanos());
        }

        CompletableFuture<CommandResult> result =
                sender.getService().submit(new ReportSegmentDrift(sender.getNodeId(), 1, 0));
        cluster.getSimulator().runFor(Duration.ofSeconds(3));

        assertThat(result).isNotDone();
        assertThat(getLastLogIndex(leader)).isEqualTo(startIndex + 1);
    }

    @Test
    void readLatestSeesAnotherNodesCommandAndFailsInAMinority() {
        SimulatedCluster cluster = new SimulatedCluster(2, 4);
        cluster.getNetwork().isolate(SimulatedNetwork.getAddress(3));
        updateSchema(cluster, 1);
        assertThat(cluster.getNode(3).getMetadata().schema().version()).isZero();
        CompletableFuture<ClusterMetadata> read =
                cluster.getNode(3).getService().readLatest();
        cluster.getNetwork().healPartitions();
        assertThat(cluster.waitForResult(read).schema().version()).isEqualTo(1);

        cluster.getNetwork().isolate(SimulatedNetwork.getAddress(0));
        MetadataService isolated = cluster.getNode(0).getService();
        assertThatThrownBy(() -> cluster.waitForResult(isolated.readLatest()))
                .hasCauseInstanceOf(TimeoutException.class);
        assertThatThrownBy(() -> cluster.waitForResult(isolated.submit(new DropRole("absent"))))
                .hasCauseInstanceOf(TimeoutException.class);
    }

    @Test
    void keepsThePublishedVersionThroughAPowerLossOfAllNodes() {
        SimulatedCluster cluster = new SimulatedCluster(3, 3);
        updateSchema(cluster, 2);
        for (int index = 0; index < 3; index++) {
            cluster.getNode(index).getProcess().cutPower();
        }
        for (int index = 0; index < 3; index++) {
            ClusterMetadata before = cluster.getNode(index).getMetadata();
            cluster.restartNode(index);
            assertThat(cluster.getNode(index).getMetadata().version()).isGreaterThanOrEqualTo(before.version());
        }
        updateSchema(cluster, 0);
        cluster.waitUntilStable(3);
        assertThat(cluster.getNewestMetadata().schema().version()).isEqualTo(2);
    }

    @Test
    void catchesUpANodeThatMissedMoreThanTheLogHolds() {
        SimulatedCluster cluster = new SimulatedCluster(4, 3);
        cluster.killNode(2);
        for (int count = 0; count < 60; count++) {
            updateSchema(cluster, 0);
        }
        cluster.restartNode(2);
        cluster.waitUntilStable(3);
        cluster.killNode(0);
        updateSchema(cluster, 2);
        assertThat(cluster.getNode(2).getMetadata().schema().version()).isEqualTo(61);
    }

    @Test
    void startsABackgroundRepairAfterItsInterval() {
        SimulatedCluster cluster = new SimulatedCluster(5, 1);
        assertThat(cluster.getNewestMetadata().jobs()).isEmpty();
        cluster.waitUntil(
                "a job starts", () -> !cluster.getNewestMetadata().jobs().isEmpty());
        assertThat(cluster.getNewestMetadata().jobs()).singleElement().matches(Job::isAutomatic);
    }

    @Test
    void recoversFromThePermanentLossOfTheMetadataAndRangeMajorities() {
        SimulatedCluster cluster = new SimulatedCluster(6, 4);
        updateSchema(cluster, 0);
        IntStream.range(0, 3).forEach(cluster::killNode);
        SimulatedMember survivor = cluster.getNode(0);
        MetadataRecovery.forceSingleVoter(
                survivor.getProcess().getDisk().getMetadataFile(),
                survivor.getNodeId(),
                (metadata, _) -> metadata.schema());
        cluster.restartNode(0);
        cluster.getSimulator().runFor(Duration.ofSeconds(5));
        List<Long> commandCounts = new ArrayList<>();
        for (int range = 0; range < SimulatedCluster.RANGE_COUNT; range++) {
            long survivorId =
                    cluster.getNewestMetadata().ranges().get(range).replicas().getFirst();
            commandCounts.add(cluster.getNode(cluster.getNodeIndex(survivorId))
                    .getStoredStates()
                    .get(range)
                    .commandCount());
            CompletableFuture<CommandResult> result =
                    cluster.getNode(3).getService().submit(new OverrideRange(range, 0, survivorId));
            assertThat(cluster.waitForResult(result)).isEqualTo(CommandResult.ACCEPTED);
        }
        cluster.restartWithEmptyDisk(1);
        cluster.restartWithEmptyDisk(2);
        cluster.waitUntilStable(4);
        assertThat(cluster.getNewestMetadata().schema().getViews()).hasSize(1);
        for (int range = 0; range < SimulatedCluster.RANGE_COUNT; range++) {
            assertThat(cluster.getNode(1).getStoredStates().get(range).commandCount())
                    .isGreaterThan(commandCounts.get(range));
        }
    }

    private static long getLastLogIndex(SimulatedMember member) {
        return member.getProcess().getRaftLog().getGroup(METADATA_GROUP_ID).lastIndex();
    }

    private static int waitForLeaderIndex(SimulatedCluster cluster) {
        cluster.waitUntil(
                "node 0 knows a leader", () -> cluster.getNode(0).getService().getLeaderId() != 0);
        return cluster.getNodeIndex(cluster.getNode(0).getService().getLeaderId());
    }

    private static void updateSchema(SimulatedCluster cluster, int nodeIndex) {
        MetadataService service = cluster.getNode(nodeIndex).getService();
        Schema schema = cluster.waitForResult(service.readLatest()).schema();
        CommandResult result = cluster.waitForResult(
                service.submit(new UpdateSchema(schema.version(), MetadataFixture.addView(schema))));
        assertThat(result.isAccepted()).as(result.message()).isTrue();
    }
}
