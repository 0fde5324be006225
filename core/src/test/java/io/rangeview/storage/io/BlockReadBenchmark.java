package io.rangeview.storage.io;

import com.sun.management.OperatingSystemMXBean;
import io.rangeview.storage.StorageException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;

/** Prints the process's CPU time for a random read of 4 KiB, by reader and batch size. Argument: a directory with 1 GiB of space. */
public final class BlockReadBenchmark {
    private static final int PAGE_COUNT = 1 << 18;
    private static final int READ_COUNT = 16_384;

    private BlockReadBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path directory = Path.of(arguments[0]);
        try (BlockReader reader = new ThreadBlockReader();
                BlockFile file = new DirectDirectory(directory, reader).openFile("blocks")) {
            byte[] chunk = new byte[1 << 20];
            new SplittableRandom().nextBytes(chunk);
            for (long offset = 0; offset < (long) PAGE_COUNT * BlockFile.PAGE_BYTES; offset += chunk.length) {
                file.writeBytes(offset, chunk, chunk.length);
            }
            file.sync();
        }
        for (int round = 0; round < 4; round++) {
            measureReads(directory, "blocking", ThreadBlockReader::new, 0);
            for (int batchSize : new int[] {1, 4, 16, 64}) {
                measureReads(directory, "threads", ThreadBlockReader::new, batchSize);
                measureReads(directory, "aio", BlockReader::openReader, batchSize);
            }
        }
        Files.delete(directory.resolve("blocks"));
    }

    /** With a {@code batchSize} of 0, the caller reads. */
    private static void measureReads(Path directory, String name, Supplier<BlockReader> opener, int batchSize)
            throws InterruptedException {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        var random = new SplittableRandom();
        byte[] page = new byte[BlockFile.PAGE_BYTES];
        try (BlockReader reader = opener.get();
                BlockFile file = new DirectDirectory(directory, reader).openFile("blocks")) {
            long startCpuNanos = system.getProcessCpuTime();
            long startNanos = System.nanoTime();
            int batchCount = READ_COUNT / Math.max(1, batchSize);
            for (int batch = 0; batch < batchCount; batch++) {
                var remainingReads = new CountDownLatch(batchSize);
                for (int count = 0; count < batchSize; count++) {
                    file.queueRead(drawOffset(random), page.length, new CountingCallback(remainingReads));
                }
                remainingReads.await();
                if (batchSize == 0) {
                    file.readBytes(drawOffset(random), page, page.length);
                }
            }
            System.out.printf(
                    "%-8s batch %2d: %5.1f us of CPU a read, %5.0f us a batch%n",
                    name,
                    batchSize,
                    (system.getProcessCpuTime() - startCpuNanos) / 1e3 / READ_COUNT,
                    (System.nanoTime() - startNanos) / 1e3 / batchCount);
        }
    }

    private static long drawOffset(SplittableRandom random) {
        return (long) random.nextInt(PAGE_COUNT) * BlockFile.PAGE_BYTES;
    }

    private record CountingCallback(CountDownLatch remainingReads) implements BlockFile.ReadCallback {
        @Override
        public void handleBytes(byte[] bytes) {
            remainingReads.countDown();
        }

        @Override
        public void handleFailure(StorageException failure) {
            throw failure;
        }
    }
}
