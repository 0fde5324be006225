package io.rangeview.storage.rocks;

import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.node.RocksStores;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Measures one replica's storage work for the shipment workload without its manifests. Arguments: an empty directory,
 * the memory budget in MiB and the number of writes. Times are thread CPU, except the process total.
 */
final class StoreBenchmark {
    private static final int ROW_COUNT = 1_000_000;
    private static final int DRIVER_COUNT = ROW_COUNT / 120;
    private static final int DEPOT_COUNT = 200;
    private static final int WRITES_PER_BATCH = 30;

    private final SplittableRandom random = new SplittableRandom();
    private final double[] driverDistribution = createZipfDistribution(DRIVER_COUNT, 0.99);
    private final double[] depotDistribution = createZipfDistribution(DEPOT_COUNT, 0.8);
    private final int[] drivers = new int[ROW_COUNT];
    private final int[] depots = new int[ROW_COUNT];
    private final Store base;
    private final Store view;
    private long writeCount;
    private long readRowCount;

    private StoreBenchmark(RocksStores stores) {
        base = stores.getBaseStore();
        view = stores.getViewStore();
    }

    public static void main(String[] arguments) throws IOException {
        try (RocksStores stores = RocksStores.open(Path.of(arguments[0]), Long.parseLong(arguments[1]) << 20)) {
            StoreBenchmark benchmark = new StoreBenchmark(stores);
            benchmark.loadRows();
            benchmark.measure("warm-up", 300_000, true);
            benchmark.measure("mixed", Integer.parseInt(arguments[2]), true);
            stores.getViewStore().flush();
            benchmark.measure("reads after a flush", 200_000, false);
        }
    }

    private void loadRows() {
        for (int row = 0; row < ROW_COUNT; ) {
            WriteSet baseWrites = new WriteSet();
            WriteSet viewWrites = new WriteSet();
            for (int count = 0; count < 100; count++, row++) {
                drivers[row] = draw(driverDistribution);
                depots[row] = draw(depotDistribution);
                addRow(row, baseWrites, viewWrites);
            }
            base.write(baseWrites);
            view.write(viewWrites);
        }
    }

    private void measure(String name, int totalWriteCount, boolean isWriting) throws IOException {
        long startProcessNanos = getProcessNanos();
        long startBytes = readWrittenBytes();
        long writeNanos = 0;
        long[] pageNanos = new long[2];
        long[] pageRowCounts = new long[2];
        for (int batch = 0; batch < totalWriteCount / WRITES_PER_BATCH; batch++) {
            long startNanos = getThreadNanos();
            if (isWriting) {
                writeBatch();
            }
            writeNanos += getThreadNanos() - startNanos;
            // A replica serves a third of the 15 driver pages and 1 depot page per 150 writes.
            for (int kind = 0; kind < (batch % 15 == 0 ? 2 : 1); kind++) {
                long startRowCount = readRowCount;
                startNanos = getThreadNanos();
                readPage(kind, draw(kind == 0 ? driverDistribution : depotDistribution), kind == 0 ? 120 : 500);
                pageNanos[kind] += getThreadNanos() - startNanos;
                pageRowCounts[kind] += readRowCount - startRowCount;
            }
        }
        System.out.printf(
                "%s: write %.1f us, driver row %.2f us, depot row %.2f us, process %.1f us and %d bytes per write%n",
                name,
                writeNanos / 1e3 / totalWriteCount,
                pageNanos[0] / 1e3 / pageRowCounts[0],
                pageNanos[1] / 1e3 / pageRowCounts[1],
                (getProcessNanos() - startProcessNanos) / 1e3 / totalWriteCount,
                (readWrittenBytes() - startBytes) / totalWriteCount);
    }

    private void writeBatch() {
        WriteSet baseWrites = new WriteSet();
        WriteSet viewWrites = new WriteSet();
        for (int count = 0; count < WRITES_PER_BATCH; count++) {
            int row = random.nextInt(random.nextInt(5) == 0 ? ROW_COUNT : ROW_COUNT / 10);
            if (base.get(Family.ROWS, encodeKey(2, row, row)) == null) {
                throw new AssertionError("row " + row + " is missing");
            }
            int choice = random.nextInt(100);
            if (choice < 22) {
                viewWrites.delete(Family.ROWS, encodeKey(0, drivers[row], row));
                drivers[row] = draw(driverDistribution);
            } else if (choice < 33) {
                viewWrites.delete(Family.ROWS, encodeKey(1, depots[row], row));
                depots[row] = draw(depotDistribution);
            }
            addRow(row, baseWrites, viewWrites);
            byte[] logKey =
                    new ByteWriter().writeInt(row % 48).writeLong(writeCount++).toByteArray();
            baseWrites.put(Family.CHANGE_LOG, logKey, createValue(120));
        }
        base.write(baseWrites);
        view.write(viewWrites);
    }

    private void addRow(int row, WriteSet baseWrites, WriteSet viewWrites) {
        byte[] value = createValue(300);
        baseWrites.put(Family.ROWS, encodeKey(2, row, row), value);
        viewWrites.put(Family.ROWS, encodeKey(0, drivers[row], row), value);
        viewWrites.put(Family.ROWS, encodeKey(1, depots[row], row), value);
    }

    private void readPage(int tableId, int partition, int limit) {
        byte[] start = Arrays.copyOf(encodeKey(tableId, partition, 0), 12);
        byte[] end = new ByteWriter().writeRaw(start).writeInt(-1).toByteArray();
        try (StoreSnapshot snapshot = view.openSnapshot();
                StoreIterator iterator = snapshot.openIterator(Family.ROWS, start, end, false, false)) {
            for (int count = 0; count < limit && iterator.next(); count++) {
                if (iterator.getKey().length != 44 || iterator.getValue().length != 300) {
                    throw new AssertionError("unexpected record in partition " + partition);
                }
                readRowCount++;
            }
        }
    }

    private byte[] createValue(int length) {
        byte[] value = new byte[length];
        random.nextBytes(value);
        return value;
    }

    private int draw(double[] distribution) {
        return Math.abs(
                Arrays.binarySearch(distribution, random.nextDouble(distribution[distribution.length - 1])) + 1);
    }

    private static byte[] encodeKey(int tableId, long partition, long row) {
        ByteWriter key = new ByteWriter(44).writeInt(tableId).writeLong(partition * 0x9E3779B97F4A7C15L);
        return key.writeLong(0)
                .writeLong(partition)
                .writeLong(row * 0xC2B2AE3D27D4EB4FL)
                .writeLong(row)
                .toByteArray();
    }

    private static double[] createZipfDistribution(int count, double exponent) {
        double[] sums = new double[count];
        Arrays.setAll(sums, rank -> Math.pow(rank + 1, -exponent));
        Arrays.parallelPrefix(sums, Double::sum);
        return sums;
    }

    private static long getThreadNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    static long getProcessNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    static long readWrittenBytes() throws IOException {
        String line = Files.readAllLines(Path.of("/proc/self/io")).get(1);
        return Long.parseLong(line.substring("wchar: ".length()));
    }
}
