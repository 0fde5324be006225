package io.rangeview.peercopy;

import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.transport.Channel;
import io.rangeview.transport.transfer.ChunkSource;
import io.rangeview.transport.transfer.TransferEndpoint;
import io.rangeview.view.subscriber.TargetSegments;
import io.rangeview.view.subscriber.ViewRangeId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's peer copies in both directions. The shard that owns base range r copies view range r of every view. It
 * has no timer while there is nothing to copy.
 */
final class PeerCopyHost {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerCopyHost.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int MAX_INCOMING_TRANSFERS = 4;
    private static final int MAX_SOURCES = 16;

    private final PeerCopyEnvironment environment;
    private final TargetSegments targetSegments;
    private final Consumer<ViewRangeId> copyRequester;
    /** By range first, so that the views of one move finish together. */
    private final Map<ViewRangeId, PeerCopy> copies =
            new TreeMap<>(Comparator.comparingInt(ViewRangeId::range).thenComparingInt(ViewRangeId::viewId));

    /** The ranges in which an outgoing copy has met a damaged row, until a copy starts to replace them. */
    private final Map<ViewRangeId, String> damageCausesByRange = new LinkedHashMap<>();

    private final Map<Long, SharedSnapshot> snapshotsById = new LinkedHashMap<>();
    private final TransferEndpoint endpoint;
    private boolean isTickScheduled;

    /** @param copyRequester calls {@link #requestCopy} of the shard that owns the range; it runs on that shard's loop */
    PeerCopyHost(PeerCopyEnvironment environment, TargetSegments targetSegments, Consumer<ViewRangeId> copyRequester) {
        this.copyRequester = copyRequester;
        this.environment = environment;
        this.targetSegments = targetSegments;
        this.endpoint = new TransferEndpoint(
                environment.runtime(),
                environment.transport(),
                Channel.PEER_COPY,
                MAX_SOURCES,
                environment.chunkMemory(),
                (_, request) -> createSource(request));
        resumeNotifications();
    }

    private void resumeNotifications() {
        for (PendingNotification notification : PendingNotification.loadRecords(environment.viewStore())) {
            if (environment.runtime().ownsRange(notification.request().id().range())) {
                Runnable completion = () -> environment
                        .runtime()
                        .backgroundWorkers()
                        .run(() -> notification.deleteRecord(environment.viewStore()), () -> {});
                DriftNotification.notifyPeer(
                        environment,
                        endpoint,
                        notification.peerId(),
                        notification.request(),
                        new DriftNotification.Listener(completion, () -> {}));
            }
        }
    }

    void scheduleTick() {
        if (!isTickScheduled) {
            isTickScheduled = true;
            environment.getLoop().schedule(TICK_NANOS, this::handleTick);
        }
    }

    /** Starts a copy of a range that has awaiting segments on some shard, unless one is running. */
    void requestCopy(ViewRangeId id) {
        if (!copies.containsKey(id) && environment.isHeld(id)) {
            copies.put(id, new PeerCopy(environment, targetSegments, endpoint, id));
            copies.get(id).handleTick();
            scheduleTick();
        }
    }

    /**
     * Replaces a damaged view range with a peer copy. While a peer is down, the replica goes on serving its other rows, and
     * a later read asks again. Only a range that has no two peers is rebuilt from the whole base table.
     *
     * @return whether the replacement has started
     */
    boolean replaceRange(ViewRangeId id, String cause) {
        List<Long> replicaIds = environment.getMetadata().getViewReplicas(id.range());
        if (copies.containsKey(id) || !replicaIds.stream().allMatch(environment.transport()::isReachable)) {
            return false;
        }
        LOGGER.warn("View {} range {} has drifted and will be replaced: {}", id.viewId(), id.range(), cause);
        // Only the segment of the damaged row is known to have drifted.
        environment.reportDriftedSegments(1);
        boolean hasTwoPeers = replicaIds.size() == ReplicaLayout.VIEW_SLOT_COUNT;
        environment
                .views()
                .<Boolean>callAllShards(
                        (host, done) -> {
                            if (hasTwoPeers) {
                                host.getTargetSegments().awaitPeerCopy(id);
                            } else {
                                host.rebuildSegments(id.viewId(), id.range(), _ -> true);
                            }
                            done.accept(true);
                        },
                        _ -> scheduleTick());
        return true;
    }

    private void handleTick() {
        isTickScheduled = false;
        List<ViewRangeId> awaitingRanges = targetSegments.listAwaitingRanges();
        for (ViewRangeId id : awaitingRanges) {
            environment.views().<Boolean>callShard(id.range(), (_, _) -> copyRequester.accept(id), _ -> {});
        }
        copies.values().removeIf(PeerCopy::hasEnded);
        copies.values().forEach(PeerCopy::handleTick);
        startTransfers();
        addStreams();
        replaceDamagedRanges();
        if (!awaitingRanges.isEmpty() || !copies.isEmpty() || !damageCausesByRange.isEmpty()) {
            scheduleTick();
        }
    }

    /** Has a range replaced as soon as both peers are reachable and it is not moving. */
    void recordDamage(ViewRangeId id, String cause) {
        damageCausesByRange.put(id, cause);
        scheduleTick();
    }

    /** A range waits for the end of its move, whose target needs it to confirm the other peer. No read returns a damaged row. */
    private void replaceDamagedRanges() {
        damageCausesByRange.entrySet().removeIf(damage -> {
            ViewRangeId id = damage.getKey();
            boolean isMoving =
                    environment.getMetadata().ranges().get(id.range()).move() != null;
            return !environment.isHeld(id)
                    || copies.containsKey(id)
                    || (!isMoving && replaceRange(id, damage.getValue()));
        });
    }

    private void startTransfers() {
        for (PeerCopy copy : copies.values()) {
            if (copies.values().stream().filter(PeerCopy::isTransferring).count() >= MAX_INCOMING_TRANSFERS) {
                return;
            }
            copy.startTransferIfDue();
        }
    }

    /** Gives the streams that no other copy needs to those that have several parts, so that a hot range does not end alone on one stream. */
    private void addStreams() {
        int streamCount =
                copies.values().stream().mapToInt(PeerCopy::getStreamCount).sum();
        for (PeerCopy copy : copies.values()) {
            if (streamCount < MAX_INCOMING_TRANSFERS && copy.tryAddStream()) {
                streamCount++;
            }
        }
    }

    private @Nullable ChunkSource createSource(ByteReader content) {
        PeerCopyRequest request = ProtobufMessage.readMessage(content, PeerCopyRequest.class);
        if (request instanceof PeerCopyRequest.RelayedRebuild relayed) {
            return new DriftNotificationRelay(endpoint, relayed);
        }
        if (request.id().range() >= environment.getMetadata().ranges().size() || !environment.isHeld(request.id())) {
            return null;
        }
        if (request instanceof PeerCopyRequest.ExtraStream stream) {
            SharedSnapshot snapshot = snapshotsById.get(stream.snapshotId());
            if (snapshot == null || !snapshot.hasRemainingParts()) {
                return null;
            }
        }
        return request instanceof PeerCopyRequest.Rebuild rebuild
                ? new DriftNotificationHandler(environment, rebuild)
                : new PeerCopySource(environment, request, snapshotsById, this::recordDamage);
    }
}
