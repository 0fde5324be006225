package io.rangeview.table.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.table.apply.RangeState;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.snapshot.RangeScan;
import io.rangeview.table.snapshot.SnapshotChunker;
import io.rangeview.table.snapshot.SnapshotMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SnapshotWriterTest {
    private static final int SHARED_WRITE_COUNT = 30;

    @ParameterizedTest(name = "incremental: {0}, drifted: {1}")
    @CsvSource({"true, false", "false, false", "false, true"})
    void recoversTheOldOrTheNewRowsAfterCrashAtEachWrite(boolean isIncremental, boolean isDrifted) {
        SimulatedStore source = createStore(2 * SHARED_WRITE_COUNT);
        SimulatedStore store = createStore(SHARED_WRITE_COUNT);
        List<?> oldRows = dumpRows(store);
        RangeState oldState = RangeState.load(store, TestRange.KEYSPACE);
        var base = new SnapshotMessage.Base(oldState.getPosition().index(), oldState.getChain());
        List<SimulatedStore> crashedStores = new ArrayList<>();
        store.setWriteListener(_ -> crashedStores.add(store.copy()));

        var marker = new StoredRange(0, oldState.getPosition(), null);
        var writer = new SnapshotWriter(store, TestRange.KEYSPACE, marker, isDrifted);
        readChunks(source, isIncremental ? base : null).forEach(writer::storeChunk);
        while (writer.installStagedChunk().isPresent()) {
            assertThat(crashedStores).hasSizeLessThan(1_000);
        }

        assertThat(dumpRows(store)).isEqualTo(dumpRows(source)).isNotEqualTo(oldRows);
        Set<Boolean> outcomes = new HashSet<>();
        for (SimulatedStore crashed : crashedStores) {
            SnapshotWriter.recoverStagedChunks(crashed, TestRange.KEYSPACE);
            boolean isOld =
                    RangeState.load(crashed, TestRange.KEYSPACE).getPosition().equals(oldState.getPosition());
            outcomes.add(isOld);
            assertThat(dumpRows(crashed)).isEqualTo(isOld ? oldRows : dumpRows(source));
            assertThat(StoredRange.load(crashed, TestRange.KEYSPACE).state() == null)
                    .as("whether the replica refuses to serve")
                    .isEqualTo(isOld && isDrifted);
        }
        assertThat(outcomes).hasSize(2);
    }

    private static SimulatedStore createStore(int writeCount) {
        TestRange range = new TestRange();
        Random random = new Random(1);
        for (int index = 0; index < writeCount; index++) {
            range.apply(range.encodeRandomWrite(random));
        }
        return range.baseStore;
    }

    private static List<SnapshotMessage.Chunk> readChunks(SimulatedStore source, SnapshotMessage.Base base) {
        List<SnapshotMessage.Chunk> chunks = new ArrayList<>();
        try (RangeScan scan = RangeScan.open(source, TestRange.KEYSPACE).orElseThrow()) {
            var chunker = new SnapshotChunker(scan, new SnapshotMessage.Request(1, 0, 0, 1, false, base), 1);
            do {
                chunks.add(chunker.readChunk());
            } while (!chunks.getLast().isLast());
        }
        return chunks;
    }

    private static List<?> dumpRows(SimulatedStore store) {
        return List.of(TestRange.dumpFamily(store, Family.ROWS), TestRange.dumpFamily(store, Family.LARGE_CELLS));
    }
}
