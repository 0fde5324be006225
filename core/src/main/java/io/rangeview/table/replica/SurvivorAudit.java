package io.rangeview.table.replica;

import io.rangeview.flow.MaintenancePriority;
import io.rangeview.runtime.Urgency;
import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.drift.DriftDetector;
import io.rangeview.table.edit.ReadPartitions;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.slice.SliceCheck;
import io.rangeview.table.slice.SliceDigests;
import io.rangeview.table.slice.UnconfirmedReads;
import io.rangeview.transport.transfer.ChunkSource;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of another replica's chain for a sole survivor, and enforces the invariant of {@link io.rangeview.table.slice}. It follows
 * apply in rounds. Each round hashes the slices that the entries since the previous one have read, unless an earlier round has, and the
 * whole of such a table if it has no slices. Proofs, reads and answers wait for the round as they otherwise do for a follower, and its lag
 * limits the writes likewise.
 *
 * <p>Nothing waits for the paced scan of all other rows, which only finds their drift sooner than the next scrub.
 */
final class SurvivorAudit {
    /** The slices of one table are divided among this many workers at most, because each may wait for the disk. */
    private static final int MAX_TASK_COUNT = 4;

    private static final int MIN_SLICES_PER_TASK = 4;

    private final ReplicaEnvironment environment;
    private final BaseReplica replica;
    private final DriftDetector detector;
    private final SliceTracker slices;
    private final UnconfirmedReads reads;
    private Progress progress = new Progress(-1);
    private boolean isRoundRunning;

    /** Runs after the next round that starts. */
    private @Nullable Runnable nextCallback;

    private record SlicedTable(int tableId, int sliceCount) {}

    /** What has matched since the audit began at {@code confirmedIndex}. */
    private static final class Progress {
        final long confirmedIndex;
        final Set<Integer> tableIds = new HashSet<>();
        final Map<SlicedTable, BitSet> slicesByTable = new HashMap<>();
        boolean isFullScanStarted;

        Progress(long confirmedIndex) {
            this.confirmedIndex = confirmedIndex;
        }
    }

    SurvivorAudit(ReplicaEnvironment environment, BaseReplica replica, DriftDetector detector) {
        this.environment = environment;
        this.replica = replica;
        this.detector = detector;
        this.slices = new SliceTracker(environment, replica);
        this.reads = new UnconfirmedReads(replica.getAppliedIndex());
    }

    void addBatch(AppliedBatch batch) {
        slices.addRecord(batch.record());
        reads.releaseUpTo(detector.getMajorityIndex());
        reads.addBatch(batch.position().index(), batch.readPartitions());
    }

    SliceDigests getSliceDigests() {
        return slices.getDigests();
    }

    void handleTick() {
        slices.handleTick();
    }

    /** Checks the applied entries of a replica that has become a sole survivor, and then runs {@code callback}. Drift closes the replica. */
    void startAudit(Runnable callback) {
        if (progress.confirmedIndex != detector.getConfirmedIndex()) {
            progress = new Progress(detector.getConfirmedIndex());
        }
        nextCallback = callback;
        requestRound();
    }

    /** Makes a round report the applied chain to the {@link DriftDetector}. */
    void requestRound() {
        if (!isRoundRunning && !replica.isClosed()) {
            isRoundRunning = true;
            new Round().startChecks();
        }
    }

    private void startFullScan() {
        Progress scanProgress = progress;
        if (scanProgress.isFullScanStarted) {
            return;
        }
        scanProgress.isFullScanStarted = true;
        new SelfCheck(environment, replica.getStore(), replica.getMember(), this::reportIfDamaged)
                .startSmallCellScan(
                        MaintenancePriority.SCRUB,
                        tableId -> !scanProgress.tableIds.contains(tableId),
                        () -> !detector.isSoleSurvivor() || progress != scanProgress || replica.isClosed());
    }

    private void reportIfDamaged(SelfCheck.@Nullable Result check) {
        if (check == null || !check.damagedTables().isEmpty()) {
            replica.reportDrift("no other replica confirms its last entries, and its rows do not match their digests");
        }
    }

    private final class Round {
        private final long index = replica.getAppliedIndex();
        private final long chain = replica.getAppliedChain();
        private final Progress roundProgress = progress;
        private final @Nullable Runnable callback = nextCallback;
        private final NavigableSet<Integer> wholeTableIds = new TreeSet<>();
        private final NavigableMap<Integer, NavigableSet<Integer>> sliceIndexesByTableId = new TreeMap<>();
        private int runningTaskCount;

        void startChecks() {
            nextCallback = null;
            reads.releaseUpTo(detector.getMajorityIndex());
            if (reads.isComplete()) {
                reads.visitPartitions(this::addPartition);
            } else {
                replica.getSchema().listBaseTableIds().stream()
                        .filter(tableId -> !InternalTables.isExpiryIndex(tableId))
                        .filter(tableId -> !roundProgress.tableIds.contains(tableId))
                        .forEach(wholeTableIds::add);
            }
            sliceIndexesByTableId.forEach((tableId, indexes) -> startSliceChecks(tableId, List.copyOf(indexes)));
            if (runningTaskCount == 0) {
                checkWholeTables();
            }
        }

        private void addPartition(long partition) {
            int tableId = ReadPartitions.getTableId(partition);
            SliceDigests digests = slices.getDigests();
            if (roundProgress.tableIds.contains(tableId)) {
                return;
            }
            if (digests.getSliceCount(tableId) == 0 || ReadPartitions.isWholeTable(partition)) {
                wholeTableIds.add(tableId);
                return;
            }
            int sliceIndex = digests.getSliceIndex(tableId, ReadPartitions.getToken(partition));
            if (!getMatchedSlices(tableId).get(sliceIndex)) {
                sliceIndexesByTableId
                        .computeIfAbsent(tableId, _ -> new TreeSet<>())
                        .add(sliceIndex);
            }
        }

        private BitSet getMatchedSlices(int tableId) {
            return roundProgress.slicesByTable.computeIfAbsent(
                    new SlicedTable(tableId, slices.getDigests().getSliceCount(tableId)), _ -> new BitSet());
        }

        private void startSliceChecks(int tableId, List<Integer> sliceIndexes) {
            BitSet matchedSlices = getMatchedSlices(tableId);
            int taskCount = Math.clamp(sliceIndexes.size() / MIN_SLICES_PER_TASK, 1, MAX_TASK_COUNT);
            for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
                List<Integer> taskSlices = sliceIndexes.subList(
                        sliceIndexes.size() * taskIndex / taskCount, sliceIndexes.size() * (taskIndex + 1) / taskCount);
                SliceCheck check = new SliceCheck(replica.getStore(), replica.getKeyspace(), index);
                taskSlices.forEach(sliceIndex -> check.addSlice(slices.getDigests(), tableId, sliceIndex));
                runningTaskCount++;
                continueCheck(check, tableId, () -> taskSlices.forEach(matchedSlices::set));
            }
        }

        private void continueCheck(SliceCheck check, int tableId, Runnable matchCallback) {
            environment
                    .runtime()
                    .foregroundWorkers()
                    .withUrgency(Urgency.LOW)
                    .submit(() -> CheckedRead.run(() -> check.checkChunk(ChunkSource.CHUNK_BYTES)), status -> {
                        if (status.value() == SliceCheck.Status.RUNNING && !replica.isClosed()) {
                            continueCheck(check, tableId, matchCallback);
                            return;
                        }
                        check.close();
                        if (status.value() == SliceCheck.Status.MATCHED) {
                            matchCallback.run();
                        } else {
                            slices.removeTable(tableId);
                            wholeTableIds.add(tableId);
                        }
                        if (--runningTaskCount == 0) {
                            checkWholeTables();
                        }
                    });
        }

        private void checkWholeTables() {
            if (wholeTableIds.isEmpty() || replica.isClosed()) {
                finishRound();
                return;
            }
            new SelfCheck(environment, replica.getStore(), replica.getMember(), check -> {
                        reportIfDamaged(check);
                        roundProgress.tableIds.addAll(wholeTableIds);
                        finishRound();
                    })
                    .startSmallCellScan(MaintenancePriority.UNPACED_COPY, wholeTableIds::contains, replica::isClosed);
        }

        private void finishRound() {
            if (replica.isClosed()) {
                return;
            }
            reads.releaseUpTo(index);
            if (!wholeTableIds.isEmpty() || !sliceIndexesByTableId.isEmpty()) {
                startFullScan();
            }
            detector.handleAuditedChain(index, chain);
            if (callback != null) {
                callback.run();
            }
            isRoundRunning = false;
            boolean isBehind = detector.isServingAlone() && replica.getAppliedIndex() > index;
            if (nextCallback != null || isBehind) {
                requestRound();
            }
        }
    }
}
