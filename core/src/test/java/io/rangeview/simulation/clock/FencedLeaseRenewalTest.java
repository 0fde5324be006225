package io.rangeview.simulation.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ScriptedCluster;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A conditional renewal is only in the leader's log when its lease expires, and a fenced survivor then gets a read. */
final class FencedLeaseRenewalTest {
    private static final List<byte[]> KEY = List.of(Values.encodeInt(1));
    private static final Table VIEW = Shipments.createDriverView(Shipments.TABLE.id() + 1);

    private final ScriptedCluster cluster = new ScriptedCluster(3, Duration.ofDays(1), List.of(Shipments.TABLE, VIEW));

    @ParameterizedTest(name = "isLeaderSurvivor = {0}, readsView = {1}")
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void survivorHidesNoLeaseWhoseRenewalCommitsLater(boolean isLeaderSurvivor, boolean readsView) {
        int leaderIndex = cluster.findLeaderIndex();
        int followerIndex = (leaderIndex + 1) % 3;
        int survivorIndex = isLeaderSurvivor ? leaderIndex : followerIndex;
        Machine deadMachine = cluster.getMachine(isLeaderSurvivor ? followerIndex : leaderIndex);
        Machine excludedMachine = cluster.getMachine((leaderIndex + 2) % 3);
        Table table = readsView ? VIEW : Shipments.TABLE;
        excludedMachine.crash();
        cluster.runFor(Duration.ofSeconds(6));
        cluster.callNode(leaderIndex, node -> node.getDatabase().write(createLease(5)));
        cluster.runFor(Duration.ofSeconds(1));

        var network = cluster.getCluster().getNetwork();
        long leaderId = cluster.getMachine(leaderIndex).getDisk().getNodeId();
        network.setFilter((senderId, _, _, _) -> senderId == leaderId);
        PartitionWrite renewal =
                createLease(600).withConditions(new Conditions(List.of(new Condition.RowExists(KEY, true)), List.of()));
        cluster.getMachine(leaderIndex).callNode(node -> node.getDatabase().writeIf(renewal));
        cluster.runFor(Duration.ofMillis(200));
        deadMachine.crash();
        network.setFilter((_, _, _, _) -> false);
        cluster.startMachine(excludedMachine);
        cluster.runFor(Duration.ofSeconds(15));

        CompletableFuture<ReadResult> read = cluster.startScan(survivorIndex, table);
        cluster.waitUntil("the read has ended", Duration.ofSeconds(30), read::isDone);
        boolean wasHidden = !read.isCompletedExceptionally() && read.join().rowCount() == 0;
        cluster.startMachine(deadMachine);
        cluster.runFor(Duration.ofSeconds(15));

        boolean isRenewed = cluster.countRows(survivorIndex, table) == 1;
        assertThat(wasHidden && isRenewed)
                .as("renewal after a fenced read found the lease expired")
                .isFalse();
    }

    private static PartitionWrite createLease(int ttlSeconds) {
        var assignment = new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(7));
        var upsert = new RowOperation.Upsert(KEY, false, List.of(assignment), List.of(), ttlSeconds);
        return new PartitionWrite(Shipments.TABLE.id(), 1, KEY, List.of(upsert), WriteTimestamp.NONE, true);
    }
}
