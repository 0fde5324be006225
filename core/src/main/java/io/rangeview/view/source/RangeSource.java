package io.rangeview.view.source;

import io.rangeview.schema.Table;
import io.rangeview.table.apply.ViewDeltas;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.PositionHolder;
import io.rangeview.view.stream.RejectionCause;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.stream.StreamEvent;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The feeds that one base replica serves, and their live frames. Deltas are released only once another voter has derived the
 * same, so a replica that has drifted puts nothing wrong in a view.
 *
 * <p>Invariant: the stream of every live feed has been given all of that feed's deltas up to {@link #getReleasedPosition}.
 */
final class RangeSource {
    private static final long MAX_SHARED_FRAME_BYTES = 64 << 10;

    private final BaseReplica replica;
    private final RecentDeltas.RangeDeltas recentDeltas;
    private final FeedIndex feedIndex;
    private final FeedControl control;
    private final Set<OutgoingFeed> feeds = new LinkedHashSet<>();
    private final PositionHolder released = new PositionHolder(FeedPosition.createUnbuilt(SegmentState.COMPLETE, 0));
    private RangeSchema checkedSchema;
    private Set<Integer> checkedSweptViewIds;
    private int liveFeedCount;
    private long confirmedRound;

    /** The deltas from one released position to the next. Small batches share their frames. */
    private final class Release {
        private final long afterIndex;
        private final List<OutgoingFeed> dueFeeds = new ArrayList<>();
        private FeedPosition end;
        private long byteCount;

        Release(long afterIndex, FeedPosition end) {
            this.end = end;
            this.afterIndex = afterIndex;
        }

        void addBatch(DeltaBatch batch) {
            for (ViewDeltas.Cursor delta = batch.deltas().openCursor(); delta.advanceDelta(); ) {
                if (delta.getIndex() > afterIndex && delta.getIndex() <= released.getCursor()) {
                    feedIndex.distributeDelta(replica.getRange(), delta, batch.writeTimeMicros(), dueFeeds);
                    byteCount += delta.getRowBytes();
                }
            }
            end = getReleasedEnd(batch);
            if (byteCount >= MAX_SHARED_FRAME_BYTES) {
                sendFrames();
            }
        }

        void sendFrames() {
            for (OutgoingFeed feed : dueFeeds) {
                if (feed.getSender().isLiveQueueFull()) {
                    control.rejectFeed(feed, RejectionCause.QUEUE_FULL);
                } else {
                    feed.sendLiveFrame(end);
                }
            }
            dueFeeds.clear();
            byteCount = 0;
        }
    }

    RangeSource(BaseReplica replica, RecentDeltas.RangeDeltas recentDeltas, FeedIndex feedIndex, FeedControl control) {
        this.replica = replica;
        this.recentDeltas = recentDeltas;
        this.feedIndex = feedIndex;
        this.control = control;
        this.checkedSchema = replica.getSchema();
        this.checkedSweptViewIds = replica.getPendingWork().sweptViewIds();
    }

    BaseReplica getReplica() {
        return replica;
    }

    RecentDeltas.RangeDeltas getRecentDeltas() {
        return recentDeltas;
    }

    FeedPosition getReleasedPosition() {
        return released.getPosition();
    }

    List<OutgoingFeed> listFeeds() {
        return List.copyOf(feeds);
    }

    boolean hasLiveFeeds() {
        return liveFeedCount > 0;
    }

    /** Returns the latest of the {@link ProofRounds} in which this replica has confirmed its freshness. */
    long getConfirmedRound() {
        return confirmedRound;
    }

    void recordConfirmation(long round) {
        confirmedRound = Math.max(confirmedRound, round);
    }

    /** Accepts {@code feed} once its chain matches and the replica has its view. */
    void addFeed(OutgoingFeed feed) {
        feeds.add(feed);
        if (isBaseTableDamaged(feed)) {
            control.rejectFeed(feed, RejectionCause.UNAVAILABLE);
        } else {
            awaitHighWaterMark(feed, () -> validateChain(feed));
        }
    }

    void closeFeed(OutgoingFeed feed) {
        if (feed.getStage() == OutgoingFeed.Stage.LIVE) {
            liveFeedCount--;
            feedIndex.removeFeed(feed);
        }
        feeds.remove(feed);
        feed.advanceStage(OutgoingFeed.Stage.CLOSED);
    }

    /** Accepts the feeds whose view has been created, and rejects those whose view has been dropped. An aggregate view counts as created only while it has no sweep (invariant I21). */
    void checkSchema() {
        Set<Integer> sweptViewIds = replica.getPendingWork().sweptViewIds();
        if (replica.getSchema().equals(checkedSchema) && sweptViewIds.equals(checkedSweptViewIds)) {
            return;
        }
        checkedSchema = replica.getSchema();
        checkedSweptViewIds = sweptViewIds;
        for (OutgoingFeed feed : listFeeds()) {
            if (replica.isDropped(feed.getViewId()) || feed.getStage() == OutgoingFeed.Stage.AWAITING_SCHEMA) {
                resumeIfSchemaIsKnown(feed);
            } else if (sweptViewIds.contains(feed.getViewId())) {
                control.rejectFeed(feed, RejectionCause.UNAVAILABLE);
            }
        }
    }

    /** Runs {@code action} once nothing that this replica reads is older than the feed's high-water mark (invariant I6). */
    void awaitHighWaterMark(OutgoingFeed feed, Runnable action) {
        replica.awaitApplied(feed.getPosition().highWaterMark(), isApplied -> {
            if (!isApplied) {
                control.rejectFeed(feed, RejectionCause.UNAVAILABLE);
            } else if (feed.getStage() != OutgoingFeed.Stage.CLOSED) {
                action.run();
            }
        });
    }

    /** Gives a feed that has no rows a position, once this replica has released one. */
    void startAtReleasedPosition(OutgoingFeed feed) {
        long index = getReleasedPosition().chain() == null ? replica.getAppliedIndex() : released.getCursor();
        replica.getVerifier().awaitVerified(index, isVerified -> {
            if (!isVerified || getReleasedPosition().chain() == null) {
                control.rejectFeed(feed, RejectionCause.UNAVAILABLE);
            } else if (feed.getStage() != OutgoingFeed.Stage.CLOSED) {
                feed.getSender().sendDeferrable(new StreamEvent.Start(feed.getNumber(), getReleasedPosition()));
                feed.recordSentPosition(getReleasedPosition());
                control.advanceFeed(feed);
            }
        });
    }

    boolean canStartLiveFrames(OutgoingFeed feed) {
        return feed.getPosition().isExact()
                && recentDeltas.reachesBackTo(feed.getPosition().cursor());
    }

    /** Makes {@code feed} live, and sends it the released deltas after its cursor. */
    void startLiveFrames(OutgoingFeed feed) {
        if (feed.getSender().isLiveQueueFull()) {
            control.rejectFeed(feed, RejectionCause.QUEUE_FULL);
            return;
        }
        feed.advanceStage(OutgoingFeed.Stage.LIVE);
        liveFeedCount++;
        feedIndex.addFeed(feed);
        long cursor = feed.getPosition().cursor();
        for (DeltaBatch batch : recentDeltas.listBatchesAfter(cursor)) {
            boolean hasDeltas = false;
            for (ViewDeltas.Cursor delta = batch.deltas().openCursor(); delta.advanceDelta(); ) {
                boolean isSubscribed = delta.getViewId() == feed.getViewId()
                        && feed.getViewRanges().get(delta.getViewRange());
                if (isSubscribed && delta.getIndex() > cursor && delta.getIndex() <= released.getCursor()) {
                    hasDeltas |= feed.addDelta(delta, batch.writeTimeMicros());
                }
            }
            if (hasDeltas) {
                feed.sendLiveFrame(getReleasedEnd(batch));
            }
        }
    }

    void releaseDeltas(long verifiedIndex, long verifiedChain) {
        if (replica.hasDriftMarks()) {
            listFeeds().stream()
                    .filter(this::isBaseTableDamaged)
                    .forEach(feed -> control.rejectFeed(feed, RejectionCause.UNAVAILABLE));
        }
        long previousIndex = released.getCursor();
        FeedPosition position = FeedPosition.createExact(verifiedIndex, verifiedChain);
        released.setPosition(position);
        if (!recentDeltas.reachesBackTo(previousIndex)) {
            listFeeds().stream()
                    .filter(feed -> feed.getStage() == OutgoingFeed.Stage.LIVE && !canStartLiveFrames(feed))
                    .forEach(feed -> control.rejectFeed(feed, RejectionCause.QUEUE_FULL));
        }
        Release release = new Release(previousIndex, position);
        recentDeltas.releaseBatches(verifiedIndex, release::addBatch);
        release.sendFrames();
    }

    private FeedPosition getReleasedEnd(DeltaBatch batch) {
        return batch.end().cursor() < released.getCursor() ? batch.end() : getReleasedPosition();
    }

    private void validateChain(OutgoingFeed feed) {
        FeedPosition position = feed.getPosition();
        if (position.chain() == null) {
            acceptFeed(feed);
            return;
        }
        replica.findChain(position.highWaterMark(), chain -> {
            if (chain == null) {
                control.rejectFeed(feed, RejectionCause.CHANGE_LOG_TRIMMED);
            } else if (chain.equals(position.chain())) {
                acceptFeed(feed);
            } else {
                rejectMismatchedFeed(feed);
            }
        });
    }

    /** Unless another voter confirms this replica, it may be the one that is wrong. */
    private void rejectMismatchedFeed(OutgoingFeed feed) {
        replica.getVerifier().awaitVerified(feed.getPosition().highWaterMark(), isVerified -> {
            RejectionCause cause = isVerified ? RejectionCause.CHAIN_MISMATCH : RejectionCause.UNAVAILABLE;
            control.rejectFeed(feed, cause);
        });
    }

    private void acceptFeed(OutgoingFeed feed) {
        if (feed.getStage() == OutgoingFeed.Stage.VALIDATING) {
            feed.advanceStage(OutgoingFeed.Stage.AWAITING_SCHEMA);
            resumeIfSchemaIsKnown(feed);
        }
    }

    /**
     * An entry that meets a damaged or drifted row yields wrong deltas, which a replica with the same drift confirms. So its view gets neither deltas
     * nor proofs from a replica that refuses reads of the base table.
     */
    private boolean isBaseTableDamaged(OutgoingFeed feed) {
        Table view = replica.getSchema().getSchema().findTable(feed.getViewId());
        return view != null
                && view.view() != null
                && (replica.findDamageRefusal(view.view().baseTableId()) != null
                        || (view.isAggregateView()
                                && replica.findDamageRefusal(InternalTables.getPartialTableId(view.id())) != null));
    }

    private void resumeIfSchemaIsKnown(OutgoingFeed feed) {
        if (replica.isDropped(feed.getViewId()) || isBaseTableDamaged(feed)) {
            control.rejectFeed(feed, RejectionCause.UNAVAILABLE);
        } else if (replica.getSchema().findView(feed.getViewId()) != null
                && !replica.getPendingWork().sweptViewIds().contains(feed.getViewId())) {
            feed.advanceStage(OutgoingFeed.Stage.ACCEPTED);
            control.advanceFeed(feed);
        }
    }
}
