package io.rangeview.view.source;

import static java.util.Objects.requireNonNull;

import io.rangeview.runtime.CoalescedTask;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.view.feed.FeedPosition;
import io.rangeview.view.feed.SubscriberMessage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Serves the feeds of one shard that are catching up, one chunk at a time each, in turn. */
final class CatchUpScheduler {
    private static final int MAX_RUNNING_READS = 2;
    private static final int MAX_FRAME_BYTES = 8 << 20;

    private final ShardContext context;
    private final FeedSource host;
    private final Set<OutgoingFeed> waitingFeeds = new LinkedHashSet<>();
    private final CoalescedTask dispatcher;
    private int runningReadCount;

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
        while (runningReadCount < MAX_RUNNING_READS && feeds.hasNext()) {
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
                feed.getPosition().cursor(),
                context.getFaults().getChunkSize(CatchUpReader.MAX_CHANGED_ROWS));
        runningReadCount++;
        replica.readVerifiedSnapshot(context.getRuntime().foregroundWorkers(), reader::readChunk, chunk -> {
            runningReadCount--;
            requestDispatch();
            if (chunk == null || replica.isDropped(feed.getViewId())) {
                host.rejectFeed(feed, SubscriberMessage.RejectionCause.UNAVAILABLE);
            } else if (chunk.isEmpty()) {
                host.rejectFeed(feed, SubscriberMessage.RejectionCause.CHANGE_LOG_TRIMMED);
            } else if (feed.getStage() != OutgoingFeed.Stage.CLOSED) {
                sendChunk(feed, chunk.get());
                feed.getSource().advanceFeed(feed);
            }
        });
    }

    /** The first frame of a chunk raises the high-water mark, and only the last moves the cursor. */
    private static void sendChunk(OutgoingFeed feed, CatchUpReader.Chunk chunk) {
        FeedPosition end = chunk.position();
        FeedPosition partial =
                new FeedPosition(end.state(), feed.getPosition().cursor(), end.highWaterMark(), end.chain(), null);
        List<RowMutation> mutations = new ArrayList<>();
        long byteCount = 0;
        for (RowMutation mutation : chunk.mutations()) {
            if (byteCount >= MAX_FRAME_BYTES) {
                feed.sendPacedFrame(SubscriberMessage.FrameKind.CATCH_UP, partial, mutations);
                mutations = new ArrayList<>();
                byteCount = 0;
            }
            mutations.add(mutation);
            byteCount += mutation.getByteCount();
        }
        feed.sendPacedFrame(SubscriberMessage.FrameKind.CATCH_UP, end, mutations);
    }
}
