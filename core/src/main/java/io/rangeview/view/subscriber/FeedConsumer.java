package io.rangeview.view.subscriber;

/** What the {@link SubscriptionManager} asks of the owner of the segment groups. */
interface FeedConsumer {
    boolean needsSource(SegmentGroup group);

    /** Merges those of the feed's groups that have reached the same position. */
    void mergeGroups(IncomingFeed feed);

    /** Rebuilds a group that holds deltas which the majority did not derive. */
    void rebuildDriftedGroup(SegmentGroup group);

    /** Rebuilds a group whose cursor no change log reaches back to. */
    void rebuildOutdatedGroup(SegmentGroup group);
}
