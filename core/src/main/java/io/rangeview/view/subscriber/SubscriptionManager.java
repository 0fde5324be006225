package io.rangeview.view.subscriber;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.codec.ByteReader;
import io.rangeview.metrics.Counters;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.transport.Channel;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.stream.SourceMessage;
import io.rangeview.view.stream.SubscriberMessage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each segment group of one shard subscribed to one source, applies the frames that arrive, and sends probes. A
 * group prefers its paired replica, and uses the next slot while that one is down, slow or unable to serve it.
 */
final class SubscriptionManager {
    private static final long MIN_URGENT_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
    private static final long URGENT_PROBE_INTERVAL_NANOS_PER_SOURCE = TimeUnit.MICROSECONDS.toNanos(500);
    private static final long URGENT_PROOF_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(350);
    private static final int MAX_UNPROVEN_SUBSCRIPTIONS = 512;

    /**
     * About what one slow machine feeds. When many more subscriptions time out, the cause is overload, and moving them all
     * would sustain it.
     */
    private static final int MAX_MOVES_PER_PASS = 256;

    /** A proof this much older than one from another node is no progress, so a source that lags is left. */
    private static final long MAX_PROOF_LATENESS_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ShardContext context;
    private final FeedRegistry registry;
    private final SegmentLifecycle segments;
    private final ViewWriter writer;
    private final long maxQueuedBytes;
    private final Long2ObjectHashMap<SegmentGroup> groupsBySubscriptionId = new Long2ObjectHashMap<>();
    private final Map<Long, Integer> subscriptionCountsBySourceId = new TreeMap<>();
    private final Set<Integer> urgentViewIds = new TreeSet<>();
    private final SubscriptionWindow window = new SubscriptionWindow(MAX_UNPROVEN_SUBSCRIPTIONS);
    private final CoalescedTask admission;
    private long nextUrgentProbeNanos;
    private long newestRemoteProofNanos;

    SubscriptionManager(
            ShardContext context,
            FeedRegistry registry,
            SegmentLifecycle segments,
            ViewWriter writer,
            long maxQueuedBytes) {
        this.context = context;
        this.registry = registry;
        this.segments = segments;
        this.writer = writer;
        this.maxQueuedBytes = maxQueuedBytes;
        this.admission = new CoalescedTask(context.getRuntime().loop(), this::admitWaitingGroups);
        this.newestRemoteProofNanos = context.getNowNanos();
        this.nextUrgentProbeNanos = context.getNowNanos();
        context.getTransport().setHandler(Channel.FEED_SUBSCRIBER, this::handleMessage);
        context.getTransport().addPeerListener(this::handleReachabilityChange);
    }

    /** Replaces the group's subscription, if it has one, with one that starts at its current position. */
    void renewSubscription(SegmentGroup group) {
        endSubscription(group);
        if (!segments.needsSource(group) || writer.getQueuedBytes() > maxQueuedBytes) {
            return;
        }
        IncomingFeed feed = group.getFeed();
        Subscription subscription = group.getSubscription();
        long sourceId =
                context.findReachableReplica(feed.getBaseRange(), findPairedSlot(group) + subscription.getSlotOffset());
        // Copying groups must subscribe together to share a scan, and failing ones must not hold the window.
        boolean isLimited = group.getProof() == null
                && group.getState() == SegmentState.COMPLETE
                && subscription.getFailureCount() == 0;
        if (sourceId == ShardRuntime.NO_NODE || (isLimited && !window.tryAdmit(group))) {
            return;
        }
        subscription.start(context.getRuntime().random().nextLong(), sourceId, context.getNowNanos());
        groupsBySubscriptionId.put(subscription.getId(), group);
        subscriptionCountsBySourceId.merge(sourceId, 1, Integer::sum);
        send(
                sourceId,
                new SourceMessage.Subscribe(
                        subscription.getId(),
                        feed.getViewId(),
                        feed.getBaseRange(),
                        feed.getEpoch(),
                        group.getViewRanges(),
                        group.getPosition(),
                        readStamp()));
    }

    void endSubscription(SegmentGroup group) {
        Subscription subscription = group.getSubscription();
        if (subscription.isActive()) {
            groupsBySubscriptionId.remove(subscription.getId());
            subscriptionCountsBySourceId.computeIfPresent(
                    subscription.getSourceId(), (_, count) -> count == 1 ? null : count - 1);
            send(subscription.getSourceId(), new SourceMessage.Unsubscribe(subscription.getId()));
            subscription.stop();
            releaseWindowSlot(group);
        }
    }

    /** Subscribes the groups that have no source, and moves some of those whose source is silent or not their pair. */
    void maintainSubscriptions(List<SegmentGroup> groups) {
        int moveCount = 0;
        for (SegmentGroup group : groups) {
            if (!group.getSubscription().isActive() || !segments.needsSource(group)) {
                renewSubscription(group);
            } else if (moveCount < MAX_MOVES_PER_PASS && moveIfDue(group)) {
                moveCount++;
            }
        }
    }

    void sendPeriodicProbes() {
        sendProbes(0);
    }

    /** Probes for one view soon. Concurrent requests share a round. */
    void requestProofs(int viewId) {
        if (urgentViewIds.isEmpty()) {
            context.getRuntime().loop().schedule(Math.max(1, nextUrgentProbeNanos - context.getNowNanos()), () -> {
                nextUrgentProbeNanos = context.getNowNanos()
                        + Math.max(
                                MIN_URGENT_PROBE_INTERVAL_NANOS,
                                subscriptionCountsBySourceId.size() * URGENT_PROBE_INTERVAL_NANOS_PER_SOURCE);
                urgentViewIds.forEach(this::sendProbes);
                urgentViewIds.clear();
            });
        }
        urgentViewIds.add(viewId);
    }

    /** Returns whether a read has asked for proofs so recently that it may still be waiting. */
    boolean isReadWaitingForProofs() {
        return context.getNowNanos() - nextUrgentProbeNanos < URGENT_PROOF_TIMEOUT_NANOS;
    }

    private boolean moveIfDue(SegmentGroup group) {
        Subscription subscription = group.getSubscription();
        if (subscription.hasTimedOut(
                context.getNowNanos(), context.getMetadata().defersMessages())) {
            handleFailure(group);
            return true;
        }
        if (subscription.startPairingIfDue(canReturnToPair(group), context.getNowNanos())) {
            renewSubscription(group);
            return true;
        }
        return false;
    }

    private void releaseWindowSlot(SegmentGroup group) {
        if (window.release(group)) {
            admission.requestRun();
        }
    }

    private void admitWaitingGroups() {
        for (SegmentGroup group = window.pollWaitingGroup(); group != null; group = window.pollWaitingGroup()) {
            if (!group.getSubscription().isActive()) {
                renewSubscription(group);
            }
        }
    }

    private void sendProbes(int urgentViewId) {
        SourceMessage.Probe probe = new SourceMessage.Probe(readStamp(), urgentViewId);
        subscriptionCountsBySourceId.keySet().forEach(sourceId -> send(sourceId, probe, urgentViewId != 0));
    }

    private void handleMessage(long senderId, ByteReader reader) {
        SubscriberMessage message = SubscriberMessage.readFrom(reader);
        SegmentGroup group = groupsBySubscriptionId.get(message.subscriptionId());
        if (group == null) {
            send(senderId, new SourceMessage.Unsubscribe(message.subscriptionId()));
            return;
        }
        switch (message) {
            case SubscriberMessage.Frame frame -> handleFrame(group, frame);
            case SubscriberMessage.Rejection rejection -> handleRejection(group, rejection.cause());
        }
    }

    private void handleFrame(SegmentGroup group, SubscriberMessage.Frame frame) {
        Subscription subscription = group.getSubscription();
        if (frame.sequence() < subscription.getFrameCount()) {
            return;
        }
        // A stamp from the future would pass the gate, and outrank every later proof.
        boolean isProofInvalid = frame.proof() != null && frame.proof().isAfter(readStamp());
        if (frame.sequence() > subscription.getFrameCount() || isProofInvalid || !group.canApply(frame)) {
            context.getCounters().increment(Counters.Counter.FEED_GAPS);
            renewSubscription(group);
            return;
        }
        // Bulk frames leave room for live ones, or each catch-up would cause further ones.
        boolean isBulk = frame.kind() == SubscriberMessage.FrameKind.COPY
                || frame.kind() == SubscriberMessage.FrameKind.CATCH_UP;
        if (writer.getQueuedBytes() > (isBulk ? maxQueuedBytes / 2 : maxQueuedBytes)) {
            endSubscription(group);
            return;
        }
        subscription.recordFrame(frame, recordProof(frame.proof(), subscription.getSourceId()), context.getNowNanos());
        if (frame.proof() != null) {
            releaseWindowSlot(group);
        }
        // The acknowledgement of a keep-alive replaces a lost one, without which the source would never regain credit.
        if (frame.kind() != SubscriberMessage.FrameKind.LIVE) {
            long sourceId = subscription.getSourceId();
            SourceMessage acknowledgement =
                    new SourceMessage.Acknowledgement(subscription.getId(), subscription.getFrameCount());
            // After the last frame of a copy or catch-up, the source does not wait for credit.
            boolean isAwaited = isBulk && !frame.position().isExact();
            segments.acknowledgeFrame(frame, () -> send(sourceId, acknowledgement, isAwaited));
        }
        if (frame.kind() != SubscriberMessage.FrameKind.KEEP_ALIVE) {
            segments.applyFrame(group, frame);
        }
    }

    /** Returns whether the frame has a proof that is not late. Lateness is relative, because this node may be the slow one. */
    private boolean recordProof(@Nullable ProbeStamp proof, long sourceId) {
        if (proof == null) {
            return false;
        }
        if (sourceId != context.getNodeId() && proof.monotonicNanos() - newestRemoteProofNanos > 0) {
            newestRemoteProofNanos = proof.monotonicNanos();
        }
        return newestRemoteProofNanos - proof.monotonicNanos() < MAX_PROOF_LATENESS_NANOS;
    }

    private void handleRejection(SegmentGroup group, SubscriberMessage.RejectionCause cause) {
        List<Long> reachableSourceIds = context.getReplicas(group.getFeed().getBaseRange()).stream()
                .filter(context.getTransport()::isReachable)
                .toList();
        if (cause == SubscriberMessage.RejectionCause.CHAIN_MISMATCH) {
            segments.rebuildDriftedGroup(group);
        } else if (cause == SubscriberMessage.RejectionCause.CHANGE_LOG_TRIMMED
                && group.getSubscription().recordTrimmedSource(reachableSourceIds)) {
            segments.rebuildOutdatedGroup(group);
        } else {
            handleFailure(group);
        }
    }

    /** Tries the next source at once, or at the next tick if every source has just failed. */
    private void handleFailure(SegmentGroup group) {
        group.getSubscription().recordFailure();
        endSubscription(group);
        if (group.getSubscription().getFailureCount() < RangePlacement.REPLICA_COUNT) {
            renewSubscription(group);
        }
    }

    private void handleReachabilityChange(long nodeId, boolean isReachable) {
        for (SegmentGroup group : registry.listGroups()) {
            Subscription subscription = group.getSubscription();
            if (isReachable ? !subscription.isActive() : subscription.getSourceId() == nodeId) {
                renewSubscription(group);
            }
        }
    }

    private boolean canReturnToPair(SegmentGroup group) {
        long pairedId = context.findReachableReplica(group.getFeed().getBaseRange(), findPairedSlot(group));
        return group.getSubscription().getSourceId() != pairedId
                && !context.hasBacklog(pairedId)
                && group.getPosition().isExact();
    }

    /** Returns this node's own slot in the base range if it has one, and otherwise its slot in the view ranges. */
    private int findPairedSlot(SegmentGroup group) {
        int localSlot = context.getReplicas(group.getFeed().getBaseRange()).indexOf(context.getNodeId());
        if (localSlot >= 0) {
            return localSlot;
        }
        return context.getMetadata()
                .ranges()
                .get(group.getViewRanges().nextSetBit(0))
                .getSlot(context.getNodeId());
    }

    private ProbeStamp readStamp() {
        return ProbeStamp.readClock(context.getRuntime().clock())
                .withSchemaVersion(context.getMetadata().schema().version());
    }

    private void send(long sourceId, SourceMessage message) {
        send(sourceId, message, false);
    }

    private void send(long sourceId, SourceMessage message, boolean isUrgent) {
        if (isUrgent) {
            context.getTransport().send(sourceId, Channel.FEED_SOURCE, message);
        } else {
            context.getTransport().sendDeferrable(sourceId, Channel.FEED_SOURCE, message);
        }
    }
}
