package io.rangeview.restore;

import io.rangeview.repair.digest.DigestFetcher;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ShardCalls;
import io.rangeview.storage.Store;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.view.subscriber.ViewHost;

/**
 * What a shard's peer copies use.
 *
 * @param context that of the calling shard, which also runs the callbacks
 */
public record RestoreEnvironment(
        ShardContext context, ShardCalls<ViewHost> views, DigestFetcher digests, Store viewStore) {
    EventLoop getLoop() {
        return context.getRuntime().loop();
    }
}
