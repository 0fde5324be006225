package io.rangeview.restore;

import io.rangeview.repair.JobEnvironment;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.transport.Channel;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a {@link PeerCopy}: a session at the source, and one at the witness that lasts until its summary. It
 * calls its copy for the comparison, for each chunk in order, and for a failure, and never after it is closed.
 */
final class PeerTransfer {
    private static final long PEER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(6);
    private static final long KEEP_ALIVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final JobEnvironment environment;
    private final ShardContext context;
    private final PeerCopy copy;
    private final Session source;
    private final Session witness;
    private int receivedChunkCount;
    private long lastKeepAliveNanos;
    private boolean hasRequestedRows;
    private boolean isClosed;

    private static final class Session {
        final long id;
        final long peerId;
        PeerCopyMessage.@Nullable Summary summary;
        int storedChunkCount;
        long lastProgressNanos;

        Session(ShardContext context, long peerId) {
            this.id = context.getRuntime().random().nextLong();
            this.peerId = peerId;
            this.lastProgressNanos = context.getNowNanos();
        }
    }

    PeerTransfer(JobEnvironment environment, PeerCopy copy, long sourceId, long witnessId) {
        this.environment = environment;
        this.context = environment.context();
        this.copy = copy;
        this.source = new Session(context, sourceId);
        this.witness = new Session(context, witnessId);
        this.lastKeepAliveNanos = context.getNowNanos();
        for (Session session : List.of(source, witness)) {
            send(
                    session,
                    new PeerCopyMessage.Open(
                            session.id, copy.getId().viewId(), copy.getId().range()));
        }
    }

    List<Long> getPeerIds() {
        return List.of(source.peerId, witness.peerId);
    }

    void requestRows(byte[] startKey, BitSet baseRanges) {
        hasRequestedRows = true;
        source.lastProgressNanos = context.getNowNanos();
        send(source, new PeerCopyMessage.Start(source.id, startKey, baseRanges));
    }

    void acknowledgeChunk() {
        source.lastProgressNanos = context.getNowNanos();
        send(source, new PeerCopyMessage.Acknowledgement(source.id, ++source.storedChunkCount));
    }

    /** Ignores the responses of other transfers. */
    void handleResponse(PeerCopyMessage.Response response) {
        Session session = response.sessionId() == source.id ? source : witness;
        if (response.sessionId() != session.id) {
            return;
        }
        session.lastProgressNanos = context.getNowNanos();
        switch (response) {
            case PeerCopyMessage.KeepAlive _ -> {}
            case PeerCopyMessage.Summary summary -> handleSummary(session, summary);
            case PeerCopyMessage.Refusal(long _, boolean isBusy) -> copy.handleFailure(isBusy);
            case PeerCopyMessage.Chunk chunk -> {
                if (chunk.sequence() > receivedChunkCount || !hasRequestedRows) {
                    copy.handleFailure(false);
                } else if (chunk.sequence() == receivedChunkCount) {
                    receivedChunkCount++;
                    copy.handleChunk(chunk);
                }
            }
        }
    }

    void handleTick() {
        boolean awaitsSource =
                source.summary == null || (hasRequestedRows && source.storedChunkCount == receivedChunkCount);
        if ((awaitsSource && hasTimedOut(source)) || (witness.summary == null && hasTimedOut(witness))) {
            copy.handleFailure(false);
        } else if (context.getNowNanos() - lastKeepAliveNanos >= KEEP_ALIVE_INTERVAL_NANOS) {
            lastKeepAliveNanos = context.getNowNanos();
            send(source, new PeerCopyMessage.Acknowledgement(source.id, source.storedChunkCount));
            if (witness.summary == null) {
                send(witness, new PeerCopyMessage.Acknowledgement(witness.id, 0));
            }
        }
    }

    void close() {
        isClosed = true;
        send(source, new PeerCopyMessage.Close(source.id));
        send(witness, new PeerCopyMessage.Close(witness.id));
    }

    private void handleSummary(Session session, PeerCopyMessage.Summary summary) {
        if (session.summary != null
                || summary.segments().size() != context.getLayout().rangeCount()) {
            return;
        }
        session.summary = summary;
        if (session.equals(witness)) {
            send(witness, new PeerCopyMessage.Close(witness.id));
        }
        if (source.summary != null && witness.summary != null) {
            new PeerComparison(environment, copy.getId(), this::handleComparison)
                    .compareSummaries(source.summary.segments(), witness.summary.segments());
        }
    }

    private void handleComparison(PeerComparison.Result result) {
        if (!isClosed) {
            copy.handleComparison(result);
        }
    }

    private boolean hasTimedOut(Session session) {
        return context.getNowNanos() - session.lastProgressNanos >= PEER_TIMEOUT_NANOS
                || !context.getTransport().isReachable(session.peerId);
    }

    private void send(Session session, PeerCopyMessage.Request request) {
        context.getTransport().send(session.peerId, Channel.PEER_COPY, request);
    }
}
