package io.rangeview.backup.task;

import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.row.Hashes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongHashSet;

/**
 * Computes a {@link RangeCut}. A row's image includes all earlier changes of the row, so an entry is selected if a later selected entry has
 * one of its rows. It therefore takes the images in reverse order. A cleanup step is never selected, because its other rows would select
 * unrelated writes; only the digest deltas of its selected rows count.
 */
final class CutSelector {
    /**
     * A part is prepared at most this long after the time of its transaction. The writes that reach its partition by then keep their order also if their rows
     * differ. Later ones precede the part only because it is stalled.
     */
    private static final long MAX_PREPARE_DELAY_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

    private final Task.FindCut task;

    private final SortedSet<Long> laterIndexes = new TreeSet<>();
    private final LongHashSet selectedKeyHashes = new LongHashSet();
    private final Set<Integer> selectedTableIds = new HashSet<>();
    private final Set<WriteId> selectedDeleteIds = new HashSet<>();
    private final Map<Integer, Long> cleanupDigestDeltas = new TreeMap<>();

    /** The images of the entry that is being read, last first, with only the keys of its rows. */
    private final List<ArchiveSegment.Element> entryElements = new ArrayList<>();

    private long prefixIndex;
    private long maxTransactionMicros;
    private long schemaVersion;

    CutSelector(Task.FindCut task) {
        this.task = task;
    }

    /** Returns whether it has met an entry that is not after the requested time. All earlier ones are selected too. */
    boolean hasReachedPrefix() {
        return prefixIndex != 0;
    }

    /** Adds {@code segment} and all earlier ones, once {@link #hasReachedPrefix} is true. */
    void addPrefix(ArchiveSegment segment) {
        maxTransactionMicros = Math.max(maxTransactionMicros, segment.maxTransactionMicros());
        schemaVersion = Math.max(schemaVersion, segment.schemaVersion());
    }

    void addElement(ArchiveSegment.Element element) {
        if (!entryElements.isEmpty() && entryElements.getFirst().index() != element.index()) {
            finishEntry();
        }
        if (prefixIndex == 0 && element.timeMicros() > task.timeMicros()) {
            entryElements.add(element.withoutValues());
            return;
        }
        prefixIndex = Math.max(prefixIndex, element.index());
        raiseBounds(element.change());
    }

    void finishEntry() {
        if (entryElements.isEmpty()) {
            return;
        }
        ArchiveSegment.Element first = entryElements.getLast();
        switch (first.change()) {
            case ArchivedChange.SchemaVersion change -> {
                addCleanupDeltas();
                if (mayPrecedePrepare(first.timeMicros())) {
                    addSchema(change);
                }
            }
            case ArchivedChange.Cleanup _ -> addCleanupDeltas();
            case ArchivedChange.TransactionPart part
            when part.transactionMicros() <= task.transactionMicros() -> selectEntry();
            case ArchivedChange.TransactionPart _ -> selectIfRequired(false);
            case ArchivedChange.QueuedWrite write -> selectIfRequired(mayPrecedePrepare(write.arrivalMicros()));
            default -> selectIfRequired(mayPrecedePrepare(first.timeMicros()));
        }
        entryElements.clear();
    }

    private boolean mayPrecedePrepare(long timeMicros) {
        return timeMicros <= task.transactionMicros() + MAX_PREPARE_DELAY_MICROS;
    }

    private void selectIfRequired(boolean comparesPartitions) {
        if (!laterIndexes.isEmpty()
                && entryElements.stream()
                        .anyMatch(element -> precedesSelectedEntry(element.change(), comparesPartitions))) {
            selectEntry();
        }
    }

    private boolean precedesSelectedEntry(ArchivedChange change, boolean comparesPartitions) {
        return switch (change) {
            case ArchivedChange.RowVersion row ->
                selectedKeyHashes.contains(
                        comparesPartitions
                                ? hashPartition(row.mutation().key())
                                : Hashes.hashBytes(row.mutation().key()));
            case ArchivedChange.DeleteStep step -> selectedDeleteIds.contains(step.id());
            default -> false;
        };
    }

    private void selectEntry() {
        laterIndexes.add(entryElements.getLast().index());
        for (ArchiveSegment.Element element : entryElements) {
            raiseBounds(element.change());
            if (element.change() instanceof ArchivedChange.DeleteStep step) {
                selectedDeleteIds.add(step.id());
            }
        }
        for (ArchivedChange.RowVersion row : listEntryRows()) {
            byte[] key = row.mutation().key();
            selectedKeyHashes.add(Hashes.hashBytes(key));
            selectedKeyHashes.add(hashPartition(key));
            selectedTableIds.add(RowKeys.getTableId(key));
        }
    }

    private void addCleanupDeltas() {
        for (ArchivedChange.RowVersion row : listEntryRows()) {
            byte[] key = row.mutation().key();
            if (selectedKeyHashes.contains(Hashes.hashBytes(key))) {
                cleanupDigestDeltas.merge(RowKeys.getTableId(key), row.digestDelta(), Long::sum);
            }
        }
    }

    /** The selected rows may have a column that {@code change} adds. */
    private void addSchema(ArchivedChange.SchemaVersion change) {
        if (selectedTableIds.isEmpty()) {
            return;
        }
        Schema schema = change.decodeSchema();
        for (int tableId : selectedTableIds) {
            if (schema.getPlanVersion(tableId) == schema.version()) {
                raiseBounds(change);
            }
        }
    }

    private List<ArchivedChange.RowVersion> listEntryRows() {
        return entryElements.stream()
                .map(ArchiveSegment.Element::change)
                .filter(ArchivedChange.RowVersion.class::isInstance)
                .map(ArchivedChange.RowVersion.class::cast)
                .toList();
    }

    private void raiseBounds(ArchivedChange change) {
        if (change instanceof ArchivedChange.TransactionPart part) {
            maxTransactionMicros = Math.max(maxTransactionMicros, part.transactionMicros());
        } else if (change instanceof ArchivedChange.SchemaVersion schema) {
            schemaVersion = Math.max(schemaVersion, schema.version());
        }
    }

    RangeCut createCut(List<ArchiveSegment> chain, ArchiveSegment lastSegment) {
        String schemaFileName = chain.stream()
                .filter(segment -> schemaVersion != 0 && segment.schemaVersion() >= schemaVersion)
                .map(segment -> segment.getFileName(task.directory()))
                .findFirst()
                .orElse(null);
        return new RangeCut(
                task.directory(),
                lastSegment,
                prefixIndex,
                laterIndexes,
                maxTransactionMicros,
                schemaVersion,
                schemaFileName,
                cleanupDigestDeltas);
    }

    private static long hashPartition(byte[] key) {
        return ~Hashes.hashBytes(RowKeys.getPartitionPrefix(key));
    }
}
