package io.rangeview.peercopy;

import io.rangeview.codec.ByteReader;
import io.rangeview.transport.transfer.ChunkSink;
import io.rangeview.transport.transfer.ChunkSource;
import io.rangeview.transport.transfer.TransferEndpoint;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes one attempt of another node's {@link DriftNotification}, and passes on the peer's confirmation. */
final class DriftNotificationRelay implements ChunkSource {
    private final TransferEndpoint endpoint;
    private final PeerCopyRequest.RelayedRebuild request;
    private Runnable transferCloser = () -> {};

    DriftNotificationRelay(TransferEndpoint endpoint, PeerCopyRequest.RelayedRebuild request) {
        this.endpoint = endpoint;
        this.request = request;
    }

    @Override
    public void readChunk(Consumer<@Nullable Chunk> callback) {
        ChunkSink sink = new ChunkSink() {
            @Override
            public void handleChunk(ByteReader content, Runnable acknowledgement) {
                close();
                callback.accept(new Chunk(_ -> {}, 0, true));
            }

            @Override
            public void handleFailure(boolean isSourceBusy) {
                callback.accept(null);
            }
        };
        var rebuild = new PeerCopyRequest.Rebuild(request.id(), request.differingSegments());
        transferCloser = endpoint.startTransfer(request.peerId(), rebuild, sink)::close;
    }

    @Override
    public void close() {
        transferCloser.run();
        transferCloser = () -> {};
    }
}
