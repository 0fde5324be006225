package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Values;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.view.segment.FeedGenerations;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.SegmentState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's segments of one view that come from one base range. They form one group, except while some are rebuilt.
 *
 * <p>Its record in the STATE family of the view store is written with the rows that it describes (invariant I7):
 *
 * <pre>
 * key      view id (4 bytes), first and last token of the base range (8 each)
 * value    epoch, rebuild number (varints), list of groups
 * group    view ranges ({@link RangeSetCodec}), {@link FeedPosition}
 * </pre>
 *
 * <p>A slot of a {@link PositionPage} may replace the position of its only group.
 */
public final class IncomingFeed {

    private static final Logger LOGGER = LoggerFactory.getLogger(IncomingFeed.class);
    public static final int KEY_BYTES = Integer.BYTES + 2 * Long.BYTES;

    private final int viewId;
    private final int baseRange;
    private final byte[] key;
    private final List<SegmentGroup> groups = new ArrayList<>(1);
    private FeedGenerations generations = FeedGenerations.NONE;
    private int epoch;
    private long rebuildNumber;
    private long copiedRowCount;
    private long removedHighWaterMark;
    private long lastCatchUpMicros = Long.MIN_VALUE;
    private boolean isRecordOutdated;

    /** The only group of the last written record, if it was exact, and while only its position has changed since. */
    private @Nullable SegmentGroup soleStoredGroup;

    private @Nullable PositionPage positionPage;
    private boolean hasLoadedSlot;

    IncomingFeed(int viewId, int baseRange, RangeLayout layout) {
        this.viewId = viewId;
        this.baseRange = baseRange;
        this.key = new ByteWriter(KEY_BYTES)
                .writeInt(viewId)
                .writeLong(layout.getFirstToken(baseRange))
                .writeLong(layout.getLastToken(baseRange))
                .toByteArray();
    }

    /** Reads the feeds of the views from {@code firstViewId} to {@code lastViewId}. It blocks on the disk. */
    public static List<IncomingFeed> loadFeeds(StoreReader store, RangeLayout layout, int firstViewId, int lastViewId) {
        List<IncomingFeed> feeds = new ArrayList<>();
        List<Map.Entry<byte[], byte[]>> pages = new ArrayList<>();
        try (StoreIterator records = store.openIterator(
                Family.STATE, Values.encodeInt(firstViewId), Values.encodeInt(lastViewId + 1), false, false)) {
            while (records.next()) {
                byte[] key = records.getKey();
                if (key.length == KEY_BYTES) {
                    feeds.add(decode(key, records.getValue(), layout));
                } else if (key.length == PositionPage.KEY_BYTES) {
                    pages.add(Map.entry(key, records.getValue()));
                } else if (!feeds.isEmpty() && FeedGenerations.isKeyOfFeed(key, feeds.getLast().key)) {
                    feeds.getLast().readGenerations(records.getValue());
                }
            }
        }
        applyPages(pages, feeds, layout);
        return feeds;
    }

    private static void applyPages(
            List<Map.Entry<byte[], byte[]>> pages, List<IncomingFeed> feeds, RangeLayout layout) {
        Map<Integer, @Nullable IncomingFeed[]> feedsByViewId = new HashMap<>();
        pages.forEach(page -> feedsByViewId.computeIfAbsent(
                ByteReader.getInt(page.getKey(), 0), _ -> new IncomingFeed[layout.rangeCount()]));
        for (IncomingFeed feed : feeds) {
            @Nullable IncomingFeed[] viewFeeds = feedsByViewId.get(feed.viewId);
            if (viewFeeds != null) {
                viewFeeds[feed.baseRange] = feed;
            }
        }
        for (Map.Entry<byte[], byte[]> page : pages) {
            @Nullable IncomingFeed[] viewFeeds = requireNonNull(feedsByViewId.get(ByteReader.getInt(page.getKey(), 0)));
            PositionPage.applyRecord(
                    page.getKey(),
                    page.getValue(),
                    range -> range >= 0 && range < viewFeeds.length ? viewFeeds[range] : null);
        }
    }

    /** Takes the {@code position} of this feed's stored slot. */
    void applySlot(FeedPosition position) {
        hasLoadedSlot = true;
        if (hasOneExactGroup()) {
            groups.getFirst().setPosition(position);
        }
    }

    void discardSlot(DecodingException cause) {
        hasLoadedSlot = true;
        discardCheckpoint(cause);
    }

    /** Returns whether the store had a slot of this feed when it was loaded. */
    boolean hasLoadedSlot() {
        return hasLoadedSlot;
    }

    /** Returns whether a slot suffices to store a new exact position of {@code group}. */
    @SuppressWarnings("ReferenceEquality")
    boolean canUseSlot(SegmentGroup group) {
        return soleStoredGroup == group;
    }

    @Nullable
    PositionPage getPositionPage() {
        return positionPage;
    }

    void setPositionPage(PositionPage page) {
        positionPage = page;
    }

    private boolean hasOneExactGroup() {
        return groups.size() == 1 && groups.getFirst().getPosition().isExact();
    }

    public int getViewId() {
        return viewId;
    }

    public int getBaseRange() {
        return baseRange;
    }

    long getLastCatchUpMicros() {
        return lastCatchUpMicros;
    }

    void setLastCatchUpMicros(long timeMicros) {
        lastCatchUpMicros = timeMicros;
    }

    public int getEpoch() {
        return epoch;
    }

    /** Returns the position of the segment in {@code viewRange}, or null if this node does not hold it. */
    public @Nullable FeedPosition findPosition(int viewRange) {
        for (int index = 0; index < groups.size(); index++) {
            if (groups.get(index).getViewRanges().get(viewRange)) {
                return groups.get(index).getPosition();
            }
        }
        return null;
    }

    FeedGenerations getGenerations() {
        return generations;
    }

    void setGenerations(FeedGenerations newGenerations) {
        generations = newGenerations;
    }

    List<SegmentGroup> getGroups() {
        return groups;
    }

    /** Returns the group that has the {@link StagingArea}. It is the first, and the only one that may have no segments. */
    @Nullable
    SegmentGroup findStagingGroup() {
        return groups.isEmpty() || groups.getFirst().getStaging() == null ? null : groups.getFirst();
    }

    BitSet computeAwaitingRanges() {
        BitSet viewRanges = new BitSet();
        for (SegmentGroup group : groups) {
            if (group.getState() == SegmentState.AWAITING_PEER) {
                viewRanges.or(group.getViewRanges());
            }
        }
        return viewRanges;
    }

    BitSet computeViewRanges() {
        BitSet viewRanges = new BitSet();
        groups.forEach(group -> viewRanges.or(group.getViewRanges()));
        return viewRanges;
    }

    void setEpoch(int newEpoch) {
        soleStoredGroup = null;
        epoch = newEpoch;
        removedHighWaterMark = 0;
    }

    void removeGroup(SegmentGroup group) {
        soleStoredGroup = null;
        groups.remove(group);
        removedHighWaterMark =
                Math.max(removedHighWaterMark, group.getPosition().highWaterMark());
    }

    /** Returns the highest index that any of this feed's segments has reflected in this epoch; new ones start there (I6). */
    long computeHighWaterMark() {
        long highWaterMark = removedHighWaterMark;
        for (SegmentGroup group : groups) {
            highWaterMark = Math.max(highWaterMark, group.getPosition().highWaterMark());
        }
        return highWaterMark;
    }

    /** Returns the number of the last operator's rebuild that has started here, so that a restart does not repeat it. */
    long getRebuildNumber() {
        return rebuildNumber;
    }

    void setRebuildNumber(long newRebuildNumber) {
        soleStoredGroup = null;
        rebuildNumber = newRebuildNumber;
        copiedRowCount = 0;
    }

    /** Returns the rows copied since the later of the node's start and the start of the last operator's rebuild. */
    long getCopiedRowCount() {
        return copiedRowCount;
    }

    void addCopiedRows(int rowCount) {
        copiedRowCount += rowCount;
    }

    /** Returns whether this is the first change since {@link #writeRecord}. */
    boolean markRecordOutdated() {
        boolean isFirstChange = !isRecordOutdated;
        isRecordOutdated = true;
        soleStoredGroup = null;
        return isFirstChange;
    }

    /** Replaces the content of {@code writer}. */
    void writeRecord(RangeSetCodec rangeSetCodec, ByteWriter writer, WriteSet writes) {
        isRecordOutdated = false;
        SegmentGroup stagingGroup = findStagingGroup();
        soleStoredGroup = stagingGroup == null && hasOneExactGroup() ? groups.getFirst() : null;
        boolean isFirstEmpty =
                stagingGroup != null && stagingGroup.getViewRanges().isEmpty();
        List<SegmentGroup> storedGroups = isFirstEmpty ? groups.subList(1, groups.size()) : groups;
        if (storedGroups.isEmpty()) {
            writes.delete(Family.STATE, key);
            return;
        }
        writer.truncate(0);
        writer.writeVarLong(epoch).writeVarLong(rebuildNumber);
        writer.writeVarLong(storedGroups.size());
        for (SegmentGroup group : storedGroups) {
            group.getPosition().writeTo(rangeSetCodec.writeRanges(group.getViewRanges(), writer));
        }
        writes.put(
                Family.STATE, new ByteSlice(key), new ByteSlice().setBytes(writer.getArray(), 0, writer.getLength()));
    }

    /** Decodes one record of the STATE family. */
    public static IncomingFeed decode(byte[] key, byte[] record, RangeLayout layout) {
        ByteReader keyReader = new ByteReader(key);
        IncomingFeed feed = new IncomingFeed(keyReader.readInt(), layout.getRange(keyReader.readLong()), layout);
        try {
            feed.readRecord(new ByteReader(record), layout);
        } catch (DecodingException exception) {
            feed.discardCheckpoint(exception);
        }
        return feed;
    }

    private void readGenerations(byte[] record) {
        try {
            generations = FeedGenerations.decode(record);
        } catch (DecodingException exception) {
            discardCheckpoint(exception);
        }
    }

    /** Without groups, the feed's segments are cleared and copied again. */
    private void discardCheckpoint(DecodingException cause) {
        LOGGER.warn(
                "View {}: the checkpoint of base range {} is invalid; rebuilding its segments: {}",
                viewId,
                baseRange,
                cause.getMessage());
        groups.clear();
        rebuildNumber = 0;
    }

    private void readRecord(ByteReader reader, RangeLayout layout) {
        epoch = reader.readVarInt();
        rebuildNumber = reader.readVarLong();
        groups.addAll(reader.readList(input ->
                new SegmentGroup(this, RangeSetCodec.readRanges(input, layout), FeedPosition.readFrom(input))));
    }
}
