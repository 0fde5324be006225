package io.rangeview.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.buffer.RocksStores;
import io.rangeview.table.read.ReferencedCell;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.Stamp;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReplacedValuesTest {
    private static final byte[] BASE_KEY = new byte[20];

    private final Simulator simulator = new Simulator(1);
    private final ShardRuntime runtime = new SimulatedProcess(
                    new SimulatedNetwork(simulator), SimulatedNetwork.getAddress(0), new SimulatedDisk(simulator), 1)
            .getShard(0);
    private final ReplacedValues replacedValues = new ReplacedValues(runtime);

    @ParameterizedTest(name = "view by {0}, rows can move: {1}")
    @CsvSource({"depot, true", "driver, true", "stop, false"})
    void keepsADeletedValueForTenSecondsIfRowsOfItsViewCanMove(
            String keyName, boolean canRowsMove, @TempDir Path directory) {
        Table view = Shipments.withReferences(
                switch (keyName) {
                    case "depot" -> Shipments.createDepotView(2);
                    case "driver" -> Shipments.createDriverView(2);
                    default -> Shipments.createStopView(2);
                });
        Schema schema = new Schema(1, List.of(), List.of(Shipments.TABLE, view), 3);
        byte[] value = new byte[2000];
        ReferencedCell cell = new ReferencedCell(BASE_KEY, Cell.ofValue(Shipments.MANIFEST, value, Stamp.NONE));
        try (RocksStores stores = RocksStores.open(directory, 128 << 20)) {
            Store store = stores.getBaseStore();
            WriteSet insertion = new WriteSet();
            insertion.put(Family.LARGE_CELLS, LargeCells.encodeKey(BASE_KEY, Shipments.MANIFEST), value);
            store.write(insertion);
            long timeMicros = runtime.clusterClock().getTimeMicros();
            runTicks(1, schema, store);
            WriteSet deletion = new WriteSet();
            deletion.delete(Family.LARGE_CELLS, LargeCells.encodeKey(BASE_KEY, Shipments.MANIFEST));
            store.write(deletion);

            runTicks(90, schema, store);
            assertThat(replacedValues.findValue(cell, timeMicros)).isEqualTo(canRowsMove ? value : null);
            runTicks(20, schema, store);
            assertThat(replacedValues.findValue(cell, timeMicros)).isNull();
        }
    }

    private void runTicks(int tickCount, Schema schema, Store store) {
        for (int tick = 0; tick < tickCount; tick++) {
            replacedValues.updateSnapshots(schema, store);
            simulator.runFor(Duration.ofMillis(100));
        }
    }
}
