package io.rangeview.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.SimulatedNetwork;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The sole metadata voter restarts with a seed whose name has no DNS record. */
final class UnresolvedSeedTest {
    @Test
    void votesOnceAnotherMemberHasCheckedItsDisk() {
        assertThat(readMetadataAfterRestart(2)).isCompleted();
    }

    @Test
    void waitsIfItKnowsNoOtherMember() {
        assertThat(readMetadataAfterRestart(1)).isNotCompleted();
    }

    private static CompletableFuture<ClusterMetadata> readMetadataAfterRestart(int nodeCount) {
        SimulatedCluster cluster = new SimulatedCluster(1, nodeCount);
        cluster.setSeeds(List.of(SimulatedNetwork.getAddress(0), InetSocketAddress.createUnresolved("db3.test", 7000)));
        cluster.restartNode(0);
        cluster.getSimulator().runFor(Duration.ofSeconds(5));
        CompletableFuture<ClusterMetadata> metadata =
                cluster.getNode(0).getService().readLatest();
        cluster.getSimulator().runFor(Duration.ofSeconds(5));
        return metadata;
    }
}
