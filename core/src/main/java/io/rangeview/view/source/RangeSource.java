package io.rangeview.view.source;

import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.apply.RangeSchema;
import io.rangeview.table.apply.ViewDelta;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.table.row.RowMutation;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.stream.SubscriberMessage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The feeds that one base replica serves: it moves each through its stages, and sends live frames and proofs. Deltas are
 * released only once another voter has derived the same, so a replica that has drifted puts nothing wrong in a view.
 */
final class RangeSource {
    private final ShardContext context;
    private final FeedSource host;
    private final BaseReplica replica;
    private final List<OutgoingFeed> feeds = new ArrayList<>();
    private final FeedIndex feedIndex;
    private final RecentBatches recentBatches = new RecentBatches();
    private final Set<OutgoingFeed> probedFeeds = new LinkedHashSet<>();
    /** Every live feed has had the deltas up to this position, and {@link #recentBatches} holds all later ones. */
    private FeedPosition released;

    private RangeSchema checkedSchema;
    private int catchingUpFeedCount;

    RangeSource(ShardContext context, FeedSource host, BaseReplica replica) {
        this.context = context;
        this.host = host;
        this.replica = replica;
        this.feedIndex = new FeedIndex(context.getLayout().rangeCount());
        this.checkedSchema = replica.getSchema();
        this.released = getAppliedPosition();
    }

    BaseReplica getReplica() {
        return replica;
    }

    List<OutgoingFeed> listFeeds() {
        return List.copyOf(feeds);
    }

    void addFeed(OutgoingFeed feed) {
        feeds.add(feed);
        feedIndex.addFeed(feed);
        awaitHighWaterMark(feed, () -> validateChain(feed));
    }

    void removeFeed(OutgoingFeed feed) {
        feeds.remove(feed);
        feedIndex.removeFeed(feed);
    }

    void recordStageChange(OutgoingFeed.Stage oldStage, OutgoingFeed.Stage newStage) {
        catchingUpFeedCount -= oldStage == OutgoingFeed.Stage.CATCHING_UP ? 1 : 0;
        catchingUpFeedCount += newStage == OutgoingFeed.Stage.CATCHING_UP ? 1 : 0;
    }

    void handleBatch(AppliedBatch batch) {
        recentBatches.addBatch(batch, context.getQueueBytes() / host.getSourceCount());
        boolean hasLostDeltas = !recentBatches.reachesBackTo(released.cursor());
        if (hasLostDeltas) {
            released = getAppliedPosition();
            recentBatches.removeBatchesUpTo(released.cursor());
        }
        if (!hasLostDeltas && replica.getSchema().equals(checkedSchema)) {
            return;
        }
        checkedSchema = replica.getSchema();
        // Backwards, because a feed may remove itself.
        for (int index = feeds.size() - 1; index >= 0; index--) {
            OutgoingFeed feed = feeds.get(index);
            if (replica.getSchema().findView(feed.getViewId()) == null
                    || feed.getStage() == OutgoingFeed.Stage.AWAITING_SCHEMA) {
                resumeIfSchemaIsKnown(feed);
            } else if (hasLostDeltas && feed.getStage() == OutgoingFeed.Stage.LIVE) {
                startCatchUp(feed);
            }
        }
    }

    void releaseDeltas(long verifiedIndex, long verifiedChain) {
        long previousIndex = released.cursor();
        if (verifiedIndex <= previousIndex) {
            return;
        }
        released = FeedPosition.createExact(verifiedIndex, verifiedChain);
        List<AppliedBatch> batches = recentBatches.listBatchesAfter(previousIndex);
        for (AppliedBatch batch : batches) {
            for (ViewDelta delta : batch.deltas()) {
                for (OutgoingFeed feed : feedIndex.findFeeds(delta.viewId(), delta.viewRange())) {
                    if (feed.markDeltasDue(verifiedIndex)) {
                        sendDeltas(feed, batches);
                    }
                }
            }
        }
        if (catchingUpFeedCount == 0) {
            recentBatches.removeBatchesUpTo(verifiedIndex);
        }
    }

    /** Moves {@code feed} to the stage that its position calls for. */
    void advanceFeed(OutgoingFeed feed) {
        FeedPosition position = feed.getPosition();
        if (position.state() != SegmentState.COMPLETE) {
            feed.setStage(OutgoingFeed.Stage.COPYING);
            host.getCopyScheduler().addFeed(feed);
            return;
        }
        feed.setStage(OutgoingFeed.Stage.CATCHING_UP);
        awaitHighWaterMark(feed, () -> {
            boolean isCurrent = position.cursor() >= released.cursor();
            if (position.isExact() && (isCurrent || recentBatches.reachesBackTo(position.cursor()))) {
                startLiveFrames(feed);
            } else {
                startCatchUp(feed);
            }
        });
    }

    /** Includes {@code feed} in the next {@link #sendProofs}. */
    void addProbedFeed(OutgoingFeed feed) {
        probedFeeds.add(feed);
    }

    /** Answers the probes that have arrived so far, all with one read index. */
    void sendProofs(boolean isUrgent) {
        if (probedFeeds.isEmpty()) {
            return;
        }
        List<OutgoingFeed> provenFeeds = List.copyOf(probedFeeds);
        List<ProbeStamp> stamps =
                provenFeeds.stream().map(OutgoingFeed::getLatestStamp).toList();
        probedFeeds.clear();
        replica.confirmFreshness(isConfirmed -> {
            for (int index = 0; isConfirmed && index < provenFeeds.size(); index++) {
                OutgoingFeed feed = provenFeeds.get(index);
                if (feed.getStage() == OutgoingFeed.Stage.LIVE
                        && !replica.isPlanStale(
                                feed.getViewId(), stamps.get(index).schemaVersion())) {
                    FeedPosition position =
                            feed.getPosition().cursor() < released.cursor() ? released : feed.getPosition();
                    feed.sendLiveFrame(position, List.of(), stamps.get(index), isUrgent);
                }
            }
        });
    }

    /** Runs {@code action} once nothing that this replica reads is older than the feed's high-water mark (invariant I6). */
    private void awaitHighWaterMark(OutgoingFeed feed, Runnable action) {
        replica.awaitApplied(feed.getPosition().highWaterMark(), isApplied -> {
            if (!isApplied) {
                host.rejectFeed(feed, SubscriberMessage.RejectionCause.UNAVAILABLE);
            } else if (feed.getStage() != OutgoingFeed.Stage.CLOSED) {
                action.run();
            }
        });
    }

    private void validateChain(OutgoingFeed feed) {
        FeedPosition position = feed.getPosition();
        if (position.chain() == null) {
            acceptFeed(feed);
            return;
        }
        replica.findChain(position.highWaterMark(), chain -> {
            if (chain == null) {
                host.rejectFeed(feed, SubscriberMessage.RejectionCause.CHANGE_LOG_TRIMMED);
            } else if (chain.equals(position.chain())) {
                acceptFeed(feed);
            } else {
                // Unless another voter confirms this replica, it may be the one that is wrong.
                replica.getVerifier()
                        .awaitVerified(
                                position.highWaterMark(),
                                isVerified -> host.rejectFeed(
                                        feed,
                                        isVerified
                                                ? SubscriberMessage.RejectionCause.CHAIN_MISMATCH
                                                : SubscriberMessage.RejectionCause.UNAVAILABLE));
            }
        });
    }

    private void acceptFeed(OutgoingFeed feed) {
        if (feed.getStage() == OutgoingFeed.Stage.VALIDATING) {
            feed.setStage(OutgoingFeed.Stage.AWAITING_SCHEMA);
            feed.sendKeepAlive();
            resumeIfSchemaIsKnown(feed);
        }
    }

    private void resumeIfSchemaIsKnown(OutgoingFeed feed) {
        if (replica.isDropped(feed.getViewId())) {
            host.rejectFeed(feed, SubscriberMessage.RejectionCause.UNAVAILABLE);
        } else if (replica.getSchema().findView(feed.getViewId()) != null) {
            advanceFeed(feed);
        }
    }

    private void startLiveFrames(OutgoingFeed feed) {
        feed.setStage(OutgoingFeed.Stage.LIVE);
        sendDeltas(feed, recentBatches.listBatchesAfter(feed.getPosition().cursor()));
        host.requestFirstProof(feed);
    }

    private void startCatchUp(OutgoingFeed feed) {
        feed.setStage(OutgoingFeed.Stage.CATCHING_UP);
        host.getCatchUpScheduler().addFeed(feed);
    }

    /** Sends a live feed the released deltas of {@code batches}. If it has none there, its next frame spans them. */
    private void sendDeltas(OutgoingFeed feed, List<AppliedBatch> batches) {
        if (feed.getStage() != OutgoingFeed.Stage.LIVE) {
            return;
        }
        List<RowMutation> mutations = new ArrayList<>(0);
        long byteCount = 0;
        long cursor = feed.getPosition().cursor();
        for (AppliedBatch batch : batches) {
            for (ViewDelta delta : batch.deltas()) {
                boolean isSubscribed = delta.viewId() == feed.getViewId()
                        && feed.getViewRanges().get(delta.viewRange());
                if (isSubscribed && delta.index() > cursor && delta.index() <= released.cursor()) {
                    mutations.add(delta.mutation());
                    byteCount += delta.mutation().getByteCount();
                }
            }
        }
        if (mutations.isEmpty()) {
            return;
        }
        if (byteCount > OutgoingFeed.MAX_FRAME_BYTES || context.isSendQueueFull(feed.getSubscriberId())) {
            startCatchUp(feed);
        } else {
            feed.sendLiveFrame(released, mutations, null, false);
        }
    }

    private FeedPosition getAppliedPosition() {
        return FeedPosition.createExact(replica.getAppliedIndex(), replica.getAppliedChain());
    }
}
