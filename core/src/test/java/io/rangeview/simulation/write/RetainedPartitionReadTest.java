package io.rangeview.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Tokens;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two reads of one partition that share a snapshot, as for a clustering {@code IN}, while a batch has been seen in another partition. */
final class RetainedPartitionReadTest {
    private static final int LOCKED_STOP = 3;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private final Machine coordinator = getLeader(0);
    private final int remoteId = IntStream.range(1, 100)
            .filter(id -> !getLeader(id).equals(coordinator))
            .findFirst()
            .orElseThrow();

    @BeforeEach
    void applyOnlyTheFirstPart() {
        var messageCount = new AtomicInteger();
        cluster.getCluster()
                .getNetwork()
                .setFilter((_, _, channel, _) -> channel == Channel.REQUEST && messageCount.incrementAndGet() > 2);
        var _ = cluster.call(
                coordinator, node -> node.getDatabase().writeBatch(List.of(createPart(0), createPart(remoteId))));
        cluster.runFor(Duration.ofMillis(50));
        assertThat(cluster.waitFor(startRead(0, LOCKED_STOP, List.of())).rowCount())
                .isOne();
    }

    @Test
    void laterReadSeesTheBatch() {
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);

        assertThat(cluster.waitFor(startReads(LOCKED_STOP)).rowCount()).isOne();
    }

    @Test
    void laterReadIsRefusedWhileTheBatchIsStalled() {
        assertThatThrownBy(() -> cluster.waitFor(startReads(LOCKED_STOP))).hasMessageContaining("has locked rows");
    }

    @Test
    void stalledBatchDoesNotFailTheReadsOfOtherRows() {
        assertThat(cluster.waitFor(startReads(LOCKED_STOP + 1)).rowCount()).isZero();
    }

    @Test
    void stalledBatchDoesNotDelayTheReadOfAnotherRow() {
        CompletableFuture<ReadResult> read = startFirstRead(LOCKED_STOP + 1);
        cluster.runFor(Duration.ofMillis(200));

        assertThat(read).as("read of another row").isCompleted();
    }

    /** A coordinator of release 0.4.0 lists no keys, and neither does a reversed read before the upgrade is finalized. */
    @Test
    @ExpectedFailure(message = "[read of another row without a key list]")
    void stalledBatchDoesNotDelayTheReadOfAnotherRowWithoutAKeyList() {
        CompletableFuture<ReadResult> read = startRead(remoteId, 1, List.of());
        cluster.runFor(Duration.ofMillis(200));

        assertThat(read).as("read of another row without a key list").isCompleted();
    }

    @Test
    void readThatListsALockedRowWaitsForTheStalledBatch() {
        CompletableFuture<ReadResult> read = startFirstRead(LOCKED_STOP);
        cluster.runFor(Duration.ofMillis(600));
        assertThat(read).isNotDone();
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);

        List<SnapshotId> snapshotIds = cluster.waitFor(read).snapshotIds();

        assertThat(cluster.waitFor(startRead(remoteId, LOCKED_STOP, snapshotIds))
                        .rowCount())
                .isOne();
    }

    @Test
    void snapshotRefusesKeysThatItsFirstReadDidNotList() {
        List<SnapshotId> snapshotIds =
                cluster.waitFor(startFirstRead(LOCKED_STOP + 1)).snapshotIds();

        assertThatThrownBy(() -> cluster.waitFor(startRead(remoteId, LOCKED_STOP, snapshotIds)))
                .hasMessageContaining("has locked rows");
    }

    /** Reads stop 1, and lists {@code laterStop} for the next read. */
    private CompletableFuture<ReadResult> startFirstRead(int laterStop) {
        ReadRequest request = createRequest(remoteId, 1, List.of());
        List<KeyRange> keyRanges = List.of(
                request.keys(), createRequest(remoteId, laterStop, List.of()).keys());
        return cluster.call(coordinator, node -> node.getDatabase().read(request.withSubranges(keyRanges)));
    }

    private CompletableFuture<ReadResult> startReads(int laterStop) {
        return startRead(
                remoteId,
                laterStop,
                cluster.waitFor(startRead(remoteId, 1, List.of())).snapshotIds());
    }

    private CompletableFuture<ReadResult> startRead(int id, int stop, List<SnapshotId> snapshotIds) {
        ReadRequest request = createRequest(id, stop, snapshotIds);
        return cluster.call(coordinator, node -> node.getDatabase().read(request));
    }

    private ReadRequest createRequest(int id, int stop, List<SnapshotId> snapshotIds) {
        byte[] key =
                RowKeys.encodeRowKey(Shipments.TABLE, List.of(Values.encodeInt(id)), List.of(Values.encodeInt(stop)));
        return new ReadRequest(
                        Shipments.TABLE.id(), getSchemaVersion(), KeyRange.ofPrefix(key), false, List.of(), 10, false)
                .withSnapshots(SnapshotRetention.ALWAYS, snapshotIds);
    }

    private PartitionWrite createPart(int id) {
        return new PartitionWrite(
                Shipments.TABLE.id(),
                getSchemaVersion(),
                List.of(Values.encodeInt(id)),
                List.of(ShipmentCluster.createUpsert(LOCKED_STOP, 1, 1)),
                WriteTimestamp.NONE,
                true);
    }

    private long getSchemaVersion() {
        return cluster.getCluster().getLatestMetadata().schema().version();
    }

    private Machine getLeader(int id) {
        var metadata = cluster.getCluster().getLatestMetadata();
        int range = metadata.getLayout().getRange(Tokens.computeToken(Values.encodeInt(id)));
        return ClusterFixtures.findMachine(cluster, metadata.ranges().get(range).preferredLeaderId());
    }
}
