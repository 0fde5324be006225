package io.rangeview.backup.task;

import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.row.Hashes;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongHashSet;

/**
 * Computes a {@link RangeCut}. A row's image includes all earlier changes of the row, so an entry is selected if a later selected entry has
 * one of its rows. It therefore takes the images in reverse order.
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

    /** The images of the entry that is being read, last first. */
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
            entryElements.add(element);
            return;
        }
        prefixIndex = Math.max(prefixIndex, element.index());
        raiseBounds(element.change());
    }

    void finishEntry() {
        if (!entryElements.isEmpty() && isEntryRequired()) {
            laterIndexes.add(entryElements.getFirst().index());
            for (ArchiveSegment.Element element : entryElements) {
                refuseLateSchema(element);
                raiseBounds(element.change());
                if (element.change() instanceof ArchivedChange.RowVersion row) {
                    byte[] key = row.mutation().key();
                    selectedKeyHashes.add(Hashes.hashBytes(key));
                    selectedKeyHashes.add(hashPartition(key));
                    selectedTableIds.add(RowKeys.getTableId(key));
                }
            }
        }
        entryElements.clear();
    }

    /**
     * The entry that drops a column also rewrites rows, which a stalled part can follow. With its schema, the cut would include each
     * {@code TRUNCATE} and drop up to that entry. Without it, those rows would lack the column's values.
     */
    private void refuseLateSchema(ArchiveSegment.Element element) {
        if (element.change() instanceof ArchivedChange.SchemaVersion
                && element.timeMicros()
                        > Math.max(task.timeMicros(), task.transactionMicros()) + MAX_PREPARE_DELAY_MICROS) {
            throw BackupException.createInvalid("a logged batch that ran at "
                    + Instant.EPOCH.plus(task.timeMicros(), ChronoUnit.MICROS)
                    + " was applied only after a later schema change; choose another time");
        }
    }

    private boolean isEntryRequired() {
        ArchiveSegment.Element first = entryElements.getLast();
        long maxPrepareMicros = task.transactionMicros() + MAX_PREPARE_DELAY_MICROS;
        return switch (first.change()) {
            case ArchivedChange.TransactionPart part ->
                part.transactionMicros() <= task.transactionMicros() || precedesSelectedEntry(false);
            case ArchivedChange.QueuedWrite write -> precedesSelectedEntry(write.arrivalMicros() <= maxPrepareMicros);
            default -> precedesSelectedEntry(first.timeMicros() <= maxPrepareMicros);
        };
    }

    private boolean precedesSelectedEntry(boolean mayPrecedePrepare) {
        return !laterIndexes.isEmpty()
                && entryElements.stream().anyMatch(element -> switch (element.change()) {
                    case ArchivedChange.RowVersion row ->
                        selectedKeyHashes.contains(
                                mayPrecedePrepare
                                        ? hashPartition(row.mutation().key())
                                        : Hashes.hashBytes(row.mutation().key()));
                    case ArchivedChange.SchemaVersion change ->
                        mayPrecedePrepare && altersSelectedTable(change.decodeSchema());
                    default -> false;
                });
    }

    /** A selected row may then have a column that only this schema knows. */
    private boolean altersSelectedTable(Schema schema) {
        return selectedTableIds.stream().anyMatch(tableId -> schema.getPlanVersion(tableId) == schema.version());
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
                schemaFileName);
    }

    private static long hashPartition(byte[] key) {
        return ~Hashes.hashBytes(RowKeys.getPartitionPrefix(key));
    }
}
