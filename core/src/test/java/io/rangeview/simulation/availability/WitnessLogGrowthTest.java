package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.findMachine;
import static io.rangeview.simulation.cluster.ClusterFixtures.findReplica;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeOptions;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Tokens;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.storage.log.RaftLogOptions;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On five nodes, range 0 loses its leader and another replica, while the other ranges take writes. */
final class WitnessLogGrowthTest {
    private static final int RANGE_COUNT = 8;
    private static final int MANIFEST_BYTES = 8_000;
    private static final RaftLogOptions LOG_OPTIONS = new RaftLogOptions(64 << 10, 512 << 10, 1 << 20, 0);

    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "scripted", RANGE_COUNT, 1, 5, ReplicaLayout.TWO_WITNESSES),
            NodeOptions.DEFAULT,
            LOG_OPTIONS);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void witnessTrimsItsLog(boolean isRestarted) {
        List<RangePlacement> placements =
                cluster.getCluster().getLatestMetadata().ranges();
        List<Long> deadIds = placements.getFirst().replicas().subList(0, 2);
        int writableRange = IntStream.range(0, RANGE_COUNT)
                .filter(range -> !placements.get(range).replicas().containsAll(deadIds))
                .findFirst()
                .orElseThrow();
        Machine survivor = findReplica(cluster, 0, 2);
        Machine witness = findMachine(cluster, placements.getFirst().getVoters().getLast());
        writeRange(survivor, 0, 40);
        deadIds.forEach(nodeId -> findMachine(cluster, nodeId).crash());
        cluster.runFor(Duration.ofSeconds(10));
        if (isRestarted) {
            witness.declareDiskNeverRestored();
            witness.crash();
            witness.start();
            cluster.runFor(Duration.ofSeconds(10));
        }

        writeRange(survivor, writableRange, 800);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(witness.getDisk().getLogDirectory().listFiles().size())
                .as("log segments of the witness")
                .isLessThan((int) (2 * LOG_OPTIONS.maxBytes() / LOG_OPTIONS.segmentBytes()));
    }

    private void writeRange(Machine coordinator, int range, int writeCount) {
        int id = IntStream.iterate(0, candidate -> candidate + 1)
                .filter(candidate ->
                        new RangeLayout(RANGE_COUNT).getRange(Tokens.computeToken(Values.encodeInt(candidate)))
                                == range)
                .findFirst()
                .orElseThrow();
        for (int driver = 0; driver < writeCount; driver++) {
            cluster.waitFor(cluster.startWrite(
                    coordinator, id, List.of(ShipmentCluster.createUpsert(0, driver, MANIFEST_BYTES))));
            cluster.runFor(Duration.ofMillis(20));
        }
    }
}
