package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The tablets and runs of one commit. Immutable. */
final class TabletSet {
    private final List<Tablet> tablets;
    private final List<Run> runs;
    private final long lastRunNumber;
    private final long runBytes;
    private final long newestRunBytes;
    private final KeyHeads<Tablet> heads;
    private final long mainBytes;

    /** {@code tablets} ascend and cover {@link #getAllKeys}, and {@code runs} has the newest first. */
    TabletSet(List<Tablet> tablets, List<Run> runs, long lastRunNumber) {
        this(
                tablets,
                new KeyHeads<>(tablets, Tablet::keys),
                tablets.stream().mapToLong(Tablet::getMainBytes).sum(),
                runs,
                lastRunNumber);
    }

    private TabletSet(
            List<Tablet> tablets, KeyHeads<Tablet> heads, long mainBytes, List<Run> runs, long lastRunNumber) {
        this.tablets = tablets;
        this.heads = heads;
        this.mainBytes = mainBytes;
        this.runs = runs;
        this.lastRunNumber = lastRunNumber;
        this.runBytes = runs.stream().mapToLong(Run::byteCount).sum();
        this.newestRunBytes = runs.isEmpty() ? 0 : runs.getFirst().byteCount();
    }

    static KeyRange getAllKeys() {
        return new KeyRange(new byte[0], RangeBounds.getEndOfKeys());
    }

    List<Tablet> getTablets() {
        return tablets;
    }

    List<Run> getRuns() {
        return runs;
    }

    long getLastRunNumber() {
        return lastRunNumber;
    }

    long getRunBytes() {
        return runBytes;
    }

    long getMainBytes() {
        return mainBytes;
    }

    long getLargestRunBytes() {
        return runs.stream().mapToLong(Run::byteCount).max().orElse(0);
    }

    long getNewestRunBytes() {
        return newestRunBytes;
    }

    /** Returns the number of tablets for a key above them all. */
    int findTabletIndex(byte[] key) {
        return heads.findIndex(key);
    }

    /** Returns the tablet at which {@code scan} begins. It is not empty. */
    Tablet findFirstTablet(Scan scan) {
        return scan.isReversed()
                ? listTablets(new KeyRange(scan.start(), scan.end())).getLast()
                : tablets.get(findTabletIndex(scan.start()));
    }

    List<Tablet> listTablets(KeyRange keys) {
        return SortedRanges.listOverlapping(tablets, Tablet::keys, keys);
    }

    /** Returns the runs that a read applies to {@code tablet}, newest first. */
    List<Run> listUnmergedRuns(Tablet tablet) {
        int count = 0;
        while (count < runs.size() && !tablet.includesRun(runs.get(count))) {
            count++;
        }
        return runs.subList(0, count);
    }

    /** Returns whether {@code tablet} keeps a part of a run from being dropped. */
    boolean overlapsUnmergedRun(Tablet tablet) {
        return listUnmergedRuns(tablet).stream()
                .anyMatch(run -> !run.listSegments(tablet.keys()).isEmpty()
                        || !run.listDeletions(tablet.keys()).isEmpty());
    }

    /** Returns a cursor over the changes of {@code tablet} that its extents lack. */
    LayeredCursor openUnmergedRecords(Tablet tablet, Scan scan, LayeredCursor.CursorOpener opener) {
        KeyRange keys = tablet.keys().intersect(new KeyRange(scan.start(), scan.end()));
        var cursor = new LayeredCursor(scan.withBounds(keys.start(), keys.end()), opener);
        listUnmergedRuns(tablet).forEach(cursor::addRun);
        return cursor;
    }

    /** Returns this set with {@code run}, which has the next number, in place of the newest {@code replacedCount} runs. */
    TabletSet withRun(Run run, int replacedCount) {
        List<Run> newRuns = Stream.concat(Stream.of(run), runs.stream().skip(replacedCount))
                .filter(each -> !each.isEmpty())
                .toList();
        return new TabletSet(tablets, heads, mainBytes, newRuns, run.number());
    }

    /** Returns this set with the ascending {@code mergedTablets} in place of those with the same keys, and without the obsolete parts of runs. */
    TabletSet withTablets(List<Tablet> mergedTablets) {
        List<Tablet> newTablets = new ArrayList<>(tablets.size() + mergedTablets.size());
        int copiedCount = 0;
        for (Tablet merged : mergedTablets) {
            int startIndex = findTabletIndex(merged.keys().start());
            newTablets.addAll(tablets.subList(copiedCount, Math.max(copiedCount, startIndex)));
            newTablets.add(merged);
            copiedCount = startIndex + listTablets(merged.keys()).size();
        }
        newTablets.addAll(tablets.subList(copiedCount, tablets.size()));
        List<Run> newRuns = runs.stream()
                .map(run -> dropIncludedParts(run, newTablets))
                .filter(run -> !run.isEmpty())
                .toList();
        return new TabletSet(newTablets, newRuns, lastRunNumber);
    }

    /** Returns the extents and segments that overlap {@code keys}. */
    Stream<Extent> listExtents(KeyRange keys) {
        return Stream.concat(
                        listTablets(keys).stream().flatMap(Tablet::listExtents),
                        runs.stream().flatMap(run -> run.listSegments(keys).stream()))
                .map(Segment::extent);
    }

    /** Estimates the size of the blocks that have {@code keys}. Never blocks. */
    long estimateBytes(KeyRange keys) {
        return listExtents(keys).mapToLong(extent -> extent.estimateBytes(keys)).sum();
    }

    private static Run dropIncludedParts(Run run, List<Tablet> tablets) {
        return new Run(
                run.number(),
                run.deletions().stream()
                        .filter(keys -> isNeeded(run, keys, tablets))
                        .toList(),
                run.segments().stream()
                        .filter(segment -> isNeeded(run, segment.keys(), tablets))
                        .toList());
    }

    private static boolean isNeeded(Run run, KeyRange keys, List<Tablet> tablets) {
        return SortedRanges.listOverlapping(tablets, Tablet::keys, keys).stream()
                .anyMatch(tablet -> !tablet.includesRun(run));
    }
}
