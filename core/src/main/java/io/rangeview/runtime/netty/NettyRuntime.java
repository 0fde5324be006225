package io.rangeview.runtime.netty;

import io.netty.util.concurrent.Future;
import io.rangeview.runtime.Clock;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.CpuMeter;
import io.rangeview.runtime.LinuxCpuMeter;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.StageTimes;
import io.rangeview.runtime.ThreadPriority;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The threads of one node: event loops, each with two worker pools whose threads start on demand. The shard count belongs to the
 * cluster and the loop count to the node, so shard i runs on loop {@code i % loopCount}.
 */
public final class NettyRuntime {
    /** Enough outstanding reads to keep an SSD busy. */
    private static final int MAX_FOREGROUND_THREADS_PER_SHARD = 16;

    private static final int MAX_BACKGROUND_THREADS_PER_SHARD = 6;

    private final FailStop failStop;
    private final List<NettyEventLoop> loops = new ArrayList<>();
    private final List<ThreadWorkerPool> pools = new ArrayList<>();
    private final List<ShardRuntime> shards = new ArrayList<>();

    public NettyRuntime(long nodeId, int shardCount, SocketProvider socketProvider, FailStop failStop) {
        this(nodeId, shardCount, shardCount, socketProvider, failStop);
    }

    /** Creates {@code maxLoopCount} event loops, or one for each shard if that is fewer. */
    public NettyRuntime(
            long nodeId, int shardCount, int maxLoopCount, SocketProvider socketProvider, FailStop failStop) {
        this.failStop = failStop;
        SecureRandom seedSource = new SecureRandom();
        long incarnation = seedSource.nextLong(1, Long.MAX_VALUE);
        Clock clock = new SystemClock();
        ClusterClock clusterClock = new ClusterClock(clock);
        int loopCount = Math.min(shardCount, maxLoopCount);
        // The loops have a meter of their own, so that no thread of a low priority holds its lock.
        CpuMeter cpuMeter = new LinuxCpuMeter(clock, Path.of("/"));
        double cpusPerLoop = (double) cpuMeter.getCpuCount() / loopCount;
        int cpuCount = Math.max(2, (int) cpusPerLoop);
        int shardsPerLoop = Math.ceilDiv(shardCount, loopCount);
        for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
            NettyEventLoop loop =
                    new NettyEventLoop("shard" + loopIndex, cpusPerLoop, cpuMeter, socketProvider, failStop);
            ThreadWorkerPool foreground = new ThreadWorkerPool(
                    "foreground" + loopIndex,
                    MAX_FOREGROUND_THREADS_PER_SHARD * shardsPerLoop,
                    cpuCount,
                    ThreadPriority.WORKER,
                    loop,
                    failStop);
            ThreadWorkerPool background = new ThreadWorkerPool(
                    "background" + loopIndex,
                    MAX_BACKGROUND_THREADS_PER_SHARD * shardsPerLoop,
                    cpuCount,
                    ThreadPriority.BACKGROUND,
                    loop,
                    failStop);
            loop.startPacing(foreground, loopIndex == 0);
            loops.add(loop);
            pools.add(foreground);
            pools.add(background);
            for (int index = loopIndex; index < shardCount; index += loopCount) {
                SplittableRandom random = new SplittableRandom(seedSource.nextLong());
                shards.add(new ShardRuntime(
                        nodeId,
                        incarnation,
                        index,
                        shardCount,
                        clock,
                        clusterClock,
                        loop,
                        foreground,
                        background,
                        random));
            }
        }
        shards.sort(Comparator.comparingInt(ShardRuntime::shardIndex));
    }

    public List<ShardRuntime> getShards() {
        return List.copyOf(shards);
    }

    /** Returns each shard's loop, by shard index. A loop that several shards share appears once for each. */
    public List<NettyEventLoop> getLoops() {
        return shards.stream()
                .map(shard -> loops.get(shard.shardIndex() % loops.size()))
                .toList();
    }

    /** Returns the times of each loop. */
    public List<StageTimes> listStageTimes() {
        return loops.stream().map(NettyEventLoop::getStageTimes).toList();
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
