package io.rangeview.view.paging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.MAP;

import io.rangeview.request.SnapshotId;
import io.rangeview.schema.KeyRange;
import io.rangeview.simulation.RetainedBytes;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.node.RocksStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RetainedSnapshotMemoryTest {
    private static final int ROW_COUNT = 80;
    private static final int ROW_BYTES = 100_000;
    private static final int SNAPSHOT_COUNT = 4;

    @Test
    void snapshotsOfOneWriteBufferDoNotEachCopyIt(@TempDir Path directory) {
        Simulator simulator = new Simulator(1);
        RetainedSnapshots retainedSnapshots = createRetainedSnapshots(simulator);
        try (RocksStores stores = RocksStores.open(directory, 256 << 20)) {
            Store store = stores.getViewStore();
            writeRows(store, ROW_COUNT);
            KeyRange keys = new KeyRange(new byte[] {0}, new byte[] {ROW_COUNT});
            List<ViewSnapshot> snapshots = Stream.generate(
                            () -> new ViewSnapshot(store.openSnapshot(), keys, (_, _, _, _) -> null))
                    .limit(SNAPSHOT_COUNT)
                    .toList();
            List<SnapshotId> ids = snapshots.stream()
                    .map(snapshot -> retainedSnapshots.retainSnapshot(0, snapshot))
                    .toList();

            store.flush();
            writeRows(store, 1);
            store.flush();
            simulator.runFor(Duration.ofSeconds(1));

            List<ViewSnapshot> openSnapshots =
                    ids.stream().map(retainedSnapshots::renewSnapshot).toList();
            assertThat(RetainedBytes.countArrayBytes(List.of(store, openSnapshots))
                            - RetainedBytes.countArrayBytes(store)
                            + stores.getStatistics().viewCache().usedBytes())
                    .as("bytes that the snapshots retain")
                    .isLessThan(2L * ROW_COUNT * ROW_BYTES);
        }
    }

    @Test
    void retainsRetiredBuffersOnlyWithinTheLimitOfTheStore(@TempDir Path directory) {
        try (RocksStores stores = RocksStores.open(directory, 128 << 20)) {
            Store store = stores.getViewStore();
            Map<Family, List<KeyRange>> ranges =
                    Map.of(Family.ROWS, List.of(new KeyRange(new byte[] {0}, new byte[] {ROW_COUNT})));
            List<StoreSnapshot> snapshots = new ArrayList<>();
            while (snapshots.size() < 4) {
                writeRows(store, ROW_COUNT);
                snapshots.add(store.openSnapshot());
                store.flush();
            }

            assertThat(snapshots.stream().limit(3).map(snapshot -> snapshot.tryRetainRanges(ranges)))
                    .containsExactly(true, true, false);
            assertThat(snapshots.getFirst().get(Family.ROWS, new byte[] {0})).hasSize(ROW_BYTES);
            snapshots.getFirst().close();
            assertThat(snapshots.get(2).tryRetainRanges(ranges)).isTrue();
        }
    }

    @Test
    void retainsTheSnapshotsOfFiveReadsOf64BucketsAcrossFlushes(@TempDir Path directory) {
        Simulator simulator = new Simulator(1);
        RetainedSnapshots retainedSnapshots = createRetainedSnapshots(simulator);
        try (RocksStores stores = RocksStores.open(directory, 256 << 20)) {
            Store store = stores.getViewStore();
            writeRows(store, 1);
            KeyRange keys = KeyRange.ofPrefix(new byte[] {0});
            List<SnapshotId> ids = Stream.generate(
                            () -> new ViewSnapshot(store.openSnapshot(), keys, (_, _, _, _) -> null))
                    .limit(5 * 64)
                    .map(snapshot -> retainedSnapshots.retainSnapshot(0, snapshot))
                    .toList();
            assertThat(ids).doesNotContainNull();

            store.flush();
            writeRows(store, 1);
            store.flush();
            simulator.runFor(Duration.ofSeconds(1));

            assertThat(ids.stream()
                            .filter(id -> retainedSnapshots.renewSnapshot(id) == null)
                            .count())
                    .as("lost snapshots")
                    .isZero();
        }
    }

    /** The store has memory for two of the three retired write buffers. */
    @Test
    void unfinishedReadTakesTheMemoryOfAnsweredPages(@TempDir Path directory) {
        Simulator simulator = new Simulator(1);
        RetainedSnapshots retainedSnapshots = createRetainedSnapshots(simulator);
        try (RocksStores stores = RocksStores.open(directory, 128 << 20)) {
            Store store = stores.getViewStore();
            KeyRange keys = new KeyRange(new byte[] {0}, new byte[] {ROW_COUNT});
            List<SnapshotId> ids = new ArrayList<>();
            for (boolean isAnswered : List.of(true, true, false)) {
                assertThat(ids).allMatch(id -> retainedSnapshots.renewSnapshot(id) != null);
                writeRows(store, ROW_COUNT);
                ids.add(retainedSnapshots.retainSnapshot(
                        0, new ViewSnapshot(store.openSnapshot(), keys, (_, _, _, _) -> null)));
                retainedSnapshots.retainBetweenPages(ids.getLast(), Long.MAX_VALUE, false, () -> true);
                if (isAnswered) {
                    retainedSnapshots.releaseOrSupersede(ids.getLast());
                }
                store.flush();
                writeRows(store, 1);
                store.flush();
                simulator.runFor(Duration.ofSeconds(1));
            }

            assertThat(ids.stream().filter(id -> retainedSnapshots.renewSnapshot(id) != null))
                    .containsExactly(ids.getLast());
        }
    }

    /** Its write buffers are in no budget any more. */
    @Test
    void dropsAClosedSnapshotBeforeItsTimeout(@TempDir Path directory) {
        Simulator simulator = new Simulator(1);
        RetainedSnapshots retainedSnapshots = createRetainedSnapshots(simulator);
        try (RocksStores stores = RocksStores.open(directory, 128 << 20)) {
            ViewSnapshot snapshot = new ViewSnapshot(
                    stores.getViewStore().openSnapshot(), KeyRange.ofPrefix(new byte[] {0}), (_, _, _, _) -> null);
            retainedSnapshots.retainBetweenPages(
                    retainedSnapshots.retainSnapshot(0, snapshot), Long.MAX_VALUE, false, () -> true);

            snapshot.close();
            simulator.runFor(Duration.ofSeconds(1));

            assertThat(retainedSnapshots).extracting("snapshotsById", MAP).isEmpty();
        }
    }

    /** Each worker task takes 100 ms of simulated time, and the first sweep is at 250 ms. */
    @Test
    void narrowsFewSnapshotsAtOnceAndMoreWhileABacklogRemains(@TempDir Path directory) {
        Simulator simulator = new Simulator(1);
        SimulatedProcess process = createProcess(simulator);
        process.setWorkerDelayNanos(Duration.ofMillis(100).toNanos());
        RetainedSnapshots retainedSnapshots = new RetainedSnapshots(process.getShard(0), new ReclaimableSnapshots());
        try (RocksStores stores = RocksStores.open(directory, 256 << 20)) {
            Store store = stores.getViewStore();
            writeRows(store, 1);
            List<StoreSnapshot> snapshots =
                    Stream.generate(store::openSnapshot).limit(1000).toList();
            snapshots.forEach(snapshot -> retainedSnapshots.retainSnapshot(
                    0, new ViewSnapshot(snapshot, KeyRange.ofPrefix(new byte[] {1}), (_, _, _, _) -> null)));
            store.flush();
            writeRows(store, 1);
            store.flush();

            simulator.runFor(Duration.ofMillis(400));
            assertThat(snapshots.stream()
                            .filter(StoreSnapshot::pinsObsoleteMemory)
                            .count())
                    .isEqualTo(998);

            simulator.runFor(Duration.ofMillis(2600));
            assertThat(snapshots).noneMatch(StoreSnapshot::pinsObsoleteMemory);
        }
    }

    @Test
    void limitsTheNumberOfSmallSpilledSnapshots(@TempDir Path directory) {
        try (RocksStores stores = RocksStores.open(directory, 128 << 20)) {
            Store store = stores.getViewStore();
            List<StoreSnapshot> snapshots =
                    Stream.generate(store::openSnapshot).limit(3000).toList();

            assertThat(snapshots.stream()
                            .filter(snapshot -> snapshot.trySpillRanges(Map.of()))
                            .count())
                    .isEqualTo(2048);
        }
    }

    @Test
    void evictsUnusedPagingSnapshotsBeforeRequiredOnesAndRefusesNone(@TempDir Path directory) {
        RetainedSnapshots retainedSnapshots = createRetainedSnapshots(new Simulator(1));
        try (RocksStores stores = RocksStores.open(directory, 128 << 20)) {
            List<SnapshotId> ids = new ArrayList<>();
            for (int index = 0; index < 2 * RetainedSnapshots.MAX_PAGING_SNAPSHOT_COUNT; index++) {
                ids.add(retainedSnapshots.retainSnapshot(
                        0,
                        new ViewSnapshot(
                                stores.getViewStore().openSnapshot(),
                                KeyRange.ofPrefix(new byte[] {0}),
                                (_, _, _, _) -> null)));
                retainedSnapshots.retainBetweenPages(ids.getLast(), Long.MAX_VALUE, index == 0, () -> false);
            }

            assertThat(ids.stream().filter(id -> retainedSnapshots.renewSnapshot(id) != null))
                    .hasSize(RetainedSnapshots.MAX_PAGING_SNAPSHOT_COUNT)
                    .contains(ids.getFirst(), ids.getLast());
        }
    }

    private static RetainedSnapshots createRetainedSnapshots(Simulator simulator) {
        return new RetainedSnapshots(createProcess(simulator).getShard(0), new ReclaimableSnapshots());
    }

    private static SimulatedProcess createProcess(Simulator simulator) {
        return new SimulatedProcess(
                new SimulatedNetwork(simulator), SimulatedNetwork.getAddress(0), new SimulatedDisk(simulator), 1);
    }

    private static void writeRows(Store store, int rowCount) {
        WriteSet writes = new WriteSet();
        IntStream.range(0, rowCount)
                .forEach(index -> writes.put(Family.ROWS, new byte[] {(byte) index}, new byte[ROW_BYTES]));
        store.write(writes);
    }
}
