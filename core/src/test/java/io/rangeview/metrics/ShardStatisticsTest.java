package io.rangeview.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.netty.SystemClock;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ShardStatisticsTest {
    private final SystemClock clock = new SystemClock();
    private final ShardStatistics statistics = new ShardStatistics(
            new ShardRuntime(1, 1, 0, 1, clock, new ClusterClock(clock), null, null, null, new SplittableRandom(1)));

    @Test
    void keepsTheLatenciesOfExistingTablesOnly() {
        Table permanentTable = createTable(1);
        Schema schema = Schema.EMPTY.withTable(permanentTable);
        for (int tableId = 2; tableId <= 100; tableId++) {
            Table temporaryTable = createTable(tableId);
            statistics.recordRequest(schema, permanentTable, true, 1000);
            statistics.recordRequest(schema.withTable(temporaryTable), temporaryTable, false, 1000);
        }

        Map<Integer, TableLatencies> latencies = statistics.getLatenciesByTableId();
        assertThat(latencies).containsOnlyKeys(1, 100);
        assertThat(latencies.get(1).writes().countRequests()).isEqualTo(99);
        assertThat(latencies.get(100).reads().countRequests()).isEqualTo(1);
    }

    @Test
    void removesManyDroppedTablesAtOnce() {
        Schema schema = Schema.EMPTY;
        for (int tableId = 1; tableId <= 200; tableId++) {
            schema = schema.withTable(createTable(tableId));
            statistics.recordRequest(schema, createTable(tableId), true, 1000);
        }

        statistics.recordRequest(Schema.EMPTY.withTable(createTable(201)), createTable(201), true, 1000);

        assertThat(statistics.getLatenciesByTableId()).containsOnlyKeys(201);
    }

    private static Table createTable(int tableId) {
        List<Column> key = List.of(new Column(1, "id", ScalarType.INT, ColumnKind.PARTITION_KEY, false));
        return new Table(tableId, "ks", "table" + tableId, key, List.of(), List.of(), Map.of(), null);
    }
}
