package io.rangeview.restore;

import io.rangeview.codec.ByteReader;
import io.rangeview.repair.JobEnvironment;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.transport.Channel;
import io.rangeview.view.subscriber.TargetSegments;
import io.rangeview.view.subscriber.ViewRangeId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One shard's peer copies in both directions. The shard that owns base range r copies view range r of every view. It
 * has no timer while there is nothing to copy.
 */
final class PeerCopyHost {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int MAX_INCOMING_TRANSFERS = 4;
    private static final int MAX_SESSIONS = 16;

    private final JobEnvironment environment;
    private final ShardContext context;
    private final TargetSegments targetSegments;
    private final Consumer<ViewRangeId> copyRequester;
    /** By range first, so that the views of one move finish together. */
    private final Map<ViewRangeId, PeerCopy> copies =
            new TreeMap<>(Comparator.comparingInt(ViewRangeId::range).thenComparingInt(ViewRangeId::viewId));

    private final Map<Long, PeerSession> sessions = new TreeMap<>();
    private boolean isTickScheduled;

    /** @param copyRequester calls {@link #requestCopy} of the shard that owns the range; it runs on that shard's loop */
    PeerCopyHost(JobEnvironment environment, TargetSegments targetSegments, Consumer<ViewRangeId> copyRequester) {
        this.copyRequester = copyRequester;
        this.environment = environment;
        this.context = environment.context();
        this.targetSegments = targetSegments;
        context.getTransport().setHandler(Channel.PEER_COPY, this::handleMessage);
    }

    void scheduleTick() {
        if (!isTickScheduled) {
            isTickScheduled = true;
            environment.getLoop().schedule(TICK_NANOS, this::handleTick);
        }
    }

    /** Starts a copy of a range that has awaiting segments on some shard, unless one is running. */
    void requestCopy(ViewRangeId id) {
        if (!copies.containsKey(id) && PeerCopy.isHeld(context, id)) {
            copies.put(id, new PeerCopy(environment, targetSegments, id));
            copies.get(id).handleTick();
            scheduleTick();
        }
    }

    private void handleTick() {
        isTickScheduled = false;
        List<ViewRangeId> awaitingRanges = targetSegments.listAwaitingRanges();
        for (ViewRangeId id : awaitingRanges) {
            environment.<Boolean>callShard(id.range(), (_, _) -> copyRequester.accept(id), _ -> {});
        }
        sessions.values().removeIf(PeerSession::closeIfAbandoned);
        copies.values().removeIf(PeerCopy::hasEnded);
        copies.values().forEach(PeerCopy::handleTick);
        startTransfers();
        if (!awaitingRanges.isEmpty() || !copies.isEmpty() || !sessions.isEmpty()) {
            scheduleTick();
        }
    }

    private void startTransfers() {
        for (PeerCopy copy : copies.values()) {
            if (listTransfers().size() >= MAX_INCOMING_TRANSFERS) {
                return;
            }
            copy.startTransferIfDue();
        }
    }

    private List<PeerTransfer> listTransfers() {
        return copies.values().stream()
                .map(PeerCopy::getTransfer)
                .filter(Objects::nonNull)
                .toList();
    }

    private void handleMessage(long senderId, ByteReader reader) {
        switch (PeerCopyMessage.readFrom(reader)) {
            case PeerCopyMessage.Response response -> {
                listTransfers().forEach(transfer -> transfer.handleResponse(response));
                startTransfers();
            }
            case PeerCopyMessage.Request request -> {
                PeerSession session = sessions.get(request.sessionId());
                if (session != null) {
                    session.handleRequest(request);
                } else if (request instanceof PeerCopyMessage.Open open) {
                    openSession(senderId, open);
                }
            }
        }
    }

    private void openSession(long receiverId, PeerCopyMessage.Open request) {
        sessions.values().removeIf(PeerSession::closeIfAbandoned);
        boolean isHeld = request.viewRange() < context.getMetadata().ranges().size()
                && PeerCopy.isHeld(context, new ViewRangeId(request.viewId(), request.viewRange()));
        if (!isHeld || sessions.size() >= MAX_SESSIONS) {
            context.getTransport()
                    .send(receiverId, Channel.PEER_COPY, new PeerCopyMessage.Refusal(request.sessionId(), isHeld));
            return;
        }
        PeerSession session = new PeerSession(context, receiverId, request);
        sessions.put(request.sessionId(), session);
        session.openSnapshot(environment.viewStore());
        scheduleTick();
    }
}
