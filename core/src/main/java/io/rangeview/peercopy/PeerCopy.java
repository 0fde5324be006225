package io.rangeview.peercopy;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.metrics.Counters;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.space.DiskPriority;
import io.rangeview.table.replica.WriteBarrier;
import io.rangeview.table.row.ViewRow;
import io.rangeview.transport.transfer.TransferEndpoint;
import io.rangeview.view.subscriber.CopiedSegment;
import io.rangeview.view.subscriber.TargetSegments;
import io.rangeview.view.subscriber.TargetSegments.Access;
import io.rangeview.view.subscriber.ViewRangeId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills one new view replica, for all shards of the node, with the rows of one peer that a second peer confirms. The
 * segments then take the live rows that were staged meanwhile. Those that were not confirmed are rebuilt from the base. Both peers
 * rebuild the segments in which they differ, since either may lack rows. {@link PeerSelector} decides what happens without two peers.
 *
 * <p>The checkpoint is deleted before any segment gets a feed, so a stored checkpoint always describes the stored rows.
 */
final class PeerCopy implements PeerTransfer.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerCopy.class);
    /** A scan of one base range in this many is cheaper than waiting for the peers' segments to become exact. */
    private static final int SEGMENTS_PER_TOLERATED_REJECTION = 64;

    private final PeerCopyEnvironment environment;
    private final TargetSegments targetSegments;
    private final TransferEndpoint endpoint;
    private final ViewRangeId id;
    private final KeyRange keys;
    private final PeerSelector selector;
    private final WriteBarrier barrier = new WriteBarrier();
    private Stage stage = Stage.AWAITING_ACCESS;
    private PeerCopyCheckpoint checkpoint;
    private @Nullable PeerTransfer transfer;

    /** The base ranges whose segments the current transfer must not copy, as of its start. */
    private BitSet unrebuiltSegments = new BitSet();

    /** The flush that has the segments' state {@code AWAITING_PEER} and the deletion of the range's old rows. */
    private long resetFlushNumber;

    private boolean areSegmentsStored;
    private boolean isRepairScheduled;

    /** The peers that may lack rows and have not stored that yet. */
    private int pendingNotificationCount;

    private enum Stage {
        AWAITING_ACCESS,
        /** Waits for the other shards or for a worker. */
        BUSY,
        COPYING,
        ENDED
    }

    PeerCopy(
            PeerCopyEnvironment environment, TargetSegments targetSegments, TransferEndpoint endpoint, ViewRangeId id) {
        this.environment = environment;
        this.targetSegments = targetSegments;
        this.endpoint = endpoint;
        this.id = id;
        this.keys = id.getKeys(environment.layout());
        this.checkpoint = new PeerCopyCheckpoint(List.of(), List.of(keys));
        this.selector = new PeerSelector(environment, id.range());

        targetSegments.holdRange(id);
    }

    boolean hasEnded() {
        return stage == Stage.ENDED;
    }

    boolean isTransferring() {
        return transfer != null;
    }

    int getStreamCount() {
        return transfer == null ? 0 : transfer.getStreamCount();
    }

    boolean tryAddStream() {
        return transfer != null && transfer.tryAddStream();
    }

    void handleTick() {
        if (stage == Stage.BUSY || stage == Stage.ENDED) {
            return;
        }
        if (!environment.isHeld(id)) {
            closeTransfer();
            releaseRange();
        } else if (stage == Stage.AWAITING_ACCESS) {
            stage = Stage.BUSY;
            environment
                    .views()
                    .<Access>callAllShards(
                            (host, done) -> host.getTargetSegments().checkAccess(id, done),
                            accesses -> handleAccess(Collections.max(accesses)));
        } else if (selector.hasTooFewPeers()) {
            rebuildFromBase();
        }
    }

    void startTransferIfDue() {
        if (stage != Stage.COPYING || transfer != null || !hasSpaceForPart()) {
            return;
        }
        if (pendingNotificationCount > 0 && !isRepairScheduled) {
            scheduleRepair("a peer has not confirmed its drift, so a repair checks it");
            return;
        }
        List<Long> peerIds = selector.selectPeers();
        if (selector.getMode() == PeerSelector.Mode.FROM_BASE) {
            LOGGER.warn(
                    "View {} range {}: no peer can be copied; rebuilding it from the base", id.viewId(), id.range());
            rebuildFromBase();
        } else if (!peerIds.isEmpty() && selector.getMode() == PeerSelector.Mode.UNCONFIRMED && !isRepairScheduled) {
            scheduleRepair("no two peers can be compared; copying one, and a repair checks the copy");
        } else if (!peerIds.isEmpty()) {
            environment
                    .views()
                    .<Boolean>callAllShards(
                            (host, _) -> host.getTargetSegments().startStaging(id), _ -> {});
            var request = new PeerCopyRequest.Snapshot(id, checkpoint.missingKeys(), environment.getMaxPartBytes());
            transfer = new PeerTransfer(
                    environment, endpoint, peerIds, selector.getMode() == PeerSelector.Mode.CONFIRMED, request, this);
            unrebuiltSegments = findUnrebuiltSegments(transfer.getPeerIds());
        }
    }

    /** The metadata holds the repair before the first unconfirmed row is stored, so no crash can lose it. */
    private void scheduleRepair(String cause) {
        stage = Stage.BUSY;
        var report =
                new MetadataCommand.ReportUnconfirmedCopy(environment.runtime().nodeId());
        var _ = environment
                .metadataService()
                .submit(report)
                .whenCompleteAsync(
                        (result, _) -> {
                            stage = Stage.COPYING;
                            isRepairScheduled = result != null && result.isAccepted();
                            if (isRepairScheduled) {
                                LOGGER.warn("View {} range {}: {}", id.viewId(), id.range(), cause);
                            }
                        },
                        environment.getLoop());
    }

    /**
     * Returns the base ranges of a rebuild that has reached this replica's slot, and so may not clear it again, but has finished
     * no peer's slot. The peers may agree on the rows that the rebuild is to correct.
     */
    private BitSet findUnrebuiltSegments(List<Long> peerIds) {
        RangePlacement placement = environment.getMetadata().ranges().get(id.range());
        BitSet baseRanges = new BitSet();
        for (Job job : environment.getMetadata().jobs()) {
            if (job.getKind() == JobKind.REBUILD
                    && !job.state().isTerminal()
                    && job.specification().containsView(id.viewId())
                    && job.getRebuiltSlot()
                            >= placement.getSlot(environment.runtime().nodeId())
                    && peerIds.stream().allMatch(peerId -> placement.getSlot(peerId) >= job.getRebuiltSlot())) {
                baseRanges.or(job.specification().getRanges());
            }
        }
        return baseRanges;
    }

    @Override
    public void handleSummaries(List<HashedSegment> sourceSegments, List<HashedSegment> confirmingSegments) {
        PeerTransfer current = requireNonNull(transfer);
        long offeredCount = Math.max(countExactSegments(sourceSegments), countExactSegments(confirmingSegments));
        new PeerComparison(environment, id, result -> handleComparison(current, result, offeredCount))
                .compareSummaries(sourceSegments, confirmingSegments);
    }

    private static long countExactSegments(List<HashedSegment> segments) {
        return segments.stream().filter(hashed -> hashed.segment().isComplete()).count();
    }

    /** {@code offeredCount} is the number of segments that the better peer could supply by itself. */
    private void handleComparison(PeerTransfer current, PeerComparison.Result result, long offeredCount) {
        if (current.isClosed()) {
            return;
        }
        int rangeCount = environment.layout().rangeCount();
        long avoidableCount =
                result.countUnavailableSegments() - (selector.isLastAttempt() ? rangeCount - offeredCount : 0);
        if (avoidableCount > rangeCount / SEGMENTS_PER_TOLERATED_REJECTION) {
            handleFailure(false);
            return;
        }

        if (result.differingSegments().isEmpty()) {
            acceptComparison(current, result);
        } else {
            reportDifference(current, result);
        }
    }

    /**
     * The copy continues only once both peers have stored the finding. If it ends without a peer, a {@link PendingNotification} keeps the finding
     * through a restart, and a repair covers the loss of this disk.
     */
    private void reportDifference(PeerTransfer current, PeerComparison.Result result) {
        List<Long> peerIds = current.getPeerIds();
        LOGGER.warn(
                "View {} range {}: nodes {} differ in the segments from base ranges {}; one has drifted, so both rebuild them",
                id.viewId(),
                id.range(),
                peerIds,
                result.differingSegments());
        environment.reportDriftedSegments(result.differingSegments().cardinality());

        Set<Long> pendingPeerIds = new HashSet<>(peerIds);
        var request = new PeerCopyRequest.Rebuild(id, result.differingSegments());
        pendingNotificationCount += peerIds.size();
        for (long peerId : peerIds) {
            var notification =
                    new PendingNotification(environment.runtime().random().nextLong(), peerId, request);
            runOnWorker(() -> notification.writeRecord(environment.viewStore()), () -> {});
            Runnable completion = () -> {
                runOnWorker(() -> notification.deleteRecord(environment.viewStore()), () -> {});
                pendingNotificationCount--;
                pendingPeerIds.remove(peerId);
                if (pendingPeerIds.isEmpty() && !current.isClosed()) {
                    acceptComparison(current, result);
                }
            };
            Runnable failureHandler = () -> {
                if (!current.isClosed()) {
                    handleFailure(false);
                }
            };
            DriftNotification.notifyPeer(
                    environment, endpoint, peerId, request, new DriftNotification.Listener(completion, failureHandler));
        }
    }

    private void acceptComparison(PeerTransfer current, PeerComparison.Result result) {
        List<CopiedSegment> segments = new ArrayList<>(result.segments());
        unrebuiltSegments.stream().forEach(baseRange -> segments.set(baseRange, CopiedSegment.REJECTED));
        checkpoint = checkpoint.addSnapshot(segments);
        areSegmentsStored = false;
        if (checkpoint.segments().stream().noneMatch(CopiedSegment::isComplete)) {
            rebuildFromBase();
        } else {
            current.startWriting();
        }
    }

    @Override
    public PartWriter createPartWriter() {
        List<CopiedSegment> segments = checkpoint.segments();
        return new PartWriter(
                environment.viewStore().openBulkWriter(resetFlushNumber),
                record -> segments.get(environment.layout().getRange(ViewRow.getBaseToken(record)))
                        .isComplete());
    }

    @Override
    public void handleWrittenChunk(long byteCount, int rowCount, Runnable acknowledgement) {
        environment.counters().add(Counters.Counter.COPIED_VIEW_BYTES, byteCount);
        if (!environment.disk().hasSpace(DiskPriority.BULK)) {
            // A transfer that only paused would keep the source's snapshot, and so its garbage.
            handleFailure(true);
            return;
        }
        environment
                .maintenanceBudget()
                .paceWrite(MaintenancePriority.RESTORE, environment.viewStore(), byteCount, rowCount, acknowledgement);
    }

    /** A checkpoint is never stored without a row, because a starting node finds abandoned ranges by their rows. */
    @Override
    public void handleVerifiedPart(CopyPart part, PartWriter writer, Runnable onStored) {
        selector.recordProgress();
        checkpoint = checkpoint.addPart(part.keys());
        WriteSet writes = new WriteSet();
        if (writer.hasRows()) {
            if (!areSegmentsStored) {
                checkpoint.writeSegments(keys, writes);
                areSegmentsStored = true;
            }
            checkpoint.writeMissingKeys(keys, writes);
        }
        Runnable commit = () -> {
            try (writer) {
                writer.commitPart(writes);
            }
        };
        runOnWorker(commit, () -> {
            targetSegments.recordProgress();
            onStored.run();
        });
        finishIfComplete();
    }

    @Override
    public void handleInvalidPart(String cause) {
        LOGGER.warn(
                "View {} range {}: refusing the rows from node {}: {}",
                id.viewId(),
                id.range(),
                requireNonNull(transfer).getPeerIds().getFirst(),
                cause);
        handleFailure(false);
    }

    @Override
    public void handleFailure(boolean isPeerBusy) {
        closeTransfer();
        selector.recordFailure(isPeerBusy);
    }

    private void handleAccess(Access access) {
        Store store = environment.viewStore();
        if (access == Access.PENDING) {
            stage = Stage.AWAITING_ACCESS;
        } else if (access == Access.SHARED) {
            runOnWorker(() -> PeerCopyCheckpoint.deleteCheckpoint(store, keys), this::rejectAllSegments);
        } else if (selector.hasTooFewPeers() || hasUnfinishedBuild()) {
            rebuildFromBase();
        } else {
            environment
                    .runtime()
                    .backgroundWorkers()
                    .submit(() -> PeerCopyCheckpoint.loadOrReset(store, keys), loaded -> {
                        checkpoint = loaded;
                        resetFlushNumber = store.getNextFlushNumber();
                        stage = Stage.COPYING;
                        finishIfComplete();
                    });
        }
    }

    private boolean hasUnfinishedBuild() {
        return environment.getMetadata().hasUnfinishedBuild(id.viewId());
    }

    private void finishIfComplete() {
        if (checkpoint.missingKeys().isEmpty()) {
            closeTransfer();
            environment.counters().increment(Counters.Counter.PEER_COPIES);
            runOnWorker(
                    () -> PeerCopyCheckpoint.deleteCheckpoint(environment.viewStore(), keys),
                    () -> installCopiedSegments(checkpoint.segments()));
            stage = Stage.BUSY;
        }
    }

    private void rebuildFromBase() {
        closeTransfer();
        stage = Stage.BUSY;
        runOnWorker(() -> PeerCopyCheckpoint.deleteRows(environment.viewStore(), keys), this::rejectAllSegments);
    }

    private void rejectAllSegments() {
        installCopiedSegments(Collections.nCopies(environment.layout().rangeCount(), CopiedSegment.REJECTED));
    }

    private void installCopiedSegments(List<CopiedSegment> segments) {
        environment
                .views()
                .<Boolean>callAllShards(
                        (host, done) ->
                                host.getTargetSegments().installCopiedSegments(id, segments, () -> done.accept(true)),
                        _ -> releaseRange());
    }

    private void releaseRange() {
        stage = Stage.BUSY;
        runOnWorker(() -> targetSegments.releaseRange(id), () -> stage = Stage.ENDED);
    }

    private boolean hasSpaceForPart() {
        return environment.disk().getAvailableBytes(DiskPriority.BULK) >= environment.getMaxPartBytes();
    }

    private void closeTransfer() {
        if (transfer != null) {
            transfer.close();
            transfer = null;
        }
    }

    /** Runs the tasks one at a time, in the order of the calls. */
    private void runOnWorker(Runnable task, Runnable callback) {
        barrier.runExclusively(environment.runtime().backgroundWorkers(), task, callback);
    }
}
