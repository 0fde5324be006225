package io.rangeview.view.source;

import static java.util.Objects.requireNonNull;

import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.EventLoop;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.view.feed.FeedPosition;
import io.rangeview.view.feed.SubscriberMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Serves the feeds of one shard that are catching up, one chunk at a time each, in turn. */
final class CatchUpScheduler {
    /** A chunk takes several turns of the loop, so under load fewer chunks could not keep up with the writes. */
    private static final int MAX_RUNNING_CHUNKS = 4;

    private final ShardContext context;
    private final FeedSource host;
    private final Set<OutgoingFeed> waitingFeeds = new LinkedHashSet<>();
    private final CoalescedTask dispatcher;
    private int runningChunkCount;

    CatchUpScheduler(ShardContext context, FeedSource host) {
        this.context = context;
        this.host = host;
        this.dispatcher = new CoalescedTask(context.getRuntime().loop(), this::startReads);
    }

    void addFeed(OutgoingFeed feed) {
        waitingFeeds.add(feed);
        requestDispatch();
    }

    void removeFeed(OutgoingFeed feed) {
        waitingFeeds.remove(feed);
    }

    void requestDispatch() {
        if (!waitingFeeds.isEmpty()) {
            dispatcher.requestRun();
        }
    }

    private void startReads() {
        Iterator<OutgoingFeed> feeds = waitingFeeds.iterator();
        while (runningChunkCount < MAX_RUNNING_CHUNKS && feeds.hasNext()) {
            OutgoingFeed feed = feeds.next();
            if (feed.hasCredit()) {
                feeds.remove();
                startRead(feed);
            }
        }
    }

    private void startRead(OutgoingFeed feed) {
        BaseReplica replica = feed.getSource().getReplica();
        ViewFunction view = requireNonNull(replica.getSchema().findView(feed.getViewId()));
        CatchUpReader reader = new CatchUpReader(
                replica.getKeyspace(),
                view,
                feed.getViewRanges(),
                replica.getLargeColumnIds(view.getBaseTableId()),
                feed.getPosition().cursor(),
                context.getFaults().getChunkSize(CatchUpReader.MAX_CHANGED_ROWS));
        runningChunkCount++;
        replica.readVerifiedSnapshot(context.getRuntime().foregroundWorkers(), reader::readChunk, chunk -> {
            if (chunk == null || replica.isDropped(feed.getViewId())) {
                host.rejectFeed(feed, SubscriberMessage.RejectionCause.UNAVAILABLE);
                finishChunk();
            } else if (chunk.isEmpty()) {
                host.rejectFeed(feed, SubscriberMessage.RejectionCause.CHANGE_LOG_TRIMMED);
                finishChunk();
            } else {
                sendFrames(
                        feed,
                        chunk.get().position(),
                        new ArrayDeque<>(chunk.get().mutations()));
            }
        });
    }

    /**
     * Sends a chunk that ends at {@code end}. Its first frame raises the high-water mark, and only its last moves the
     * cursor. So a frame that the transport dropped would make the next subscription repeat the whole chunk.
     */
    private void sendFrames(OutgoingFeed feed, FeedPosition end, ArrayDeque<RowMutation> unsentMutations) {
        while (feed.getStage() != OutgoingFeed.Stage.CLOSED) {
            if (!feed.hasCredit() || context.isSendQueueLong(feed.getSubscriberId())) {
                EventLoop loop = context.getRuntime().loop();
                loop.schedule(ShardContext.SEND_RETRY_DELAY_NANOS, () -> sendFrames(feed, end, unsentMutations));
                return;
            }
            List<RowMutation> mutations = takeFrameMutations(unsentMutations);
            if (unsentMutations.isEmpty()) {
                feed.sendPacedFrame(SubscriberMessage.FrameKind.CATCH_UP, end, mutations);
                feed.getSource().advanceFeed(feed);
                break;
            }
            long cursor = feed.getPosition().cursor();
            FeedPosition partial = new FeedPosition(end.state(), cursor, end.highWaterMark(), end.chain(), null);
            feed.sendPacedFrame(SubscriberMessage.FrameKind.CATCH_UP, partial, mutations);
        }
        finishChunk();
    }

    private static List<RowMutation> takeFrameMutations(ArrayDeque<RowMutation> unsentMutations) {
        List<RowMutation> mutations = new ArrayList<>();
        long byteCount = 0;
        while (byteCount < OutgoingFeed.MAX_FRAME_BYTES && !unsentMutations.isEmpty()) {
            mutations.add(unsentMutations.removeFirst());
            byteCount += mutations.getLast().getByteCount();
        }
        return mutations;
    }

    private void finishChunk() {
        runningChunkCount--;
        requestDispatch();
    }
}
