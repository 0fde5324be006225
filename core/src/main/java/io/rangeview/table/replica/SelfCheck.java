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
import io.rangeview.table.snapshot.SliceCheck;
import io.rangeview.table.state.RangeState;
import io.rangeview.transport.transfer.ChunkSource;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads the state of a closed replica from its store, and compares each table's rows with their digest. */
final class SelfCheck {
    private final ReplicaEnvironment environment;
    private final Store store;
    private final RangeMember member;
    private final Consumer<@Nullable Result> callback;
    private final Set<Integer> damagedTableIds = new TreeSet<>();

    private boolean hasImageGap;
    private boolean isSurvivorScan;

    /** With {@link #confirmedChain}, the last entry whose slices need no check. Negative for a scan of all rows. */
    private long confirmedIndex = -1;

    private long confirmedChain;

    /** Null unless the scan omits the tables that have slice digests. */
    private @Nullable SliceCheck sliceCheck;

    /** @param isPartial whether it has read only some slices of a table */
    record Result(RangeState state, DamagedTables damagedTables, boolean hasImageGap, boolean isPartial) {}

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
                continueScan(isSurvivorScan ? scan.skipLargeCells() : scan, isScanRequired);
            } else if (!member.isClosed()) {
                callback.accept(null);
            }
        });
    }

    /**
     * Starts the scan of a sole survivor. All views wait for it, so it is not paced, runs on the foreground workers, and reads neither
     * large cells nor image logs.
     *
     * <p>Invariant: that hides no wrong view delta. A row's record holds the hash of each of its large cells, so the table's digest covers
     * them, and whatever loads such a cell compares it with that hash.
     */
    void startSurvivorScan() {
        isSurvivorScan = true;
        startCheck(true);
    }

    /** As {@link #startSurvivorScan}, but of a large table it reads only what the {@link SliceCheck} of the later entries needs. */
    void startSliceScan(long lastConfirmedIndex, long lastConfirmedChain) {
        confirmedIndex = lastConfirmedIndex;
        confirmedChain = lastConfirmedChain;
        startSurvivorScan();
    }

    private WorkerPool getWorkers() {
        return isSurvivorScan
                ? environment.runtime().foregroundWorkers().withUrgency(Urgency.LOW)
                : environment.runtime().backgroundWorkers();
    }

    private CheckedRead<Optional<RangeScan>> openScan() {
        SnapshotWriter.recoverStagedChunks(store, member.getKeyspace());
        return CheckedRead.run(() -> StaleCheckpoint.loadRecord(store, member.getKeyspace()) == null
                ? RangeScan.open(store, member.getKeyspace()).map(this::prepareScan)
                : Optional.empty());
    }

    private RangeScan prepareScan(RangeScan scan) {
        scan.shareSchema(member.getSchemaCache());
        if (confirmedIndex >= 0) {
            // With a damaged change log, the scan reads all tables.
            Optional<SliceCheck> check = CheckedRead.run(
                            () -> SliceCheck.takeTables(scan, confirmedIndex, confirmedChain))
                    .value();
            sliceCheck = check == null ? null : check.orElse(null);
        }
        return scan;
    }

    private void continueScan(RangeScan scan, boolean hasMoreRows) {
        if (hasMoreRows && !member.isClosed()) {
            long startBytes = scan.getScannedBytes();
            MaintenancePriority priority =
                    isSurvivorScan ? MaintenancePriority.UNPACED_COPY : MaintenancePriority.RESTORE;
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
        if (!member.isClosed()) {
            callback.accept(
                    new Result(scan.getState(), new DamagedTables(damagedTableIds), hasImageGap, sliceCheck != null));
        }
    }

    private boolean scanChunk(RangeScan scan) {
        SliceCheck slices = sliceCheck;
        if (slices != null && slices.hasRemainingSlices()) {
            if (CheckedRead.run(() -> slices.checkChunk(ChunkSource.CHUNK_BYTES))
                            .value()
                    == null) {
                damagedTableIds.add(slices.skipTable());
            }
            return true;
        }
        Boolean hasMore = CheckedRead.run(() -> scan.scanChunk(ChunkSource.CHUNK_BYTES, (_, _, _, _) -> {}))
                .value();
        if (hasMore == null) {
            damagedTableIds.add(scan.skipTable());
            return true;
        }
        if (!hasMore && !isSurvivorScan) {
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
