package io.rangeview.storage.resident;

import io.rangeview.simulation.SimulatedTier;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** A store in native memory with small pages, and the real threads that use it. {@code -Dstress.factor=100} runs the tests longer. */
final class StressFixture implements AutoCloseable {
    private static final int STEP_FACTOR = Integer.getInteger("stress.factor", 1);

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final SimulatedTier tier = new SimulatedTier(threads);
    private final ResidentStore store;
    private final List<Consumer<SplittableRandom>> writerSteps = new ArrayList<>();
    private final List<Consumer<SplittableRandom>> backgroundSteps = new ArrayList<>();
    private volatile boolean isStopped;

    StressFixture(long capacityBytes, long checkpointBytes, boolean isReadByKey) {
        var environment = new ResidentOptions.Environment(System::nanoTime, threads, threads, false, null);
        store = new ResidentStore(
                tier,
                new ResidentOptions(
                        capacityBytes,
                        capacityBytes,
                        checkpointBytes,
                        TimeUnit.MILLISECONDS.toNanos(5),
                        isReadByKey,
                        1024,
                        environment));
        addBackgroundThread(random -> {
            store.getMemory().pool().setCapacityBytes(capacityBytes >> random.nextInt(3));
            store.handleTick();
            LockSupport.parkNanos(1_000_000);
        });
    }

    ResidentStore getStore() {
        return store;
    }

    SimulatedTier getTier() {
        return tier;
    }

    void addWriterThread(Consumer<SplittableRandom> step) {
        writerSteps.add(step);
    }

    /** The thread repeats {@code step} until all writers have ended. */
    void addBackgroundThread(Consumer<SplittableRandom> step) {
        backgroundSteps.add(step);
    }

    /** Runs {@code stepCount} steps of each writer, and throws the first failure of any thread. */
    void runThreads(int stepCount) {
        var seeds = new SplittableRandom(1);
        List<CompletableFuture<Void>> writers = writerSteps.stream()
                .map(step -> startThread(step, seeds.split(), (long) stepCount * STEP_FACTOR))
                .toList();
        List<CompletableFuture<Void>> others = backgroundSteps.stream()
                .map(step -> startThread(step, seeds.split(), Long.MAX_VALUE))
                .toList();
        try {
            writers.forEach(CompletableFuture::join);
        } finally {
            isStopped = true;
        }
        others.forEach(CompletableFuture::join);
    }

    @Override
    public void close() {
        store.close();
        threads.close();
    }

    private CompletableFuture<Void> startThread(
            Consumer<SplittableRandom> step, SplittableRandom random, long stepCount) {
        return CompletableFuture.runAsync(
                        () -> {
                            for (long count = 0; count < stepCount && !isStopped; count++) {
                                step.accept(random);
                            }
                        },
                        threads)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        isStopped = true;
                    }
                });
    }
}
