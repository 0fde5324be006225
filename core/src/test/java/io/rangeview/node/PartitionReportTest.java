package io.rangeview.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.rangeview.metrics.Access;
import io.rangeview.node.PartitionReport.Busy;
import io.rangeview.node.PartitionReport.Large;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionReportTest {
    @Test
    void countsReplicasOnceAndAddsRequestsAndBuckets() {
        PartitionReport merged =
                PartitionReport.mergeReports(List.of(createReport(1), createReport(1), createReport(2)));

        assertThat(merged.busiest())
                .extracting(Busy::access, Busy::ratePerSecond)
                .containsExactly(tuple(Access.VIEW_READ, 30.0), tuple(Access.VIEW_WRITE, 20.0));
        assertThat(merged.largest())
                .extracting(Large::rowCount, Large::byteCount)
                .containsExactly(tuple(14L, 1400L));
    }

    @Test
    void limitsEachTableAndTheWholeList() {
        List<Large> partitions = IntStream.range(0, 1000)
                .mapToObj(index -> new Large("ks.table" + index / 10, "id = " + index, index, 1, index))
                .toList();

        assertThat(PartitionReport.rankPartitions(List.of(), partitions).largest())
                .hasSize(PartitionReport.MAX_LIST_LENGTH)
                .extracting(Large::byteCount)
                .startsWith(999L, 998L, 997L, 996L, 995L, 989L);
    }

    private static PartitionReport createReport(long bucketToken) {
        return new PartitionReport(
                List.of(
                        new Busy("ks.by_depot", "depot = 7", bucketToken, Access.VIEW_WRITE, 10),
                        new Busy("ks.by_depot", "depot = 7", bucketToken, Access.VIEW_READ, 10)),
                List.of(new Large("ks.by_depot", "depot = 7", bucketToken, 7, 700)));
    }
}
