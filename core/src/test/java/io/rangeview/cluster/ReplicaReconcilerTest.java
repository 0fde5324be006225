package io.rangeview.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.InternalCommand.AdvanceMove;
import io.rangeview.cluster.role.RoleHistory;
import io.rangeview.raft.Membership;
import io.rangeview.schema.Schema;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ReplicaReconcilerTest {
    private static final List<Long> REPLICAS = List.of(1L, 2L, 3L);
    private static final List<Long> SWAPPED_REPLICAS = List.of(1L, 2L, 4L);

    /** Node 3 never runs in these tests. */
    private static final Membership THIRD_VOTER_EXCLUDED =
            new Membership(1, REPLICAS, List.of(), List.of(), List.of(3L), List.of(3L), List.of());

    private final Simulator simulator = new Simulator(1);
    private final List<Long> slowNodeIds = new ArrayList<>();
    private final FakeLeader group = new FakeLeader();
    private final FakeMetadataService service = new FakeMetadataService();

    ReplicaReconcilerTest() {
        SimulatedNetwork network = new SimulatedNetwork(simulator);
        SimulatedProcess self =
                new SimulatedProcess(network, SimulatedNetwork.getAddress(0), new SimulatedDisk(simulator, 1), 1);
        SimulatedProcess peer =
                new SimulatedProcess(network, SimulatedNetwork.getAddress(1), new SimulatedDisk(simulator, 2), 1);
        self.getTransport(0).setPeerAddresses(List.of(peer.getAddress()));
        new ReplicaReconciler(
                        self.getShard(0),
                        self.getTransport(0),
                        service,
                        _ -> group,
                        slowNodeIds::contains,
                        (_, _) -> true)
                .start();
    }

    @Test
    void leavesANewerMembershipAloneWhenItsMetadataIsStale() {
        group.membership = Membership.ofVoters(3, SWAPPED_REPLICAS);
        publishMove(2, ReplicaMove.Step.COPYING);
        assertThat(group.changes).isEmpty();
    }

    @Test
    void swapsOnlyACaughtUpTargetAndReportsOnlyACommittedSwap() {
        group.membership = new Membership(2, REPLICAS, List.of(), List.of(4L));
        publishMove(3, ReplicaMove.Step.PROMOTING);
        assertThat(group.changes).isEmpty();

        group.arePeersCaughtUp = true;
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(group.changes).containsExactly(Membership.ofVoters(3, SWAPPED_REPLICAS));
        assertThat(service.commands).isEmpty();

        commitChange();
        assertThat(service.commands).containsExactly(new AdvanceMove(0, 3));
    }

    @Test
    void fencesStaleLeadersBeforeItReportsAnAbortEvenIfTheVotersAreUnchanged() {
        publishMove(4, ReplicaMove.Step.ABORTING);
        assertThat(group.changes).containsExactly(Membership.ofVoters(4, REPLICAS));
        assertThat(service.commands).isEmpty();
        commitChange();
        assertThat(service.commands).containsExactly(new AdvanceMove(0, 4));
    }

    @Test
    void removesTheLearnerOfACancelledMoveBeforeAddingItAgain() {
        group.membership = new Membership(2, REPLICAS, List.of(), List.of(4L));
        publishMove(4, ReplicaMove.Step.COPYING);
        commitChange();
        assertThat(group.changes)
                .containsExactly(Membership.ofVoters(3, REPLICAS), new Membership(4, REPLICAS, List.of(), List.of(4L)));
    }

    @Test
    void transfersLeadershipOnlyToASteadyReplicaAndNotRepeatedly() {
        group.membership = THIRD_VOTER_EXCLUDED;
        publishPlacement(new RangePlacement(1, 0, REPLICAS, REPLICAS, null, 2));
        for (int second = 0; second < 10; second++) {
            group.arePeersCaughtUp = second % 2 == 0;
            simulator.runFor(Duration.ofSeconds(1));
        }
        assertThat(group.transferTargetIds).isEmpty();
        group.arePeersCaughtUp = true;
        simulator.runFor(Duration.ofSeconds(10));
        assertThat(group.transferTargetIds).containsExactly(2L);
    }

    @Test
    void keepsLeadershipWhileThePreferredReplicaIsSlow() {
        group.membership = THIRD_VOTER_EXCLUDED;
        group.arePeersCaughtUp = true;
        slowNodeIds.add(2L);
        publishPlacement(new RangePlacement(1, 0, REPLICAS, REPLICAS, null, 2));
        simulator.runFor(Duration.ofSeconds(10));
        assertThat(group.transferTargetIds).isEmpty();
        slowNodeIds.clear();
        simulator.runFor(Duration.ofSeconds(5));
        assertThat(group.transferTargetIds).containsExactly(2L);
    }

    @Test
    void keepsLeadershipUntilAnUnreachableVoterIsExcluded() {
        group.arePeersCaughtUp = true;
        publishPlacement(new RangePlacement(1, 0, REPLICAS, REPLICAS, null, 2));
        simulator.runFor(Duration.ofSeconds(5));
        assertThat(group.transferTargetIds).isEmpty();
        group.membership = THIRD_VOTER_EXCLUDED;
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(group.transferTargetIds).containsExactly(2L);
    }

    private void commitChange() {
        group.isCommitted = true;
        simulator.runFor(Duration.ofSeconds(1));
    }

    private void publishMove(long version, ReplicaMove.Step step) {
        publishPlacement(new RangePlacement(
                version, 0, REPLICAS, REPLICAS, new ReplicaMove(3, 4, 2, step, ReplicaMove.Reason.REBALANCE)));
    }

    private void publishPlacement(RangePlacement placement) {
        ClusterIdentity identity = new ClusterIdentity(new UUID(1, 2), "test", 1, 1, 3);
        service.metadata = new ClusterMetadata(
                placement.version(), identity, List.of(), List.of(placement), Schema.EMPTY, List.of());
        service.listeners.forEach(listener -> listener.accept(service.metadata));
        simulator.runFor(Duration.ofSeconds(1));
    }

    private static final class FakeMetadataService implements MetadataService {
        final List<Consumer<ClusterMetadata>> listeners = new ArrayList<>();
        final List<MetadataCommand> commands = new ArrayList<>();
        ClusterMetadata metadata;

        @Override
        public ClusterMetadata getMetadata() {
            return metadata;
        }

        @Override
        public void addListener(Executor executor, Consumer<ClusterMetadata> listener) {
            listeners.add(listener);
        }

        @Override
        public CompletableFuture<CommandResult> submit(MetadataCommand command) {
            commands.add(command);
            return CompletableFuture.completedFuture(CommandResult.ACCEPTED);
        }

        @Override
        public CompletableFuture<RoleHistory.Snapshot> readRoleHistory() {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<ClusterMetadata> readLatest() {
            return CompletableFuture.completedFuture(metadata);
        }
    }
}
