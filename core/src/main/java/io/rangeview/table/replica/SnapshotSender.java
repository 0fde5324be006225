package io.rangeview.table.replica;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.Member;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaMove;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryUse;
import io.rangeview.raft.Membership;
import io.rangeview.replication.QuorumStatus.WaitCause;
import io.rangeview.storage.RangeCheckpoint;
import io.rangeview.storage.RangeStore;
import io.rangeview.storage.Stores;
import io.rangeview.table.drift.AuditResult;
import io.rangeview.table.drift.DriftDetector;
import io.rangeview.table.drift.PeerDamage;
import io.rangeview.table.snapshot.FileChunk;
import io.rangeview.table.snapshot.FileCursor;
import io.rangeview.table.snapshot.RangeScan;
import io.rangeview.table.snapshot.SnapshotChunk;
import io.rangeview.table.snapshot.SnapshotChunker;
import io.rangeview.table.snapshot.SnapshotRequest;
import io.rangeview.transport.transfer.ChunkSource;
import io.rangeview.transport.transfer.TransferEndpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Serves the snapshots that other nodes pull from one shard. */
final class SnapshotSender implements TransferEndpoint.SourceFactory {
    private static final long REQUESTER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** The changed rows of this many snapshots, which a shard may serve at once, share the limit of {@link #changedRowMemory}. */
    private static final int SNAPSHOTS_PER_ACCOUNT = 4;

    /** A record is in its chunk, and encoded on the heap and in a socket buffer. */
    private static final int IMAGE_COPY_COUNT = 3;

    private static final long MEMORY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A busy node delays each task of a background worker, so one task reads up to this many chunks, and ends at {@link #READ_AHEAD_BYTES}. */
    private static final int READ_AHEAD_CHUNKS = 8;

    private static final int READ_AHEAD_BYTES = 2 * FileChunk.MAX_BYTES;

    private final ReplicaEnvironment environment;
    private final Stores stores;
    private final MemoryAccount changedRowMemory;
    private final MemoryAccount imageMemory;
    private final IntFunction<@Nullable BaseReplica> replicaFinder;

    /** The replicas that have recently asked for a snapshot. */
    private final Map<Requester, Long> requestNanosByRequester = new HashMap<>();

    private record Requester(long nodeId, int range) {}

    private record ReadChunk(ChunkSource.Chunk chunk, int rowCount) {}

    SnapshotSender(ReplicaEnvironment environment, Stores stores, IntFunction<@Nullable BaseReplica> replicaFinder) {
        this.environment = environment;
        this.stores = stores;
        this.changedRowMemory = environment.getAccount(MemoryUse.SNAPSHOT_CHANGES);
        this.imageMemory = environment.getAccount(MemoryUse.TRANSFERRED_IMAGES);
        this.replicaFinder = replicaFinder;
    }

    @Override
    public @Nullable ChunkSource createSource(long receiverId, ByteReader content) {
        SnapshotRequest request = ProtobufMessage.readMessage(content, SnapshotRequest.class);
        requestNanosByRequester.put(
                new Requester(receiverId, request.range()),
                environment.runtime().getNowNanos());
        BaseReplica replica = replicaFinder.apply(request.range());
        if (replica == null
                || replica.getEpoch() != request.epoch()
                || replica.getAppliedIndex() < request.minIndex()) {
            return null;
        }
        Set<Integer> damagedTableIds = replica.getDamagedTables().tableIds();
        if (request.keptDigests().keySet().containsAll(damagedTableIds)) {
            return new Source(receiverId, request, replica, Set.of());
        }
        return request.acceptsDamage() && mayCopyDamage(replica, receiverId)
                ? new Source(receiverId, request, replica, damagedTableIds)
                : null;
    }

    /** The intact tables of a range need its further replicas. Such a copy replaces no replica, and no other has the damaged tables. */
    private boolean mayCopyDamage(BaseReplica replica, long receiverId) {
        RangePlacement placement = environment.getMetadata().ranges().get(replica.getRange());
        ReplicaMove move = placement.move();
        PeerDamage peerDamage = replica.getDriftDetector().getPeerDamage();
        return move != null
                && move.reason() == ReplicaMove.Reason.GROW
                && move.targetId() == receiverId
                && placement.replicas().stream()
                        .filter(nodeId -> nodeId != environment.runtime().nodeId())
                        .allMatch(nodeId -> peerDamage
                                .getTables(nodeId)
                                .tableIds()
                                .containsAll(replica.getDamagedTables().tableIds()));
    }

    void handleTick() {
        requestNanosByRequester
                .values()
                .removeIf(
                        requestNanos -> environment.runtime().getNowNanos() - requestNanos >= REQUESTER_TIMEOUT_NANOS);
    }

    /** Its first read opens a store snapshot, and waits until that can be trusted. */
    private final class Source implements ChunkSource {
        private final long receiverId;
        private final BaseReplica replica;
        private final Set<Integer> sentDamagedTableIds;
        private final ArrayDeque<ReadChunk> unsentChunks = new ArrayDeque<>();
        private SnapshotRequest request;
        private @Nullable RangeScan scan;
        private @Nullable SnapshotChunker chunker;

        /** Reserved for the next chunk. */
        private long imageBytes;

        private long changedRowBytes;
        private long unsentBytes;

        /** Null if the range is sent as rows. */
        private @Nullable RangeCheckpoint checkpoint;

        private @Nullable FileCursor fileCursor;

        Source(long receiverId, SnapshotRequest request, BaseReplica replica, Set<Integer> sentDamagedTableIds) {
            this.receiverId = receiverId;
            this.sentDamagedTableIds = sentDamagedTableIds;
            this.request = request;
            this.replica = replica;
        }

        @Override
        public void readChunk(Consumer<@Nullable Chunk> callback) {
            if (scan != null) {
                startRead(scan, callback);
                return;
            }
            environment
                    .runtime()
                    .backgroundWorkers()
                    .submit(
                            this::openScan,
                            opened -> opened.ifPresentOrElse(
                                    openedScan -> verifyChain(openedScan, callback), () -> callback.accept(null)));
        }

        @Override
        public void close() {
            setChangedRowBytes(0);
            imageMemory.releaseBytes(imageBytes);
            imageBytes = 0;
            addUnsentBytes(-unsentBytes);
            unsentChunks.forEach(unsent -> unsent.chunk().release().run());
            if (scan != null) {
                scan.close();
            }
            if (checkpoint != null) {
                checkpoint.close();
            }
        }

        private Optional<RangeScan> openScan() {
            RangeStore store = stores.forRange(replica.getKeyspace().getBounds());
            if (request.heldFiles() != null && sentDamagedTableIds.isEmpty() && store.hasOwnFiles()) {
                checkpoint = store.openCheckpoint().orElse(null);
            }
            return RangeScan.open(
                    checkpoint == null ? store.openSnapshot() : checkpoint.getSnapshot(), replica.getKeyspace());
        }

        /**
         * A copy of a drifted replica would confirm its source's chain and outvote the right replica. So a source that no voter
         * confirms now must pass the checks of an audit, unless nothing contradicts it and no third voter could.
         */
        private void verifyChain(RangeScan openedScan, Consumer<@Nullable Chunk> callback) {
            scan = openedScan;
            Consumer<Boolean> decision = isTrusted -> {
                if (isTrusted && !replica.isClosed()) {
                    startRead(openedScan, callback);
                } else {
                    callback.accept(null);
                }
            };
            ChainVerifier verifier = replica.getVerifier();
            verifier.awaitVerified(openedScan.getState().getPosition().index(), isVerified -> {
                if (!request.matchesKeptTables(openedScan.getState())) {
                    decision.accept(false);
                } else if (isVerified
                        && replica.getDriftDetector().getConfirmedIndex()
                                >= openedScan.getState().getPosition().index()) {
                    decision.accept(true);
                } else if (replica.isDamaged()) {
                    checkDamagedSource(openedScan, decision);
                } else {
                    checkUnconfirmedSource(openedScan, decision);
                }
            });
        }

        /**
         * The receiver may be the only voter that could confirm this source, and does not while it copies. The entries since are then audited:
         * the sent tables match their digests, the kept ones match the receiver's, and no update was missed.
         */
        private void checkDamagedSource(RangeScan openedScan, Consumer<Boolean> decision) {
            ChainVerifier verifier = replica.getVerifier();
            if (!verifier.wasVerifiedSinceOpening() || verifier.hasUnresolvedMismatch()) {
                decision.accept(false);
                return;
            }
            request = request.withInitialCheck();
            MissedUpdates.checkUnverifiedEntries(
                    replica, openedScan.getChangeLog(), environment.runtime().backgroundWorkers(), decision);
        }

        private void checkUnconfirmedSource(RangeScan openedScan, Consumer<Boolean> decision) {
            DriftDetector detector = replica.getDriftDetector();
            List<Long> thirdVoterIds = listThirdVoters();
            detector.recordAnsweringVoters(thirdVoterIds);
            // Two of five voters are no majority, but one that has matched has nothing more to confirm.
            List<Long> awaitedIds = detector.listUnmatchedVoters(
                    thirdVoterIds, openedScan.getState().getPosition().index());
            boolean hasWitnesses =
                    !replica.getRaftGroup().getMembership().witnesses().isEmpty();
            if (replica.getVerifier().areOtherVotersDamaged()) {
                decision.accept(true);
            } else if (replica.getMember().isSuspect()
                    || (detector.hasCredibleContradiction() && !thirdVoterIds.isEmpty())) {
                decision.accept(false);
            } else if (hasWitnesses
                    && !detector.isDisputed()
                    && (detector.isSoleSurvivor() || thirdVoterIds.isEmpty())) {
                checkSoleSurvivor(openedScan, thirdVoterIds, decision);
            } else if (thirdVoterIds.isEmpty() && !detector.isDisputed()) {
                decision.accept(true);
            } else if (awaitedIds.isEmpty() && !detector.isDisputed()) {
                checkSoleSurvivor(openedScan, awaitedIds, decision);
            } else {
                request = request.withInitialCheck();
                MissedUpdates.checkUnverifiedEntries(
                        replica,
                        openedScan.getChangeLog(),
                        environment.runtime().backgroundWorkers(),
                        isComplete -> {
                            // Without a third voter, inconclusive audits report the wait, but not if an entry follows a
                            // passed one.
                            if (!isComplete
                                    && (!thirdVoterIds.isEmpty() || detector.getAuditResult() == AuditResult.PASSED)) {
                                replica.getRaftGroup().reportWait(WaitCause.UNCONFIRMED_SOURCE, awaitedIds);
                            }
                            decision.accept(isComplete);
                        });
            }
        }

        /**
         * Witnesses let the cluster give up both other replicas without an operator, so a known missed update prevents the copy even then. Entries
         * that are merely trimmed prevent it only while another replica could confirm them. The same holds for two of five replicas that
         * match, and are the last with a chain.
         */
        private void checkSoleSurvivor(RangeScan openedScan, List<Long> thirdVoterIds, Consumer<Boolean> decision) {
            request = request.withInitialCheck();
            MissedUpdates.listUnmergedCandidates(
                    replica, openedScan.getChangeLog(), environment.runtime().backgroundWorkers(), indexes -> {
                        boolean isTrusted = indexes != null
                                ? indexes.isEmpty()
                                : thirdVoterIds.isEmpty()
                                        && replica.getLastUnmergedCandidateIndex()
                                                <= replica.getDriftDetector().getMajorityIndex();
                        if (!isTrusted) {
                            replica.getRaftGroup().reportWait(WaitCause.UNCONFIRMED_SOURCE, thirdVoterIds);
                        }
                        decision.accept(isTrusted);
                    });
        }

        private List<Long> listThirdVoters() {
            Membership membership = replica.getRaftGroup().getMembershipWithoutWitnesses();
            return membership.listMembers().stream()
                    .filter(nodeId -> nodeId != environment.runtime().nodeId() && nodeId != receiverId)
                    .filter(nodeId -> membership.isVoter(nodeId) && mayAnswer(nodeId))
                    .toList();
        }

        /** A voter cannot if it has left the cluster, is being replaced, or needs a snapshot itself. */
        private boolean mayAnswer(long nodeId) {
            Member member = environment.getMetadata().findMember(nodeId);
            return member != null
                    && (member.isActive() || environment.transport().isReachable(nodeId))
                    && !requestNanosByRequester.containsKey(new Requester(nodeId, request.range()));
        }

        /** The receiver of files checks all rows, so they need no check here first. */
        private Chunk readFileChunk(RangeCheckpoint files) {
            FileChunk content;
            if (fileCursor == null) {
                fileCursor = new FileCursor(files.listFiles().subtractFiles(requireNonNull(request.heldFiles())));
                content = new FileChunk.Header(files.listFiles());
            } else {
                content = fileCursor.readContent(
                        files, environment.faults().getChunkSize(FileChunk.MAX_BYTES), environment.fileBuffers());
            }
            return new Chunk(
                    content,
                    content.countBytes(),
                    fileCursor.isAtEnd(),
                    () -> content.releaseBuffer(environment.fileBuffers()));
        }

        private void startRead(RangeScan openedScan, Consumer<@Nullable Chunk> callback) {
            if (!unsentChunks.isEmpty()) {
                sendNextChunk(callback);
                return;
            }
            long requiredBytes = (long) IMAGE_COPY_COUNT * getNextLargeRecordBytes();
            if (requiredBytes > 0 && !imageMemory.tryReserveBytes(requiredBytes)) {
                environment.runtime().loop().schedule(MEMORY_POLL_NANOS, () -> startRead(openedScan, callback));
                return;
            }
            imageBytes = requiredBytes;
            environment
                    .runtime()
                    .backgroundWorkers()
                    .submit(() -> CheckedRead.run(() -> readChunks(openedScan)), read -> finishRead(read, callback));
        }

        private int getNextLargeRecordBytes() {
            return chunker == null ? 0 : chunker.getNextLargeRecordBytes();
        }

        /** An empty chunk is a step of a check, which is long enough for one task. */
        private List<ReadChunk> readChunks(RangeScan openedScan) {
            List<ReadChunk> chunks = new ArrayList<>();
            long byteCount = 0;
            Chunk last;
            do {
                chunks.add(checkpoint != null ? new ReadChunk(readFileChunk(checkpoint), 0) : readRowChunk(openedScan));
                last = chunks.getLast().chunk();
                byteCount += last.byteCount();
            } while (!last.isLast()
                    && last.byteCount() > 0
                    && getNextLargeRecordBytes() == 0
                    && byteCount < READ_AHEAD_BYTES
                    && chunks.size() < READ_AHEAD_CHUNKS);
            return chunks;
        }

        private ReadChunk readRowChunk(RangeScan openedScan) {
            if (chunker == null) {
                chunker = new SnapshotChunker(
                        openedScan,
                        request,
                        sentDamagedTableIds,
                        environment.faults().getChunkSize(CHUNK_BYTES),
                        changedRowMemory.getLimitBytes() / SNAPSHOTS_PER_ACCOUNT);
            }
            SnapshotChunk chunk = chunker.readChunk();
            setChangedRowBytes(chunker.getChangedRowBytes());
            long reservedBytes = imageBytes;
            imageBytes = 0;
            return new ReadChunk(
                    new Chunk(chunk, chunk.countBytes(), chunk.isLast(), () -> imageMemory.releaseBytes(reservedBytes)),
                    chunk.rows().size());
        }

        private void addUnsentBytes(long byteCount) {
            environment.getAccount(MemoryUse.TRANSFER_CHUNKS).addBytes(byteCount);
            unsentBytes += byteCount;
        }

        private void setChangedRowBytes(long byteCount) {
            changedRowMemory.addBytes(byteCount - changedRowBytes);
            changedRowBytes = byteCount;
        }

        private void finishRead(CheckedRead<List<ReadChunk>> read, Consumer<@Nullable Chunk> callback) {
            if (read.driftCause() != null) {
                replica.reportDrift(read.driftCause());
            }
            List<ReadChunk> chunks = read.value();
            if (chunks == null) {
                callback.accept(null);
                return;
            }
            unsentChunks.addAll(chunks);
            chunks.forEach(unsent -> addUnsentBytes(unsent.chunk().byteCount()));
            sendNextChunk(callback);
        }

        private void sendNextChunk(Consumer<@Nullable Chunk> callback) {
            ReadChunk next = unsentChunks.removeFirst();
            Chunk chunk = next.chunk();
            addUnsentBytes(-chunk.byteCount());
            if (replica.isClosed()) {
                chunk.release().run();
                callback.accept(null);
                return;
            }
            environment
                    .maintenanceBudget()
                    .paceRead(
                            environment.getSnapshotPriority(request.range(), request.isUnpaced()),
                            chunk.byteCount(),
                            next.rowCount(),
                            () -> callback.accept(chunk));
        }
    }
}
