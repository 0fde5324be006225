package io.rangeview.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.coordinator.read.IndexCandidates;
import io.rangeview.coordinator.read.IndexLookup;
import io.rangeview.schema.IndexDefinition;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.MessageCounts;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Bounds the internode messages of a write that changes one view row, and of an index lookup. */
class MessageCostTest {
    private static final int WRITE_COUNT = 2000;

    @Test
    void confirmsAWriteThatSharesNoBatchWithFourChainReports() {
        MessageCounts counts = insertRows(6, 4, Duration.ofMillis(4));

        assertThat((double) counts.getCount(Channel.CHAIN) / WRITE_COUNT).isBetween(3.5, 4.5);
    }

    @Test
    void sendsFewerThanTenMessagesForAWriteInALargeCluster() {
        MessageCounts counts = insertRows(24, 64, Duration.ofSeconds(1).dividedBy(24 * 500));

        assertThat((double) counts.sumCounts() / WRITE_COUNT).isBetween(4.0, 10.0);
    }

    @Test
    void sharesProofsAmongTheIndexLookupsOfAllNodes() {
        int nodeCount = 24;
        int lookupCount = 4800;
        ShipmentCluster cluster = new ShipmentCluster(1, nodeCount, 64);
        Table index = new IndexDefinition(
                        "by_driver", Shipments.DRIVER, IndexDefinition.Target.WHOLE_VALUE, null, Map.of())
                .createView(2, Shipments.TABLE, Schema.DEFAULT_MAX_STALENESS_MILLIS, 1);
        cluster.createView(index);
        KeyRange allKeys = RowKeys.getTokenKeyRange(Shipments.TABLE.id(), Long.MIN_VALUE, Long.MAX_VALUE);
        MessageCounts counts = new MessageCounts(cluster.getCluster().getNetwork());

        List<CompletableFuture<IndexCandidates>> lookups = new ArrayList<>();
        for (int count = 0; count < lookupCount; count++) {
            var restrictions = List.of(new IndexLookup.Restriction(
                    index, List.of(cluster.getSimulator().getRandom().nextLong())));
            lookups.add(cluster.call(
                    cluster.getMachine(count % nodeCount),
                    node -> new IndexLookup(Shipments.TABLE, 0, restrictions, node.getDatabase()::read)
                            .findCandidates(allKeys, 1)));
            cluster.runFor(Duration.ofSeconds(1).dividedBy(lookupCount));
        }
        lookups.forEach(cluster::waitFor);

        assertThat((double) counts.sumCounts() / lookupCount).isBetween(2.0, 32.0);
    }

    private static MessageCounts insertRows(int nodeCount, int rangeCount, Duration interval) {
        ShipmentCluster cluster = new ShipmentCluster(1, nodeCount, rangeCount);
        cluster.createView(ShipmentCluster.DRIVER_VIEW);
        MessageCounts counts = new MessageCounts(cluster.getCluster().getNetwork());
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        for (int id = 0; id < WRITE_COUNT; id++) {
            Machine coordinator = cluster.getMachine(id % nodeCount);
            writes.add(cluster.startWrite(coordinator, id, List.of(ShipmentCluster.createUpsert(0, id, 10))));
            cluster.runFor(interval);
        }
        writes.forEach(cluster::waitFor);
        // Less than the interval of chain checks, which would make up for a lost announcement.
        cluster.runFor(Duration.ofMillis(100));
        cluster.assertViewEqualsBase();
        return counts;
    }
}
