package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Scan;
import io.rangeview.storage.io.BlockFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Brings one tablet up to date with the runs of a pinned set. It may split the tablet, or join it with the next ones. */
final class TabletRewrite {
    /** The delta extents stay below this fraction of {@link #computeDeltaBudget}, which bounds the space and what a page reads. */
    private static final int MAX_DELTA_DIVISOR = 2;

    private static final double BUDGET_DEVIATION = 1.0 / 3;

    /** More delta extents are rewritten less often, and each costs a page one more block. */
    private static final int MAX_DELTA_COUNT = 4;

    /** A new delta extent takes in an older one of up to this multiple of its own size. */
    private static final int MAX_ABSORBED_RATIO = 2;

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
        LayeredCursor changes = openUnmergedRecords(tablet, createScan(tablet));
        Extent main = tablet.main();
        if (main != null && changes.listRangeDeletions().isEmpty()) {
            ChangeSize size =
                    measureChanges(changes, computeDeltaBudget(main) / MAX_DELTA_DIVISOR - tablet.getDeltaBytes());
            if (size.byteCount() == 0) {
                return List.of(new Tablet(
                        tablet.keys(), set.getLastRunNumber(), main, tablet.deltas(), tablet.deltaWrittenBytes()));
            }
            List<Extent> absorbedDeltas = selectAbsorbedDeltas(tablet, size.byteCount());
            if (fitsDelta(tablet, main, size, absorbedDeltas)) {
                return List.of(writeDelta(tablet, absorbedDeltas));
            }
        }
        return writeMainExtents(selectJoinedTablets(index, endIndex));
    }

    private static Scan createScan(Tablet tablet) {
        return new Scan(tablet.keys().start(), tablet.keys().end(), false, true);
    }

    private LayeredCursor openUnmergedRecords(Tablet tablet, Scan scan) {
        return set.openUnmergedRecords(tablet, scan, (segment, part) -> openCursor(tablet, segment, part));
    }

    /** The tablet's own extents, and the segments within it, are read only for it. */
    private ExtentCursor openCursor(Tablet tablet, Segment segment, Scan scan) {
        return isWithin(segment, tablet)
                ? new ExtentCursor(segment.extent(), scan)
                : segments.openCursor(segment, scan);
    }

    private static boolean isWithin(Segment segment, Tablet tablet) {
        return segment.keys().intersect(tablet.keys()).equals(segment.keys());
    }

    /** Stops above {@code maxBytes}. */
    private static ChangeSize measureChanges(LayeredCursor changes, long maxBytes) {
        long byteCount = 0;
        int deletionCount = 0;
        while ((byteCount == 0 || byteCount <= maxBytes) && changes.next()) {
            byteCount += Integer.BYTES
                    + changes.getKey().getLength()
                    + (changes.isDeletion() ? 0 : changes.getValue().getLength());
            deletionCount += changes.isDeletion() ? 1 : 0;
        }
        return new ChangeSize(byteCount, deletionCount);
    }

    /** Returns the newest delta extents, which the next one replaces. */
    private static List<Extent> selectAbsorbedDeltas(Tablet tablet, long changedBytes) {
        List<Extent> deltas = tablet.deltas();
        long byteCount = changedBytes;
        int count = 0;
        while (deltas.size() >= MAX_DELTA_COUNT
                && count < deltas.size()
                && (count == 0 || deltas.get(count).getByteCount() <= MAX_ABSORBED_RATIO * byteCount)) {
            byteCount += deltas.get(count++).getByteCount();
        }
        return deltas.subList(0, count);
    }

    /** The fewest bytes are written if the main extent is rewritten once the delta extents have cost as much as that. */
    private static boolean fitsDelta(Tablet tablet, Extent main, ChangeSize changes, List<Extent> absorbedDeltas) {
        long writtenBytes = changes.byteCount()
                + absorbedDeltas.stream().mapToLong(Extent::getByteCount).sum();
        int deletionCount = changes.deletionCount()
                + tablet.deltas().stream()
                        .mapToInt(delta -> delta.getIndex().getDeletionCount())
                        .sum();
        return tablet.getDeltaBytes() + changes.byteCount() <= computeDeltaBudget(main) / MAX_DELTA_DIVISOR
                && tablet.deltaWrittenBytes() + writtenBytes <= computeDeltaBudget(main)
                && deletionCount <= main.getIndex().getRecordCount() / MAX_DELETION_DIVISOR;
    }

    /**
     * Returns about the size of {@code main}. With equal budgets, all main extents would be rewritten in the same round, which would need
     * twice the mean bandwidth of the disk, and follow a peak of the used space.
     */
    private static long computeDeltaBudget(Extent main) {
        double deviation = BUDGET_DEVIATION * main.getLocation().id() / Long.MAX_VALUE;
        return (long) (main.getByteCount() * (1 + deviation));
    }

    private Tablet writeDelta(Tablet tablet, List<Extent> absorbedDeltas) {
        LayeredCursor records = openUnmergedRecords(tablet, createScan(tablet));
        absorbedDeltas.forEach(delta -> records.addExtent(new Segment(tablet.keys(), delta)));
        // A page has few of these records, and its first read should cover them wherever they start.
        writer.setLayout(BlockFile.PAGE_BYTES, Integer.MAX_VALUE, TabletOptions.CHANGE_FILTER_BITS);
        while (records.next()) {
            writer.addRecord(records.getKey(), records.isDeletion() ? null : records.getValue());
        }
        Extent delta = writer.finishExtents().getFirst().extent();
        return new Tablet(
                tablet.keys(),
                set.getLastRunNumber(),
                tablet.main(),
                Stream.concat(Stream.of(delta), tablet.deltas().stream().skip(absorbedDeltas.size()))
                        .toList(),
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
                        : options.tabletBytes() / 2 * 3,
                options.getMainFilterBits());
        for (Tablet tablet : tablets) {
            Scan remainingScan = createScan(tablet);
            for (Segment segment : listAdoptedSegments(tablet)) {
                copyRows(
                        tablet,
                        remainingScan.withBounds(
                                remainingScan.start(), segment.keys().start()));
                writer.adoptExtent(segment);
                remainingScan = remainingScan.withBounds(segment.keys().end(), remainingScan.end());
            }
            copyRows(tablet, remainingScan);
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

    private void copyRows(Tablet tablet, Scan scan) {
        LayeredCursor records = openUnmergedRecords(tablet, scan);
        tablet.addExtentsTo(records);
        while (records.next()) {
            if (!records.isDeletion()) {
                writer.addRecord(records.getKey(), records.getValue());
            }
        }
    }

    /** Returns the segments that are the only content of their keys, ascending. So the rows of a bulk write are written once. */
    private List<Segment> listAdoptedSegments(Tablet tablet) {
        return set.listUnmergedRuns(tablet).stream()
                .flatMap(run -> run.listSegments(tablet.keys()).stream())
                .filter(segment -> options.isAdoptable(segment)
                        && isWithin(segment, tablet)
                        && hasOnlyRows(segment.extent())
                        && isOnlyContent(segment, tablet))
                .sorted(Comparator.comparing(segment -> segment.keys().start(), Arrays::compareUnsigned))
                .toList();
    }

    private static boolean hasOnlyRows(Extent extent) {
        ExtentIndex index = extent.findIntactIndex();
        return index != null && index.getDeletionCount() == 0;
    }

    private boolean isOnlyContent(Segment segment, Tablet tablet) {
        var scan = new Scan(segment.keys().start(), segment.keys().end(), false, false);
        List<KeyRange> visibleKeys = new ArrayList<>();
        LayeredCursor otherRecords = set.openUnmergedRecords(tablet, scan, (layer, part) -> {
            if (!layer.equals(segment)) {
                return openCursor(tablet, layer, part);
            }
            visibleKeys.add(new KeyRange(part.start(), part.end()));
            return new ExtentCursor(segment.extent(), part).skipAllRecords();
        });
        tablet.addExtentsTo(otherRecords);
        return visibleKeys.equals(List.of(segment.keys())) && !otherRecords.next();
    }
}
