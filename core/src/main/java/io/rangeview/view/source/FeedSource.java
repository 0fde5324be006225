package io.rangeview.view.source;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.ReplicaObserver;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.view.stream.SourceMessage;
import io.rangeview.view.stream.SubscriberMessage;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Serves the subscriptions to the base replicas of one shard. */
public final class FeedSource implements ReplicaObserver {
    private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SUBSCRIBER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long PIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(20);
    /** Periodic probes wait this long, so that those of many nodes share a read index. */
    private static final long MIN_PROBE_BATCHING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** With many subscribers some probe arrives all the time, so the wait sets the rate of read index rounds. */
    private static final long PROBE_BATCHING_NANOS_PER_SUBSCRIBER = TimeUnit.MILLISECONDS.toNanos(5);

    private static final long MAX_PROBE_BATCHING_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ShardContext context;
    private final IntFunction<@Nullable BaseReplica> replicaFinder;
    private final CopyScheduler copyScheduler;
    private final CatchUpScheduler catchUpScheduler;
    private final Int2ObjectHashMap<RangeSource> sources = new Int2ObjectHashMap<>();
    private final Map<Long, Map<Long, OutgoingFeed>> feedsBySubscriberId = new TreeMap<>();
    private final Set<RangeSource> probedSources = new LinkedHashSet<>();
    private final CoalescedTask urgentProofs;
    private boolean areProofsScheduled;

    public FeedSource(ShardContext context, IntFunction<@Nullable BaseReplica> replicaFinder) {
        this.context = context;
        this.replicaFinder = replicaFinder;
        this.copyScheduler = new CopyScheduler(context, this);
        this.catchUpScheduler = new CatchUpScheduler(context, this);
        this.urgentProofs = new CoalescedTask(context.getRuntime().loop(), () -> sendProofs(true));
        context.getTransport().setHandler(Channel.FEED_SOURCE, this::handleMessage);
        context.getTransport().addPeerListener((nodeId, isReachable) -> {
            if (!isReachable) {
                listFeeds(nodeId).forEach(feed -> rejectFeed(feed, SubscriberMessage.RejectionCause.UNAVAILABLE));
            }
        });
        context.getRuntime().loop().scheduleRepeatedly(TICK_NANOS, this::handleTick);
        context.getRuntime().loop().scheduleRepeatedly(PIN_INTERVAL_NANOS, this::pinChangeLogs);
    }

    @Override
    public void handleBatch(BaseReplica replica, AppliedBatch batch) {
        RangeSource source = sources.get(replica.getRange());
        if (source != null) {
            source.handleBatch(batch);
        }
    }

    @Override
    public void handleVerified(BaseReplica replica, long index, long chain) {
        RangeSource source = sources.get(replica.getRange());
        if (source != null) {
            source.releaseDeltas(index, chain);
        }
    }

    @Override
    public void handleClose(BaseReplica replica) {
        RangeSource source = sources.remove(replica.getRange());
        if (source != null) {
            source.listFeeds().forEach(feed -> rejectFeed(feed, SubscriberMessage.RejectionCause.UNAVAILABLE));
        }
    }

    int getSourceCount() {
        return sources.size();
    }

    CopyScheduler getCopyScheduler() {
        return copyScheduler;
    }

    CatchUpScheduler getCatchUpScheduler() {
        return catchUpScheduler;
    }

    void rejectFeed(OutgoingFeed feed, SubscriberMessage.RejectionCause cause) {
        if (feed.getStage() != OutgoingFeed.Stage.CLOSED) {
            closeFeed(feed);
            boolean isReplicaClosed = feed.getSource().getReplica().isClosed();
            sendRejection(
                    feed.getSubscriberId(),
                    feed.getId(),
                    isReplicaClosed ? SubscriberMessage.RejectionCause.UNAVAILABLE : cause);
        }
    }

    /** Answers the feed's latest probe with a proof, if it is live when the replica has confirmed its freshness. */
    void requestProof(OutgoingFeed feed, boolean isUrgent) {
        feed.getSource().addProbedFeed(feed);
        probedSources.add(feed.getSource());
        if (isUrgent) {
            urgentProofs.requestRun();
        } else if (!areProofsScheduled) {
            areProofsScheduled = true;
            long delayNanos = Math.clamp(
                    feedsBySubscriberId.size() * PROBE_BATCHING_NANOS_PER_SUBSCRIBER,
                    MIN_PROBE_BATCHING_NANOS,
                    MAX_PROBE_BATCHING_NANOS);
            context.getRuntime().loop().schedule(delayNanos, () -> {
                areProofsScheduled = false;
                sendProofs(false);
            });
        }
    }

    /** In a large cluster, thousands of feeds become live within seconds, and must share read index rounds. */
    void requestFirstProof(OutgoingFeed feed) {
        requestProof(feed, feedsBySubscriberId.size() <= Transport.MAX_PEER_COUNT_WITHOUT_DEFERRAL);
    }

    private void sendProofs(boolean isUrgent) {
        probedSources.forEach(source -> source.sendProofs(isUrgent));
        probedSources.clear();
    }

    private void handleMessage(long senderId, ByteReader reader) {
        Map<Long, OutgoingFeed> feeds = feedsBySubscriberId.getOrDefault(senderId, Map.of());
        switch (SourceMessage.readFrom(reader)) {
            case SourceMessage.Subscribe subscribe -> {
                if (!feeds.containsKey(subscribe.subscriptionId())) {
                    openFeed(senderId, subscribe);
                }
            }
            case SourceMessage.Unsubscribe(long subscriptionId) ->
                Optional.ofNullable(feeds.get(subscriptionId)).ifPresent(this::closeFeed);
            case SourceMessage.Acknowledgement(long subscriptionId, long frameCount) -> {
                Optional.ofNullable(feeds.get(subscriptionId)).ifPresent(feed -> feed.acknowledgeFrames(frameCount));
                copyScheduler.requestDispatch();
                catchUpScheduler.requestDispatch();
            }
            case SourceMessage.Probe probe -> feeds.values().forEach(feed -> handleProbe(feed, probe));
        }
    }

    private void openFeed(long subscriberId, SourceMessage.Subscribe request) {
        BaseReplica replica = replicaFinder.apply(request.baseRange());
        if (replica == null || replica.getEpoch() != request.epoch()) {
            sendRejection(subscriberId, request.subscriptionId(), SubscriberMessage.RejectionCause.UNAVAILABLE);
            return;
        }
        RangeSource source = sources.computeIfAbsent(request.baseRange(), _ -> new RangeSource(context, this, replica));
        OutgoingFeed feed = new OutgoingFeed(context, subscriberId, request, source);
        feedsBySubscriberId
                .computeIfAbsent(subscriberId, _ -> new LinkedHashMap<>())
                .put(feed.getId(), feed);
        source.addFeed(feed);
    }

    private void handleProbe(OutgoingFeed feed, SourceMessage.Probe probe) {
        boolean isUrgent = probe.urgentViewId() != 0;
        feed.recordProbe(probe.stamp());
        switch (feed.getStage()) {
            case LIVE -> {
                if (!isUrgent || probe.urgentViewId() == feed.getViewId()) {
                    requestProof(feed, isUrgent);
                }
            }
            case COPYING, CATCHING_UP -> {
                if (!isUrgent) {
                    feed.sendKeepAlive();
                }
            }
            case VALIDATING, AWAITING_SCHEMA, CLOSED -> {}
        }
    }

    private void closeFeed(OutgoingFeed feed) {
        feed.setStage(OutgoingFeed.Stage.CLOSED);
        feed.getSource().removeFeed(feed);
        requireNonNull(feedsBySubscriberId.get(feed.getSubscriberId())).remove(feed.getId());
        catchUpScheduler.removeFeed(feed);
        copyScheduler.requestDispatch();
    }

    private void sendRejection(long subscriberId, long subscriptionId, SubscriberMessage.RejectionCause cause) {
        context.getTransport()
                .send(subscriberId, Channel.FEED_SUBSCRIBER, new SubscriberMessage.Rejection(subscriptionId, cause));
    }

    private void handleTick() {
        for (OutgoingFeed feed : listAllFeeds()) {
            if (context.getNowNanos() - feed.getLastProbeNanos() >= SUBSCRIBER_TIMEOUT_NANOS) {
                rejectFeed(feed, SubscriberMessage.RejectionCause.UNAVAILABLE);
            }
        }
        feedsBySubscriberId.values().removeIf(Map::isEmpty);
        copyScheduler.requestDispatch();
    }

    /** A rebuild catches up from the index at which its copy started, possibly at another replica. */
    private void pinChangeLogs() {
        for (OutgoingFeed feed : listAllFeeds()) {
            if (feed.getStage() != OutgoingFeed.Stage.LIVE && feed.getPosition().cursor() > 0) {
                feed.getSource().getReplica().pinChangeLog(feed.getPosition().cursor());
            }
        }
    }

    private List<OutgoingFeed> listFeeds(long subscriberId) {
        return List.copyOf(
                feedsBySubscriberId.getOrDefault(subscriberId, Map.of()).values());
    }

    private List<OutgoingFeed> listAllFeeds() {
        return feedsBySubscriberId.values().stream()
                .flatMap(feeds -> feeds.values().stream())
                .toList();
    }
}
