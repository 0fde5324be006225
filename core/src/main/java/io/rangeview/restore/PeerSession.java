package io.rangeview.restore;

import static java.util.Objects.requireNonNull;

import io.rangeview.flow.MaintenancePriority;
import io.rangeview.repair.ScrubOptions;
import io.rangeview.storage.Store;
import io.rangeview.table.replica.CheckedRead;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.transport.Channel;
import io.rangeview.view.subscriber.ViewRangeId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The peer's side of one session of {@link PeerCopyMessage}s. It holds a store snapshot until it is closed. */
final class PeerSession {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerSession.class);
    private static final int CHUNK_BYTES = 256 << 10;
    private static final int MAX_UNACKNOWLEDGED_CHUNKS = 8;
    private static final long RECEIVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ShardContext context;
    private final long receiverId;
    private final long id;
    private final ViewRangeId viewRange;
    private @Nullable PeerSnapshot snapshot;
    /** The base ranges whose rows are sent; null until the receiver asks for rows. */
    private @Nullable BitSet baseRanges;

    private int sentChunkCount;
    private int acknowledgedChunkCount;
    private long lastRequestNanos;
    private boolean isBusy;
    private boolean isClosed;

    PeerSession(ShardContext context, long receiverId, PeerCopyMessage.Open request) {
        this.context = context;
        this.receiverId = receiverId;
        this.id = request.sessionId();
        this.viewRange = new ViewRangeId(request.viewId(), request.viewRange());
        this.lastRequestNanos = context.getNowNanos();
    }

    void openSnapshot(Store store) {
        runOnWorker(() -> snapshot = new PeerSnapshot(store, context.getLayout(), viewRange), this::hashRows);
    }

    void handleRequest(PeerCopyMessage.Request request) {
        lastRequestNanos = context.getNowNanos();
        switch (request) {
            case PeerCopyMessage.Open _ -> {}
            case PeerCopyMessage.Start start -> {
                if (baseRanges == null && snapshot != null && !isBusy) {
                    baseRanges = start.baseRanges();
                    snapshot.seekTo(start.startKey());
                }
            }
            case PeerCopyMessage.Acknowledgement(long _, int chunkCount) -> {
                if (isBusy && chunkCount == acknowledgedChunkCount) {
                    send(new PeerCopyMessage.KeepAlive(id));
                }
                acknowledgedChunkCount = Math.max(acknowledgedChunkCount, chunkCount);
            }
            case PeerCopyMessage.Close _ -> close();
        }
        readNextChunk();
    }

    /** Closes the session if its receiver is gone, and returns whether it is closed. */
    boolean closeIfAbandoned() {
        if (context.getNowNanos() - lastRequestNanos >= RECEIVER_TIMEOUT_NANOS
                || !context.getTransport().isReachable(receiverId)) {
            close();
        }
        return isClosed;
    }

    private void hashRows(PeerSnapshot opened) {
        int chunkBytes = context.getFaults().getChunkSize(ScrubOptions.CHUNK_BYTES);
        runOnWorker(() -> opened.hashRows(chunkBytes), hasMore -> {
            if (hasMore) {
                paceRead(chunkBytes, 0, () -> hashRows(opened));
            } else {
                send(new PeerCopyMessage.Summary(id, opened.listSegments()));
            }
        });
    }

    private void readNextChunk() {
        BitSet requestedRanges = baseRanges;
        if (requestedRanges == null
                || isBusy
                || isClosed
                || sentChunkCount - acknowledgedChunkCount >= MAX_UNACKNOWLEDGED_CHUNKS) {
            return;
        }
        PeerSnapshot opened = requireNonNull(snapshot);
        int chunkBytes = context.getFaults().getChunkSize(CHUNK_BYTES);
        runOnWorker(
                () -> opened.readRows(requestedRanges, chunkBytes),
                rows -> resumeAfter(context.getFaults().getCopyChunkDelayNanos(), () -> sendChunk(rows)));
    }

    private void sendChunk(PeerSnapshot.Rows rows) {
        if (context.isSendQueueLong(receiverId)) {
            resumeAfter(ShardContext.SEND_RETRY_DELAY_NANOS, () -> sendChunk(rows));
            return;
        }
        send(new PeerCopyMessage.Chunk(id, sentChunkCount++, rows.mutations(), rows.nextKey()));

        if (Arrays.equals(rows.nextKey(), viewRange.getKeys(context.getLayout()).end())) {
            close();
        } else {
            paceRead(
                    context.getFaults().getChunkSize(CHUNK_BYTES),
                    rows.mutations().size(),
                    this::readNextChunk);
        }
    }

    private void paceRead(long byteCount, long rowCount, Runnable action) {
        isBusy = true;
        context.getMaintenanceBudget().paceRead(MaintenancePriority.RESTORE, byteCount, rowCount, () -> resume(action));
    }

    private <T> void runOnWorker(Supplier<T> read, Consumer<T> callback) {
        isBusy = true;
        context.getRuntime().backgroundWorkers().submit(() -> CheckedRead.run(read), result -> {
            if (result.driftCause() != null) {
                LOGGER.warn(
                        "View {} range {} cannot be copied from this node, and needs a repair: {}",
                        viewRange.viewId(),
                        viewRange.range(),
                        result.driftCause());
                send(new PeerCopyMessage.Refusal(id, false));
                close();
            }
            resume(() -> callback.accept(requireNonNull(result.value())));
        });
    }

    private void resumeAfter(long delayNanos, Runnable action) {
        if (delayNanos == 0) {
            action.run();
        } else {
            isBusy = true;
            context.getRuntime().loop().schedule(delayNanos, () -> resume(action));
        }
    }

    private void resume(Runnable action) {
        isBusy = false;
        if (isClosed) {
            close();
        } else {
            action.run();
        }
    }

    /** A worker may be using the snapshot, so a busy session releases it in {@link #resume}. */
    private void close() {
        isClosed = true;
        if (!isBusy && snapshot != null) {
            snapshot.close();
            snapshot = null;
        }
    }

    private void send(PeerCopyMessage.Response response) {
        context.getTransport().send(receiverId, Channel.PEER_COPY, response);
    }
}
