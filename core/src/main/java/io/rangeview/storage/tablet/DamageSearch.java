package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.RowSalvage;
import io.rangeview.storage.Scan;
import io.rangeview.storage.WriteSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Plans the {@link RowSalvage} of some extents of a pinned set. A range deletion hides each damaged block from all reads and merges. The rows
 * of its interval are written again if a newer layer has them, or if the extent's filter proves that the block did not.
 */
final class DamageSearch {
    /** A block of a small run can span most of the store, which is then better copied. */
    private static final long MAX_WRITE_BYTES = 16 << 20;

    /** A part of one tablet, in which {@code extent} is unreadable below {@code layerCount} newer runs and extents. */
    private record Damage(Tablet tablet, KeyRange keys, Extent extent, int layerCount) {}

    private final TabletSet set;
    private final List<String> extentNames;
    private final List<Damage> damages = new ArrayList<>();

    DamageSearch(TabletSet set, List<String> extentNames) {
        this.set = set;
        this.extentNames = extentNames;
    }

    /**
     * Returns nothing if no such extent is damaged, or if the damage is too wide.
     *
     * @throws CorruptionException if it meets further damage, or a read fails
     */
    Optional<RowSalvage> planSalvage() {
        for (int index = 0; index < set.getRuns().size(); index++) {
            Run run = set.getRuns().get(index);
            for (Segment segment : run.segments()) {
                addRunDamage(run, index, segment);
            }
        }
        for (Tablet tablet : set.getTablets()) {
            int layerCount = set.listUnmergedRuns(tablet).size();
            for (Segment segment : tablet.listExtents().toList()) {
                for (KeyRange keys : listDamagedKeys(segment)) {
                    damages.add(new Damage(tablet, keys, segment.extent(), layerCount));
                }
                layerCount++;
            }
        }
        List<KeyRange> lostKeys =
                SortedRanges.joinRanges(damages.stream().map(Damage::keys).toList());
        WriteSet writes = new WriteSet();
        lostKeys.forEach(keys -> writes.deleteRange(Family.ROWS, keys.start(), keys.end()));
        // Where two damages overlap, the rows of the older one would meet the newer one.
        boolean fits = damages.stream()
                .allMatch(damage -> tryCopyUnchangedRows(damage, writes) && tryCopyNewerRows(damage, writes));
        return fits && !lostKeys.isEmpty() ? Optional.of(new RowSalvage(lostKeys, writes)) : Optional.empty();
    }

    private void addRunDamage(Run run, int runIndex, Segment segment) {
        for (KeyRange keys : listDamagedKeys(segment)) {
            for (Tablet tablet : set.listTablets(keys)) {
                if (!tablet.includesRun(run)) {
                    damages.add(new Damage(tablet, keys.intersect(tablet.keys()), segment.extent(), runIndex));
                }
            }
        }
    }

    private List<KeyRange> listDamagedKeys(Segment segment) {
        return extentNames.contains(segment.extent().getLocation().getName())
                ? segment.extent().listDamagedKeys(segment.keys())
                : List.of();
    }

    private boolean tryCopyUnchangedRows(Damage damage, WriteSet writes) {
        Extent damagedExtent = damage.extent();
        if (!damagedExtent.hasIndex()) {
            return true;
        }
        var scan = new Scan(damage.keys().start(), damage.keys().end(), false, true);
        LayeredCursor records = set.openUnmergedRecords(damage.tablet(), scan, (segment, part) -> {
            var cursor = new ExtentCursor(segment.extent(), part);
            return segment.extent().equals(damagedExtent) ? cursor.skipAllRecords() : cursor;
        });
        damage.tablet().addExtentsTo(records);
        return tryCopyRows(
                records,
                key -> !damagedExtent
                        .getIndex()
                        .mayContainHash(BloomFilter.hashKey(key.getArray(), key.getOffset(), key.getLength())),
                writes);
    }

    private boolean tryCopyNewerRows(Damage damage, WriteSet writes) {
        var scan = new Scan(damage.keys().start(), damage.keys().end(), false, true);
        var records = new LayeredCursor(scan, LayeredCursor.CursorOpener.STREAMING);
        List<Run> runs = set.listUnmergedRuns(damage.tablet());
        runs.stream().limit(damage.layerCount()).forEachOrdered(records::addRun);
        damage.tablet()
                .listExtents()
                .limit(Math.max(0, damage.layerCount() - runs.size()))
                .forEachOrdered(records::addExtent);
        return tryCopyRows(records, _ -> true, writes);
    }

    private static boolean tryCopyRows(LayeredCursor records, Predicate<ByteSlice> isCurrent, WriteSet writes) {
        while (writes.getByteCount() <= MAX_WRITE_BYTES && records.next()) {
            if (!records.isDeletion() && isCurrent.test(records.getKey())) {
                writes.put(Family.ROWS, records.getKey(), records.getValue());
            }
        }
        return writes.getByteCount() <= MAX_WRITE_BYTES;
    }
}
