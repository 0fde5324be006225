package io.rangeview.query.read;

import io.rangeview.coordinator.ViewCut;
import io.rangeview.request.ViewKeyChange;
import io.rangeview.schema.KeyRange;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Proves from the replicas' history, without reading rows, that no row has crossed the page boundary between the cursor's cut and a new one. */
final class KeyChangeCheck {
    /** Bounds the memory that a page holds between two lists of changes. */
    private static final int MAX_HELD_INSERT_COUNT = 4096;

    private final CutCursor cursor;
    private final ViewCut newCut;
    private final NavigableMap<byte[], KeyRange> earlierRangesByStart;
    private final NavigableMap<byte[], KeyRange> laterRangesByStart;
    private boolean hasSeenCrossing;

    /**
     * What the changes since the cursor's cut show.
     *
     * @param removedRows those of the new cut, or null if a row has crossed
     * @param laterInserts the rows that have entered the later keys, or null if they exceed {@link #MAX_HELD_INSERT_COUNT}
     */
    private record ChangeSummary(
            @Nullable RemovedRows removedRows, @Nullable Set<Long> laterInserts) {}

    KeyChangeCheck(List<KeyRange> ranges, ScanPosition boundary, CutCursor cursor, ViewCut newCut) {
        this.cursor = cursor;
        this.newCut = newCut;
        this.earlierRangesByStart = indexRanges(boundary.listEarlierKeys(ranges));
        this.laterRangesByStart = indexRanges(boundary.listLaterKeys(ranges));
    }

    /** The result has the removed rows of the new cut. It is empty if a row may have crossed. */
    CompletableFuture<Optional<RemovedRows>> checkChanges() {
        return checkShortLists()
                .thenCompose(removedRows -> removedRows.isPresent() || hasSeenCrossing
                        ? CompletableFuture.completedFuture(removedRows)
                        : newCut.evaluateKeyChanges(cursor.cut(), Long.MAX_VALUE, this::summarizeChanges)
                                .thenCompose(summary -> summary.map(this::checkUnlistedRows)
                                        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()))));
    }

    /** As {@link #checkChanges}, but the result is also empty if the proof needs a memory reservation. */
    CompletableFuture<Optional<RemovedRows>> checkShortLists() {
        if (!cursor.removedRows().isComplete()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        // The time of a partition's last delete needs no list, and outlasts its changes.
        CompletableFuture<Boolean> hasAllKeys = cursor.removedRows().equals(RemovedRows.NONE)
                ? newCut.hasAllKeysOf(cursor.cut())
                : CompletableFuture.completedFuture(false);
        return hasAllKeys.thenCompose(isProven -> isProven
                ? CompletableFuture.completedFuture(Optional.of(RemovedRows.NONE))
                : newCut.listChangesOfRemovedRows(
                                cursor.cut(), cursor.removedRows().rowIds())
                        .thenApply(
                                changes -> changes.map(this::summarizeChanges).map(ChangeSummary::removedRows)));
    }

    private ChangeSummary summarizeChanges(List<ViewKeyChange> changes) {
        RemovedRows removedRows = cursor.removedRows();
        Set<Long> earlierDeletes = selectRowIds(changes, earlierRangesByStart, true);
        Set<Long> laterInserts = selectRowIds(changes, laterRangesByStart, false);
        hasSeenCrossing = !Collections.disjoint(laterInserts, earlierDeletes)
                || !Collections.disjoint(laterInserts, removedRows.rowIds())
                || !Collections.disjoint(
                        selectRowIds(changes, earlierRangesByStart, false),
                        selectRowIds(changes, laterRangesByStart, true));
        return new ChangeSummary(
                hasSeenCrossing
                        ? null
                        : removedRows.addRows(earlierDeletes, cursor.cut().getProvenMicros()),
                laterInserts.size() > MAX_HELD_INSERT_COUNT ? null : laterInserts);
    }

    /** Requires that none of the removed rows that the cursor does not list has entered the later keys. */
    private CompletableFuture<Optional<RemovedRows>> checkUnlistedRows(ChangeSummary summary) {
        Optional<RemovedRows> result = Optional.ofNullable(summary.removedRows());
        Set<Long> laterInserts = summary.laterInserts();
        if (result.isEmpty() || cursor.removedRows().isComplete() || (laterInserts != null && laterInserts.isEmpty())) {
            return CompletableFuture.completedFuture(result);
        }
        return newCut.evaluateKeyChanges(
                        cursor.cut(),
                        cursor.removedRows().unlistedSinceMicros(),
                        changes -> Collections.disjoint(
                                laterInserts == null ? selectRowIds(changes, laterRangesByStart, false) : laterInserts,
                                selectRowIds(changes, earlierRangesByStart, true)))
                .thenApply(isDisjoint -> result.filter(_ -> isDisjoint.orElse(false)));
    }

    private static Set<Long> selectRowIds(
            List<ViewKeyChange> changes, NavigableMap<byte[], KeyRange> rangesByStart, boolean isDelete) {
        LongHashSet rowIds = new LongHashSet();
        for (ViewKeyChange change : changes) {
            Map.Entry<byte[], KeyRange> range =
                    change.isDelete() == isDelete ? rangesByStart.floorEntry(change.key()) : null;
            if (range != null && range.getValue().contains(change.key())) {
                rowIds.add(change.rowId());
            }
        }
        return rowIds;
    }

    private static NavigableMap<byte[], KeyRange> indexRanges(List<KeyRange> ranges) {
        NavigableMap<byte[], KeyRange> rangesByStart = new TreeMap<>(Arrays::compareUnsigned);
        ranges.forEach(keys -> rangesByStart.put(keys.start(), keys));
        return rangesByStart;
    }
}
