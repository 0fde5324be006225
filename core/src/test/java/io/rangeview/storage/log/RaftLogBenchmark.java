package io.rangeview.storage.log;

import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;

/** Measures the log under Poisson arrivals, without and with pacing. Its argument is an empty directory. */
final class RaftLogBenchmark {
    private static final int GROUP_COUNT = 48;
    private static final int SECONDS_PER_RUN = 3;
    private static final byte[] PAYLOAD = new byte[300];

    private RaftLogBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException {
        for (int entriesPerSecond : new int[] {200_000, 200, 2_000, 10_000, 50_000}) {
            for (long intervalMicros : new long[] {0, 1_000, 2_000}) {
                RaftLogOptions options =
                        RaftLogOptions.forStoreMemory(0).withMaxSyncIntervalNanos(intervalMicros * 1_000);
                try (SegmentedRaftLog log = SegmentedRaftLog.open(Path.of(arguments[0]), options)) {
                    System.out.printf("%d entries/s, interval %d us: ", entriesPerSecond, intervalMicros);
                    measure(log, entriesPerSecond);
                }
            }
        }
    }

    private static void measure(RaftLog log, int entriesPerSecond) throws InterruptedException {
        long[] lastIndexes = new long[GROUP_COUNT];
        Arrays.setAll(lastIndexes, groupId -> log.getGroup(groupId).lastIndex());
        long[] latencies = new long[entriesPerSecond * SECONDS_PER_RUN];
        CountDownLatch synced = new CountDownLatch(latencies.length);
        SplittableRandom random = new SplittableRandom();
        long arrivalNanos = System.nanoTime();
        for (int count = 0; count < latencies.length; count++) {
            arrivalNanos += (long) (random.nextExponential() * 1e9 / entriesPerSecond);
            LockSupport.parkNanos(arrivalNanos - System.nanoTime());
            int position = count;
            int groupId = random.nextInt(GROUP_COUNT);
            long index = ++lastIndexes[groupId];
            long startNanos = System.nanoTime();
            log.append(groupId, List.of(new Entry(index, 1, EntryType.COMMAND, PAYLOAD)));
            log.release(groupId, index - 1, index - 1);
            log.requestSync(Runnable::run, () -> {
                latencies[position] = System.nanoTime() - startNanos;
                synced.countDown();
            });
        }
        synced.await();
        Arrays.sort(latencies);
        System.out.printf(
                "%d syncs/s, writer CPU %.1f us per entry, p50 %d us, p99 %d us%n",
                (log.getSyncCount() - log.getSyncCountAtStart()) / SECONDS_PER_RUN,
                getWriterCpuNanos() / 1e3 / latencies.length,
                latencies[latencies.length / 2] / 1_000,
                latencies[latencies.length * 99 / 100] / 1_000);
    }

    private static long getWriterCpuNanos() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals("raft-log"))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }
}
