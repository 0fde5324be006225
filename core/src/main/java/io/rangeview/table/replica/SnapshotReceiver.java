package io.rangeview.table.replica;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.LocalSite;
import io.rangeview.codec.ByteReader;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.metrics.Counters;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.FileList;
import io.rangeview.storage.RangeStore;
import io.rangeview.storage.space.DiskPriority;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.table.drift.ChainReport;
import io.rangeview.table.snapshot.FileChunk;
import io.rangeview.table.snapshot.SnapshotBase;
import io.rangeview.table.snapshot.SnapshotChunk;
import io.rangeview.table.snapshot.SnapshotRequest;
import io.rangeview.table.snapshot.TransferredChunk;
import io.rangeview.table.state.RangeState;
import io.rangeview.transport.transfer.ChunkSink;
import io.rangeview.transport.transfer.IncomingTransfer;
import io.rangeview.transport.transfer.TransferEndpoint;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces one base range's rows, change log and state with a snapshot from another replica, and tries the replicas in
 * turn until one transfer completes. Each continues from the rows that earlier ones have installed. The Raft log is
 * untouched. A replica without trusted rows gets the files of a source that has them ({@link FileSnapshotWriter}), and otherwise rows ({@link SnapshotWriter}).
 *
 * <pre>
 * IDLE         -> TRANSFERRING  the host starts an attempt
 * TRANSFERRING -> IDLE          the transfer fails, the disk has no free space, or the rows of a resumed one do not match their digests
 * TRANSFERRING -> ENDED         the snapshot is installed
 * any          -> ENDED         the member closes, or returns to its stored rows
 * </pre>
 *
 * <p>Invariant: a copy of files has reserved the space for all that it lacks, or else gives up the files that it has. So copies that do not fit together run in turn.
 */
final class SnapshotReceiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotReceiver.class);
    private static final long MIN_PROBE_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** A transfer that did not fit is repeated without more space only after this multiple of its duration. */
    private static final int PROBE_DELAY_FACTOR = 4;

    /** The check of copied files reads what was just written, and uses neither the network nor a flush. */
    private static final int CHECKED_BYTES_PER_COST_BYTE = 4;

    /** A pin lasts for minutes, so a restore that ends sooner than this sends none. */
    private static final long FIRST_PIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long PIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ReplicaEnvironment environment;
    private final RangeStore store;
    private final RangeMember member;
    private final TaskBatcher tasks;
    private final StoredRange marker;
    private final boolean isDrifted;
    private @Nullable SnapshotBase intactBase;
    private boolean isSourceCheckRequired;
    private boolean hasRequestedViewRebuild;
    private boolean hasRejectedFiles;
    private Set<Integer> keptTableIds = Set.of();

    /** The time of the first failed attempt since a source was last busy. */
    private @Nullable Long firstFailureNanos;

    private Stage stage = Stage.IDLE;
    private long minIndex;

    /** At most the index of the latest requested snapshot. Before that, the index of the intact rows, or 0. */
    private long pinnedIndex;

    private long nextPinNanos;
    private int nextSlot;
    private boolean hasReceivedChunk;
    private boolean isAwaitingSpace;

    /** The size of the chunks of the current transfer. */
    private long receivedBytes;

    private long firstChunkNanos;
    private @Nullable IncomingTransfer transfer;
    private @Nullable FileSnapshotWriter fileWriter;

    /** That of the latest transfer. */
    private DiskReservations.@Nullable Reservation reservation;

    private enum Stage {
        IDLE,
        TRANSFERRING,
        ENDED
    }

    private record HeldRows(
            Optional<SnapshotBase> progress,
            Map<Integer, Long> keptDigests,
            boolean hasState,
            long freeBytes,
            @Nullable FileList files) {}

    /** {@code byteCount} is null if the chunk was not stored, because the staged ones could not be installed in the free space. */
    private record StoredChunk(@Nullable CheckedRead<Long> byteCount, boolean isPauseRequired) {}

    private record StoredFileChunk(boolean isLast, boolean isPauseRequired, long missingBytes) {}

    /** Creates a receiver for a replica that had reached {@code position}, with an {@code intactBase} if its rows are right. */
    SnapshotReceiver(
            ReplicaEnvironment environment,
            RangeStore store,
            RangeMember member,
            AppliedPosition position,
            @Nullable SnapshotBase intactBase,
            boolean isDrifted) {
        this.environment = environment;
        this.store = store;
        this.member = member;
        this.tasks = new TaskBatcher(member.getBarrier(), environment.runtime().backgroundWorkers());
        this.marker = new StoredRange(member.getEpoch(), position, null);
        this.intactBase = intactBase;
        this.isDrifted = isDrifted;
        this.isSourceCheckRequired = isDrifted;
        this.minIndex = Math.max(1, position.index());
        this.pinnedIndex = intactBase == null ? 0 : intactBase.index();
        this.nextPinNanos = environment.runtime().getNowNanos() + FIRST_PIN_DELAY_NANOS;
        this.nextSlot = skipSlowPeers(findNearestSlot(environment
                .runtime()
                .random()
                .nextInt(environment.getMetadata().replicaLayout().replicaCount())));
    }

    void requireIndex(long index) {
        minIndex = Math.max(minIndex, index);
    }

    /** Asks for all tables but {@code tableIds}, so that a replica in which only those are damaged can be the source. */
    void keepTables(Set<Integer> tableIds) {
        keptTableIds = tableIds;
    }

    void requestViewRebuild() {
        hasRequestedViewRebuild = true;
        member.requestViewRebuild();
    }

    boolean hasKeptTables() {
        return !keptTableIds.isEmpty();
    }

    boolean isTransferring() {
        return stage == Stage.TRANSFERRING;
    }

    boolean isAwaitingSpace() {
        return isAwaitingSpace;
    }

    boolean needsTransfer() {
        return stage == Stage.IDLE;
    }

    /** Returns whether no transfer is running, and all attempts have failed for {@code timeoutNanos}. */
    boolean hasFailedFor(long timeoutNanos) {
        return needsTransfer()
                && firstFailureNanos != null
                && environment.runtime().getNowNanos() - firstFailureNanos >= timeoutNanos;
    }

    /**
     * Has the other replicas keep their change logs after the snapshot. A copy that outlasts the Raft log is then followed by a shorter one,
     * of the changed rows. Otherwise each would have all rows, and take as long as the one before.
     */
    void pinChangeLogsIfDue() {
        long nowNanos = environment.runtime().getNowNanos();
        if ((isTransferring() || firstFailureNanos == null) && pinnedIndex > 0 && nowNanos - nextPinNanos >= 0) {
            nextPinNanos = nowNanos + PIN_INTERVAL_NANOS;
            member.broadcastIndex(ChainReport.Kind.PIN, pinnedIndex);
        }
    }

    void startTransfer(TransferEndpoint endpoint) {
        long sourceId = findNextSource();
        if (sourceId == ShardRuntime.NO_NODE) {
            recordFailure();
            return;
        }
        nextSlot = getReplicas().indexOf(sourceId) + 1;
        stage = Stage.TRANSFERRING;
        receivedBytes = 0;
        SnapshotWriter writer = new SnapshotWriter(store, member.getKeyspace(), marker, isDrifted);
        if (hasRequestedViewRebuild) {
            writer.skipOldRowCheck();
        }
        boolean mayTakeFiles = intactBase == null && keptTableIds.isEmpty() && !hasRejectedFiles;
        hasRejectedFiles = false;
        runOnWorker(() -> loadHeldRows(writer, mayTakeFiles), held -> {
            long requiredBytes = member.isSpaceProbeDue() ? 0 : member.getRequiredFreeBytes();
            reservation = held.freeBytes() > requiredBytes
                    ? environment.disk().openReservation(member.getRequiredFreeBytes() > 0)
                    : null;
            if (reservation == null) {
                store.deleteIncomingFiles();
                postponeTransfer();
                return;
            }
            isAwaitingSpace = false;
            SnapshotBase base = held.progress().orElse(intactBase);
            requireIndex(base == null ? 0 : base.highWaterMark());
            pinnedIndex = minIndex;
            var request = new SnapshotRequest(
                    member.getKeyspace().range(),
                    marker.epoch(),
                    minIndex,
                    isSourceCheckRequired,
                    base,
                    held.keptDigests(),
                    marker.position().index() == 0 && !held.hasState(),
                    held.files(),
                    member.needsUnpacedCopy());
            transfer = endpoint.startTransfer(sourceId, request, new Sink(writer, reservation));
            long alternativeId = findNextSource();
            if (mayChangeSource() && alternativeId != ShardRuntime.NO_NODE) {
                transfer.setAlternativeSource(alternativeId);
            }
        });
    }

    /** The next owner of the range's keys then completes or deletes what was stored. */
    void close() {
        endTransfer(Stage.ENDED);
        closeTransfer();
    }

    private HeldRows loadHeldRows(SnapshotWriter writer, boolean mayTakeFiles) {
        Optional<SnapshotBase> progress = writer.loadProgress();
        // Only a transfer of rows checks the old ones for drift that no view rebuild covers yet.
        boolean mayDiscardRows = isDrifted || hasRequestedViewRebuild || !writer.requiresStaging();
        boolean takesFiles = mayTakeFiles && progress.isEmpty() && mayDiscardRows && store.canInstallFiles();
        return new HeldRows(
                progress,
                writer.keepTables(keptTableIds),
                writer.requiresStaging(),
                getFreeBytes(),
                takesFiles ? FileSnapshotWriter.listHeldFiles(store) : null);
    }

    /** Returns the first reachable peer from {@code nextSlot} on, modulo the replica count, or {@code NO_NODE}. */
    private long findNextSource() {
        List<Long> replicas = getReplicas();
        for (int offset = 0; offset < replicas.size(); offset++) {
            long nodeId = replicas.get((nextSlot + offset) % replicas.size());
            if (isReachablePeer(nodeId)) {
                return nodeId;
            }
        }
        return ShardRuntime.NO_NODE;
    }

    /** A staged snapshot cannot be resumed. Any other repeats its change log, so it changes its source for speed only once. */
    private boolean mayChangeSource() {
        return marker.position().index() == 0 && !hasReceivedChunk;
    }

    private long getFreeBytes() {
        return Math.max(0, environment.disk().getAvailableBytes(DiskPriority.BULK));
    }

    /** A member without rows still votes. */
    private void postponeTransfer() {
        isAwaitingSpace = true;
        closeTransfer();
        recordFailure();
        endTransfer(Stage.IDLE);
    }

    private void endTransfer(Stage nextStage) {
        stage = nextStage;
        if (reservation != null) {
            reservation.close();
        }
        if (fileWriter != null) {
            member.getBarrier().runExclusively(environment.runtime().backgroundWorkers(), fileWriter::close, () -> {});
            fileWriter = null;
        }
    }

    private void recordFailure() {
        if (firstFailureNanos == null) {
            firstFailureNanos = environment.runtime().getNowNanos();
        }
    }

    /** Asks the same source for all rows, which it checks first, so that the damage is found on whichever side it is. */
    private void rejectChangedRows(@Nullable String cause) {
        LOGGER.warn(
                "Range {}: copying all rows instead of the changed ones: {}",
                member.getKeyspace().range(),
                cause);
        // One side has drifted, and the full snapshot erases the evidence if it is this one.
        requestViewRebuild();
        intactBase = null;
        isSourceCheckRequired = true;
        nextSlot--;
        endTransfer(Stage.IDLE);
    }

    /** Returns the first slot from {@code slot} on that has a reachable peer which is not slow, or else {@code slot}. */
    private int skipSlowPeers(int slot) {
        List<Long> replicas = getReplicas();
        return IntStream.range(slot, slot + replicas.size())
                .filter(candidate -> isReachablePeer(replicas.get(candidate % replicas.size()))
                        && !environment.isSlow().test(replicas.get(candidate % replicas.size())))
                .findFirst()
                .orElse(slot);
    }

    private boolean isReachablePeer(long nodeId) {
        return nodeId != environment.runtime().nodeId()
                && environment.transport().isReachable(nodeId);
    }

    private int findNearestSlot(int slot) {
        return new LocalSite(environment.runtime().nodeId(), environment::getMetadata)
                .findNearestPeerSlot(getReplicas(), slot);
    }

    private List<Long> getReplicas() {
        return environment.getMetadata().getReplicas(member.getKeyspace().range());
    }

    private void closeTransfer() {
        if (transfer != null) {
            transfer.close();
            transfer = null;
        }
    }

    private void installSnapshot(SnapshotWriter writer, RangeState state, SnapshotChunk.Mode mode) {
        LongConsumer installationListener = requireNonNull(reservation)::releaseBytes;
        runOnWorker(() -> CheckedRead.run(() -> writer.installNextPart(installationListener)), result -> {
            SnapshotWriter.Step step = result.value();
            if (step == null) {
                LOGGER.warn(
                        "Range {}: copying all rows again: {}",
                        member.getKeyspace().range(),
                        result.driftCause());
                endTransfer(Stage.IDLE);
            } else if (step.isLast()) {
                endTransfer(Stage.ENDED);
                if (writer.hasReplacedDriftedRows()) {
                    LOGGER.warn(
                            "Range {}: the snapshot has replaced rows that had drifted",
                            member.getKeyspace().range());
                    environment.counters().increment(Counters.Counter.DRIFTED_BASE_REPLICAS);
                    member.requestViewRebuild();
                }
                if (intactBase != null && mode == SnapshotChunk.Mode.FULL) {
                    LOGGER.info(
                            "Range {}: the snapshot had all rows, because its source's change log does not continue index {}",
                            member.getKeyspace().range(),
                            intactBase.index());
                }
                member.handleSnapshotStored(state, mode == SnapshotChunk.Mode.DAMAGED);
            } else {
                paceWrite(step.byteCount(), step.rowCount(), () -> installSnapshot(writer, state, mode));
            }
        });
    }

    private void storeFileChunk(
            FileChunk chunk, DiskReservations.Reservation fileReservation, Runnable acknowledgement) {
        if (fileWriter == null) {
            fileWriter = new FileSnapshotWriter(store, member.getKeyspace(), marker.epoch());
        }
        FileSnapshotWriter writer = fileWriter;
        Supplier<StoredFileChunk> task = () -> {
            try {
                boolean isLast = writer.storeChunk(chunk);
                long missingBytes = writer.getMissingBytes();
                return new StoredFileChunk(
                        isLast, !tryUpdateReservation(fileReservation, chunk, missingBytes), missingBytes);
            } finally {
                chunk.releaseBuffer(environment.fileBuffers());
            }
        };
        runFileTask(writer, task, stored -> {
            environment.counters().add(Counters.Counter.RESTORED_BYTES, chunk.countBytes());
            if (stored.isLast()) {
                closeTransfer();
                installFiles(writer);
            } else if (stored.isPauseRequired()) {
                if (member.getRequiredFreeBytes() == 0) {
                    LOGGER.warn(
                            "Range {}: the snapshot waits for {} MiB of free disk space, beside the reserve",
                            member.getKeyspace().range(),
                            Math.ceilDiv(stored.missingBytes(), 1 << 20));
                }
                member.setRequiredFileBytes(stored.missingBytes(), MIN_PROBE_DELAY_NANOS);
                postponeTransfer();
            } else {
                member.setRequiredFreeBytes(0, 0);
                environment.maintenanceBudget().paceRead(getPriority(), chunk.countBytes(), 0, acknowledgement);
            }
        });
    }

    /** Makes {@code fileReservation} hold {@code missingBytes}, and returns whether the copy may continue after {@code storedChunk}. */
    private boolean tryUpdateReservation(
            DiskReservations.Reservation fileReservation, FileChunk storedChunk, long missingBytes) {
        if (storedChunk instanceof FileChunk.Header) {
            return fileReservation.tryReserveBytes(missingBytes, true);
        }
        fileReservation.releaseBytes(storedChunk.countBytes());
        // Client writes may have taken reserved space. A flush or compaction can return it before the copy needs it.
        return environment.disk().getAvailableBytes(DiskPriority.BULK) + missingBytes > 0;
    }

    private void installFiles(FileSnapshotWriter writer) {
        runFileTask(writer, writer::installNextPart, step -> {
            if (step.installedState() == null) {
                long costBytes = step.checkedBytes() / CHECKED_BYTES_PER_COST_BYTE;
                environment.maintenanceBudget().paceRead(getPriority(), costBytes, 0, () -> installFiles(writer));
            } else {
                endTransfer(Stage.ENDED);
                environment.counters().increment(Counters.Counter.FILE_SNAPSHOTS);
                member.handleSnapshotStored(step.installedState(), false);
            }
        });
    }

    /** Does nothing once the transfer of {@code writer} has ended. */
    private <T> void runFileTask(FileSnapshotWriter writer, Supplier<T> task, Consumer<T> callback) {
        if (writer.equals(fileWriter)) {
            runOnWorker(() -> CheckedRead.run(task), result -> {
                if (writer.equals(fileWriter) && result.value() != null) {
                    callback.accept(result.value());
                } else if (writer.equals(fileWriter)) {
                    rejectFiles(result.driftCause());
                }
            });
        }
    }

    /** Asks the same source for its rows, which it checks first, so that it finds its damage. */
    private void rejectFiles(@Nullable String cause) {
        LOGGER.warn(
                "Range {}: copying the rows instead of the files: {}",
                member.getKeyspace().range(),
                cause);
        hasRejectedFiles = true;
        isSourceCheckRequired = true;
        nextSlot--;
        closeTransfer();
        endTransfer(Stage.IDLE);
    }

    private void paceWrite(long byteCount, int rowCount, Runnable next) {
        environment.maintenanceBudget().paceWrite(getPriority(), store, byteCount, rowCount, next);
    }

    MaintenancePriority getPriority() {
        return environment.getSnapshotPriority(member.getKeyspace().range(), member.needsUnpacedCopy());
    }

    /** Runs the tasks one at a time, in the order of the calls. Once the receiver has ended, it starts none. */
    private <T> void runOnWorker(Supplier<T> task, Consumer<T> callback) {
        if (stage != Stage.ENDED) {
            tasks.submitTask(task, result -> {
                if (stage != Stage.ENDED) {
                    callback.accept(result);
                }
            });
        }
    }

    private final class Sink implements ChunkSink {
        private final SnapshotWriter writer;
        private final DiskReservations.Reservation chunkReservation;

        Sink(SnapshotWriter writer, DiskReservations.Reservation chunkReservation) {
            this.writer = writer;
            this.chunkReservation = chunkReservation;
        }

        /** An installation writes the staged rows again and cannot pause, so each chunk reserves its size until it is installed. */
        private boolean tryReserveInstallation(SnapshotChunk chunk) {
            if (chunkReservation.tryReserveBytes(chunk.countBytes(), chunk.isLast())) {
                return true;
            }
            // The written part of a running flush counts twice until it ends.
            store.flush();
            return chunkReservation.tryReserveBytes(chunk.countBytes(), chunk.isLast());
        }

        private StoredChunk storeChunk(SnapshotChunk chunk) {
            if (!writer.isAbandoned() && writer.requiresStaging() && !tryReserveInstallation(chunk)) {
                chunkReservation.close();
                writer.abandonTransfer();
            }
            boolean isPauseRequired = !writer.requiresStaging() && getFreeBytes() == 0;
            return new StoredChunk(
                    writer.isAbandoned() ? null : CheckedRead.run(() -> writer.storeChunk(chunk)), isPauseRequired);
        }

        @Override
        public void handleChunk(ByteReader content, Runnable acknowledgement) {
            hasReceivedChunk = true;
            switch (TransferredChunk.readFrom(content, environment.fileBuffers())) {
                case FileChunk chunk -> storeFileChunk(chunk, chunkReservation, acknowledgement);
                case SnapshotChunk chunk -> handleRows(chunk, acknowledgement);
            }
        }

        private void handleRows(SnapshotChunk chunk, Runnable acknowledgement) {
            RangeState state = chunk.decodeState(member.getKeyspace());
            if (state != null) {
                closeTransfer();
            }
            IncomingTransfer chunkTransfer = transfer;
            if (receivedBytes == 0) {
                firstChunkNanos = environment.runtime().getNowNanos();
                store.deleteIncomingFiles();
            }
            receivedBytes += chunk.countBytes();
            long ownBytes = receivedBytes;
            runOnWorker(() -> storeChunk(chunk), stored -> {
                CheckedRead<Long> result = stored.byteCount();
                boolean isTransferOpen = chunkTransfer != null && chunkTransfer.equals(transfer);
                if (result == null) {
                    if (isTransferOpen || state != null) {
                        if (member.getRequiredFreeBytes() == 0) {
                            LOGGER.warn(
                                    "Range {}: the snapshot waits for free disk space of twice its size, beside the reserve",
                                    member.getKeyspace().range());
                        }
                        long transferNanos = environment.runtime().getNowNanos() - firstChunkNanos;
                        member.setRequiredFreeBytes(
                                2 * ownBytes, Math.max(MIN_PROBE_DELAY_NANOS, PROBE_DELAY_FACTOR * transferNanos));
                        postponeTransfer();
                        // The store frees the staged chunks only after their deletion is flushed.
                        member.handleFlushRequired();
                    }
                    return;
                }
                Long byteCount = result.value();
                if (byteCount == null) {
                    closeTransfer();
                    rejectChangedRows(result.driftCause());
                    return;
                }
                environment.counters().add(Counters.Counter.RESTORED_BYTES, byteCount);
                if (stored.isPauseRequired() && isTransferOpen) {
                    postponeTransfer();
                    return;
                }
                paceWrite(
                        byteCount,
                        chunk.rows().size(),
                        state == null ? acknowledgement : () -> installSnapshot(writer, state, chunk.mode()));
            });
        }

        @Override
        public void handleFailure(boolean isSourceBusy) {
            if (isSourceBusy) {
                firstFailureNanos = null;
                nextSlot = findNearestSlot(nextSlot);
            } else {
                recordFailure();
            }
            transfer = null;
            endTransfer(Stage.IDLE);
        }
    }
}
