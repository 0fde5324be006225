package io.rangeview.storage.tablet;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.OperatingSystemMXBean;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Backlog;
import io.rangeview.storage.BulkWriteTarget;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.CacheUsage;
import io.rangeview.storage.CheckpointSource;
import io.rangeview.storage.DiskTier;
import io.rangeview.storage.DiskTierContract;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.io.BlockReader;
import io.rangeview.storage.io.DirectDirectory;
import io.rangeview.storage.io.FileCalls;
import io.rangeview.storage.io.Libc;
import io.rangeview.storage.range.RangeDirectories;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.storage.tier.RocksTiers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;

/**
 * Loads one store in random order, overwrites as many rows again, and reads it past the page cache. It checks each row that it reads.
 * Arguments: an empty directory, {@code rocks} or {@code tablets}, {@code base} or {@code view}, {@code uniform} or {@code skewed}, the row count,
 * and the MiB of a checkpoint. With a further number of seconds, it loads sorted rows in bulk, and overwrites for only that long.
 */
public final class TierBenchmark {
    private static final int KEY_BYTES = 20;
    private static final int VALUE_BYTES = 380;
    private static final int ROW_BYTES = KEY_BYTES + VALUE_BYTES;
    private static final int PAGE_ROW_COUNT = 120;
    private static final int POSIX_FADV_DONTNEED = 4;

    /** A prime that spreads consecutive numbers over the rows. */
    private static final long SPREADING_FACTOR = 2_654_435_761L;

    private final SplittableRandom random = new SplittableRandom();
    private final byte[] valuePool = new byte[1 << 20];
    private final RocksTiers tiers;
    private final DiskTier tier;
    private final Path storeDirectory;
    private final int[] versions;
    private long flushNumber;

    private TierBenchmark(RocksTiers tiers, DiskTier tier, Path storeDirectory, int rowCount) {
        this.tiers = tiers;
        this.tier = tier;
        this.storeDirectory = storeDirectory;
        this.versions = new int[rowCount];
        random.nextBytes(valuePool);
    }

    public static void main(String[] arguments) {
        Path directory = Path.of(arguments[0]);
        boolean usesTablets = arguments[1].equals("tablets");
        boolean isBase = arguments[2].equals("base");
        long checkpointBytes = Long.parseLong(arguments[5]) << 20;
        Path storeDirectory = directory.resolve(isBase && !usesTablets ? "base" : "view");
        try (var tiers = new RocksTiers(
                        directory,
                        64 << 20,
                        checkpointBytes,
                        Long.MAX_VALUE,
                        DiskReservations.createBlocking(directory));
                BlockReader reader = BlockReader.openReader();
                ExecutorService merges = Executors.newSingleThreadExecutor();
                DiskTier _ = storeDirectory.endsWith("base") ? tiers.getViewTier() : tiers.getBaseTier();
                DiskTier tier = usesTablets
                        ? new TabletTier(
                                tiers.getViewTier(),
                                new DirectDirectory(storeDirectory, reader),
                                isBase
                                        ? TabletOptions.forBaseRows(checkpointBytes)
                                        : TabletOptions.forViewRows(checkpointBytes),
                                new SplittableRandom(),
                                merges,
                                (_, _) -> {})
                        : isBase ? tiers.getBaseTier() : tiers.getViewTier()) {
            var benchmark = new TierBenchmark(tiers, tier, storeDirectory, Integer.parseInt(arguments[4]));
            int checkpointRowCount = (int) (checkpointBytes / ROW_BYTES);
            if (arguments.length > 6) {
                benchmark.measureLargeStore(checkpointRowCount, Long.parseLong(arguments[6]));
            } else {
                benchmark.measureWrites(checkpointRowCount, arguments[3].equals("skewed"));
            }
            benchmark.measureReads(isBase);
        }
    }

    private void measureWrites(int checkpointRowCount, boolean isSkewed) {
        int rowCount = versions.length;
        measure(
                "load, a row",
                () -> writeRows(IntStream.range(0, rowCount).map(this::spreadId).toArray(), checkpointRowCount));
        for (int round = 0; round < 2; round++) {
            // With the skew, a hundredth of the rows get a third of the writes.
            int[] ids = random.doubles(rowCount / 2)
                    .mapToInt(fraction -> spreadId((int) (rowCount * Math.pow(fraction, isSkewed ? 4 : 1))))
                    .toArray();
            measure("overwrite, a row", () -> writeRows(ids, checkpointRowCount));
        }
        System.out.printf("space over rows: %.2f%n", (double) tier.getDiskBytes() / rowCount / ROW_BYTES);
    }

    private void measureLargeStore(int checkpointRowCount, long seconds) {
        int rowCount = versions.length;
        measure("bulk load, a row", () -> loadSortedRows(checkpointRowCount));
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
        while (System.nanoTime() - deadlineNanos < 0) {
            int[] ids = random.ints(rowCount / 20, 0, rowCount).toArray();
            measure("5% overwritten", () -> writeRows(ids, checkpointRowCount));
        }
        System.out.printf("space over rows: %.2f%n", (double) tier.getDiskBytes() / rowCount / ROW_BYTES);
    }

    private long loadSortedRows(int commitRowCount) {
        BulkWriteTarget target = new BulkWriteTarget() {
            @Override
            public int getBulkWriteBytes() {
                return 0;
            }

            @Override
            public void commitRows(KeyRange keys, Runnable commit) {
                commit.run();
            }

            @Override
            public void writePlanned(LongFunction<WriteSet> planner) {}
        };
        for (int start = 0; start < versions.length; start += commitRowCount) {
            try (BulkWriter writer = tier.openBulkWriter(RangeBounds.ALL_TOKENS, target)) {
                for (int id = start; id < Math.min(versions.length, start + commitRowCount); id++) {
                    byte[] value = new byte[VALUE_BYTES];
                    System.arraycopy(valuePool, id % (valuePool.length - VALUE_BYTES), value, 0, VALUE_BYTES);
                    ByteBuffer.wrap(value).putInt(id).putInt(0);
                    writer.addRow(encodeKey(id, new byte[KEY_BYTES]), value);
                }
                writer.commitWrites(new WriteSet());
            }
            waitForCompactions();
        }
        return versions.length;
    }

    private void measureReads(boolean isBase) {
        try (TierSnapshot snapshot = tier.getSnapshot()) {
            for (int round = 0; round < 5; round++) {
                if (isBase) {
                    measureColdReads("blocking read", 8000, () -> readRows(snapshot, 0));
                    measureColdReads("queued read, 16 at once", 8000, () -> readRows(snapshot, 16));
                } else {
                    measureColdReads("page", 1000, () -> readPage(snapshot));
                }
            }
        }
    }

    private int spreadId(int number) {
        return (int) (number * SPREADING_FACTOR % versions.length);
    }

    /** Returns the number of rows in the checkpoints. */
    private long writeRows(int[] ids, int checkpointRowCount) {
        long writtenCount = 0;
        for (int start = 0; start < ids.length; start += checkpointRowCount) {
            int[] sortedIds = Arrays.copyOfRange(ids, start, Math.min(ids.length, start + checkpointRowCount));
            Arrays.sort(sortedIds);
            int[] changedIds = IntStream.range(0, sortedIds.length)
                    .filter(index -> index == 0 || sortedIds[index] != sortedIds[index - 1])
                    .map(index -> sortedIds[index])
                    .toArray();
            flushNumber++;
            Arrays.stream(changedIds).forEach(id -> versions[id] = (int) flushNumber);
            tier.writeCheckpoint(new RowCheckpoint(changedIds));
            writtenCount += changedIds.length;
            waitForCompactions();
        }
        return writtenCount;
    }

    /** So both tiers work as under a load that they keep up with. */
    private void waitForCompactions() {
        var noCache = new CacheUsage(0, 0, 0);
        for (tier.refreshStatistics();
                tier.getBacklog() != Backlog.NONE
                        || tiers.getStatistics(noCache, noCache).pendingCompactionBytes() > 0;
                tier.refreshStatistics()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
        }
    }

    /** With a {@code batchSize} of 0, it reads one row by a blocking call. */
    private long readRows(TierSnapshot snapshot, int batchSize) {
        int[] ids = random.ints(Math.max(1, batchSize), 0, versions.length).toArray();
        List<byte[]> keys = Arrays.stream(ids)
                .mapToObj(id -> encodeKey(id, new byte[KEY_BYTES]))
                .toList();
        List<byte[]> values = batchSize == 0
                ? List.of(snapshot.get(Family.ROWS, keys.getFirst()))
                : DiskTierContract.queueRowReads(snapshot, keys).join();
        IntStream.range(0, ids.length).forEach(index -> checkValue(ids[index], new ByteReader(values.get(index))));
        return ids.length;
    }

    private long readPage(TierSnapshot snapshot) {
        int firstId = random.nextInt(versions.length - PAGE_ROW_COUNT);
        byte[] start = encodeKey(firstId, new byte[KEY_BYTES]);
        try (StoreIterator rows = snapshot.openIterator(Family.ROWS, start, RangeBounds.getEndOfKeys(), false, false)) {
            for (int id = firstId; id < firstId + PAGE_ROW_COUNT; id++) {
                checkValue(rows.next() && rows.getKey().length == KEY_BYTES ? id : 0, rows.borrowValue());
            }
        }
        return 1;
    }

    private void checkValue(int id, ByteReader value) {
        if (value.getRemaining() != VALUE_BYTES || value.readInt() != id || value.readInt() != versions[id]) {
            throw new AssertionError("row " + id + " has a wrong value");
        }
    }

    private void measureColdReads(String name, int minCount, LongSupplier reader) {
        MethodHandle advise =
                Libc.link("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        var calls = new FileCalls();
        for (Path file : RangeDirectories.listEntries(storeDirectory)) {
            int descriptor = (int) calls.open(file, FileCalls.O_RDONLY);
            Libc.invoke(() -> (int) advise.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED));
            calls.close(descriptor);
        }
        measure(name, () -> {
            long count = 0;
            while (count < minCount) {
                count += reader.getAsLong();
            }
            return count;
        });
    }

    /** {@code work} returns its number of operations. */
    private static void measure(String name, LongSupplier work) {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long startReadBytes = readIoCounter("read_bytes");
        long startWrittenBytes = readIoCounter("write_bytes");
        long startCpuNanos = system.getProcessCpuTime();
        double count = (double) work.getAsLong();
        System.out.printf(
                "%s: %.1f us of CPU, %.0f bytes read, %.0f written%n",
                name,
                (system.getProcessCpuTime() - startCpuNanos) / 1e3 / count,
                (readIoCounter("read_bytes") - startReadBytes) / count,
                (readIoCounter("write_bytes") - startWrittenBytes) / count);
    }

    private static long readIoCounter(String name) {
        try {
            return Files.readAllLines(Path.of("/proc/self/io")).stream()
                    .filter(line -> line.startsWith(name + ": "))
                    .mapToLong(line -> Long.parseLong(line.substring(name.length() + 2)))
                    .sum();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private byte[] encodeKey(int id, byte[] key) {
        ByteBuffer.wrap(key)
                .putInt(1)
                .putLong(id * (Long.MAX_VALUE / versions.length))
                .putLong(id * SPREADING_FACTOR);
        return key;
    }

    private final class RowCheckpoint implements CheckpointSource {
        private final int[] ids;

        RowCheckpoint(int[] ids) {
            this.ids = ids;
        }

        @Override
        public long getFlushNumber() {
            return flushNumber;
        }

        @Override
        public long getEpoch() {
            return flushNumber;
        }

        @Override
        public long estimateByteCount() {
            return (long) ids.length * ROW_BYTES;
        }

        @Override
        public List<KeyRange> listRangeDeletions(Family family) {
            return List.of();
        }

        @Override
        public RecordCursor openChangedRecords(Family family, KeyRange keys) {
            return new RecordCursor() {
                private final int endIndex = family == Family.ROWS ? findIndex(keys.end()) : 0;
                private final ByteSlice key = new ByteSlice(new byte[KEY_BYTES]);
                private final ByteSlice value = new ByteSlice();
                private int index = findIndex(keys.start()) - 1;

                @Override
                public boolean next() {
                    if (++index >= endIndex) {
                        return false;
                    }
                    encodeKey(ids[index], key.getArray());
                    int offset = index * VALUE_BYTES % (valuePool.length - VALUE_BYTES);
                    ByteBuffer.wrap(valuePool).putInt(offset, ids[index]).putInt(offset + Integer.BYTES, (int)
                            flushNumber);
                    value.setBytes(valuePool, offset, VALUE_BYTES);
                    return true;
                }

                @Override
                public ByteSlice getKey() {
                    return key;
                }

                @Override
                public boolean isDeletion() {
                    return false;
                }

                @Override
                public ByteSlice getValue() {
                    return value;
                }

                @Override
                public void close() {}
            };
        }

        private int findIndex(byte[] key) {
            return SortedRanges.findIndex(
                    new IntArrayList(ids, ids.length, -1),
                    id -> KeyRange.ofKey(encodeKey(id, new byte[KEY_BYTES])),
                    key);
        }
    }
}
