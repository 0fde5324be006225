package io.rangeview.repair;

import io.rangeview.runtime.ShardCalls;
import io.rangeview.runtime.WorkerPool;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gives one shard's tasks to the workers of all shards in turn, because each shard has only its share of the node's CPUs. Not thread-safe. */
public final class SpreadWorkerPool implements WorkerPool {
    private final ShardCalls<WorkerPool> pools;
    private int shardIndex;

    public SpreadWorkerPool(ShardCalls<WorkerPool> pools) {
        this.pools = pools;
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> callback) {
        shardIndex = (shardIndex + 1) % pools.components().size();
        pools.<T>callShard(shardIndex, (pool, done) -> pool.submit(task, done), callback);
    }
}
