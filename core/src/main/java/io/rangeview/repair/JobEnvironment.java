package io.rangeview.repair;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.runtime.EventLoop;
import io.rangeview.schema.Table;
import io.rangeview.storage.Store;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.subscriber.ViewStorage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * What a node's job workers and peer copies use. Job workers run on the loop of shard 0.
 *
 * @param context that of the calling shard, which also runs the callbacks
 */
public record JobEnvironment(ShardContext context, List<RepairShard> shards, ViewGate gate, ViewStorage viewStorage) {
    public Store viewStore() {
        return viewStorage.getStore();
    }

    /** An asynchronous call on a shard's loop. */
    @FunctionalInterface
    public interface ShardCall<T> {
        void run(RepairShard shard, Consumer<T> callback);
    }

    public EventLoop getLoop() {
        return context.getRuntime().loop();
    }

    /** Runs {@code call} on the shard that owns {@code baseRange}, and then {@code callback}. */
    public <T> void callShard(int baseRange, ShardCall<T> call, Consumer<T> callback) {
        RepairShard shard = shards.get(baseRange % shards.size());
        shard.getLoop().execute(() -> call.run(shard, result -> getLoop().execute(() -> callback.accept(result))));
    }

    /** Runs {@code call} on every shard, and then {@code callback} with all results. */
    public <T> void callAllShards(ShardCall<T> call, Consumer<List<T>> callback) {
        List<T> results = new ArrayList<>();
        for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
            callShard(shardIndex, call, result -> {
                results.add(result);
                if (results.size() == shards.size()) {
                    callback.accept(results);
                }
            });
        }
    }

    public void requestDigest(DigestMessage.Request request, Consumer<Optional<Long>> callback) {
        callShard(
                request.baseRange(),
                (shard, done) -> shard.requestDigest(request, digest -> done.accept(Optional.ofNullable(digest))),
                callback);
    }

    /** Runs {@code callback} once the state of all segments, as of this call, is durable and shows in the gate. */
    void flushViews(Runnable callback) {
        this.<Boolean>callAllShards(
                (shard, done) -> shard.getViews().flushStore(() -> done.accept(true)), _ -> callback.run());
    }

    /** Returns the ranges in which this node's slot matches {@code slotFilter}. */
    public BitSet findHeldRanges(IntPredicate slotFilter) {
        List<RangePlacement> placements = context.getMetadata().ranges();
        BitSet ranges = new BitSet();
        for (int range = 0; range < placements.size(); range++) {
            int slot = placements.get(range).getSlot(context.getNodeId());
            ranges.set(range, slot >= 0 && slotFilter.test(slot));
        }
        return ranges;
    }

    /** Returns the ids of the existing views that {@code specification} covers. */
    public List<Integer> listViewIds(JobSpecification specification) {
        return context.getMetadata().schema().getViews().stream()
                .map(Table::id)
                .filter(specification::containsView)
                .toList();
    }
}
