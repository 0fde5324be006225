package io.rangeview.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Calls one component of each of a node's shards on that shard's loop.
 *
 * @param callerLoop runs the callbacks
 * @param loops by shard index
 * @param components by shard index
 */
public record ShardCalls<C>(EventLoop callerLoop, List<EventLoop> loops, List<C> components) {
    /** An asynchronous call, which passes its result to {@code callback} once. */
    @FunctionalInterface
    public interface Call<C, R> {
        void run(C component, Consumer<R> callback);
    }

    /** Runs {@code call} on the shard that owns {@code range}, and then {@code callback}. */
    public <R> void callShard(int range, Call<C, R> call, Consumer<R> callback) {
        int shardIndex = range % loops.size();
        Consumer<R> reply = result -> callerLoop.execute(() -> callback.accept(result));
        loops.get(shardIndex).execute(() -> call.run(components.get(shardIndex), reply));
    }

    /** Runs {@code call} on every shard, and then {@code callback} with all results, in any order. */
    public <R> void callAllShards(Call<C, R> call, Consumer<List<R>> callback) {
        List<R> results = new ArrayList<>();
        for (int shardIndex = 0; shardIndex < loops.size(); shardIndex++) {
            callShard(shardIndex, call, result -> {
                results.add(result);
                if (results.size() == loops.size()) {
                    callback.accept(results);
                }
            });
        }
    }
}
