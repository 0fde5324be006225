package io.rangeview.repair;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.codec.ByteReader;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.ReplicaHost;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.transport.Channel;
import io.rangeview.view.subscriber.ViewHost;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The part of repairs and jobs that runs on one shard: base scrubs, digest requests and access to its segments. */
public final class RepairShard {
    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final ShardContext context;
    private final ReplicaHost replicas;
    private final ViewHost views;
    private final Map<BaseReplica, DigestSource> sources = new HashMap<>();
    private final Long2ObjectHashMap<Consumer<@Nullable Long>> callbacksByRequestId = new Long2ObjectHashMap<>();

    public RepairShard(ShardContext context, ReplicaHost replicas, ViewHost views) {
        this.context = context;
        this.replicas = replicas;
        this.views = views;
        context.getTransport().setHandler(Channel.DIGEST, this::handleMessage);
    }

    /** Returns the shard's loop. Any thread may call this; the other methods run on that loop. */
    EventLoop getLoop() {
        return context.getRuntime().loop();
    }

    public ViewHost getViews() {
        return views;
    }

    void scrubBaseRange(int range, ScrubOptions options, Consumer<BaseScrub.Result> callback) {
        DigestSource source = findSource(range);
        if (source == null) {
            callback.accept(BaseScrub.Result.UNAVAILABLE);
        } else {
            source.scrubReplica(options, callback);
        }
    }

    /** Asks the base range's replicas in turn, this node's first, and passes null to {@code callback} if none answers. */
    void requestDigest(DigestMessage.Request request, Consumer<@Nullable Long> callback) {
        int localSlot = context.getReplicas(request.baseRange()).indexOf(context.getNodeId());
        sendRequest(request, localSlot >= 0 ? localSlot : request.viewRange(), RangePlacement.REPLICA_COUNT, callback);
    }

    private void sendRequest(
            DigestMessage.Request request, int slot, int remainingAttemptCount, Consumer<@Nullable Long> callback) {
        long sourceId = context.findReachableReplica(request.baseRange(), slot);
        if (remainingAttemptCount == 0 || sourceId == ShardRuntime.NO_NODE) {
            callback.accept(null);
            return;
        }
        long requestId = context.getRuntime().random().nextLong();
        callbacksByRequestId.put(requestId, digest -> {
            if (digest == null) {
                sendRequest(request, slot + 1, remainingAttemptCount - 1, callback);
            } else {
                callback.accept(digest);
            }
        });
        context.getTransport().send(sourceId, Channel.DIGEST, request.withId(requestId));
        getLoop().schedule(REQUEST_TIMEOUT_NANOS, () -> completeRequest(requestId, null));
    }

    private void completeRequest(long requestId, @Nullable Long digest) {
        Consumer<@Nullable Long> callback = callbacksByRequestId.remove(requestId);
        if (callback != null) {
            callback.accept(digest);
        }
    }

    private void handleMessage(long senderId, ByteReader reader) {
        switch (DigestMessage.readFrom(reader)) {
            case DigestMessage.Response response -> completeRequest(response.requestId(), response.digest());
            case DigestMessage.Request request -> {
                Consumer<@Nullable Long> responder = digest -> context.getTransport()
                        .send(senderId, Channel.DIGEST, new DigestMessage.Response(request.requestId(), digest));
                DigestSource source = findSource(request.baseRange());
                if (source == null) {
                    responder.accept(null);
                } else {
                    source.findDigest(request, responder);
                }
            }
        }
    }

    private @Nullable DigestSource findSource(int range) {
        BaseReplica replica = replicas.findReplica(range);
        if (replica != null && !sources.containsKey(replica)) {
            sources.values().removeIf(DigestSource::isClosed);
            sources.put(replica, new DigestSource(context, replica));
        }
        return sources.get(replica);
    }
}
