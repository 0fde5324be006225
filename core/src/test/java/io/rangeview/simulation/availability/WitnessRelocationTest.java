package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.findMachine;
import static io.rangeview.simulation.cluster.ClusterFixtures.readRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeOptions;
import io.rangeview.schema.Tokens;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.log.RaftLog;
import io.rangeview.storage.log.RaftLogOptions;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Range 0 has lost two replicas, so its witnesses keep its entries, while other ranges fill their logs. They must relocate those entries. */
final class WitnessRelocationTest {
    private static final int SHADOW_GROUP_ID = Integer.MIN_VALUE;
    private static final int ROW_COUNT = 20;
    private static final int MANIFEST_BYTES = 4000;
    private static final int MAX_BUSY_WRITE_COUNT = 5000;

    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "scripted", 8, 1, 7, ReplicaLayout.TWO_WITNESSES),
            NodeOptions.DEFAULT,
            new RaftLogOptions(16 << 10, 64 << 10, 512 << 10, 0));
    private final List<Machine> voters = getPlacement(0).getVoters().stream()
            .map(nodeId -> findMachine(cluster, nodeId))
            .toList();
    private final List<Machine> deadReplicas = voters.subList(0, 2);
    private final Machine survivor = voters.get(2);
    private final List<Machine> witnesses = voters.subList(3, 5);

    @Test
    void witnessesKeepEveryWriteThroughCrashesBetweenTwoChunks() {
        cluster.runFor(Duration.ofSeconds(3));
        cluster.getCluster()
                .getNetwork()
                .setFilter((senderId, _, channel, _) -> channel == Channel.SNAPSHOT
                        && senderId == survivor.getDisk().getNodeId());
        deadReplicas.forEach(Machine::crash);
        cluster.runFor(Duration.ofSeconds(8));
        listIds(0).limit(ROW_COUNT).forEach(id -> cluster.waitFor(startUpdate(id)));
        Machine replacement = findMachine(cluster, getPlacement(0).move().targetId());

        for (Machine witness : witnesses) {
            crashDuringRelocation(witness);
            witness.start();
            cluster.runFor(Duration.ofSeconds(8));
        }

        replacement.retire();
        survivor.retire();
        deadReplicas.forEach(Machine::start);
        cluster.runFor(Duration.ofSeconds(5));
        cluster.getMachines().stream().filter(Machine::isRunning).forEach(ClusterFixtures::confirmDisks);
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(readRange(cluster, witnesses.getFirst(), Shipments.TABLE, 0)).hasSize(ROW_COUNT);
    }

    /** Writes to another range of {@code witness} until it has copied some, but not all, entries of range 0. */
    private void crashDuringRelocation(Machine witness) {
        int busyRange = IntStream.range(1, cluster.getRangeCount())
                .filter(range -> getPlacement(range)
                        .getVoters()
                        .contains(witness.getDisk().getNodeId()))
                .filter(range -> getPlacement(range).replicas().stream()
                                .filter(nodeId -> findMachine(cluster, nodeId).isRunning())
                                .count()
                        >= 2)
                .findFirst()
                .orElseThrow();
        int id = listIds(busyRange).findFirst().orElseThrow();
        RaftLog log = witness.getProcess().getRaftLog();
        for (int writeCount = 0; writeCount < MAX_BUSY_WRITE_COUNT; writeCount++) {
            cluster.waitFor(startUpdate(id));
            long copiedIndex = log.getGroup(SHADOW_GROUP_ID).lastIndex();
            long lastIndex = log.getGroup(0).lastIndex();
            if (copiedIndex > lastIndex - ROW_COUNT / 2 && copiedIndex < lastIndex) {
                witness.getProcess().cutPower();
                return;
            }
        }
        throw new AssertionError(witness + " has started no relocation in " + MAX_BUSY_WRITE_COUNT + " writes");
    }

    private IntStream listIds(int range) {
        return IntStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getCluster()
                                .getLatestMetadata()
                                .getLayout()
                                .getRange(Tokens.computeToken(Values.encodeInt(id)))
                        == range);
    }

    private CompletableFuture<Void> startUpdate(int id) {
        return cluster.startWrite(survivor, id, List.of(ShipmentCluster.createUpsert(0, 1, MANIFEST_BYTES)));
    }

    private RangePlacement getPlacement(int range) {
        return cluster.getCluster().getLatestMetadata().ranges().get(range);
    }
}
