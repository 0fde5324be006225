package io.rangeview.cli;

import static io.rangeview.cli.fixture.ProcessCluster.readCounter;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.servererrors.QueryExecutionException;
import com.fasterxml.jackson.databind.JsonNode;
import io.rangeview.admin.ClusterStatus.RangeSummary;
import io.rangeview.cli.fixture.ParcelTable;
import io.rangeview.cli.fixture.ParcelTable.Parcel;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One base replica misses one change of a view key, while other rows keep moving between the same few drivers. The
 * cluster must heal by itself, and a read that starts more than 10 s after the write is right or refused.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MissedUpdateIT {
    private static final int RANGE_COUNT = 8;
    private static final int ROW_COUNT = 300;
    private static final int DRIVER_COUNT = 3;

    /** The tests miss an update of the ids below this one, and the background writes change the others. */
    private static final int FIRST_BACKGROUND_ID = 10;

    private static final Duration STALENESS_LIMIT = Duration.ofSeconds(10);
    private static final int REQUIRED_LATE_ROUNDS = 5;

    private final Random random = new Random(2);
    private ProcessCluster cluster;
    private ParcelTable parcels;

    /** An acknowledged change of driver. */
    private record Move(int id, int oldDriver, int newDriver, long acknowledgedNanos) {}

    @BeforeAll
    void startCluster() throws Exception {
        cluster = ProcessCluster.startCluster("missed-update", 3, RANGE_COUNT);
        parcels = new ParcelTable(cluster);
        parcels.loadParcels(ROW_COUNT, DRIVER_COUNT);
        parcels.buildView();
    }

    @AfterAll
    void stopCluster() throws Exception {
        try (var _ = cluster;
                var _ = parcels) {
            // Closes whichever of the two was created.
        }
    }

    @Test
    void followerCatchesUpAfterLostMessage() throws Exception {
        int id = 0;
        LocalNode follower = findReplica(id, false);
        long droppedCount = readCounter(follower, Counter.DROPPED_MESSAGES);

        follower.createAdminClient().dropMessages(Channel.RAFT, Integer.MAX_VALUE);
        long appliedIndex = readAppliedIndex(follower, id);
        Move move = moveParcel(id);
        cluster.waitUntil("a message is lost", () -> readCounter(follower, Counter.DROPPED_MESSAGES) > droppedCount);
        assertThat(readAppliedIndex(follower, id))
                .as("applied index without the update")
                .isEqualTo(appliedIndex);
        follower.createAdminClient().dropMessages(Channel.RAFT, 0);

        assertNoStaleReadPastLimit(move);
        assertHealedWithoutRepair(0);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void replicaHealsAfterSilentlySkippedWrite(int id, boolean isLeader) throws Exception {
        LocalNode replica = findReplica(id, isLeader);
        long skippedCount = readCounter(replica, Counter.SKIPPED_WRITES);

        replica.createAdminClient().skipWrites(1);
        Move move = moveParcel(id);
        cluster.waitUntil("the write is skipped", () -> readCounter(replica, Counter.SKIPPED_WRITES) > skippedCount);

        assertNoStaleReadPastLimit(move);
        assertHealedWithoutRepair(1);
    }

    /** Returns a replica of the range of {@code id}, once every replica has applied every earlier write. */
    private LocalNode findReplica(int id, boolean isLeader) throws Exception {
        parcels.assertRowsEqualModel();
        List<LocalNode> nodes = cluster.listNodes();
        cluster.waitUntil(
                "all replicas are at the same indexes",
                () -> nodes.stream()
                                .map(node -> node.createAdminClient().getLocalStatus().replicas().stream()
                                        .map(replica -> replica.appliedIndex())
                                        .toList())
                                .distinct()
                                .count()
                        == 1);
        RangeSummary range = cluster.waitUntilHealthy().ranges().get(ParcelTable.computeRange(id, RANGE_COUNT));
        return cluster.getNodeAt(range.replicas().stream()
                .filter(address -> address.equals(range.leader()) == isLeader)
                .findFirst()
                .orElseThrow());
    }

    private static long readAppliedIndex(LocalNode node, int id) {
        return node.createAdminClient()
                .getLocalStatus()
                .replicas()
                .get(ParcelTable.computeRange(id, RANGE_COUNT))
                .appliedIndex();
    }

    private Move moveParcel(int id) {
        int oldDriver = Objects.requireNonNull(parcels.getParcel(id).driver());
        int newDriver = (oldDriver + 1) % DRIVER_COUNT;
        parcels.updateDriver(id, newDriver);
        parcels.waitForWrites();
        return new Move(id, oldDriver, newDriver, System.nanoTime());
    }

    /** Reads both partitions through every node, until several rounds past the limit were answered in full. */
    private void assertNoStaleReadPastLimit(Move move) throws Exception {
        int answeredLateRoundCount = 0;
        while (answeredLateRoundCount < REQUIRED_LATE_ROUNDS) {
            for (int id = FIRST_BACKGROUND_ID + random.nextInt(10); id < ROW_COUNT; id += 10) {
                parcels.updateDriver(id, random.nextInt(DRIVER_COUNT));
            }
            parcels.waitForWrites();
            Duration age = Duration.ofNanos(System.nanoTime() - move.acknowledgedNanos());
            assertThat(age).as("time without answered reads").isLessThan(ProcessCluster.TIMEOUT);
            if (age.compareTo(STALENESS_LIMIT) < 0) {
                Thread.sleep(50);
            } else if (checkReadsUnlessRefused(move)) {
                answeredLateRoundCount++;
            }
        }
    }

    private boolean checkReadsUnlessRefused(Move move) throws Exception {
        boolean isEveryReadAnswered = true;
        for (LocalNode node : cluster.listNodes()) {
            try {
                assertThat(parcels.readDriverPartition(node, move.oldDriver()))
                        .extracting(Parcel::id)
                        .doesNotContain(move.id());
                assertThat(parcels.readDriverPartition(node, move.newDriver())).contains(parcels.getParcel(move.id()));
            } catch (QueryExecutionException | AllNodesFailedException _) {
                isEveryReadAnswered = false;
            }
        }
        return isEveryReadAnswered;
    }

    /** The repair comes last and only confirms: it must report the earlier drift, and find none itself. */
    private void assertHealedWithoutRepair(int expectedDriftedRangeCount) throws Exception {
        cluster.runCommand("jobs", "watch").assertSuccess();
        cluster.waitUntilHealthy();
        parcels.assertRowsEqualModel();
        long driftedReplicaCount = cluster.sumCounter(Counter.DRIFTED_BASE_REPLICAS);
        long driftedSegmentCount = cluster.sumCounter(Counter.DRIFTED_SEGMENTS);

        JsonNode repair = cluster.runCommand("repair", "--json").assertSuccess().parseJson();

        assertThat(repair.get("drifted_base_ranges").asInt()).isEqualTo(expectedDriftedRangeCount);
        assertThat(cluster.sumCounter(Counter.DRIFTED_BASE_REPLICAS)).isEqualTo(driftedReplicaCount);
        assertThat(cluster.sumCounter(Counter.DRIFTED_SEGMENTS)).isEqualTo(driftedSegmentCount);
    }
}
