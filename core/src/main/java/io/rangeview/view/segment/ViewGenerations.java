package io.rangeview.view.segment;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Values;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.row.ViewRow;
import java.util.Arrays;

/**
 * The generations of all of a node's segments of one view. Immutable.
 *
 * <p>Invariant I14: a stored row is read, hashed and copied only if its generation equals its segment's. Other rows are
 * hidden. They stay in the store until a row with the same key replaces them or a scrub deletes them.
 */
public final class ViewGenerations {
    /** Every segment has generation 0. */
    public static final ViewGenerations NONE = createInitial(new RangeLayout(1));

    private final RangeLayout layout;
    private final FeedGenerations[] feedsByBaseRange;
    private final int clearedFeedCount;

    private ViewGenerations(RangeLayout layout, FeedGenerations[] feedsByBaseRange, int clearedFeedCount) {
        this.layout = layout;
        this.feedsByBaseRange = feedsByBaseRange;
        this.clearedFeedCount = clearedFeedCount;
    }

    /** Reads the generations that are stored with the rows of {@code snapshot}. It blocks on the disk. */
    public static ViewGenerations loadGenerations(StoreReader snapshot, RangeLayout layout, int viewId) {
        FeedGenerations[] feeds = createInitial(layout).feedsByBaseRange;
        int clearedFeedCount = 0;
        try (StoreIterator records = snapshot.openIterator(
                Family.STATE, Values.encodeInt(viewId), Values.encodeInt(viewId + 1), false, false)) {
            while (records.next()) {
                if (records.getKey().length == FeedGenerations.KEY_BYTES) {
                    long firstToken = new ByteReader(records.getKey(), Integer.BYTES, Long.BYTES).readLong();
                    feeds[layout.getRange(firstToken)] = FeedGenerations.decode(records.getValue());
                    clearedFeedCount++;
                }
            }
        }
        return new ViewGenerations(layout, feeds, clearedFeedCount);
    }

    public ViewGenerations withFeed(RangeLayout rangeLayout, int baseRange, FeedGenerations generations) {
        FeedGenerations[] feeds = isEmpty() ? createInitial(rangeLayout).feedsByBaseRange : feedsByBaseRange.clone();
        int newCount = clearedFeedCount - (feeds[baseRange].isEmpty() ? 0 : 1) + (generations.isEmpty() ? 0 : 1);
        feeds[baseRange] = generations;
        return new ViewGenerations(rangeLayout, feeds, newCount);
    }

    /** Returns whether every segment has generation 0. */
    public boolean isEmpty() {
        return clearedFeedCount == 0;
    }

    /** Returns whether a row of {@code viewRange} is visible, and advances {@code storedRecord} past its tag. */
    public boolean isVisible(int viewRange, ByteReader storedRecord) {
        long generation = GenerationTag.readGeneration(storedRecord);
        int baseRange = layout.getRange(ViewRow.getBaseToken(storedRecord));
        return generation == feedsByBaseRange[baseRange].getGeneration(viewRange);
    }

    /** Returns a reader of {@code snapshot} that has the visible rows of one view, without their tags. */
    public StoreReader skipHiddenRows(StoreReader snapshot) {
        return new VisibleRowReader(snapshot, this, layout, VisibleRowReader.HiddenRowPolicy.SKIP);
    }

    /**
     * As {@link #skipHiddenRows}, but a hidden row appears as a deleted one, so that it counts toward the number of
     * records that a page may examine.
     */
    public StoreReader maskHiddenRows(StoreReader snapshot) {
        // Without generations a tagged row is hidden, and its first byte is already that of a deleted row.
        return isEmpty()
                ? snapshot
                : new VisibleRowReader(snapshot, this, layout, VisibleRowReader.HiddenRowPolicy.MASK);
    }

    private static ViewGenerations createInitial(RangeLayout layout) {
        FeedGenerations[] feeds = new FeedGenerations[layout.rangeCount()];
        Arrays.fill(feeds, FeedGenerations.NONE);
        return new ViewGenerations(layout, feeds, 0);
    }
}
