package io.rangeview.simulation.paging;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryUse;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.simulation.cluster.CutRead;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Scans of a view with references, whose rows change their partition and their large value every few milliseconds. */
final class ReplacedValueEvictionTest {
    private static final int ROW_COUNT = 24;
    private static final int DRIVER_COUNT = 8;
    private static final Table VIEW = Shipments.withReferences(ShipmentCluster.DRIVER_VIEW);

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void scanReturnsEachRow() {
        assertScanReturnsEachRow();
    }

    @Test
    @ExpectedFailure(message = "view key and referenced value have changed")
    void scanReturnsEachRowWithoutMemoryForReplacedValues() {
        cluster.getMachines().forEach(this::exhaustMemoryForReplacedValues);

        assertScanReturnsEachRow();
    }

    private void assertScanReturnsEachRow() {
        cluster.createView(VIEW);
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 0, 20_000);
        cluster.runFor(Duration.ofSeconds(1));
        IntStream.range(0, ROW_COUNT).forEach(this::moveRowRepeatedly);
        cluster.runFor(Duration.ofMillis(500));

        KeyRange keys = RowKeys.getTokenKeyRange(VIEW.id(), Long.MIN_VALUE, Long.MAX_VALUE);
        ReadResult result = cluster.waitFor(cluster.call(cluster.getMachine(0), node -> {
            long schemaVersion = node.getDatabase().getMetadata().schema().version();
            var request = ModelRow.createRequest(VIEW, schemaVersion, keys, false, 3, false);
            return new CutRead(node.getDatabase(), request, List.of(keys)).readRows();
        }));

        assertThat(result.rowCount()).isEqualTo(ROW_COUNT);
    }

    private void exhaustMemoryForReplacedValues(Machine machine) {
        MemoryAccount account = cluster.waitFor(cluster.call(
                machine,
                node -> CompletableFuture.completedFuture(
                        node.getDatabase().getMemoryAccounts().getAccount(MemoryUse.SHORT_LIVED_VALUES))));
        assertThat(account.tryReserveBytes(account.getMaxBytes())).isTrue();
    }

    private void moveRowRepeatedly(int id) {
        var move = ShipmentCluster.createUpsert(0, random.nextInt(DRIVER_COUNT), random.nextInt(2000, 8000));
        var _ = cluster.startWrite(cluster.getMachine(id % 3), id, List.of(move))
                .thenRun(() ->
                        cluster.getSimulator().schedule(random.nextLong(10_000_000), () -> moveRowRepeatedly(id)));
    }
}
