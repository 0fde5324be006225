package io.rangeview.view.source;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.runtime.IntMaps;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.ReplicaObserver;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.RejectionCause;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.stream.SourceMessage;
import io.rangeview.view.stream.StreamEvent;
import io.rangeview.view.stream.StreamRequest;
import io.rangeview.view.stream.StreamTiming;
import io.rangeview.view.stream.SubscriberMessage;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Serves the streams of one shard from its base replicas, and passes each feed to the producer of its next frames. */
public final class FeedSource implements ReplicaObserver {
    private static final long PIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(20);

    private final ShardRuntime runtime;
    private final Transport transport;
    private final IntSupplier featureVersionSupplier;
    private final IntFunction<@Nullable BaseReplica> replicaFinder;
    private final Map<Long, OutgoingStream> streamsById = new LinkedHashMap<>();
    private final Int2ObjectHashMap<RangeSource> sourcesByRange = IntMaps.createMap();
    /** The feeds that become live once their subscriber has stored their last copy or catch-up frame. */
    private final Set<OutgoingFeed> drainingFeeds = new HashSet<>();

    private final FeedControl control = new Control();
    private final FrameBuilderPool frameBuilders = new FrameBuilderPool();
    private final FeedIndex feedIndex;
    private final RecentDeltas recentDeltas;
    private final MemoryAccount queuePool;
    private final ProofRounds proofRounds;
    private final CopyScheduler copyScheduler;
    private final CatchUpScheduler catchUpScheduler;

    public FeedSource(
            SourceEnvironment environment,
            Transport transport,
            IntSupplier featureVersionSupplier,
            int rangeCount,
            MemoryAccounts memory,
            IntFunction<@Nullable BaseReplica> replicaFinder) {
        this.runtime = environment.runtime();
        this.transport = transport;
        this.featureVersionSupplier = featureVersionSupplier;
        this.replicaFinder = replicaFinder;
        this.feedIndex = new FeedIndex(rangeCount);
        int shardIndex = runtime.shardIndex();
        this.recentDeltas = new RecentDeltas(
                runtime.clock(),
                memory.getAccount(MemoryUse.UNVERIFIED_DELTAS, shardIndex),
                memory.getAccount(MemoryUse.ARCHIVED_DELTAS, shardIndex));

        this.queuePool = memory.getAccount(MemoryUse.OUTGOING_FRAMES, shardIndex);
        this.proofRounds = new ProofRounds(runtime, sourcesByRange.values(), streamsById::size, featureVersionSupplier);
        this.copyScheduler = new CopyScheduler(environment, control);
        this.catchUpScheduler =
                new CatchUpScheduler(environment, control, memory.getAccount(MemoryUse.CATCH_UP_READERS, shardIndex));
        transport.setHandler(Channel.FEED_SOURCE, this::handleMessage);
        transport.addPeerListener((nodeId, isReachable) ->
                resetStreams(stream -> !isReachable && stream.getSender().getSubscriberId() == nodeId));
        runtime.loop().scheduleRepeatedly(StreamTiming.PROBE_INTERVAL_NANOS, this::handleTick);
        runtime.loop().scheduleRepeatedly(PIN_INTERVAL_NANOS, this::pinChangeLogs);
    }

    @Override
    public void handleBatch(BaseReplica replica, AppliedBatch batch) {
        RangeSource source = getOrCreateSource(replica, batch.record().firstIndex() - 1);
        if (batch.deltaBytes() > 0) {
            FeedPosition end = FeedPosition.createExact(
                    batch.record().getLastIndex(), batch.record().getLastChain());
            source.getRecentDeltas()
                    .addBatch(new DeltaBatch(end, batch.firstDeltaTimeMicros(), batch.deltas()), batch.deltaBytes());
        }
        source.checkSchema();
    }

    @Override
    public void handleVerified(BaseReplica replica, long index, long chain) {
        if (!replica.isClosed()) {
            getOrCreateSource(replica, replica.getAppliedIndex()).releaseDeltas(index, chain);
        }
    }

    @Override
    public void handleClose(BaseReplica replica) {
        RangeSource source = sourcesByRange.get(replica.getRange());
        if (source != null) {
            source.listFeeds().forEach(feed -> control.rejectFeed(feed, RejectionCause.UNAVAILABLE));
            source.getRecentDeltas().close();
            sourcesByRange.remove(replica.getRange());
        }
    }

    private RangeSource getOrCreateSource(BaseReplica replica, long startIndex) {
        RangeSource source = sourcesByRange.get(replica.getRange());
        if (source == null) {
            source = new RangeSource(replica, recentDeltas.openRange(startIndex), feedIndex, control);
            sourcesByRange.put(replica.getRange(), source);
        }
        return source;
    }

    private RangeSource getSource(int baseRange) {
        return requireNonNull(sourcesByRange.get(baseRange));
    }

    private void handleMessage(long senderId, ByteReader reader) {
        SourceMessage message = SourceMessage.readFrom(reader);
        OutgoingStream stream = streamsById.get(message.streamId());
        if (stream == null && message.sequence() == 1) {
            stream = openStream(senderId, message.streamId());
        }
        if (stream == null || stream.getSender().getSubscriberId() != senderId) {
            if (!message.isReset()) {
                transport.send(senderId, Channel.FEED_SUBSCRIBER, SubscriberMessage.createReset(message.streamId()));
            }
        } else if (message.isReset()) {
            closeStream(stream);
        } else if (message.sequence() > stream.getRequestSequence() + 1) {
            resetStreams(stream::equals);
        } else if (message.sequence() == stream.getRequestSequence() + 1) {
            stream.recordMessage(runtime.getNowNanos());
            for (StreamRequest request : message.requests()) {
                handleRequest(stream, request);
            }
        }
    }

    private void handleRequest(OutgoingStream stream, StreamRequest request) {
        switch (request) {
            case StreamRequest.Join join -> join.feeds().forEach(start -> openFeed(stream, join, start));
            case StreamRequest.Leave(int feedNumber) -> {
                OutgoingFeed feed = stream.findFeed(feedNumber);
                if (feed != null) {
                    closeFeed(feed);
                }
            }
            case StreamRequest.Acknowledgement(int feedNumber) -> {
                OutgoingFeed feed = stream.findFeed(feedNumber);
                if (feed != null) {
                    acknowledgeFrame(feed);
                }
            }
            case StreamRequest.Credit credit -> stream.getSender().addCredit(credit);
            case StreamRequest.Probe probe -> proofRounds.addProbe(stream, probe);
        }
    }

    private OutgoingStream openStream(long subscriberId, long streamId) {
        var sender = new StreamSender(runtime, transport, subscriberId, streamId, queuePool, this::requestDispatch);
        OutgoingStream stream = new OutgoingStream(
                sender, baseRange -> getSource(baseRange).getReleasedPosition(), runtime.getNowNanos());
        streamsById.put(streamId, stream);
        return stream;
    }

    private void resetStreams(Predicate<OutgoingStream> predicate) {
        for (OutgoingStream stream :
                streamsById.values().stream().filter(predicate).toList()) {
            closeStream(stream);
            StreamSender sender = stream.getSender();
            SubscriberMessage reset = SubscriberMessage.createReset(sender.getStreamId());
            transport.send(sender.getSubscriberId(), Channel.FEED_SUBSCRIBER, reset);
        }
    }

    private void closeStream(OutgoingStream stream) {
        stream.getSender().close();
        stream.listFeeds().forEach(this::closeFeed);
        streamsById.remove(stream.getSender().getStreamId());
    }

    private void openFeed(OutgoingStream stream, StreamRequest.Join join, StreamRequest.FeedStart start) {
        if (stream.findFeed(start.feedNumber()) != null) {
            return;
        }
        BaseReplica replica = replicaFinder.apply(start.baseRange());
        if (replica == null || replica.getEpoch() != start.epoch()) {
            stream.getSender().sendNow(new StreamEvent.Rejection(start.feedNumber(), RejectionCause.UNAVAILABLE));
            return;
        }
        OutgoingFeed feed = new OutgoingFeed(
                runtime.clock(), featureVersionSupplier, stream.getSender(), frameBuilders, replica, join, start);
        stream.addFeed(feed);
        getOrCreateSource(replica, replica.getAppliedIndex()).addFeed(feed);
    }

    private void acknowledgeFrame(OutgoingFeed feed) {
        feed.acknowledgeFrame();
        if (!feed.hasUnacknowledgedFrames() && drainingFeeds.remove(feed)) {
            control.advanceFeed(feed);
        }
        requestDispatch();
    }

    private void closeFeed(OutgoingFeed feed) {
        getSource(feed.getReplica().getRange()).closeFeed(feed);
        requireNonNull(streamsById.get(feed.getSender().getStreamId())).removeFeed(feed);
        drainingFeeds.remove(feed);
        catchUpScheduler.removeFeed(feed);
        copyScheduler.requestDispatch();
    }

    private void requestDispatch() {
        copyScheduler.requestDispatch();
        catchUpScheduler.requestDispatch();
    }

    private void handleTick() {
        long nowNanos = runtime.getNowNanos();
        resetStreams(stream -> stream.hasTimedOut(nowNanos));
        for (OutgoingStream stream : streamsById.values()) {
            stream.getSender().checkBulkLane();
            if (stream.areCursorsDue(nowNanos)) {
                stream.sendCursors(nowNanos);
            }
        }
        recentDeltas.removeExpiredBatches();
        requestDispatch();
    }

    /** A rebuild catches up from the index at which its copy started, possibly at another replica. */
    private void pinChangeLogs() {
        for (OutgoingStream stream : List.copyOf(streamsById.values())) {
            for (OutgoingFeed feed : stream.listFeeds()) {
                if (feed.getStage() != OutgoingFeed.Stage.LIVE
                        && feed.getPosition().cursor() > 0) {
                    feed.getReplica().pinChangeLog(feed.getPosition().cursor());
                }
            }
        }
    }

    private final class Control implements FeedControl {
        @Override
        public void advanceFeed(OutgoingFeed feed) {
            if (feed.getStage() == OutgoingFeed.Stage.CLOSED) {
                return;
            }
            RangeSource source = getSource(feed.getReplica().getRange());
            if (feed.getPosition().state() == SegmentState.AWAITING_PEER) {
                source.startAtReleasedPosition(feed);
                return;
            }
            if (feed.getPosition().state() != SegmentState.COMPLETE) {
                feed.advanceStage(OutgoingFeed.Stage.COPYING);
                copyScheduler.addFeed(feed);
                return;
            }
            if (feed.getStage() == OutgoingFeed.Stage.COPYING) {
                feed.advanceStage(OutgoingFeed.Stage.CATCHING_UP);
            }
            source.awaitHighWaterMark(feed, () -> {
                if (!source.canStartLiveFrames(feed)) {
                    feed.advanceStage(OutgoingFeed.Stage.CATCHING_UP);
                    catchUpScheduler.addFeed(feed);
                } else if (feed.hasUnacknowledgedFrames()) {
                    drainingFeeds.add(feed);
                } else {
                    source.startLiveFrames(feed);
                }
            });
        }

        @Override
        public void rejectFeed(OutgoingFeed feed, RejectionCause cause) {
            if (feed.getStage() != OutgoingFeed.Stage.CLOSED) {
                closeFeed(feed);
                RejectionCause sentCause = feed.getReplica().isClosed() ? RejectionCause.UNAVAILABLE : cause;
                feed.getSender().sendNow(new StreamEvent.Rejection(feed.getNumber(), sentCause));
            }
        }
    }
}
