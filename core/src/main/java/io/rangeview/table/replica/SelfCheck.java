package io.rangeview.table.replica;

import io.rangeview.flow.MaintenancePriority;
import io.rangeview.runtime.Urgency;
import io.rangeview.runtime.WorkerPool;
import io.rangeview.storage.Store;
import io.rangeview.table.drift.DamagedTables;
import io.rangeview.table.drift.StaleCheckpoint;
import io.rangeview.table.image.ImageLog;
import io.rangeview.table.image.ImageLogGaps;
import io.rangeview.table.snapshot.RangeScan;
import io.rangeview.table.state.RangeState;
import io.rangeview.transport.transfer.ChunkSource;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Loads the state of a closed replica from its store, and compares each table's rows with their digest. */
final class SelfCheck {
    private final ReplicaEnvironment environment;
    private final Store store;
    private final RangeMember member;
    private final Consumer<@Nullable Result> callback;
    private final Set<Integer> damagedTableIds = new TreeSet<>();

    private boolean hasImageGap;
    private boolean skipsLargeCells;
    private MaintenancePriority priority = MaintenancePriority.RESTORE;
    private IntPredicate tableFilter = _ -> true;
    private BooleanSupplier isCancelled = () -> false;

    record Result(RangeState state, DamagedTables damagedTables, boolean hasImageGap) {}

    /** {@code callback} gets null if the store has no state that describes its rows. It is not called once the member has closed. */
    SelfCheck(ReplicaEnvironment environment, Store store, RangeMember member, Consumer<@Nullable Result> callback) {
        this.environment = environment;
        this.store = store;
        this.member = member;
        this.callback = callback;
    }

    /** Without {@code isScanRequired}, it only loads the state. */
    void startCheck(boolean isScanRequired) {
        member.getBarrier().submitExclusively(getWorkers(), this::openScan, opened -> {
            RangeScan scan = opened.value() == null ? null : opened.value().orElse(null);
            if (scan != null) {
                scan.limitToTables(scan.getState().getSchema().listBaseTableIds().stream()
                        .filter(tableFilter::test)
                        .toList());
                continueScan(skipsLargeCells ? scan.skipLargeCells() : scan, isScanRequired);
            } else if (!member.isClosed()) {
                callback.accept(null);
            }
        });
    }

    /**
     * Starts a sole survivor's scan of the tables that pass {@code newTableFilter}, without their large cells and image logs. All views wait
     * for an unpaced one, so that runs on the foreground workers. The callback does not run once {@code isNowCancelled} has returned true.
     *
     * <p>Invariant: that hides no wrong view delta. A row's record holds the hash of each of its large cells, so the table's digest covers
     * them, and whatever loads such a cell compares it with that hash.
     */
    void startSmallCellScan(
            MaintenancePriority newPriority, IntPredicate newTableFilter, BooleanSupplier isNowCancelled) {
        skipsLargeCells = true;
        priority = newPriority;
        tableFilter = newTableFilter;
        isCancelled = isNowCancelled;
        startCheck(true);
    }

    private WorkerPool getWorkers() {
        return priority == MaintenancePriority.UNPACED_COPY
                ? environment.runtime().foregroundWorkers().withUrgency(Urgency.LOW)
                : environment.runtime().backgroundWorkers();
    }

    private CheckedRead<Optional<RangeScan>> openScan() {
        SnapshotWriter.recoverStagedChunks(store, member.getKeyspace());
        return CheckedRead.run(() -> StaleCheckpoint.loadRecord(store, member.getKeyspace()) == null
                ? RangeScan.open(store, member.getKeyspace()).map(scan -> scan.shareSchema(member.getSchemaCache()))
                : Optional.empty());
    }

    private void continueScan(RangeScan scan, boolean hasMoreRows) {
        boolean isAwaited = !member.isClosed() && !isCancelled.getAsBoolean();
        if (hasMoreRows && isAwaited) {
            long startBytes = scan.getScannedBytes();
            getWorkers()
                    .submit(
                            () -> scanChunk(scan),
                            hasMore -> environment
                                    .maintenanceBudget()
                                    .paceRead(
                                            priority,
                                            scan.getScannedBytes() - startBytes,
                                            0,
                                            () -> continueScan(scan, hasMore)));
            return;
        }
        scan.close();
        if (isAwaited) {
            callback.accept(new Result(scan.getState(), new DamagedTables(damagedTableIds), hasImageGap));
        }
    }

    private boolean scanChunk(RangeScan scan) {
        Boolean hasMore = CheckedRead.run(() -> scan.scanChunk(ChunkSource.CHUNK_BYTES, (_, _, _, _) -> {}))
                .value();
        if (hasMore == null) {
            damagedTableIds.add(scan.skipTable());
            return true;
        }
        if (!hasMore && !skipsLargeCells) {
            hasImageGap = !Boolean.FALSE.equals(
                    CheckedRead.run(() -> findImageGap(scan)).value());
        }
        return hasMore;
    }

    private boolean findImageGap(RangeScan scan) {
        return scan.getState().getSchema().listImageLogIds().stream()
                .anyMatch(logId -> ImageLogGaps.hasGap(new ImageLog(scan.getSnapshot(), member.getKeyspace(), logId)));
    }
}
