package io.rangeview.simulation.view;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.RANGE_COUNT;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.cluster.job.JobKind;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewBuckets;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a view that has buckets with the same view without them. */
final class BucketedViewTest {
    private static final int ROW_COUNT = 400;
    private static final int HOT_DRIVER = 0;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 6);

    @ParameterizedTest(name = "{0} buckets")
    @ValueSource(ints = {2, 5, 64})
    void pagesAndScansReturnTheRowsOfTheUnbucketedViewInTheSameOrder(int bucketCount) {
        Table view = createViews(bucketCount, 10);
        for (int rowLimit : List.of(7, 100, Integer.MAX_VALUE)) {
            for (boolean isReversed : List.of(false, true)) {
                assertThat(cluster.readPages(view, getPartitionKeys(view), isReversed, rowLimit))
                        .hasSize(ROW_COUNT / 2)
                        .isEqualTo(cluster.readPages(DRIVER_VIEW, getPartitionKeys(DRIVER_VIEW), isReversed, rowLimit));
            }
            assertThat(cluster.readPages(view, getAllKeys(view), false, rowLimit))
                    .hasSize(ROW_COUNT)
                    .isEqualTo(cluster.readPages(DRIVER_VIEW, getAllKeys(DRIVER_VIEW), false, rowLimit));
        }
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"CUT_START", "CUT"})
    void fillsAPageWhoseRowsAreAllInOneBucket(SnapshotRetention retention) {
        Table view = Shipments.withBuckets(DRIVER_VIEW, 8);
        ViewBuckets buckets = ViewBuckets.findBuckets(view);
        cluster.createView(view);
        IntStream.range(0, 1_000)
                .filter(id -> buckets.computeBucket(encodeBaseKey(id)) == 0)
                .forEach(id -> cluster.waitFor(
                        cluster.startWrite(cluster.getMachine(0), id, List.of(createUpsert(0, HOT_DRIVER, 10)))));
        cluster.runFor(Duration.ofSeconds(1));
        ReadRequest request = ModelRow.createRequest(view, 0, getPartitionKeys(view), false, 80, false)
                .withSnapshots(retention, List.of());

        ReadResult page = cluster.waitFor(
                cluster.call(cluster.getMachine(0), node -> node.getDatabase().read(request)));

        assertThat(page.rowCount()).isEqualTo(80);
    }

    @Test
    void readsKeysThatStartWithinAToken() {
        Table view = createViews(3, 10);
        for (int firstByte = 0x10; firstByte < 0x100; firstByte += 0x10) {
            for (int endLength : List.of(6, 12, 20)) {
                byte[] start = {0, 0, 0, (byte) view.id(), (byte) firstByte};
                assertThat(cluster.readPages(view, new KeyRange(start, Arrays.copyOf(start, endLength)), false, 10))
                        .isEmpty();
            }
        }
    }

    @Test
    void limitsTheBytesOfAllBucketsTogether() {
        Table view = createViews(8, 20_000);

        assertThat(cluster.readPage(view, getPartitionKeys(view), false, Integer.MAX_VALUE)
                        .rows()
                        .length)
                .isLessThan(5 << 18);
        assertThat(cluster.readPages(view, getPartitionKeys(view), true, Integer.MAX_VALUE))
                .isEqualTo(cluster.readPages(DRIVER_VIEW, getPartitionKeys(DRIVER_VIEW), true, Integer.MAX_VALUE));
    }

    @Test
    void storesAPartitionInEveryRangeAndRepairFindsNoDrift() {
        Table view = createViews(RANGE_COUNT, 10);

        for (Machine machine : cluster.getMachines()) {
            assertThat(ShipmentCluster.listValues(cluster.listStoredRows(machine, view), Shipments.DRIVER))
                    .contains(HOT_DRIVER);
        }
        assertThat(cluster.runJob(JobKind.REPAIR, view.id()).getTotals().driftedSegmentCount())
                .isZero();
    }

    @Test
    void refusesTheReadWhenOneBucketHasNoFreshReplica() {
        Table view = createViews(RANGE_COUNT, 10);
        List<Long> staleIds =
                cluster.getMachine(0).getMetadata().ranges().getLast().replicas();
        cluster.getCluster()
                .getNetwork()
                .setFilter((_, receiverId, channel, _) ->
                        channel == Channel.FEED_SUBSCRIBER && staleIds.contains(receiverId));
        cluster.runFor(Duration.ofSeconds(10));

        assertThatThrownBy(() -> cluster.readPage(view, getPartitionKeys(view), false, 1))
                .hasMessageContaining("is not available");
    }

    /** Gives every second row to the hot driver. Half of the rows reach the views by a build, and half by live frames. */
    private Table createViews(int bucketCount, int manifestBytes) {
        Table view = Shipments.withBuckets(Shipments.createDriverView(DRIVER_VIEW.id() + 1), bucketCount);
        for (int id = 0; id < ROW_COUNT; id++) {
            if (id == ROW_COUNT / 2) {
                cluster.createView(DRIVER_VIEW);
                cluster.createView(view);
            }
            int driver = id % 2 == 0 ? HOT_DRIVER : 1 + id % 37;
            cluster.waitFor(
                    cluster.startWrite(cluster.getMachine(0), id, List.of(createUpsert(0, driver, manifestBytes))));
        }
        cluster.runFor(Duration.ofSeconds(1));
        return view;
    }

    private static byte[] encodeBaseKey(int id) {
        return RowKeys.encodeRowKey(Shipments.TABLE, List.of(Values.encodeInt(id)), List.of(Values.encodeInt(0)));
    }

    private static KeyRange getPartitionKeys(Table view) {
        return KeyRange.ofPrefix(RowKeys.encodeRowKey(view, List.of(Values.encodeInt(HOT_DRIVER)), List.of()));
    }

    private static KeyRange getAllKeys(Table view) {
        return RowKeys.getTokenKeyRange(view.id(), Long.MIN_VALUE, Long.MAX_VALUE);
    }
}
