package io.rangeview.simulation.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.Table;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.state.RangeState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A range records and trims changes by the schema in its own log, whichever version its leader's node knows. */
final class StreamStartTest {
    private static final int RANGE_COUNT = 8;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, RANGE_COUNT);
    private final Machine machine = cluster.getMachine(0);

    @Test
    void theStartOfAStreamIsAcknowledgedAfterEveryRangeHasIt() {
        alterTable(table -> ChangeStreams.setEnabled(table, true));

        assertEveryRangeHasTheSchema();
    }

    @Test
    void aLongerRetentionIsAcknowledgedAfterEveryRangeHasIt() {
        alterTable(table -> ChangeStreams.setEnabled(table, true));
        alterTable(table -> {
            Map<String, String> options = new HashMap<>(table.options());
            options.put(ChangeStreams.RETENTION_OPTION, "1000000");
            return table.withOptions(options);
        });

        assertEveryRangeHasTheSchema();
    }

    private void alterTable(UnaryOperator<Table> change) {
        cluster.waitFor(cluster.call(
                machine,
                node -> node.getDatabase()
                        .changeSchema(schema -> schema.withTables(schema.tables().stream()
                                .map(table -> table.id() == Shipments.TABLE.id() ? change.apply(table) : table)
                                .toList()))));
    }

    private void assertEveryRangeHasTheSchema() {
        long version = machine.getMetadata().schema().version();
        for (int range = 0; range < RANGE_COUNT; range++) {
            var keyspace = new RangeKeyspace(machine.getMetadata().getLayout(), range);
            List<Long> versions = cluster.getMachines().stream()
                    .map(holder -> RangeState.load(holder.getDisk().getBaseStore(), keyspace)
                            .getSchema()
                            .getSchema()
                            .version())
                    .toList();
            assertThat(versions).as("schema versions of range %d", range).contains(version);
        }
    }
}
