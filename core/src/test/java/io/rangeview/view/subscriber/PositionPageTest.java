package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.RangeLayout;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.Simulator;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.SegmentState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class PositionPageTest {
    private static final int SHARD_COUNT = 3;
    private static final int BASE_RANGE = 100;
    private static final ViewRangeId ID = new ViewRangeId(2, 0);
    private static final FeedPosition RECORD_POSITION = FeedPosition.createExact(5, 50);
    private static final FeedPosition SLOT_POSITION = FeedPosition.createExact(9, 90);

    private final RangeLayout layout = new RangeLayout(128);
    private final Store store = new SimulatedDisk(new Simulator(1)).getViewStore();
    private final PositionPage page = new PositionPage(ID.viewId(), BASE_RANGE, SHARD_COUNT);

    @BeforeEach
    void storeFeedsAndOneSlot() {
        for (int baseRange = 0; baseRange < layout.rangeCount(); baseRange++) {
            StoredFeeds.writeFeed(store, layout, ID, baseRange, RECORD_POSITION);
        }
        StoredFeeds.writeFeed(store, layout, new ViewRangeId(3, 0), BASE_RANGE, RECORD_POSITION);
        page.setSlot(BASE_RANGE, SLOT_POSITION);
        storePage();
    }

    @Test
    void slotReplacesThePositionOfOnlyItsFeed() {
        assertThat(loadFeeds()).allSatisfy(feed -> {
            boolean hasSlot = feed.getViewId() == ID.viewId() && feed.getBaseRange() == BASE_RANGE;
            assertThat(feed.findPosition(0)).isEqualTo(hasSlot ? SLOT_POSITION : RECORD_POSITION);
            assertThat(feed.hasLoadedSlot()).isEqualTo(hasSlot);
        });
    }

    @Test
    void pageWithoutUsedSlotsIsDeleted() {
        page.setSlot(BASE_RANGE, FeedPosition.createExact(10, 100));
        page.clearSlot(BASE_RANGE);

        assertThat(storePage().getKind(0)).isEqualTo(WriteSet.Kind.DELETE);
        assertThat(loadFeed(BASE_RANGE).findPosition(0)).isEqualTo(RECORD_POSITION);
    }

    @Test
    void slotDoesNotCompleteALostSegmentButRaisesItsHighWaterMark() {
        var lostRanges = new LostViewRanges(layout);
        lostRanges.addStoredRanges(store, ID::equals);
        store.write(lostRanges.getWrites());

        IncomingFeed feed = loadFeed(BASE_RANGE);

        assertThat(feed.findPosition(0))
                .isEqualTo(FeedPosition.createUnbuilt(SegmentState.AWAITING_PEER, SLOT_POSITION.cursor()));
        assertThat(feed.hasLoadedSlot()).isTrue();
    }

    @Test
    void malformedPageDiscardsThePositionsOfItsFeeds() {
        WriteSet writes = new WriteSet();
        writes.put(Family.STATE, storePage().copyKey(0), new byte[7]);
        store.write(writes);

        assertThat(loadFeed(BASE_RANGE).findPosition(0)).isNull();
        assertThat(requireNonNull(loadFeed(BASE_RANGE + 1).findPosition(0))).isEqualTo(RECORD_POSITION);
    }

    private WriteSet storePage() {
        WriteSet writes = new WriteSet();
        page.writeRecord(writes);
        store.write(writes);
        return writes;
    }

    private IncomingFeed loadFeed(int baseRange) {
        return loadFeeds().stream()
                .filter(feed -> feed.getBaseRange() == baseRange)
                .findFirst()
                .orElseThrow();
    }

    private List<IncomingFeed> loadFeeds() {
        return IncomingFeed.loadFeeds(store, layout, 2, 3);
    }
}
