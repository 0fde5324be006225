package io.rangeview.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PartitionSizeCollectorTest {
    private static final Table TABLE = new Table(
            1,
            "ks",
            "stops",
            List.of(
                    new Column(1, "depot", ScalarType.TEXT, ColumnKind.PARTITION_KEY, false),
                    new Column(2, "day", ScalarType.INT, ColumnKind.PARTITION_KEY, false)),
            List.of(new Column(3, "stop", ScalarType.INT, ColumnKind.CLUSTERING, false)),
            List.of(),
            Map.of(),
            null);

    private final PartitionSizeCollector collector = new PartitionSizeCollector();

    @Test
    void keepsTheLargestPartitionsOfEachTable() {
        for (int rowCount : new int[] {3, 8, 1, 7, 2, 5, 4, 6}) {
            addPartition(TABLE, "north", rowCount);
        }
        addPartition(TABLE.withId(2), "south", 1);

        Map<Integer, List<PartitionSize>> sizesByTableId = collector.finishScan();

        assertThat(sizesByTableId.get(1)).extracting(PartitionSize::rowCount).containsExactly(8L, 7L, 6L, 5L, 4L);
        assertThat(sizesByTableId.get(2))
                .extracting(size -> size.partition().formatKey(TABLE), PartitionSize::byteCount)
                .containsExactly(tuple("depot = 'south' AND day = 1", 100L));
    }

    @Test
    void formatsKeysWithoutControlCharactersAndLongOnesByToken() {
        addPartition(TABLE, "o'hare\u001b[2J", 2);
        addPartition(TABLE, "x".repeat(PartitionId.MAX_KEY_BYTES), 1);

        List<PartitionSize> sizes = collector.finishScan().get(1);

        assertThat(sizes.getFirst().partition().formatKey(TABLE)).isEqualTo("depot = 'o''hare?[2J' AND day = 2");
        assertThat(sizes.getLast().partition().formatKey(TABLE))
                .isEqualTo("token(depot, day) = " + sizes.getLast().partition().token());
    }

    private void addPartition(Table table, String depot, int rowCount) {
        List<byte[]> partitionKey = List.of(Values.encodeText(depot), Values.encodeInt(rowCount));
        for (int stop = 0; stop < rowCount; stop++) {
            collector.addRow(RowKeys.encodeRowKey(table, partitionKey, List.of(Values.encodeInt(stop))), 100);
        }
    }
}
