package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.RowSalvage;
import io.rangeview.storage.Scan;
import io.rangeview.storage.WriteSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Plans the {@link RowSalvage} of some extents of a pinned set. A damaged block may have changed any key of its interval, so no older layer
 * counts there. The range deletion hides that block from all reads and merges.
 */
final class DamageSearch {
    /** A block of a small run can span most of the store, which is then better copied. */
    private static final long MAX_WRITE_BYTES = 16 << 20;

    /** A part of one tablet, of which only the newest {@code layerCount} runs and extents are readable. */
    private record Damage(Tablet tablet, KeyRange keys, int layerCount) {}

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
                addRunDamage(run, index, listDamagedKeys(segment));
            }
        }
        for (Tablet tablet : set.getTablets()) {
            int layerCount = set.listUnmergedRuns(tablet).size();
            for (Segment segment : tablet.listExtents().toList()) {
                for (KeyRange keys : listDamagedKeys(segment)) {
                    damages.add(new Damage(tablet, keys, layerCount));
                }
                layerCount++;
            }
        }
        List<KeyRange> lostKeys =
                SortedRanges.joinRanges(damages.stream().map(Damage::keys).toList());
        WriteSet writes = new WriteSet();
        lostKeys.forEach(keys -> writes.deleteRange(Family.ROWS, keys.start(), keys.end()));
        // Where two damages overlap, the rows of the older one would meet the newer one.
        boolean fits = damages.stream().allMatch(damage -> tryCopyNewerRows(damage, writes));
        return fits && !lostKeys.isEmpty() ? Optional.of(new RowSalvage(lostKeys, writes)) : Optional.empty();
    }

    private void addRunDamage(Run run, int runIndex, List<KeyRange> damagedKeys) {
        for (KeyRange keys : damagedKeys) {
            for (Tablet tablet : set.listTablets(keys)) {
                if (!tablet.includesRun(run)) {
                    damages.add(new Damage(tablet, keys.intersect(tablet.keys()), runIndex));
                }
            }
        }
    }

    private List<KeyRange> listDamagedKeys(Segment segment) {
        return extentNames.contains(segment.extent().getLocation().getName())
                ? segment.extent().listDamagedKeys(segment.keys())
                : List.of();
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
        while (writes.getByteCount() <= MAX_WRITE_BYTES && records.next()) {
            if (!records.isDeletion()) {
                writes.put(Family.ROWS, records.getKey(), records.getValue());
            }
        }
        return writes.getByteCount() <= MAX_WRITE_BYTES;
    }
}
