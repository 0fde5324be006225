package io.rangeview.view.subscriber;

import io.rangeview.request.CutPosition;
import io.rangeview.view.stream.ProbeStamp;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Waits until one shard has stored all frames up to the cursors of a cut. A source reports a cursor that has passed no row only every few seconds, so a
 * proof that was requested after the start of the wait serves as well. Used on the shard's loop only.
 */
final class CutWait {
    private final ViewWriter writer;
    private final CutPosition position;
    private final ProbeStamp start;
    private final List<IncomingFeed> laggingFeeds;
    private @Nullable Consumer<Boolean> callback;

    CutWait(
            ViewWriter writer,
            Collection<IncomingFeed> feeds,
            CutPosition position,
            ProbeStamp start,
            Consumer<Boolean> callback) {
        this.writer = writer;
        this.position = position;
        this.start = start;
        this.laggingFeeds = new ArrayList<>(feeds);
        this.callback = callback;
    }

    /** Returns whether the wait has ended. Otherwise it repeats the check after the writer's next batch. */
    boolean checkFeeds() {
        laggingFeeds.removeIf(feed -> feed.getGroups().stream().noneMatch(this::isLagging));
        if (laggingFeeds.isEmpty()) {
            finishWait(true);
        } else if (callback != null) {
            writer.observeNextWrite(this::checkFeeds);
        }
        return callback == null;
    }

    void finishWait(boolean isReached) {
        Consumer<Boolean> pendingCallback = callback;
        callback = null;
        laggingFeeds.clear();
        if (pendingCallback != null && isReached) {
            writer.runAfterWrite(() -> pendingCallback.accept(true));
        } else if (pendingCallback != null) {
            pendingCallback.accept(false);
        }
    }

    private boolean isLagging(SegmentGroup group) {
        ProbeStamp proof = group.getGateStatus().oldestProof();
        return group.getViewRanges().intersects(position.viewRanges())
                && group.getPosition().cursor()
                        < position.cursors().get(group.getFeed().getBaseRange())
                && (proof == null || !proof.isAfter(start));
    }
}
