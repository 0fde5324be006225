package io.rangeview.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.node.RocksStores;
import io.rangeview.table.read.ReferencedCell;
import io.rangeview.table.replica.ShortLivedValues;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.Stamp;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReplacedValuesTest {
    private static final byte[] BASE_KEY =
            RowKeys.encodeRowKey(Shipments.TABLE, List.of(Values.encodeInt(1)), List.of(Values.encodeInt(0)));
    private static final int MAX_MEMORY_BYTES = 100_000;
    private static final Schema SCHEMA = new Schema(
            1, List.of(), List.of(Shipments.TABLE, Shipments.withReferences(Shipments.createDriverView(2))), 3);

    private final Simulator simulator = new Simulator(1);
    private final ShardRuntime runtime = new SimulatedProcess(
                    new SimulatedNetwork(simulator), SimulatedNetwork.getAddress(0), new SimulatedDisk(simulator), 1)
            .getShard(0);
    private final MemoryAccount memory = new MemoryAccount(MAX_MEMORY_BYTES);
    private final ShortLivedValues shortLivedValues = new ShortLivedValues(memory);
    private final ReplacedValues replacedValues = new ReplacedValues(runtime, shortLivedValues);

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

    @Test
    void keepsTheLatestShortLivedValuesWithinItsAccount(@TempDir Path directory) {
        try (RocksStores stores = RocksStores.open(directory, 128 << 20)) {
            Store store = stores.getBaseStore();
            runTicks(1, SCHEMA, store);
            for (int version = 0; version < 100; version++) {
                writeValue(store, version);
            }

            assertThat(memory.getUsedBytes()).isLessThanOrEqualTo(MAX_MEMORY_BYTES);
            assertThat(findValue(0)).isNull();
            runTicks(90, SCHEMA, store);
            assertThat(findValue(98)).isEqualTo(createValue(98));
            runTicks(20, SCHEMA, store);
            assertThat(memory.getUsedBytes()).isZero();
        }
    }

    @Test
    void findsTheValuesOfALaggingView(@TempDir Path directory) {
        try (RocksStores stores = RocksStores.open(directory, 128 << 20)) {
            Store store = stores.getBaseStore();
            for (int version = 0; version < 6; version++) {
                writeValue(store, version);
                runTicks(12, SCHEMA, store);
            }

            for (int version = 0; version < 6; version++) {
                assertThat(findValue(version)).isEqualTo(createValue(version));
            }
        }
    }

    private static byte[] createValue(int version) {
        byte[] value = new byte[2000];
        Arrays.fill(value, (byte) version);
        return value;
    }

    private void writeValue(Store store, int version) {
        WriteSet writes = new WriteSet();
        writes.put(Family.LARGE_CELLS, LargeCells.encodeKey(BASE_KEY, Shipments.MANIFEST), createValue(version));
        shortLivedValues.recordWrites(writes, runtime.getNowNanos());
        store.write(writes);
    }

    private byte[] findValue(int version) {
        Cell cell = Cell.ofValue(Shipments.MANIFEST, createValue(version), Stamp.NONE);
        return replacedValues.findValue(
                new ReferencedCell(BASE_KEY, cell), runtime.clusterClock().getTimeMicros());
    }

    private void runTicks(int tickCount, Schema schema, Store store) {
        for (int tick = 0; tick < tickCount; tick++) {
            replacedValues.updateSnapshots(schema, store);
            simulator.runFor(Duration.ofMillis(100));
        }
    }
}
