package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.backup.standby.StandbyControl;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.schema.ClusterMode;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fence of a primary, and its races with promotions. */
class FenceTest {
    @Test
    void refusesWriteOfCoordinatorThatHasMissedFence() {
        var pair = new StandbyPair(1, 4);
        ShipmentCluster primary = pair.primary;
        pair.startStandby();
        Machine staleMachine = primary.getMachine(2);
        long staleId = staleMachine.getDisk().getNodeId();
        primary.getCluster()
                .getNetwork()
                .setFilter(
                        (senderId, receiverId, channel, _) -> (channel == Channel.METADATA || channel == Channel.RAFT)
                                && (senderId == staleId || receiverId == staleId));
        pair.runFor(Duration.ofSeconds(5));

        pair.runRequest(primary, StandbyControl::startFence);

        assertThat(staleMachine.getMetadata().schema().getMode().kind()).isEqualTo(ClusterMode.Kind.PRIMARY);
        List<CompletableFuture<Void>> writes = IntStream.range(0, 20)
                .mapToObj(id -> primary.startWrite(staleMachine, id, List.of(ShipmentCluster.createUpsert(0, 99, 10))))
                .toList();
        pair.waitUntil(() -> writes.stream().allMatch(CompletableFuture::isDone));
        assertThat(writes).allMatch(CompletableFuture::isCompletedExceptionally);

        assertThat(ShipmentCluster.listValues(primary.listRows(Shipments.TABLE), Shipments.DRIVER))
                .containsOnly(1);
    }

    @Test
    void refusesWritesAfterRestartOfBothClusters() {
        var pair = new StandbyPair(1, 4);
        pair.startStandby();
        pair.fencePrimary();

        for (ShipmentCluster cluster : List.of(pair.primary, pair.standby)) {
            cluster.getMachines().forEach(Machine::crash);
            cluster.getMachines().forEach(Machine::start);
        }
        // A node serves before it has replayed its metadata log.
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        pair.setTickAction(() -> List.of(pair.primary, pair.standby)
                .forEach(cluster -> writes.add(cluster.startWrite(
                        cluster.getMachine(writes.size() % 3),
                        writes.size() % 40,
                        List.of(ShipmentCluster.createUpsert(0, 99, 10))))));
        pair.runFor(Duration.ofSeconds(10));
        pair.setTickAction(() -> {});

        assertThat(writes).noneMatch(write -> write.state() == Future.State.SUCCESS);
        assertThatThrownBy(() -> pair.primary.writeRows(pair.primary.getMachine(0), 1, 99, 10))
                .hasMessageContaining("is fenced");
        pair.promoteStandby(false);
        pair.assertEqualRows();
        assertThat(ShipmentCluster.listValues(pair.standby.listRows(Shipments.TABLE), Shipments.DRIVER))
                .containsOnly(1);
    }

    /** Each call to the location takes the standby 400 ms, so the delays put the lift between each two of the promotion's calls. */
    @ParameterizedTest
    @ValueSource(ints = {100, 500, 900, 1300, 1500, 1700, 2100, 2500, 2900, 3300})
    void leavesOneWritableClusterOrWorkingStandbyAfterRaceOfLiftAndPromotion(int liftDelayMillis) {
        var pair = new StandbyPair(1, 4);
        pair.startStandby();
        pair.fencePrimary();
        pair.waitUntilApplied();
        pair.standby.getCluster().getBackupStorage().setLatency(Duration.ofMillis(400));

        CompletableFuture<Boolean> promotion =
                StandbyPair.startRequest(pair.standby, control -> control.requestPromotion(false, 1));
        pair.runFor(Duration.ofMillis(liftDelayMillis));
        CompletableFuture<Boolean> lift = StandbyPair.startRequest(pair.primary, StandbyControl::liftFence);
        pair.waitUntil(() -> promotion.isDone() && lift.isDone());

        pair.standby.getCluster().getBackupStorage().setLatency(Duration.ZERO);
        if (promotion.isCompletedExceptionally()) {
            pair.runRequest(pair.primary, StandbyControl::liftFence);
            pair.primary.writeRows(pair.primary.getMachine(0), 40, 2, 10);
            pair.fencePrimary();
        } else {
            assertThat(lift).isCompletedExceptionally();
        }
        pair.promoteStandby(false);
        pair.assertEqualRows();
        assertThatThrownBy(() -> pair.runRequest(pair.primary, StandbyControl::liftFence))
                .hasMessageContaining("a standby has replaced");
    }

    @Test
    void promotesOneOfTwoStandbysAfterConcurrentRequests() {
        var pair = new StandbyPair(1, 4);
        pair.startStandby();
        var otherPair = new StandbyPair(
                pair.primary,
                ShipmentCluster.createWithoutTable(5, new ClusterIdentity(new UUID(5, 5), "other", 2, 1, 3)));
        otherPair.startStandby();
        pair.waitUntilApplied();
        otherPair.waitUntilApplied();
        List<StandbyPair> pairs = List.of(pair, otherPair);
        pairs.forEach(each -> each.standby.getCluster().getBackupStorage().setLatency(Duration.ofMillis(100)));

        List<CompletableFuture<Boolean>> requests = pairs.stream()
                .map(each -> StandbyPair.startRequest(each.standby, control -> control.requestPromotion(true, 1)))
                .toList();
        while (!requests.stream().allMatch(CompletableFuture::isDone)) {
            pairs.forEach(each -> each.standby.runFor(Duration.ofMillis(10)));
        }

        assertThat(requests)
                .as("requests that have seen each other")
                .allMatch(CompletableFuture::isCompletedExceptionally);
        pair.promoteStandby(true);
        pair.assertEqualRows();
        assertThatThrownBy(() -> otherPair.promoteStandby(true))
                .hasMessageContaining("another standby that was promoted");
    }

    @Test
    void refusesFenceForSecondLocationUntilFirstIsLifted() {
        var pair = new StandbyPair(1, 4);
        ShipmentCluster primary = pair.primary;
        pair.fencePrimary();
        BackupFixtures.submitCommand(
                primary,
                new MetadataCommand.SetJobState(
                        getMetadata(primary).findArchiveJob().id(), JobState.CANCELLED));
        BackupFixtures.startJob(primary, JobKind.ARCHIVE, BackupOptions.createForBackup("/second", "", 0));

        assertThatThrownBy(() -> pair.runRequest(primary, StandbyControl::startFence))
                .hasMessageContaining("is fenced for /backups");
    }
}
