package io.rangeview.bench.workload;

import io.rangeview.bench.history.WorkloadException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/** Runs numbered blocking tasks on virtual threads. The first failure ends the run. */
public final class ParallelTasks {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

    private ParallelTasks() {}

    /** Runs tasks 0 to {@code taskCount - 1}; {@code progressListener} gets the completed count, on this thread. */
    public static void runTasks(int threadCount, int taskCount, IntConsumer task, LongConsumer progressListener) {
        AtomicInteger nextIndex = new AtomicInteger();
        AtomicInteger completedCount = new AtomicInteger();
        AtomicReference<Throwable> failure = new AtomicReference<>();
        CountDownLatch runningThreads = new CountDownLatch(threadCount);
        Runnable worker = () -> {
            try {
                for (int index = nextIndex.getAndIncrement(); index < taskCount; index = nextIndex.getAndIncrement()) {
                    task.accept(index);
                    completedCount.incrementAndGet();
                }
            } catch (RuntimeException | Error exception) {
                failure.compareAndSet(null, exception);
                nextIndex.set(taskCount);
            } finally {
                runningThreads.countDown();
            }
        };
        for (int threadIndex = 0; threadIndex < threadCount; threadIndex++) {
            Thread.startVirtualThread(worker);
        }
        try {
            while (!runningThreads.await(PROGRESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
                progressListener.accept(completedCount.get());
            }
        } catch (InterruptedException exception) {
            nextIndex.set(taskCount);
            throw Retries.handleInterrupt();
        }
        switch (failure.get()) {
            case null -> progressListener.accept(completedCount.get());
            case WorkloadException exception -> throw exception;
            case Throwable exception -> throw new WorkloadException("a task failed", exception);
        }
    }
}
