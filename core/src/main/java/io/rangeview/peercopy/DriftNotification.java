package io.rangeview.peercopy;

import io.rangeview.codec.ByteReader;
import io.rangeview.transport.transfer.ChunkSink;
import io.rangeview.transport.transfer.IncomingTransfer;
import io.rangeview.transport.transfer.TransferEndpoint;
import java.util.concurrent.TimeUnit;

/** Sends a peer a request with differing segments, until it has stored their clearing or no longer holds the view range. */
final class DriftNotification implements ChunkSink {
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final PeerCopyEnvironment environment;
    private final TransferEndpoint endpoint;
    private final long peerId;
    private final PeerCopyRequest request;
    private final Listener listener;
    private final IncomingTransfer transfer;

    /** {@code completion} runs once. {@code failureHandler} runs after each attempt that has failed. */
    record Listener(Runnable completion, Runnable failureHandler) {}

    private DriftNotification(
            PeerCopyEnvironment environment,
            TransferEndpoint endpoint,
            long peerId,
            PeerCopyRequest request,
            Listener listener) {
        this.environment = environment;
        this.endpoint = endpoint;
        this.peerId = peerId;
        this.request = request;
        this.listener = listener;
        this.transfer = endpoint.startTransfer(peerId, request, this);
    }

    static void notifyPeer(
            PeerCopyEnvironment environment,
            TransferEndpoint endpoint,
            long peerId,
            PeerCopyRequest request,
            Listener listener) {
        if (environment.isHeldBy(peerId, request.id())) {
            var _ = new DriftNotification(environment, endpoint, peerId, request, listener);
        } else {
            listener.completion().run();
        }
    }

    @Override
    public void handleChunk(ByteReader content, Runnable acknowledgement) {
        transfer.close();
        listener.completion().run();
    }

    @Override
    public void handleFailure(boolean isSourceBusy) {
        environment
                .getLoop()
                .schedule(RETRY_DELAY_NANOS, () -> notifyPeer(environment, endpoint, peerId, request, listener));
        listener.failureHandler().run();
    }
}
