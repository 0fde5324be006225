package io.rangeview.runtime.netty;

import io.netty.util.concurrent.Future;
import io.rangeview.runtime.Clock;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.ThreadPriority;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The threads of one node: per shard, an event loop and two worker pools whose threads start on demand. */
public final class NettyRuntime {
    /** Enough outstanding reads to keep an SSD busy. */
    private static final int MAX_FOREGROUND_THREADS_PER_SHARD = 16;

    private static final int MAX_BACKGROUND_THREADS_PER_SHARD = 6;

    private final FailStop failStop;
    private final List<NettyEventLoop> loops = new ArrayList<>();
    private final List<ThreadWorkerPool> pools = new ArrayList<>();
    private final List<ShardRuntime> shards = new ArrayList<>();

    public NettyRuntime(long nodeId, int shardCount, SocketProvider socketProvider, FailStop failStop) {
        this.failStop = failStop;
        SecureRandom seedSource = new SecureRandom();
        long incarnation = seedSource.nextLong(1, Long.MAX_VALUE);
        Clock clock = new SystemClock();
        ClusterClock clusterClock = new ClusterClock(clock);
        int cpuCount = Math.max(2, Runtime.getRuntime().availableProcessors() / shardCount);
        for (int index = 0; index < shardCount; index++) {
            NettyEventLoop loop = new NettyEventLoop("shard" + index, socketProvider, failStop);
            ThreadWorkerPool foreground = new ThreadWorkerPool(
                    "foreground" + index,
                    MAX_FOREGROUND_THREADS_PER_SHARD,
                    cpuCount,
                    ThreadPriority.FOREGROUND,
                    loop,
                    failStop);
            ThreadWorkerPool background = new ThreadWorkerPool(
                    "background" + index,
                    MAX_BACKGROUND_THREADS_PER_SHARD,
                    cpuCount,
                    ThreadPriority.BACKGROUND,
                    loop,
                    failStop);
            SplittableRandom random = new SplittableRandom(seedSource.nextLong());
            loop.setPacingWorkers(foreground);
            loops.add(loop);
            pools.add(foreground);
            pools.add(background);
            shards.add(new ShardRuntime(
                    nodeId, incarnation, index, shardCount, clock, clusterClock, loop, foreground, background, random));
        }
    }

    public List<ShardRuntime> getShards() {
        return List.copyOf(shards);
    }

    public List<NettyEventLoop> getLoops() {
        return List.copyOf(loops);
    }

    /**
     * Discards queued tasks, closes all sockets and waits up to {@code timeout} for each group of threads.
     *
     * @return whether all threads ended. If not, a task may still use the stores, so they must stay open
     */
    public boolean shutDown(Duration timeout) throws InterruptedException {
        failStop.stopTasks();
        List<Future<?>> terminations = new ArrayList<>();
        loops.forEach(loop -> terminations.add(loop.startShutdown()));
        boolean hasEnded = true;
        for (Future<?> termination : terminations) {
            hasEnded &= termination.await(timeout.toMillis());
        }
        for (ThreadWorkerPool pool : pools) {
            hasEnded &= pool.awaitTermination(timeout);
        }
        return hasEnded;
    }
}
