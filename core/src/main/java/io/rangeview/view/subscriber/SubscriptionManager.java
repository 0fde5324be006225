package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.metrics.Counters;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.RejectionCause;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.stream.SourceMessage;
import io.rangeview.view.stream.StreamRequest;
import io.rangeview.view.stream.StreamTiming;
import io.rangeview.view.stream.SubscriberMessage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Keeps each segment group of one shard subscribed at one source, over one stream for each source. Periodic work visits the
 * streams, and of the groups only those that are not yet covered by the proof of their paired source.
 *
 * <p>A stream that is reset, or whose source is unreachable, slow or gives no proofs, loses all its feeds at once. A feed moves
 * alone if it is rejected or {@linkplain Subscription#hasTimedOut times out}, and returns to its paired source after a delay.
 */
final class SubscriptionManager {
    private static final long MAX_UNPROVEN_PROBES =
            StreamTiming.PROOF_TIMEOUT_NANOS / StreamTiming.PROBE_INTERVAL_NANOS;
    private static final long MIN_URGENT_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
    private static final long URGENT_PROBE_INTERVAL_NANOS_PER_STREAM = TimeUnit.MICROSECONDS.toNanos(300);
    private static final long SYNCHRONIZATION_TIMEOUT_NANOS = 2 * StreamTiming.PROBE_INTERVAL_NANOS;
    private static final long GATE_DELAY_NANOS_PER_STREAM = TimeUnit.MICROSECONDS.toNanos(100);
    private static final long MIN_WINDOW_BYTES = 64 << 10;
    /** More would wait in the connection's queue, in front of Raft's messages. */
    private static final long MAX_WINDOW_BYTES = 4 << 20;

    private final SubscriberEnvironment environment;
    private final ShardRuntime runtime;
    private final Transport transport;
    private final SiteReturnMonitor siteReturn;
    private final SourceSelector selector;
    private final ViewWriter writer;
    private final FeedConsumer consumer;
    private final EventApplier applier;
    private final CoalescedTask delayedGateUpdate;
    private final Map<Long, IncomingStream> streamsBySourceId = new TreeMap<>();
    /** Includes every group that needs a source and is not covered by the proof of its paired one. */
    private final Set<SegmentGroup> monitoredGroups = new LinkedHashSet<>();

    private long nextUrgentProbeNanos;
    private long lastProofRequestNanos;
    private boolean isUrgentProbeScheduled;

    SubscriptionManager(
            SubscriberEnvironment environment, ViewWriter writer, FrameWriter frameWriter, FeedConsumer consumer) {
        this.environment = environment;
        this.runtime = environment.runtime();
        this.transport = environment.transport();
        this.siteReturn = new SiteReturnMonitor(environment);
        this.selector = new SourceSelector(environment, siteReturn);
        this.writer = writer;
        this.consumer = consumer;
        this.applier = new EventApplier(runtime.clock(), writer, frameWriter, consumer, new EventListener());
        this.delayedGateUpdate = new CoalescedTask(
                task -> runtime.loop().schedule(streamsBySourceId.size() * GATE_DELAY_NANOS_PER_STREAM, task),
                writer::markProofsChanged);
        this.nextUrgentProbeNanos = runtime.getNowNanos();
        this.lastProofRequestNanos = runtime.getNowNanos() - StreamTiming.PROOF_TIMEOUT_NANOS;
        transport.setDecodingHandler(
                Channel.FEED_SUBSCRIBER, SubscriberMessage.class, SubscriberMessage::readFrom, this::handleMessage);
        transport.addPeerListener(this::handleReachabilityChange);
        runtime.loop().scheduleRepeatedly(StreamTiming.PROBE_INTERVAL_NANOS, this::handleTick);
    }

    /** Replaces the group's subscription, if it has one, with one that starts at its current position. */
    void renewSubscription(SegmentGroup group) {
        endSubscription(group);
        if (!consumer.needsSource(group)) {
            return;
        }
        monitoredGroups.add(group);
        long sourceId = selector.selectSource(group);
        if (sourceId != ShardRuntime.NO_NODE) {
            getOrOpenStream(sourceId).addGroup(group);
        }
    }

    void endSubscription(SegmentGroup group) {
        if (group.getSubscription().isActive()) {
            getStream(group).removeGroup(group);
        }
    }

    /** Starts and ends the subscriptions of {@code groups} after a change of the metadata. */
    void reconcileSubscriptions(List<SegmentGroup> groups) {
        for (SegmentGroup group : groups) {
            monitoredGroups.add(group);
            if (group.getSubscription().isActive() != consumer.needsSource(group)) {
                renewSubscription(group);
            }
        }
    }

    /** Probes all streams soon. Concurrent requests share a probe. */
    void requestProofs() {
        lastProofRequestNanos = runtime.getNowNanos();
        scheduleUrgentProbes();
    }

    /**
     * Runs {@code callback} once the cursor of each live feed is past all writes that were acknowledged before this call. It gives
     * up on a source that does not answer in time, so the caller must check the cursors on which it depends.
     *
     * <p>An urgent probe costs a read index of every range of the cluster, and a restore makes several for each moved replica. So with
     * many sources, the probes wait for their periodic rounds.
     */
    void synchronizeCursors(Runnable callback) {
        ProbeStamp stamp = readStamp();
        List<IncomingStream> streams = List.copyOf(streamsBySourceId.values());
        boolean isUrgent = !hasManySources();
        streams.forEach(stream -> stream.sendProbe(new StreamRequest.Probe(stamp, isUrgent, true)));
        awaitProofs(streams, stamp, callback);
    }

    private void awaitProofs(List<IncomingStream> streams, ProbeStamp stamp, Runnable callback) {
        if (streams.stream().allMatch(stream -> stream.hasAnswered(stamp))
                || stamp.computeAgeNanos(runtime.clock()) >= SYNCHRONIZATION_TIMEOUT_NANOS) {
            callback.run();
        } else {
            runtime.loop().schedule(MIN_URGENT_PROBE_INTERVAL_NANOS, () -> awaitProofs(streams, stamp, callback));
        }
    }

    private void scheduleUrgentProbes() {
        if (isUrgentProbeScheduled) {
            return;
        }
        isUrgentProbeScheduled = true;
        runtime.loop().schedule(Math.max(1, nextUrgentProbeNanos - runtime.getNowNanos()), () -> {
            isUrgentProbeScheduled = false;
            long intervalNanos = streamsBySourceId.size() * URGENT_PROBE_INTERVAL_NANOS_PER_STREAM;
            nextUrgentProbeNanos = runtime.getNowNanos() + Math.max(MIN_URGENT_PROBE_INTERVAL_NANOS, intervalNanos);
            StreamRequest probe = new StreamRequest.Probe(readStamp(), true, false);
            streamsBySourceId.values().forEach(stream -> stream.sendRequest(probe));
        });
    }

    private boolean hasManySources() {
        return streamsBySourceId.size() > Transport.MAX_PEER_COUNT_WITHOUT_DEFERRAL;
    }

    private ProbeStamp readStamp() {
        // The probe must carry the current second, so that its proof covers the expiries up to then.
        runtime.clusterClock().reachCurrentSecond();
        return ProbeStamp.readClock(runtime.clock())
                .withSchemaVersion(environment.getMetadata().schema().version());
    }

    private IncomingStream getStream(SegmentGroup group) {
        return requireNonNull(streamsBySourceId.get(group.getSubscription().getSourceId()));
    }

    private IncomingStream getOrOpenStream(long sourceId) {
        IncomingStream stream = streamsBySourceId.get(sourceId);
        if (stream == null) {
            stream = new IncomingStream(
                    runtime, environment.frameMemory(), transport, sourceId, this::handleCoverageChange);
            streamsBySourceId.put(sourceId, stream);
            stream.sendPeriodicProbe(readStamp(), computeWindowBytes());
        }
        return stream;
    }

    /** Divides the shard's limit among both lanes of all streams. */
    private long computeWindowBytes() {
        return Math.clamp(
                environment.frameMemory().getLimitBytes() / 2 / streamsBySourceId.size(),
                MIN_WINDOW_BYTES,
                MAX_WINDOW_BYTES);
    }

    private void handleCoverageChange(SegmentGroup group) {
        monitoredGroups.add(group);
        writer.markGateOutdated(group.getFeed());
    }

    /** Ends {@code stream}, unless it has ended already, and subscribes its groups again. */
    private void replaceStream(IncomingStream stream) {
        if (streamsBySourceId.remove(stream.getSourceId(), stream)) {
            List<SegmentGroup> groups = stream.listGroups();
            stream.close();
            groups.forEach(this::renewSubscription);
        }
    }

    private void handleMessage(long senderId, SubscriberMessage message) {
        IncomingStream stream = streamsBySourceId.get(senderId);
        if (stream == null || stream.getId() != message.streamId()) {
            if (!message.isReset()) {
                transport.send(senderId, Channel.FEED_SOURCE, SourceMessage.createReset(message.streamId()));
            }
            return;
        }
        switch (message.isReset()
                ? StreamReceiver.Order.GAP
                : stream.getReceiver().acceptMessage(message)) {
            case NEXT -> applier.addMessage(stream, message);
            case GAP -> handleGap(stream);
            case DUPLICATE -> {}
        }
    }

    private void handleGap(IncomingStream stream) {
        environment.counters().increment(Counters.Counter.FEED_GAPS);
        replaceStream(stream);
    }

    private void handleReachabilityChange(long nodeId, boolean isReachable) {
        IncomingStream stream = streamsBySourceId.get(nodeId);
        if (isReachable) {
            monitoredGroups.stream()
                    .filter(group -> !group.getSubscription().isActive())
                    .toList()
                    .forEach(this::renewSubscription);
        } else if (stream != null) {
            replaceStream(stream);
        }
    }

    private void handleTick() {
        siteReturn.handleTick(monitoredGroups);
        List.copyOf(streamsBySourceId.values()).forEach(this::checkStream);
        List.copyOf(monitoredGroups).forEach(this::checkGroup);
    }

    private void checkStream(IncomingStream stream) {
        if (stream.isEmpty() || stream.getUnprovenProbeCount() >= MAX_UNPROVEN_PROBES) {
            stream.listGroups().forEach(group -> group.getSubscription().recordFailure());
            replaceStream(stream);
            return;
        }
        stream.sendPeriodicProbe(readStamp(), computeWindowBytes());
        if (environment.isSlow().test(stream.getSourceId())) {
            stream.listGroups().stream()
                    .filter(selector::canSelectHealthySource)
                    .forEach(this::renewSubscription);
        }
    }

    private void checkGroup(SegmentGroup group) {
        Subscription subscription = group.getSubscription();
        if (!subscription.isActive()) {
            monitoredGroups.remove(group);
            renewSubscription(group);
            return;
        }
        if (hasTimedOut(group)) {
            handleFailure(group);
        } else if (selector.isPairedSource(group, subscription.getSourceId())) {
            if (subscription.getStage() == Subscription.Stage.COVERED) {
                monitoredGroups.remove(group);
            }
        } else if (subscription.startPairingIfDue(selector.canReturnToPair(group), runtime.getNowNanos())) {
            renewSubscription(group);
        }
    }

    /** Under overload a range's proofs come in bursts, one for each applied batch, and a move would only add work. */
    private boolean hasTimedOut(SegmentGroup group) {
        Subscription subscription = group.getSubscription();
        ProbeStamp provenStamp = getStream(group).getProvenStamp();
        boolean isCopying = group.getState() == SegmentState.COPYING;
        boolean isLeaderless = getStream(group).isLeaderless(group.getFeed().getBaseRange());
        if (provenStamp == null || !subscription.hasTimedOut(provenStamp.monotonicNanos(), isCopying, isLeaderless)) {
            return false;
        }
        boolean isFresh = group.getGateStatus().isFresh(runtime.clock(), StreamTiming.MAX_OVERLOADED_PROOF_AGE_NANOS);
        return !(subscription.isLive() && isFresh && selector.isBacklogShared(group));
    }

    /** Tries the next source at once, or at the next tick if every source has just failed. */
    private void handleFailure(SegmentGroup group) {
        group.getSubscription().recordFailure();
        endSubscription(group);
        if (group.getSubscription().getFailureCount()
                < environment.getMetadata().replicaLayout().replicaCount()) {
            renewSubscription(group);
        }
    }

    private final class EventListener implements EventApplier.Listener {
        /** A read that waits for proofs must not wait for the next periodic probe because the feed has moved meanwhile. */
        @Override
        public void handleLiveFeed(SegmentGroup group) {
            if (runtime.getNowNanos() - lastProofRequestNanos < StreamTiming.PROOF_TIMEOUT_NANOS) {
                scheduleUrgentProbes();
            }
        }

        @Override
        public void handleProof() {
            // A gate state costs one step for each stream, so the proofs of many streams share one.
            if (hasManySources()) {
                delayedGateUpdate.requestRun();
            } else {
                writer.markProofsChanged();
            }
        }

        @Override
        public void handleRejection(SegmentGroup group, RejectionCause cause) {
            switch (cause) {
                case UNAVAILABLE -> handleFailure(group);
                case QUEUE_FULL -> renewSubscription(group);
                case CHAIN_MISMATCH -> consumer.rebuildDriftedGroup(group);
                case CHANGE_LOG_TRIMMED -> {
                    if (group.getSubscription().recordTrimmedSource(selector.listReachableSources(group))) {
                        consumer.rebuildOutdatedGroup(group);
                    } else {
                        handleFailure(group);
                    }
                }
            }
        }

        @Override
        public void handleInvalidEvent(IncomingStream stream) {
            handleGap(stream);
        }
    }
}
