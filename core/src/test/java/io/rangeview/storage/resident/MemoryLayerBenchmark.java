package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CacheUsage;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.StoreStatistics;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.node.RocksStores;
import io.rangeview.storage.space.DiskReservations;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Measures each operation of a node's stores within the shipment workload. Arguments: an empty directory, the stores' memory in MiB, extra
 * row cache and view cache in MiB, rows, threads, writes a second, and seconds of warm-up and of measurement. The times of operations are
 * those of their threads' CPU.
 */
final class MemoryLayerBenchmark {
    private enum Operation {
        POINT_READ,
        OVERWRITE,
        VIEW_MOVE,
        PAGE
    }

    private static final int ROWS_PER_PARTITION = 120;
    private static final int WRITES_PER_BATCH = 32;
    private static final int PAGES_PER_BATCH = 2;
    private static final int BASE_ROW_BYTES = 400;
    private static final int VIEW_ROW_BYTES = 160;
    private static final int RANGE_COUNT = 24;

    private final RocksStores stores;
    private final int threadCount;
    private final int[] partitions;
    private final int[] positions;
    private final byte[] text = new byte[1 << 20];
    private final AtomicLongArray nanosByOperation = new AtomicLongArray(Operation.values().length);

    private MemoryLayerBenchmark(RocksStores stores, int rowCount, int threadCount) {
        this.stores = stores;
        this.threadCount = threadCount;
        this.partitions = new int[rowCount];
        this.positions = new int[rowCount];
        var random = new SplittableRandom(1);
        IntStream.range(0, text.length).forEach(index -> text[index] = (byte) ('a' + random.nextInt(16)));
    }

    public static void main(String[] arguments) {
        Path directory = Path.of(arguments[0]);
        int[] values =
                Arrays.stream(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
        try (RocksStores stores = RocksStores.open(
                directory,
                (long) values[0] << 20,
                (long) values[1] << 20,
                (long) values[2] << 20,
                RocksStores.DEFAULT_MIN_RANGE_BYTES,
                false,
                DiskReservations.createBlocking(directory))) {
            var benchmark = new MemoryLayerBenchmark(stores, values[3], values[4]);
            benchmark.new Client(0).loadRows();
            benchmark.measure("warm-up", values[5], values[6]);
            benchmark.measure("result ", values[5], values[7]);
        }
    }

    private void measure(String name, int writesPerSecond, int seconds) {
        IntStream.range(0, nanosByOperation.length()).forEach(index -> nanosByOperation.set(index, 0));
        StoreStatistics before = stores.getStatistics();
        long startNanos = getProcessNanos();
        int batchCount = writesPerSecond * seconds / WRITES_PER_BATCH / threadCount;
        List<CompletableFuture<Void>> clients = IntStream.range(0, threadCount)
                .mapToObj(index -> CompletableFuture.runAsync(
                        () -> new Client(index).runBatches(batchCount, seconds * 1_000_000_000L / batchCount),
                        Thread.ofPlatform()::start))
                .toList();
        clients.forEach(CompletableFuture::join);
        double writeCount = (double) batchCount * threadCount * WRITES_PER_BATCH;
        StoreStatistics after = stores.getStatistics();
        System.out.printf(
                "%s: us: read %.2f, overwrite %.2f, view move %.2f, page %.1f, process %.1f a write; rows %s; pages %s%n",
                name,
                nanosByOperation.get(Operation.POINT_READ.ordinal()) / 1e3 / writeCount,
                nanosByOperation.get(Operation.OVERWRITE.ordinal()) / 1e3 / writeCount,
                nanosByOperation.get(Operation.VIEW_MOVE.ordinal()) / 1e3 / writeCount,
                nanosByOperation.get(Operation.PAGE.ordinal()) / 1e3 / writeCount * WRITES_PER_BATCH / PAGES_PER_BATCH,
                (getProcessNanos() - startNanos) / 1e3 / writeCount,
                describeCache(before.rowCache(), after.rowCache(), writeCount),
                describeCache(before.viewCache(), after.viewCache(), writeCount * PAGES_PER_BATCH / WRITES_PER_BATCH));
    }

    private static String describeCache(CacheUsage before, CacheUsage after, double readCount) {
        double missPercent = 100 * (after.missCount() - before.missCount()) / readCount;
        return "%.1f%% misses in %d MiB".formatted(missPercent, after.usedBytes() >> 20);
    }

    private static long getProcessNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    /** It writes only the rows whose number is congruent to its index. */
    private final class Client {
        private final Store base = stores.getBaseStore();
        private final Store view = stores.getViewStore();
        private final SplittableRandom random = new SplittableRandom();
        private final WriteSet baseWrites = new WriteSet();
        private final WriteSet viewWrites = new WriteSet();
        private final ByteSlice key = new ByteSlice();
        private final ByteSlice value = new ByteSlice();
        private final long[] nanos = new long[Operation.values().length];
        private final int index;
        private long logIndex = System.nanoTime();

        Client(int index) {
            this.index = index;
        }

        void loadRows() {
            for (int row = 0; row < partitions.length; row++) {
                addWrites(row);
                if (row % WRITES_PER_BATCH == 0 || row == partitions.length - 1) {
                    writeBatch(base, baseWrites);
                    writeBatch(view, viewWrites);
                }
            }
        }

        void runBatches(int batchCount, long intervalNanos) {
            long startNanos = System.nanoTime();
            byte[][] keys = new byte[WRITES_PER_BATCH][];
            for (int batch = 0; batch < batchCount; batch++) {
                LockSupport.parkNanos(startNanos + batch * intervalNanos - System.nanoTime());
                for (int count = 0; count < keys.length; count++) {
                    // A tenth of the rows gets four fifths of the writes.
                    int rowCount = random.nextInt(5) == 0 ? partitions.length : partitions.length / 10;
                    int row = random.nextInt(rowCount / threadCount) * threadCount + index;
                    keys[count] = encodePrefix(1, row).writeByte(1).toByteArray();
                    viewWrites.delete(Family.ROWS, encodeViewKey(row));
                    addWrites(row);
                }
                timeOperation(Operation.POINT_READ, () -> readRows(keys));
                timeOperation(Operation.OVERWRITE, () -> writeBatch(base, baseWrites));
                timeOperation(Operation.VIEW_MOVE, () -> writeBatch(view, viewWrites));
                timeOperation(
                        Operation.PAGE,
                        () -> IntStream.range(0, PAGES_PER_BATCH).forEach(_ -> readPage()));
            }
            IntStream.range(0, nanos.length)
                    .forEach(operation -> nanosByOperation.addAndGet(operation, nanos[operation]));
        }

        private void timeOperation(Operation operation, Runnable action) {
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            action.run();
            nanos[operation.ordinal()] += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        }

        private void readRows(byte[][] keys) {
            for (byte[] rowKey : keys) {
                byte[] row = base.get(Family.ROWS, rowKey);
                if (row == null || row.length < BASE_ROW_BYTES) {
                    throw new AssertionError("a base row is missing");
                }
            }
        }

        /** The base write has the row and a record of the change log. */
        private void addWrites(int row) {
            partitions[row] = random.nextInt(partitions.length / ROWS_PER_PARTITION);
            positions[row] = random.nextInt();
            putText(baseWrites, Family.ROWS, encodePrefix(1, row).writeByte(1), BASE_ROW_BYTES + random.nextInt(8));
            ByteWriter logKey = new ByteWriter(16)
                    .writeLong(row % RANGE_COUNT * (long) threadCount + index)
                    .writeLong(logIndex++);
            putText(baseWrites, Family.CHANGE_LOG, logKey, 120);
            putText(viewWrites, Family.ROWS, new ByteWriter(48).writeRaw(encodeViewKey(row)), VIEW_ROW_BYTES);
        }

        private void putText(WriteSet writes, Family family, ByteWriter recordKey, int length) {
            key.setBytes(recordKey.getArray(), 0, recordKey.getLength());
            writes.put(family, key, value.setBytes(text, random.nextInt(text.length - length), length));
        }

        /** A node serves the pages of a third of its partitions. */
        private void readPage() {
            int partition = random.nextInt(partitions.length / ROWS_PER_PARTITION / 3);
            KeyRange keys = KeyRange.ofPrefix(encodePrefix(2, partition).toByteArray());
            try (StoreSnapshot snapshot = view.openCachingSnapshot();
                    StoreIterator rows = snapshot.openIterator(Family.ROWS, keys.start(), keys.end(), false, false)) {
                while (rows.next()) {
                    if (rows.borrowKey(key).getLength() == 0
                            || rows.borrowValue().getRemaining() != VIEW_ROW_BYTES) {
                        throw new AssertionError("unexpected record in partition " + partition);
                    }
                }
            }
        }

        private byte[] encodeViewKey(int row) {
            return encodePrefix(2, partitions[row])
                    .writeByte(1)
                    .writeLong(positions[row] & 0xFFFFFFFFL)
                    .writeLong(row)
                    .toByteArray();
        }

        private static void writeBatch(Store store, WriteSet writes) {
            store.write(writes);
            writes.clearOperations();
        }

        private static ByteWriter encodePrefix(int tableId, long id) {
            return new ByteWriter(48)
                    .writeInt(tableId)
                    .writeLong(new SplittableRandom(id).nextLong())
                    .writeByte(Long.BYTES)
                    .writeLong(id);
        }
    }
}
