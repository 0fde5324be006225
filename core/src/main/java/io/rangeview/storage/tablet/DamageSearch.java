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
    /** A block of a small run can span most of the store, whose rows do not fit the heap. */
    private static final long MAX_WRITE_BYTES = 16 << 20;

    /** A part of one tablet, in which {@code extent} is unreadable below {@code layerCount} newer runs and extents. */
    private record Damage(Tablet tablet, KeyRange keys, Extent extent, int layerCount) {}

    private final TabletSet set;
    private final ValueCodes valueCodes;
    private final List<String> names;
    private final List<Damage> damages = new ArrayList<>();

    DamageSearch(TabletSet set, ValueCodes valueCodes, List<String> names) {
        this.set = set;
        this.valueCodes = valueCodes;
        this.names = names;
    }

    /**
     * Returns nothing if no named extent is damaged.
     *
     * @throws CorruptionException if a read fails outside the named files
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
        if (lostKeys.isEmpty()) {
            return Optional.empty();
        }
        WriteSet writes = createDeletions(lostKeys);
        boolean keepsIntactRows = tryCopyIntactRows(writes);
        return Optional.of(
                new RowSalvage(lostKeys, keepsIntactRows ? writes : createDeletions(lostKeys), keepsIntactRows));
    }

    private static WriteSet createDeletions(List<KeyRange> intervals) {
        WriteSet writes = new WriteSet();
        intervals.forEach(keys -> writes.deleteRange(Family.ROWS, keys.start(), keys.end()));
        return writes;
    }

    private boolean tryCopyIntactRows(WriteSet writes) {
        try {
            return damages.stream()
                    .allMatch(damage -> tryCopyUnchangedRows(damage, writes) && tryCopyNewerRows(damage, writes));
        } catch (CorruptionException _) {
            // Where two damages overlap, the rows of one meet the other.
            return false;
        }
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
        ExtentLocation location = segment.extent().getLocation();
        // The node names a file only once it has confirmed a bad sector, or missing bytes.
        boolean isInNamedFile = names.contains(ExtentFiles.getFileName(location.fileNumber()));
        return isInNamedFile || names.contains(location.getName())
                ? segment.extent().listDamagedKeys(segment.keys(), isInNamedFile)
                : List.of();
    }

    private boolean tryCopyUnchangedRows(Damage damage, WriteSet writes) {
        Extent damagedExtent = damage.extent();
        ExtentIndex damagedIndex = damagedExtent.findIntactIndex();
        if (damagedIndex == null) {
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
                key -> !damagedIndex.mayContainHash(
                        BloomFilter.hashKey(key.getArray(), key.getOffset(), key.getLength())),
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

    private boolean tryCopyRows(LayeredCursor records, Predicate<ByteSlice> isCurrent, WriteSet writes) {
        while (writes.getByteCount() <= MAX_WRITE_BYTES && records.next()) {
            if (!records.isDeletion() && isCurrent.test(records.getKey())) {
                writes.put(Family.ROWS, records.getKey().toByteArray(), valueCodes.decodeValue(records.getValue()));
            }
        }
        return writes.getByteCount() <= MAX_WRITE_BYTES;
    }
}
