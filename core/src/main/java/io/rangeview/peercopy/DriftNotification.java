package io.rangeview.peercopy;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.transfer.ChunkSink;
import io.rangeview.transport.transfer.IncomingTransfer;
import io.rangeview.transport.transfer.TransferEndpoint;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Sends a peer a request with differing segments, until it has stored their clearing or no longer holds the view range. After a failure, every second attempt goes through another node, because the peer answers reads meanwhile. */
final class DriftNotification implements ChunkSink {
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final PeerCopyEnvironment environment;
    private final TransferEndpoint endpoint;
    private final long peerId;
    private final PeerCopyRequest.Rebuild request;
    private final Listener listener;
    private final boolean isRelayed;
    private final IncomingTransfer transfer;

    /** {@code completion} runs once. {@code failureHandler} runs after each attempt that has failed. */
    record Listener(Runnable completion, Runnable failureHandler) {}

    private DriftNotification(
            PeerCopyEnvironment environment,
            TransferEndpoint endpoint,
            long peerId,
            PeerCopyRequest.Rebuild request,
            Listener listener,
            long relayId) {
        this.environment = environment;
        this.endpoint = endpoint;
        this.peerId = peerId;
        this.request = request;
        this.listener = listener;
        this.isRelayed = relayId != ShardRuntime.NO_NODE;
        this.transfer = isRelayed
                ? endpoint.startTransfer(
                        relayId,
                        new PeerCopyRequest.RelayedRebuild(request.id(), request.differingSegments(), peerId),
                        this)
                : endpoint.startTransfer(peerId, request, this);
    }

    static void notifyPeer(
            PeerCopyEnvironment environment,
            TransferEndpoint endpoint,
            long peerId,
            PeerCopyRequest.Rebuild request,
            Listener listener) {
        if (environment.isHeldBy(peerId, request.id())) {
            var _ = new DriftNotification(environment, endpoint, peerId, request, listener, ShardRuntime.NO_NODE);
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
        environment.getLoop().schedule(RETRY_DELAY_NANOS, this::startNextAttempt);
        listener.failureHandler().run();
    }

    private void startNextAttempt() {
        List<Long> relayIds = isRelayed || !environment.isHeldBy(peerId, request.id()) ? List.of() : listRelays();
        if (relayIds.isEmpty()) {
            notifyPeer(environment, endpoint, peerId, request, listener);
        } else {
            long relayId = relayIds.get(environment.runtime().random().nextInt(relayIds.size()));
            var _ = new DriftNotification(environment, endpoint, peerId, request, listener, relayId);
        }
    }

    private List<Long> listRelays() {
        ClusterMetadata metadata = environment.getMetadata();
        return metadata.features().activeVersion() < FeatureVersions.CORRECTED_APPLY
                ? List.of()
                : metadata.members().stream()
                        .map(Member::getId)
                        .filter(nodeId -> nodeId != peerId
                                && nodeId != environment.runtime().nodeId())
                        .filter(environment.transport()::isReachable)
                        .toList();
    }
}
