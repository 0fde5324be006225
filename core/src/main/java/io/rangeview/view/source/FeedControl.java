package io.rangeview.view.source;

import io.rangeview.view.stream.RejectionCause;

/** How the code that produces a feed's frames changes its stage. Both methods ignore a closed feed. */
interface FeedControl {
    /** Moves {@code feed} to the stage that its position calls for. */
    void advanceFeed(OutgoingFeed feed);

    /** Closes {@code feed} and tells its subscriber. */
    void rejectFeed(OutgoingFeed feed, RejectionCause cause);
}
