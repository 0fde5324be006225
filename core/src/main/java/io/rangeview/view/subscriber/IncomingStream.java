package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.IntMaps;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.view.stream.Lane;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.SourceMessage;
import io.rangeview.view.stream.StreamEvent;
import io.rangeview.view.stream.StreamRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One stream at its subscriber: the groups that it feeds, their proof, and the requests to its source. The requests of one turn of
 * the loop share a message. A proof without exceptions visits only the groups that it newly covers.
 */
final class IncomingStream {
    private final ShardRuntime runtime;
    private final Transport transport;
    private final long sourceId;
    private final long id;
    private final Consumer<SegmentGroup> proofListener;
    private final StreamReceiver receiver;
    private final Int2ObjectHashMap<SegmentGroup> groupsByFeedNumber = IntMaps.createMap();
    private final Set<SegmentGroup> unsentJoins = new LinkedHashSet<>();
    /** The groups whose subscription is {@code LIVE}, and not {@code COVERED}. */
    private final Set<SegmentGroup> uncoveredGroups = new LinkedHashSet<>();

    private final CoalescedTask flusher;
    private List<StreamRequest> unsentRequests = new ArrayList<>();
    private @Nullable StreamProof proof;
    private BitSet leaderlessRanges = new BitSet();
    private int feedCount;
    private long sequence;
    private int unprovenProbeCount;
    private boolean isFlushUrgent;
    private boolean isClosed;

    private record Interest(int viewId, BitSet viewRanges) {}

    /** Creates a stream that tells {@code proofListener} of each group that starts or stops to follow the stream's proof. */
    IncomingStream(
            ShardRuntime runtime,
            MemoryAccount frameMemory,
            Transport transport,
            long sourceId,
            Consumer<SegmentGroup> proofListener) {
        this.runtime = runtime;
        this.transport = transport;
        this.sourceId = sourceId;
        this.receiver = new StreamReceiver(frameMemory);
        this.id = runtime.random().nextLong();
        this.proofListener = proofListener;
        this.flusher = new CoalescedTask(runtime.loop(), this::flushRequests);
    }

    long getId() {
        return id;
    }

    long getSourceId() {
        return sourceId;
    }

    StreamReceiver getReceiver() {
        return receiver;
    }

    /** Returns the latest proven stamp, or null. */
    @Nullable
    ProbeStamp getProvenStamp() {
        return proof == null ? null : proof.getStamp();
    }

    /** Returns whether the probe with {@code stamp}, or a later one, has been answered or never will be. */
    boolean hasAnswered(ProbeStamp stamp) {
        return isClosed || (proof != null && !stamp.isAfter(proof.getStamp()));
    }

    /** Returns how many periodic probes were sent since the last proof while the source had credit to answer. */
    int getUnprovenProbeCount() {
        return unprovenProbeCount;
    }

    /** Returns whether the source's replica of {@code baseRange} had no leader at the last proof. */
    boolean isLeaderless(int baseRange) {
        return leaderlessRanges.get(baseRange);
    }

    boolean isEmpty() {
        return groupsByFeedNumber.isEmpty();
    }

    List<SegmentGroup> listGroups() {
        return List.copyOf(groupsByFeedNumber.values());
    }

    /** Returns null if the feed has ended, or if the source cannot know of it yet. */
    @Nullable
    SegmentGroup findGroup(int feedNumber) {
        SegmentGroup group = groupsByFeedNumber.get(feedNumber);
        return !unsentJoins.isEmpty() && unsentJoins.contains(group) ? null : group;
    }

    /** Subscribes {@code group} from the position that it has at the end of this turn. */
    void addGroup(SegmentGroup group) {
        group.getSubscription().start(sourceId, feedCount, runtime.getNowNanos());
        groupsByFeedNumber.put(feedCount++, group);
        unsentJoins.add(group);
        isFlushUrgent = true;
        flusher.requestRun();
    }

    void removeGroup(SegmentGroup group) {
        int feedNumber = group.getSubscription().getFeedNumber();
        groupsByFeedNumber.remove(feedNumber);
        uncoveredGroups.remove(group);
        if (!unsentJoins.remove(group)) {
            sendRequest(new StreamRequest.Leave(feedNumber));
        }
        group.getSubscription().stop();
        proofListener.accept(group);
    }

    void markLive(SegmentGroup group) {
        group.getSubscription().markLive(runtime.getNowNanos());
        uncoveredGroups.add(group);
    }

    /** Gives the proof to the live groups that it does not except (invariant I13). */
    void addProof(StreamEvent.Proof event) {
        unprovenProbeCount = 0;
        leaderlessRanges = event.leaderlessBaseRanges();
        if (proof == null) {
            proof = new StreamProof(event.stamp());
        } else if (event.stamp().isAfter(proof.getStamp())) {
            removeCoverage(event);
            proof.setStamp(event.stamp());
        }
        for (SegmentGroup group : List.copyOf(uncoveredGroups)) {
            if (!isExcepted(event, group)) {
                group.getSubscription().addProof(event.stamp(), proof);
                if (group.getSubscription().getStage() == Subscription.Stage.COVERED) {
                    uncoveredGroups.remove(group);
                }
                proofListener.accept(group);
            }
        }
    }

    /** The covered groups have a complete proof that is at least as recent. */
    void addPartialProof(StreamEvent.PartialProof event) {
        for (SegmentGroup group : List.copyOf(uncoveredGroups)) {
            IncomingFeed feed = group.getFeed();
            if (event.baseRanges().get(feed.getBaseRange())
                    && !event.exceptedViewIds().contains(feed.getViewId())) {
                group.getSubscription()
                        .addPartialProof(
                                event.stamp(),
                                event.hasParts(),
                                requireNonNull(proof).getStamp());
                proofListener.accept(group);
            }
        }
    }

    /** Sends a periodic probe, with credit for {@code windowBytes} in each lane. */
    void sendPeriodicProbe(ProbeStamp stamp, long windowBytes) {
        receiver.setWindowBytes(windowBytes);
        unprovenProbeCount += receiver.isWithholdingCredit() ? 0 : 1;
        sendDeferrable(receiver.createCredit(Lane.LIVE));
        sendDeferrable(receiver.createCredit(Lane.BULK));
        sendProbe(new StreamRequest.Probe(stamp, false, false));
    }

    void sendProbe(StreamRequest.Probe probe) {
        isFlushUrgent |= probe.isUrgent();
        sendDeferrable(probe);
    }

    /** Returns the credit of a message that no longer takes memory. */
    void returnCredit(Lane lane, long byteCount) {
        if (receiver.addStoredBytes(lane, byteCount)) {
            sendRequest(receiver.createCredit(lane));
        }
    }

    void sendRequest(StreamRequest request) {
        isFlushUrgent = true;
        sendDeferrable(request);
    }

    /** Queues a request that may wait in the transport for other messages to the same node. */
    void sendDeferrable(StreamRequest request) {
        if (!isClosed) {
            unsentRequests.add(request);
            flusher.requestRun();
        }
    }

    /** Ends the stream and all its subscriptions, and tells the source. */
    void close() {
        isClosed = true;
        receiver.close();
        listGroups().forEach(this::removeGroup);
        transport.send(sourceId, Channel.FEED_SOURCE, SourceMessage.createReset(id));
    }

    private static boolean isExcepted(StreamEvent.Proof event, SegmentGroup group) {
        return event.isExcepted(group.getFeed().getViewId(), group.getFeed().getBaseRange());
    }

    private void removeCoverage(StreamEvent.Proof event) {
        if (!event.hasExceptions()) {
            return;
        }
        for (SegmentGroup group : groupsByFeedNumber.values()) {
            Subscription subscription = group.getSubscription();
            if (subscription.getStage() == Subscription.Stage.COVERED && isExcepted(event, group)) {
                subscription.removeCoverage();
                uncoveredGroups.add(group);
                proofListener.accept(group);
            }
        }
    }

    private void flushRequests() {
        if (isClosed) {
            return;
        }
        Map<Interest, List<StreamRequest.FeedStart>> startsByInterest = new LinkedHashMap<>();
        for (SegmentGroup group : unsentJoins) {
            IncomingFeed feed = group.getFeed();
            int feedNumber = group.getSubscription().getFeedNumber();
            startsByInterest
                    .computeIfAbsent(
                            new Interest(feed.getViewId(), group.computeSubscribedRanges()), _ -> new ArrayList<>())
                    .add(new StreamRequest.FeedStart(
                            feedNumber, feed.getBaseRange(), feed.getEpoch(), group.getPosition()));
        }
        unsentJoins.clear();
        List<StreamRequest> requests = unsentRequests;
        unsentRequests = new ArrayList<>();
        startsByInterest.forEach((interest, starts) ->
                requests.add(new StreamRequest.Join(interest.viewId(), interest.viewRanges(), starts)));
        if (!requests.isEmpty()) {
            sendMessage(new SourceMessage(id, ++sequence, requests));
        }
    }

    private void sendMessage(SourceMessage message) {
        if (isFlushUrgent) {
            transport.send(sourceId, Channel.FEED_SOURCE, message);
        } else {
            transport.sendDeferrable(sourceId, Channel.FEED_SOURCE, message);
        }
        isFlushUrgent = false;
    }
}
