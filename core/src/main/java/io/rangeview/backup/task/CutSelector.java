package io.rangeview.backup.task;

import static io.rangeview.backup.format.RangeCut.MAX_PREPARE_DELAY_MICROS;

import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.archive.ArchivedChange.TransactionPart;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.Hashes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Computes a {@link RangeCut}. It takes the images in reverse order, and selects an entry only if the outcome of a later selected one
 * depends on it: by a row, whose image includes all earlier changes, or by preceding a part in its partition.
 *
 * <p>Sharing a record is no such dependence for a cleanup step, or for a partition header. Their other rows would select unrelated writes.
 * Only their digest deltas count, and {@link OmittedVersions} corrects the records.
 *
 * <p>A transaction after the requested time is never selected. If it precedes a selected part in its partition, it has passed that part, which was
 * therefore prepared. So have the later writes that follow it, and the part does not depend on them. Only a second pass can know that in time.
 */
final class CutSelector {
    private final Task.FindCut task;

    private final SortedSet<Long> laterIndexes = new TreeSet<>();
    private final SortedSet<Long> outlierMicros = new TreeSet<>();
    private final LongHashSet selectedKeyHashes = new LongHashSet();
    private final LongHashSet selectedPartitionHashes = new LongHashSet();
    private final Set<WriteId> selectedDeleteIds = new HashSet<>();
    private final Map<Integer, Long> cleanupDigestDeltas = new TreeMap<>();
    private final SchemaSelector schemaSelector = new SchemaSelector();

    /** The images of the entry that is being read, last first, without its rows. */
    private final List<ArchiveSegment.Element> entryElements = new ArrayList<>();

    private final List<EntryRow> entryRows = new ArrayList<>();

    /** The earliest image that it has read after the prefix. */
    private ArchiveSegment.Element firstElement = new ArchiveSegment.Element(0, 0, new ArchivedChange.Cleanup());

    private long prefixIndex;
    private long maxTransactionMicros;
    private long prefixSchemaVersion;

    /** The latest time of a selected part that names no partition and has no row. It may have lost to any earlier write. */
    private long unknownPartitionMicros;

    /** Bounds the times of the selected parts. */
    private long selectedMicros;

    /** By partition hash, the first part of a later transaction that has passed a selected entry: as earlier passes and as this one have found it. */
    private final Map<Long, Long> knownPassingIndexes;

    private final Map<Long, Long> passingIndexes;

    private boolean needsLaterTransaction;

    private record EntryRow(
            int tableId, long keyHash, long partitionHash, boolean isHeader, long digestDelta, int[] columnIds) {
        static EntryRow fromVersion(ArchivedChange.RowVersion row) {
            byte[] key = row.mutation().key();
            int tableId = RowKeys.getTableId(key);
            boolean isHeader = RowKeys.isPartitionHeaderKey(key);
            BaseRow content =
                    isHeader ? BaseRow.ABSENT : BaseRow.decode(row.mutation().record());
            return new EntryRow(
                    tableId,
                    Hashes.hashBytes(key),
                    TransactionPart.hashPartition(tableId, RowKeys.getToken(key)),
                    isHeader,
                    row.digestDelta(),
                    content.cells().stream().mapToInt(Cell::columnId).toArray());
        }
    }

    CutSelector(Task.FindCut task) {
        this(task, Map.of());
    }

    private CutSelector(Task.FindCut task, Map<Long, Long> knownPassingIndexes) {
        this.task = task;
        this.selectedMicros = task.transactionMicros();
        this.knownPassingIndexes = knownPassingIndexes;
        this.passingIndexes = new HashMap<>(knownPassingIndexes);
    }

    /**
     * Returns null if the selection is complete, and otherwise a selector that must take the images again.
     *
     * @throws BackupException if no exact selection exists
     */
    @Nullable
    CutSelector findNextPass() {
        if (needsLaterTransaction && passingIndexes.equals(knownPassingIndexes)) {
            throw BackupException.createInvalid(
                    "a logged batch that ran at that time depends on a later one" + RangeCut.EARLIER_TIME_ADVICE);
        }
        return needsLaterTransaction ? new CutSelector(task, passingIndexes) : null;
    }

    /** Returns whether the name of {@code segment} does not suffice for {@link #addPrefix}. */
    boolean needsElements(ArchiveSegment segment) {
        return prefixIndex == 0 || isOutlier(segment.maxTransactionMicros());
    }

    /** Adds {@code segment} and all earlier ones, unless it {@link #needsElements}. */
    void addPrefix(ArchiveSegment segment) {
        maxTransactionMicros = Math.max(maxTransactionMicros, segment.maxTransactionMicros());
        prefixSchemaVersion = Math.max(prefixSchemaVersion, segment.schemaVersion());
    }

    void addElement(ArchiveSegment.Element element) {
        if (firstElement.index() != element.index()) {
            finishEntry();
        }
        if (prefixIndex == 0 && element.timeMicros() > task.timeMicros()) {
            firstElement = element;
            if (element.change() instanceof ArchivedChange.RowVersion row) {
                entryRows.add(EntryRow.fromVersion(row));
            } else {
                entryElements.add(element);
            }
            return;
        }
        prefixIndex = Math.max(prefixIndex, element.index());
        if (element.change() instanceof TransactionPart part) {
            addTransaction(part.transactionMicros());
        } else if (element.change() instanceof ArchivedChange.SchemaVersion schema) {
            prefixSchemaVersion = Math.max(prefixSchemaVersion, schema.version());
        }
    }

    void finishEntry() {
        if (entryElements.isEmpty() && entryRows.isEmpty()) {
            return;
        }
        boolean isSelected = switch (firstElement.change()) {
            case ArchivedChange.SchemaVersion change -> {
                if (mayPrecedePrepare(firstElement.timeMicros())) {
                    schemaSelector.addSchema(change);
                }
                yield false;
            }
            case ArchivedChange.Cleanup _ -> false;
            case TransactionPart part
            when part.transactionMicros() > getMaxBoundMicros() && !task.followsClockStep() -> {
                addLaterPart();
                yield false;
            }
            case TransactionPart part -> isRequested(part.transactionMicros()) || precedesSelectedRow();
            case ArchivedChange.QueuedWrite write -> isWriteRequired(write.arrivalMicros());
            default -> isWriteRequired(firstElement.timeMicros());
        };
        if (isSelected) {
            selectEntry();
        } else {
            entryRows.stream()
                    .filter(row -> selectedKeyHashes.contains(row.keyHash()))
                    .forEach(row -> cleanupDigestDeltas.merge(row.tableId(), row.digestDelta(), Long::sum));
        }
        entryElements.clear();
        entryRows.clear();
    }

    /** Returns the schema version at the requested time, or 0 for that of the backup. */
    long getPrefixSchemaVersion() {
        return prefixSchemaVersion;
    }

    /** Returns whether the selected entries may need a later schema. */
    boolean hasLaterSchema() {
        return schemaSelector.hasCandidates();
    }

    long selectSchemaVersion(Schema prefixSchema) {
        return Math.max(prefixSchemaVersion, schemaSelector.selectVersion(prefixSchema, selectedMicros));
    }

    RangeCut createCut(List<ArchiveSegment> chain, ArchiveSegment lastSegment, long schemaVersion) {
        return new RangeCut(
                task.directory(),
                lastSegment,
                prefixIndex,
                laterIndexes,
                maxTransactionMicros,
                schemaVersion,
                ArchiveSegment.findSchemaFileName(chain, task.directory(), schemaVersion),
                cleanupDigestDeltas,
                task.outlierMicros() == null ? null : outlierMicros);
    }

    private boolean isRequested(long transactionMicros) {
        return transactionMicros <= task.transactionMicros()
                || (task.outlierMicros() != null && task.outlierMicros().contains(transactionMicros));
    }

    private boolean isOutlier(long transactionMicros) {
        return task.outlierMicros() != null && transactionMicros > task.timeMicros() + MAX_PREPARE_DELAY_MICROS;
    }

    /** No entry after the prefix raises the transaction bound above this time. */
    private long getMaxBoundMicros() {
        return Math.max(task.timeMicros(), task.transactionMicros());
    }

    private void addLaterPart() {
        needsLaterTransaction |= precedesSelectedRow();
        entryRows.stream()
                .map(EntryRow::partitionHash)
                .filter(selectedPartitionHashes::contains)
                .forEach(partitionHash -> passingIndexes.merge(partitionHash, firstElement.index(), Math::min));
    }

    private boolean mayPrecedePrepare(long timeMicros) {
        return timeMicros <= selectedMicros + MAX_PREPARE_DELAY_MICROS;
    }

    private boolean isWriteRequired(long arrivalMicros) {
        return precedesSelectedRow()
                || (arrivalMicros <= unknownPartitionMicros && !entryRows.isEmpty())
                || (mayPrecedePrepare(arrivalMicros)
                        && entryRows.stream()
                                .anyMatch(row -> selectedPartitionHashes.contains(row.partitionHash())
                                        && !hasPassedSelectedParts(row.partitionHash(), arrivalMicros)));
    }

    private boolean hasPassedSelectedParts(long partitionHash, long arrivalMicros) {
        return arrivalMicros > getMaxBoundMicros()
                && firstElement.index() > knownPassingIndexes.getOrDefault(partitionHash, Long.MAX_VALUE);
    }

    private boolean precedesSelectedRow() {
        return entryRows.stream().anyMatch(row -> !row.isHeader() && selectedKeyHashes.contains(row.keyHash()))
                || listDeleteSteps().anyMatch(step -> selectedDeleteIds.contains(step.id()));
    }

    private Stream<ArchivedChange.DeleteStep> listDeleteSteps() {
        return entryElements.stream()
                .map(ArchiveSegment.Element::change)
                .filter(ArchivedChange.DeleteStep.class::isInstance)
                .map(ArchivedChange.DeleteStep.class::cast);
    }

    private void selectEntry() {
        laterIndexes.add(firstElement.index());
        if (firstElement.change() instanceof TransactionPart part) {
            selectPart(part);
        }
        listDeleteSteps().forEach(step -> selectedDeleteIds.add(step.id()));
        for (EntryRow row : entryRows) {
            selectedKeyHashes.add(row.keyHash());
            selectedPartitionHashes.add(row.partitionHash());
            schemaSelector.addRow(row.tableId(), row.columnIds());
        }
    }

    private void selectPart(TransactionPart part) {
        if (entryElements.stream().anyMatch(element -> element.change() instanceof ArchivedChange.DiscardedPart)) {
            throw BackupException.createInvalid(
                    "a logged batch that ran at that time is incomplete, because the rows of a truncated or dropped table were released before it had finished"
                            + RangeCut.EARLIER_TIME_ADVICE);
        }
        if (task.outlierMicros() != null && part.transactionMicros() > getMaxBoundMicros()) {
            addOutlier(part.transactionMicros());
        } else {
            addTransaction(part.transactionMicros());
        }
        if (isRequested(part.transactionMicros())) {
            selectedMicros = Math.max(selectedMicros, part.transactionMicros());
        }
        if (part.partitionHash() != TransactionPart.UNKNOWN_PARTITION) {
            selectedPartitionHashes.add(part.partitionHash());
        } else if (entryRows.isEmpty()) {
            unknownPartitionMicros = Math.max(unknownPartitionMicros, part.transactionMicros());
        }
    }

    private void addTransaction(long transactionMicros) {
        if (isOutlier(transactionMicros)) {
            addOutlier(transactionMicros);
        } else {
            maxTransactionMicros = Math.max(maxTransactionMicros, transactionMicros);
        }
    }

    private void addOutlier(long transactionMicros) {
        outlierMicros.add(transactionMicros);
        RangeCut.checkOutlierCount(outlierMicros.size());
    }
}
