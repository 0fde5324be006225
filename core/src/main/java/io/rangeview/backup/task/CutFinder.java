package io.rangeview.backup.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.row.Hashes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongHashSet;

/**
 * Computes a {@link RangeCut}. A row's image includes all earlier changes of the row, so an entry is selected if a later selected entry has
 * one of its rows. It therefore reads the segments backwards, until it meets an entry that is not after the requested time.
 */
final class CutFinder {
    /**
     * A part is prepared at most this long after the time of its transaction. A partition's entries up to then keep their order also if their rows
     * differ. Later ones precede the part only because it is stalled.
     */
    private static final long MAX_PREPARE_DELAY_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

    private final TaskEnvironment environment;
    private final Steps steps;
    private final Task.FindCut task;

    private final SortedSet<Long> laterIndexes = new TreeSet<>();
    private final LongHashSet selectedKeyHashes = new LongHashSet();
    private final Set<Integer> selectedTableIds = new HashSet<>();

    /** The images of the entry that is being read, last first. */
    private final List<ArchiveSegment.Element> entryElements = new ArrayList<>();

    private long prefixIndex;
    private long maxTransactionMicros;
    private long schemaVersion;

    CutFinder(TaskEnvironment environment, Steps steps, Task.FindCut task) {
        this.environment = environment;
        this.steps = steps;
        this.task = task;
    }

    CompletableFuture<RangeCut> findCut() {
        return steps.awaitResult(environment.storage().listFiles(task.location(), task.directory()))
                .thenCompose(sizesByName ->
                        steps.runOnWorker(() -> task.lastSegment().listChain(task.directory(), sizesByName.keySet())))
                .thenCompose(chain -> {
                    List<ArchiveSegment> unreadSegments = new ArrayList<>(chain);
                    while (task.transactionMicros() == 0
                            && unreadSegments.size() > 1
                            && unreadSegments.getLast().minTimeMicros() > task.timeMicros()) {
                        unreadSegments.removeLast();
                    }
                    ArchiveSegment lastSegment = chain.isEmpty() ? task.lastSegment() : unreadSegments.getLast();
                    return steps.repeatStep(() -> readLastSegment(unreadSegments))
                            .thenApply(_ -> createCut(chain, lastSegment));
                });
    }

    private CompletableFuture<Boolean> readLastSegment(List<ArchiveSegment> unreadSegments) {
        if (unreadSegments.isEmpty()) {
            return steps.runOnWorker(() -> {
                finishEntry();
                return false;
            });
        }
        ArchiveSegment segment = unreadSegments.removeLast();
        if (prefixIndex != 0) {
            maxTransactionMicros = Math.max(maxTransactionMicros, segment.maxTransactionMicros());
            schemaVersion = Math.max(schemaVersion, segment.schemaVersion());
            return completedFuture(false);
        }
        String name = segment.getFileName(task.directory());
        return steps.awaitResult(environment.storage().readFile(task.location(), name))
                .thenCompose(file -> steps.runOnWorker(() -> {
                    ArchiveSegment.decodeFile(name, file).reversed().forEach(this::addElement);
                    return true;
                }));
    }

    private void addElement(ArchiveSegment.Element element) {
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

    private void finishEntry() {
        if (entryElements.stream().anyMatch(this::isRequired)) {
            laterIndexes.add(entryElements.getFirst().index());
            for (ArchiveSegment.Element element : entryElements) {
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

    private boolean isRequired(ArchiveSegment.Element element) {
        boolean mayPrecedePrepare = element.timeMicros() <= task.transactionMicros() + MAX_PREPARE_DELAY_MICROS;
        return switch (element.change()) {
            case ArchivedChange.TransactionPart part -> part.transactionMicros() <= task.transactionMicros();
            case ArchivedChange.RowVersion row ->
                !laterIndexes.isEmpty()
                        && (selectedKeyHashes.contains(
                                        Hashes.hashBytes(row.mutation().key()))
                                || (mayPrecedePrepare
                                        && selectedKeyHashes.contains(
                                                hashPartition(row.mutation().key()))));
            case ArchivedChange.SchemaVersion change -> mayPrecedePrepare && altersSelectedTable(change.decodeSchema());
            case ArchivedChange.DeleteStep _ -> false;
        };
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

    private RangeCut createCut(List<ArchiveSegment> chain, ArchiveSegment lastSegment) {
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
