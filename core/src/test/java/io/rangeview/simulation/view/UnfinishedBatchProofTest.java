package io.rangeview.simulation.view;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Tokens;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import io.rangeview.view.stream.StreamEvent;
import io.rangeview.view.stream.SubscriberMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** View reads while a logged batch is unfinished. */
final class UnfinishedBatchProofTest {
    private static final Table OTHER_TABLE = Shipments.TABLE.withId(3).withName(Shipments.KEYSPACE, "other");
    private static final Table OTHER_VIEW = DRIVER_VIEW
            .withId(4)
            .withName(Shipments.KEYSPACE, "other_by_driver")
            .withView(DRIVER_VIEW.view().withBaseTableId(OTHER_TABLE.id()));

    private ShipmentCluster cluster = new ShipmentCluster(1, 3);

    @Test
    void succeedsIfTheTableOfTheBatchHasNoView() {
        assertReadSucceedsDuringBatch();
    }

    @Test
    void succeedsIfTheTableOfTheBatchHasAView() {
        cluster.createView(DRIVER_VIEW);

        assertReadSucceedsDuringBatch();
    }

    /** The batch writes only rows of driver 1. */
    @Test
    @ExpectedFailure(message = "[SERIAL read of the other partition]")
    void succeedsInAnotherPartitionOfTheViewOfTheBatch() {
        cluster.createView(DRIVER_VIEW);
        Machine coordinator = startUnfinishedBatch();
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(DRIVER_VIEW, List.of(Values.encodeInt(2)), List.of()));
        ReadRequest request = ModelRow.createRequest(
                DRIVER_VIEW, coordinator.getMetadata().schema().version(), keys, false, 10, true);

        CompletableFuture<ReadResult> read =
                cluster.call(coordinator, node -> node.getDatabase().read(request));
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.listRows(Shipments.TABLE)).hasSize(1);
        assertThat(read).as("SERIAL read of the other partition").isCompleted();
    }

    @Test
    void viewOfTheBatchStaysFreshAndRefusesOnlySerialReads() {
        cluster.createView(DRIVER_VIEW);
        cluster.getCluster().getProofChecker().ignoreDamage();
        Machine coordinator = startUnfinishedBatch();
        cluster.runFor(Duration.ofSeconds(2));
        int localId = IntStream.range(1, 100)
                .filter(id -> getLeader(id).equals(coordinator))
                .findFirst()
                .orElseThrow();
        cluster.waitFor(cluster.startWrite(coordinator, localId, List.of(ShipmentCluster.createUpsert(0, 2, 1))));

        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.listRows(Shipments.TABLE))
                .as("one part and the write")
                .hasSize(2);
        assertThat(IntStream.range(0, cluster.getRangeCount())
                        .mapToObj(range -> ClusterFixtures.readRange(cluster, coordinator, DRIVER_VIEW, range))
                        .flatMap(rows -> ShipmentCluster.listValues(rows, Shipments.DRIVER).stream()))
                .containsExactlyInAnyOrder(1, 2);
        CompletableFuture<ReadResult> serialRead = cluster.startRead(coordinator, DRIVER_VIEW, 0, true);
        assertThat(ClusterFixtures.isSuccessful(cluster, serialRead)).isFalse();
    }

    /** A node of release 0.5.0 could not decode a partial proof. */
    @Test
    void beforeTheFinalizationOnlyOtherViewsAreProven() {
        cluster = ShipmentCluster.createWithFeatureVersion(
                1, 3, cluster.getRangeCount(), FeatureVersions.CORRECTED_APPLY);
        cluster.createView(DRIVER_VIEW);
        List<StreamEvent> events = new ArrayList<>();
        cluster.getCluster().getNetwork().setSendListener((_, _, channel, bytes) -> {
            if (channel == Channel.FEED_SUBSCRIBER) {
                events.addAll(SubscriberMessage.readFrom(new ByteReader(bytes)).events());
            }
        });

        assertReadSucceedsDuringBatch();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(events)
                .hasAtLeastOneElementOfType(StreamEvent.Proof.class)
                .doesNotHaveAnyElementsOfTypes(StreamEvent.PartialProof.class);
        assertThat(ClusterFixtures.isSuccessful(cluster, cluster.startRead(getLeader(0), DRIVER_VIEW, 0, false)))
                .isFalse();
    }

    private void assertReadSucceedsDuringBatch() {
        cluster.waitFor(cluster.call(
                cluster.getMachine(0),
                node -> node.getDatabase().changeSchema(schema -> schema.withTable(OTHER_TABLE))));
        cluster.createView(OTHER_VIEW);
        Machine coordinator = startUnfinishedBatch();

        CompletableFuture<ReadResult> read = cluster.startRead(coordinator, OTHER_VIEW, 0, true);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.listRows(Shipments.TABLE)).hasSize(1);
        assertThat(read).as("SERIAL read of the other view").isCompleted();
    }

    /** Returns its coordinator. */
    private Machine startUnfinishedBatch() {
        Machine coordinator = getLeader(0);
        int remoteId = IntStream.range(1, 100)
                .filter(id -> !getLeader(id).equals(coordinator))
                .findFirst()
                .orElseThrow();
        // Only the remote part's prepare and its vote pass. The coordinator's requests to itself are no messages.
        var messageCount = new AtomicInteger();
        cluster.getCluster()
                .getNetwork()
                .setFilter((_, _, channel, _) -> channel == Channel.REQUEST && messageCount.incrementAndGet() > 2);
        List<PartitionWrite> parts = List.of(createPart(0), createPart(remoteId));
        var _ = cluster.call(coordinator, node -> node.getDatabase().writeBatch(parts));
        cluster.runFor(Duration.ofMillis(50));
        return coordinator;
    }

    private PartitionWrite createPart(int id) {
        return new PartitionWrite(
                Shipments.TABLE.id(),
                cluster.getCluster().getLatestMetadata().schema().version(),
                List.of(Values.encodeInt(id)),
                List.of(ShipmentCluster.createUpsert(0, 1, 1)),
                WriteTimestamp.NONE,
                true);
    }

    private Machine getLeader(int id) {
        var metadata = cluster.getCluster().getLatestMetadata();
        int range = metadata.getLayout().getRange(Tokens.computeToken(Values.encodeInt(id)));
        return ClusterFixtures.findMachine(cluster, metadata.ranges().get(range).preferredLeaderId());
    }
}
