package io.rangeview.table.replica;

import io.rangeview.cluster.Member;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.raft.Membership;
import io.rangeview.table.snapshot.RangeScan;
import io.rangeview.table.snapshot.SnapshotChunker;
import io.rangeview.table.snapshot.SnapshotMessage;
import io.rangeview.transport.Channel;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Serves the snapshot transfers that other nodes pull from one shard. */
final class SnapshotSender {
    private static final int MAX_TRANSFERS = 4;
    private static final int MAX_UNACKNOWLEDGED_CHUNKS = 4;
    private static final long REQUESTER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ShardContext context;
    private final Map<Long, Transfer> transfers = new LinkedHashMap<>();

    /** The replicas that have recently asked for a snapshot. */
    private final Map<Requester, Long> requestNanosByRequester = new HashMap<>();

    private record Requester(long nodeId, int range) {}

    private static final class Transfer {
        final long receiverId;
        final SnapshotMessage.Request request;
        final BaseReplica replica;

        @Nullable
        RangeScan scan;

        @Nullable
        SnapshotChunker chunker;

        boolean isBusy = true;
        int sentChunkCount;
        int acknowledgedChunkCount;
        long lastProgressNanos;

        Transfer(long receiverId, SnapshotMessage.Request request, BaseReplica replica) {
            this.receiverId = receiverId;
            this.request = request;
            this.replica = replica;
        }
    }

    SnapshotSender(ShardContext context) {
        this.context = context;
    }

    void handleRequest(long receiverId, SnapshotMessage.Request request, @Nullable BaseReplica replica) {
        requestNanosByRequester.put(new Requester(receiverId, request.range()), context.getNowNanos());
        if (transfers.containsKey(request.transferId())) {
            return;
        }
        endTransfers(transfer -> transfer.receiverId == receiverId && transfer.request.range() == request.range());
        if (replica == null
                || replica.getEpoch() != request.epoch()
                || replica.getAppliedIndex() < request.minIndex()
                || transfers.size() >= MAX_TRANSFERS) {
            sendRefusal(receiverId, request);
            return;
        }
        Transfer transfer = new Transfer(receiverId, request, replica);
        transfers.put(request.transferId(), transfer);
        context.getRuntime()
                .backgroundWorkers()
                .submit(
                        () -> RangeScan.open(replica.getStore(), replica.getKeyspace()),
                        scan -> verifyChain(transfer, scan.orElse(null)));
    }

    void handleAcknowledgement(SnapshotMessage.Acknowledgement acknowledgement) {
        Transfer transfer = transfers.get(acknowledgement.transferId());
        if (transfer != null) {
            transfer.acknowledgedChunkCount = Math.max(transfer.acknowledgedChunkCount, acknowledgement.chunkCount());
            readNextChunk(transfer);
        }
    }

    void handleTick() {
        requestNanosByRequester
                .values()
                .removeIf(requestNanos -> context.getNowNanos() - requestNanos >= REQUESTER_TIMEOUT_NANOS);
        endTransfers(transfer -> context.getNowNanos() - transfer.lastProgressNanos >= IDLE_TIMEOUT_NANOS
                || !context.getTransport().isReachable(transfer.receiverId));
    }

    /**
     * A copy of a drifted replica would confirm its source's chain and outvote the right replica. So a source that no
     * voter confirms now goes ahead only if there is no third voter to ask, or if one has confirmed it since it opened
     * and none has contradicted it since.
     */
    private void verifyChain(Transfer transfer, @Nullable RangeScan scan) {
        transfer.scan = scan;
        if (scan == null) {
            refuseTransfer(transfer);
            return;
        }
        ChainVerifier verifier = transfer.replica.getVerifier();
        verifier.awaitVerified(scan.getState().getPosition().index(), isVerified -> {
            boolean isTrusted = isVerified
                    || (!verifier.hasUnresolvedMismatch()
                            && (verifier.wasVerifiedSinceOpening() || !hasThirdVoter(transfer)));
            if (transfer.replica.isClosed() || !isTrusted) {
                refuseTransfer(transfer);
                return;
            }
            int chunkBytes = context.getFaults().getChunkSize(SnapshotChunker.CHUNK_BYTES);
            transfer.chunker = new SnapshotChunker(scan, transfer.request, chunkBytes);
            transfer.isBusy = false;
            readNextChunk(transfer);
        });
    }

    /** A voter that has left the cluster, is being replaced, or needs a snapshot itself cannot answer, and does not count. */
    private boolean hasThirdVoter(Transfer transfer) {
        Membership membership = transfer.replica.getRaftGroup().getMembership();
        for (long nodeId : membership.listMembers()) {
            Member member = context.getMetadata().findMember(nodeId);
            boolean canAnswer = member != null
                    && (member.isActive() || context.getTransport().isReachable(nodeId))
                    && !requestNanosByRequester.containsKey(new Requester(nodeId, transfer.request.range()));
            if (canAnswer
                    && membership.isVoter(nodeId)
                    && nodeId != context.getNodeId()
                    && nodeId != transfer.receiverId) {
                return true;
            }
        }
        return false;
    }

    private void readNextChunk(Transfer transfer) {
        SnapshotChunker chunker = transfer.chunker;
        transfer.lastProgressNanos = context.getNowNanos();
        if (chunker == null
                || transfer.isBusy
                || transfer.sentChunkCount - transfer.acknowledgedChunkCount >= MAX_UNACKNOWLEDGED_CHUNKS) {
            return;
        }
        transfer.isBusy = true;
        context.getRuntime()
                .backgroundWorkers()
                .submit(() -> CheckedRead.run(chunker::readChunk), read -> sendChunk(transfer, read));
    }

    private void sendChunk(Transfer transfer, CheckedRead<SnapshotMessage.Chunk> read) {
        if (read.driftCause() != null) {
            transfer.replica.reportDrift(read.driftCause());
        }
        SnapshotMessage.Chunk chunk = read.value();
        if (chunk == null || transfer.replica.isClosed()) {
            refuseTransfer(transfer);
            return;
        }
        if (context.isSendQueueLong(transfer.receiverId)) {
            // A chunk that the transport dropped would restart the whole transfer.
            context.getRuntime().loop().schedule(ShardContext.SEND_RETRY_DELAY_NANOS, () -> sendChunk(transfer, read));
            return;
        }
        context.getTransport().send(transfer.receiverId, Channel.SNAPSHOT, chunk);
        transfer.sentChunkCount++;
        if (!chunk.isLast()) {
            context.getMaintenanceBudget()
                    .paceRead(
                            MaintenancePriority.RESTORE,
                            chunk.countBytes(),
                            chunk.rows().size(),
                            () -> {
                                transfer.isBusy = false;
                                readNextChunk(transfer);
                            });
        } else {
            endTransfer(transfer);
        }
    }

    private void refuseTransfer(Transfer transfer) {
        sendRefusal(transfer.receiverId, transfer.request);
        endTransfer(transfer);
    }

    private void sendRefusal(long receiverId, SnapshotMessage.Request request) {
        context.getTransport()
                .send(receiverId, Channel.SNAPSHOT, new SnapshotMessage.Refusal(request.transferId(), request.range()));
    }

    /** Ends the matching transfers that no worker is using. */
    private void endTransfers(Predicate<Transfer> predicate) {
        for (Transfer transfer : List.copyOf(transfers.values())) {
            if (!transfer.isBusy && predicate.test(transfer)) {
                endTransfer(transfer);
            }
        }
    }

    private void endTransfer(Transfer transfer) {
        transfers.remove(transfer.request.transferId());
        if (transfer.scan != null) {
            transfer.scan.close();
        }
    }
}
