package io.rangeview.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.Stage;
import io.rangeview.runtime.WorkerPool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
class NettyRuntimeTest {
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(30);

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final NettyRuntime runtime =
            new NettyRuntime(1, 2, SocketProvider.selectFastest(), new FailStop(failure::complete));
    private final ShardRuntime shard = runtime.getShards().get(1);

    @AfterEach
    void shutDownRuntime() throws InterruptedException {
        assertThat(runtime.shutDown(SHUTDOWN_TIMEOUT)).isTrue();
    }

    @Test
    void runsTasksInOrderAndNeverInsideExecute() throws Exception {
        List<Integer> order = new ArrayList<>();
        CompletableFuture<Void> completion = new CompletableFuture<>();
        shard.loop().execute(() -> {
            IntStream.range(1, 100_000).forEach(index -> shard.loop().execute(() -> order.add(index)));
            shard.loop().execute(() -> completion.complete(null));
            order.add(0);
        });
        completion.get();
        assertThat(order).isEqualTo(IntStream.range(0, 100_000).boxed().toList());
    }

    @Test
    void runsTimersAndEndOfTurnTasksWhileATaskRequeuesItself() throws Exception {
        CountDownLatch remainingRuns = new CountDownLatch(2);
        shard.loop().execute(new Runnable() {
            @Override
            public void run() {
                shard.loop().execute(this);
            }
        });
        shard.loop().schedule(MILLISECONDS.toNanos(5), remainingRuns::countDown);
        runtime.getLoops().get(1).executeAtEndOfTurn(remainingRuns::countDown);
        remainingRuns.await();
    }

    @Test
    void runsDeferredTasksInOrderAfterTheWritesOfTheirTurn() throws Exception {
        NettyEventLoop loop = runtime.getLoops().get(1);
        List<String> order = new ArrayList<>();
        CompletableFuture<Void> completion = new CompletableFuture<>();

        loop.execute(() -> {
            loop.executeAfterWrites(() -> order.add("first deferred"));
            loop.executeAfterWrites(() -> {
                order.add("second deferred");
                loop.executeAtEndOfTurn(() -> completion.complete(null));
            });
            loop.executeAtEndOfTurn(() -> order.add("write"));
        });
        completion.get();

        assertThat(order).containsExactly("write", "first deferred", "second deferred");
        assertThat(loop.getStageTimes().getRunCount(Stage.TURN_DEFERRED_TASKS)).isPositive();
    }

    @Test
    void runsTimersWhileADeferredTaskRequeuesItself() throws Exception {
        CountDownLatch timerRun = new CountDownLatch(1);

        shard.loop().execute(new Runnable() {
            @Override
            public void run() {
                shard.loop().executeAfterWrites(this);
            }
        });
        shard.loop().schedule(MILLISECONDS.toNanos(5), timerRun::countDown);

        timerRun.await();
    }

    @Test
    void stopsAllShardsWhenATaskThrows() throws Exception {
        RuntimeException exception = new IllegalStateException("expected by the test");
        AtomicBoolean hasRunAfterFailure = new AtomicBoolean();
        shard.loop().execute(() -> {
            shard.loop().execute(() -> hasRunAfterFailure.set(true));
            throw exception;
        });
        assertThat(failure.get()).isSameAs(exception);
        runtime.getShards().getFirst().loop().execute(() -> hasRunAfterFailure.set(true));
        runtime.shutDown(SHUTDOWN_TIMEOUT);
        assertThat(hasRunAfterFailure).isFalse();
    }

    @Test
    void reportsAnExceptionOfAWorkerTask() throws Exception {
        Error error = new AssertionError("expected by the test");
        shard.backgroundWorkers()
                .run(
                        () -> {
                            throw error;
                        },
                        () -> {});
        assertThat(failure.get()).isSameAs(error);
    }

    @Test
    void runsEveryCallbackOnTheShardLoop() throws Exception {
        CountDownLatch remainingCallbacks = new CountDownLatch(50_000);
        for (int index = 0; index < 50_000; index++) {
            shard.foregroundWorkers().submit(Thread::currentThread, worker -> {
                if (runtime.getLoops().get(1).getNettyLoop().inEventLoop() && !worker.equals(Thread.currentThread())) {
                    remainingCallbacks.countDown();
                }
            });
        }
        remainingCallbacks.await();
    }

    @Test
    void addsThreadsWhenTasksBlock() throws Exception {
        Phaser barrier = new Phaser(12);
        CountDownLatch remainingCallbacks = new CountDownLatch(12);
        for (int index = 0; index < 12; index++) {
            shard.foregroundWorkers().run(barrier::arriveAndAwaitAdvance, remainingCallbacks::countDown);
        }
        remainingCallbacks.await();
    }

    @Test
    void reportsAnIncompleteShutdownWhileAWorkerIsBlocked() throws Exception {
        CountDownLatch start = new CountDownLatch(1);
        Semaphore gate = new Semaphore(0);
        Runnable blockingTask = () -> {
            start.countDown();
            gate.acquireUninterruptibly();
        };
        shard.foregroundWorkers().run(blockingTask, () -> {});
        start.await();
        assertThat(runtime.shutDown(Duration.ofMillis(50))).isFalse();
        gate.release();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void ranksWorkersBelowTheirCreatorAndBackgroundWorkersLowest() throws Exception {
        int ownNiceValue = readNiceValue();
        assertThat(readNiceValueOf(shard.backgroundWorkers())).isEqualTo(Math.min(19, ownNiceValue + 12));
        assertThat(readNiceValueOf(shard.foregroundWorkers())).isEqualTo(Math.min(19, ownNiceValue + 4));
    }

    private static int readNiceValueOf(WorkerPool pool) throws Exception {
        CompletableFuture<Integer> niceValue = new CompletableFuture<>();
        pool.submit(NettyRuntimeTest::readNiceValue, niceValue::complete);
        return niceValue.get();
    }

    private static int readNiceValue() {
        try {
            String statistics = Files.readString(Path.of("/proc/thread-self/stat"));
            String[] fieldsAfterName =
                    statistics.substring(statistics.lastIndexOf(')') + 2).split(" ", -1);
            return Integer.parseInt(fieldsAfterName[16]);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
