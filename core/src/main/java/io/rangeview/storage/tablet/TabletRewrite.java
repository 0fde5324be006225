package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Scan;
import io.rangeview.storage.io.BlockFile;
import java.util.ArrayList;
import java.util.List;

/** Brings one tablet up to date with the runs of a pinned set. It may split the tablet, or join it with the next ones. */
final class TabletRewrite {
    /** A delta extent stays below this fraction of the main one, which bounds the space and what a page reads. */
    private static final int MAX_DELTA_DIVISOR = 3;

    private static final int MAX_DELETION_DIVISOR = 4;

    /** Neighbors are joined while their extents together take less than this fraction of a full tablet. */
    private static final int MAX_JOINED_DIVISOR = 2;

    private static final int MAX_JOINED_COUNT = 1024;

    /** The unmerged records of a tablet. */
    private record ChangeSize(long byteCount, int deletionCount) {}

    private final TabletSet set;
    private final TabletOptions options;
    private final ExtentWriter writer;
    private final SegmentCache segments;

    TabletRewrite(TabletSet set, TabletOptions options, ExtentWriter writer, SegmentCache segments) {
        this.segments = segments;
        this.set = set;
        this.options = options;
        this.writer = writer;
    }

    /** Returns whether the range deletions of unmerged runs cover all of {@code tablet}, whose merge then reads nothing from the disk. */
    static boolean isDeleted(TabletSet set, Tablet tablet) {
        List<KeyRange> deletions = new ArrayList<>();
        set.listUnmergedRuns(tablet).forEach(run -> deletions.addAll(run.listDeletions(tablet.keys())));
        return !deletions.isEmpty()
                && createScan(tablet).subtractRanges(deletions).isEmpty();
    }

    /** Returns the tablets that replace the one at {@code index}, and perhaps later ones before {@code endIndex}. Their extents are not synced. */
    List<Tablet> rewriteTablet(int index, int endIndex) {
        Tablet tablet = set.getTablets().get(index);
        segments.retainSegments(tablet.keys());
        LayeredCursor changes = openUnmergedRecords(tablet);
        Extent main = tablet.main();
        if (main != null && changes.listRangeDeletions().isEmpty()) {
            ChangeSize size = measureChanges(changes, main.getByteCount() / MAX_DELTA_DIVISOR);
            if (size.byteCount() == 0) {
                return List.of(new Tablet(
                        tablet.keys(), set.getLastRunNumber(), main, tablet.delta(), tablet.deltaWrittenBytes()));
            }
            if (fitsDelta(tablet, main, size)) {
                return List.of(writeDelta(tablet));
            }
        }
        return writeMainExtents(selectJoinedTablets(index, endIndex));
    }

    private static Scan createScan(Tablet tablet) {
        return new Scan(tablet.keys().start(), tablet.keys().end(), false, true);
    }

    private LayeredCursor openUnmergedRecords(Tablet tablet) {
        return set.openUnmergedRecords(tablet, createScan(tablet), (segment, scan) -> segment.keys().equals(tablet.keys()) ? new ExtentCursor(segment.extent(), scan) : segments.openCursor(segment, scan));
    }

    /** Stops above {@code maxBytes}. */
    private static ChangeSize measureChanges(LayeredCursor changes, long maxBytes) {
        long byteCount = 0;
        int deletionCount = 0;
        while (byteCount <= maxBytes && changes.next()) {
            byteCount += Integer.BYTES
                    + changes.getKey().getLength()
                    + (changes.isDeletion() ? 0 : changes.getValue().getLength());
            deletionCount += changes.isDeletion() ? 1 : 0;
        }
        return new ChangeSize(byteCount, deletionCount);
    }

    /** The fewest bytes are written if the main extent is rewritten once the delta extents have cost as much as that. */
    private static boolean fitsDelta(Tablet tablet, Extent main, ChangeSize changes) {
        long deltaBytes = tablet.getDeltaBytes() + changes.byteCount();
        int deletionCount = changes.deletionCount()
                + (tablet.delta() == null ? 0 : tablet.delta().getIndex().getDeletionCount());
        return deltaBytes <= main.getByteCount() / MAX_DELTA_DIVISOR
                && tablet.deltaWrittenBytes() + deltaBytes <= main.getByteCount()
                && deletionCount <= main.getIndex().getRecordCount() / MAX_DELETION_DIVISOR;
    }

    private Tablet writeDelta(Tablet tablet) {
        LayeredCursor records = openUnmergedRecords(tablet);
        if (tablet.delta() != null) {
 records.addExtent(new Segment(tablet.keys(), tablet.delta()));
}
        // A page has few of these records, and its first read should cover them wherever they start.
        writer.setLayout(BlockFile.PAGE_BYTES, Integer.MAX_VALUE, true);
        while (records.next()) {
            writer.addRecord(records.getKey(), records.isDeletion() ? null : records.getValue());
        }
        Extent delta = writer.finishExtents().getFirst().extent();
        return new Tablet(
                tablet.keys(),
                set.getLastRunNumber(),
                tablet.main(),
                delta,
                tablet.deltaWrittenBytes() + delta.getByteCount());
    }

    private List<Tablet> selectJoinedTablets(int index, int endIndex) {
        List<Tablet> tablets = set.getTablets().subList(index, Math.min(endIndex, index + MAX_JOINED_COUNT));
        long byteCount = estimateKeptBytes(tablets.getFirst());
        int count = 1;
        for (; count < tablets.size(); count++) {
            byteCount += estimateKeptBytes(tablets.get(count));
            if (byteCount > options.tabletBytes() / MAX_JOINED_DIVISOR) {
                break;
            }
        }
        return tablets.subList(0, count);
    }

    private long estimateKeptBytes(Tablet tablet) {
        return isDeleted(set, tablet) ? 0 : (long) tablet.getMainBytes() + tablet.getDeltaBytes();
    }

    private List<Tablet> writeMainExtents(List<Tablet> tablets) {
        Tablet first = tablets.getFirst();
        // A tablet above its size is split near the middle. Another one may grow by half, which saves a small
        // remainder.
        writer.setLayout(
                options.blockBytes(),
                first.getMainBytes() > options.tabletBytes()
                        ? Math.min(options.tabletBytes(), (first.getMainBytes() + first.getDeltaBytes()) / 5 * 3)
                        : options.tabletBytes() / 2 * 3, options.isReadByKey());
        for (Tablet tablet : tablets) {
            LayeredCursor records = openUnmergedRecords(tablet);
 tablet.addExtentsTo(records);
            while (records.next()) {
                if (!records.isDeletion()) {
                    writer.addRecord(records.getKey(), records.getValue());
                }
            }
        }
        List<Segment> extents = writer.finishExtents();
        KeyRange remainingKeys = first.keys().withEnd(tablets.getLast().keys().end());
        List<Tablet> result = new ArrayList<>();
        for (int index = 0; index + 1 < extents.size(); index++) {
            byte[] boundary = extents.get(index + 1).keys().start();
            result.add(Tablet.ofMainExtent(
                    remainingKeys.withEnd(boundary),
                    set.getLastRunNumber(),
                    extents.get(index).extent()));
            remainingKeys = remainingKeys.withStart(boundary);
        }
        result.add(Tablet.ofMainExtent(
                remainingKeys,
                set.getLastRunNumber(),
                extents.isEmpty() ? null : extents.getLast().extent()));
        return result;
    }
}
