package io.rangeview.simulation.paging;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Equal reads of one view partition, which wait at its replica together. */
final class SharedReadTest {
    private static final int ROW_COUNT = 10;
    private static final int READ_COUNT = 36;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private final Machine machine = cluster.getMachine(0);

    @BeforeEach
    void writeRows() {
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(machine, ROW_COUNT, 1, 100);
        cluster.assertConvergence(ROW_COUNT);
        machine.getProcess().setInlineUrgencies(Set.of());
    }

    /** The first four reads run by themselves, and the others in two groups. */
    @Test
    void equalReadsShareScans() {
        long initialBytes = getViewReadBytes();
        cluster.waitFor(startRead(createRequest(ROW_COUNT)));
        long scanBytes = getViewReadBytes() - initialBytes;

        assertThat(readConcurrently(_ -> createRequest(ROW_COUNT))).allMatch(result -> result.rowCount() == ROW_COUNT);

        assertThat(getViewReadBytes() - initialBytes - scanBytes).isEqualTo(6 * scanBytes);
    }

    @Test
    void readsWithOtherLimitsGetTheirOwnRows() {
        assertThat(readConcurrently(index -> createRequest(1 + index % 3)))
                .map(ReadResult::rowCount)
                .isEqualTo(IntStream.range(0, READ_COUNT)
                        .mapToObj(index -> 1 + index % 3)
                        .toList());
    }

    @Test
    void eachReadRetainsItsOwnSnapshot() {
        ReadRequest request = createRequest(1).withSnapshots(SnapshotRetention.IF_KEYS_REMAIN, List.of());

        assertThat(readConcurrently(_ -> request))
                .flatMap(ReadResult::snapshotIds)
                .hasSize(READ_COUNT)
                .doesNotHaveDuplicates();
    }

    private List<ReadResult> readConcurrently(IntFunction<ReadRequest> requestFactory) {
        machine.getProcess().setWorkerDelayNanos(Duration.ofMillis(20).toNanos());
        return IntStream.range(0, READ_COUNT).mapToObj(requestFactory).map(this::startRead).toList().stream()
                .map(cluster::waitFor)
                .toList();
    }

    private CompletableFuture<ReadResult> startRead(ReadRequest request) {
        return cluster.call(machine, node -> node.getDatabase().read(request));
    }

    private static ReadRequest createRequest(int rowLimit) {
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodePartitionPrefix(DRIVER_VIEW, List.of(Values.encodeInt(1))));
        return ModelRow.createRequest(DRIVER_VIEW, 0, keys, false, rowLimit, false);
    }

    private long getViewReadBytes() {
        return machine.getDisk().getViewStore().getReadBytes();
    }
}
