package io.rangeview.backup.task;

import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.command.StandbyImages;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.PartitionHeader;
import io.rangeview.table.row.PartitionHeader.RangeTombstone;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The versions that a {@link RangeCut} omits although it selects a later version of their record. The later version of a row takes its
 * unchanged large cells from them. That of a partition header has their tombstones, so the header is rebuilt from the selected entries alone.
 */
final class OmittedVersions {
    private final RangeCut cut;
    private final Long2LongHashMap lastSelectedIndexesByKeyHash = new Long2LongHashMap(0);
    private final NavigableMap<byte[], HeaderEdits> editsByHeaderKey = new TreeMap<>(Arrays::compareUnsigned);

    /** What the selected entries change in a header. Its state before the first version is known only once the layers are merged. */
    private static final class HeaderEdits {
        final Set<RangeTombstone> added = new LinkedHashSet<>();
        final Set<RangeTombstone> removed = new LinkedHashSet<>();

        @Nullable
        List<RangeTombstone> selectedFirstVersion;

        @Nullable
        Set<RangeTombstone> previousVersion;

        void addVersion(List<RangeTombstone> tombstones, boolean isSelected) {
            Set<RangeTombstone> version = new LinkedHashSet<>(tombstones);
            if (isSelected && previousVersion == null) {
                selectedFirstVersion = tombstones;
            } else if (isSelected && previousVersion != null) {
                for (RangeTombstone tombstone : previousVersion) {
                    if (!version.contains(tombstone) && !added.remove(tombstone)) {
                        removed.add(tombstone);
                    }
                }
                for (RangeTombstone tombstone : version) {
                    if (!previousVersion.contains(tombstone)) {
                        added.add(tombstone);
                    }
                }
            }
            previousVersion = version;
        }

        byte @Nullable [] applyEdits(byte @Nullable [] prefixRecord) {
            List<RangeTombstone> tombstones = new ArrayList<>(
                    selectedFirstVersion == null
                            ? PartitionHeader.decode(prefixRecord).tombstones()
                            : selectedFirstVersion);
            tombstones.removeIf(removed::contains);
            tombstones.addAll(added);
            return new PartitionHeader(tombstones).encode();
        }
    }

    OmittedVersions(RangeCut cut) {
        this.cut = cut;
    }

    /** Takes the images after the cut's prefix in reverse order, before any other method is called. */
    void scanElement(ArchiveSegment.Element element) {
        if (element.index() > cut.prefixIndex() && element.change() instanceof ArchivedChange.RowVersion row) {
            byte[] key = row.mutation().key();
            if (cut.containsEntry(element.index())) {
                long keyHash = Hashes.hashBytes(key);
                lastSelectedIndexesByKeyHash.put(
                        keyHash, Math.max(element.index(), lastSelectedIndexesByKeyHash.get(keyHash)));
            } else if (RowKeys.isPartitionHeaderKey(key) && hasSelectedVersion(key, element.index())) {
                editsByHeaderKey.computeIfAbsent(key, _ -> new HeaderEdits());
            }
        }
    }

    /** Returns whether the cut selects a version of {@code key} after its prefix, at {@code minIndex} or later. */
    boolean hasSelectedVersion(byte[] key, long minIndex) {
        return lastSelectedIndexesByKeyHash.get(Hashes.hashBytes(key)) >= minIndex;
    }

    /** Takes the versions after the prefix in log order. Returns false, and ignores {@code row}, unless it is a header to rebuild. */
    boolean tryAddHeaderVersion(RowMutation row, boolean isSelected) {
        HeaderEdits edits = editsByHeaderKey.get(row.key());
        if (edits != null) {
            edits.addVersion(PartitionHeader.decode(row.record()).tombstones(), isSelected);
        }
        return edits != null;
    }

    /** Returns the changes that rebuild the headers from those of the prefix, for a store that has these. */
    List<StandbyImages.HeaderEdit> listHeaderEdits() {
        List<StandbyImages.HeaderEdit> headerEdits = new ArrayList<>();
        editsByHeaderKey.forEach((key, edits) -> {
            List<RangeTombstone> firstVersion = edits.selectedFirstVersion;
            headerEdits.add(new StandbyImages.HeaderEdit(
                    key,
                    firstVersion != null,
                    new PartitionHeader(firstVersion == null ? List.copyOf(edits.removed) : List.of()),
                    PartitionHeader.decode(edits.applyEdits(null))));
        });
        return headerEdits;
    }

    /** Takes the merged rows in key order, whose headers are those of the prefix, and returns them with the rebuilt headers. */
    List<RowMutation> rebuildHeaders(List<RowMutation> rows, boolean areLastRows) {
        if (editsByHeaderKey.isEmpty()) {
            return rows;
        }
        NavigableMap<byte[], RowMutation> rowsByKey = new TreeMap<>(Arrays::compareUnsigned);
        rows.forEach(row -> rowsByKey.put(row.key(), row));
        Map<byte[], HeaderEdits> dueEdits = areLastRows
                ? editsByHeaderKey
                : editsByHeaderKey.headMap(
                        rows.isEmpty() ? new byte[0] : rows.getLast().key(), true);
        dueEdits.forEach((key, edits) -> {
            RowMutation prefixHeader = rowsByKey.remove(key);
            byte[] record = edits.applyEdits(prefixHeader == null ? null : prefixHeader.record());
            // The header of a table that the restore does not read has got no version.
            if (record != null) {
                rowsByKey.put(key, new RowMutation(key, record, List.of(), List.of()));
            }
        });
        dueEdits.clear();
        return List.copyOf(rowsByKey.values());
    }
}
