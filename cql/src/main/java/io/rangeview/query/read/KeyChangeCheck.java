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
import java.util.stream.Collectors;

/** Proves from the replicas' history, without reading rows, that no row has crossed the page boundary between the cursor's cut and a new one. */
final class KeyChangeCheck {
    private final CutCursor cursor;
    private final ViewCut newCut;
    private final NavigableMap<byte[], KeyRange> earlierRangesByStart;
    private final NavigableMap<byte[], KeyRange> laterRangesByStart;

    KeyChangeCheck(List<KeyRange> ranges, ScanPosition boundary, CutCursor cursor, ViewCut newCut) {
        this.cursor = cursor;
        this.newCut = newCut;
        this.earlierRangesByStart = indexRanges(boundary.listEarlierKeys(ranges));
        this.laterRangesByStart = indexRanges(boundary.listLaterKeys(ranges));
    }

    /** The result has the removed rows of the new cut. It is empty if a row may have crossed. */
    CompletableFuture<Optional<RemovedRows>> checkChanges() {
        RemovedRows removedRows = cursor.removedRows();
        return newCut.listKeyChanges(cursor.cut(), Long.MAX_VALUE).thenCompose(changes -> {
            if (changes.isPresent()) {
                return checkChanges(changes.get());
            }
            // The time of a partition's last delete outlasts its changes.
            return removedRows.equals(RemovedRows.NONE)
                    ? newCut.hasAllKeysOf(cursor.cut())
                            .thenApply(hasAllKeys -> Optional.of(removedRows).filter(_ -> hasAllKeys))
                    : CompletableFuture.completedFuture(Optional.empty());
        });
    }

    private CompletableFuture<Optional<RemovedRows>> checkChanges(List<ViewKeyChange> changes) {
        RemovedRows removedRows = cursor.removedRows();
        Set<Long> earlierDeletes = selectRowIds(changes, earlierRangesByStart, true);
        Set<Long> laterInserts = selectRowIds(changes, laterRangesByStart, false);
        boolean hasCrossing = !Collections.disjoint(laterInserts, earlierDeletes)
                || !Collections.disjoint(laterInserts, removedRows.rowIds())
                || !Collections.disjoint(
                        selectRowIds(changes, earlierRangesByStart, false),
                        selectRowIds(changes, laterRangesByStart, true));
        Optional<RemovedRows> result = hasCrossing
                ? Optional.empty()
                : Optional.of(removedRows.addRows(earlierDeletes, cursor.cut().getProvenMicros()));
        if (hasCrossing || laterInserts.isEmpty() || removedRows.isComplete()) {
            return CompletableFuture.completedFuture(result);
        }
        return newCut.listKeyChanges(cursor.cut(), removedRows.unlistedSinceMicros())
                .thenApply(allChanges -> allChanges
                        .filter(all ->
                                Collections.disjoint(laterInserts, selectRowIds(all, earlierRangesByStart, true)))
                        .flatMap(_ -> result));
    }

    private static Set<Long> selectRowIds(
            List<ViewKeyChange> changes, NavigableMap<byte[], KeyRange> rangesByStart, boolean isDelete) {
        return changes.stream()
                .filter(change -> {
                    Map.Entry<byte[], KeyRange> range = rangesByStart.floorEntry(change.key());
                    return change.isDelete() == isDelete
                            && range != null
                            && range.getValue().contains(change.key());
                })
                .map(ViewKeyChange::rowId)
                .collect(Collectors.toSet());
    }

    private static NavigableMap<byte[], KeyRange> indexRanges(List<KeyRange> ranges) {
        NavigableMap<byte[], KeyRange> rangesByStart = new TreeMap<>(Arrays::compareUnsigned);
        ranges.forEach(keys -> rangesByStart.put(keys.start(), keys));
        return rangesByStart;
    }
}
