package io.rangeview.coordinator.subscription;

import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.subscription.WatchPosition;
import io.rangeview.runtime.ShardRuntime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds a node's waiting subscription queries. It asks each replica node about all of them in one request for each interval, so a waiting
 * query occupies no call here and nothing on its replica. A lost answer only delays a query until its deadline. Thread-safe.
 */
final class ChangePoller {
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final ShardRuntime runtime;
    private final RangeReader reader;
    private final List<Wait> waits = new ArrayList<>();
    private final Set<Long> polledNodeIds = new HashSet<>();
    private boolean isTickScheduled;

    /** A position in a watch of {@code range}. */
    record Target(int range, WatchPosition position) {}

    /** The targets of one query share their {@code future}. */
    private record Wait(Target target, long startNanos, CompletableFuture<Void> future) {
        void finishWait() {
            future.complete(null);
        }
    }

    ChangePoller(ShardRuntime runtime, RangeReader reader) {
        this.runtime = runtime;
        this.reader = reader;
    }

    /** Completes once any of {@code targets} may have a change, or after 1 s. */
    CompletableFuture<Void> waitForChange(List<Target> targets) {
        CompletableFuture<Void> future = new CompletableFuture<>();
        runtime.loop().execute(() -> {
            long startNanos = runtime.getNowNanos();
            targets.forEach(target -> waits.add(new Wait(target, startNanos, future)));
            scheduleTick();
        });
        return future;
    }

    private void scheduleTick() {
        if (!isTickScheduled && !waits.isEmpty()) {
            isTickScheduled = true;
            runtime.loop().schedule(INTERVAL_NANOS, this::handleTick);
        }
    }

    private void handleTick() {
        isTickScheduled = false;
        long nowNanos = runtime.getNowNanos();
        Map<Long, List<Wait>> waitsByNodeId = new LinkedHashMap<>();
        for (Wait wait : List.copyOf(waits)) {
            if (nowNanos - wait.startNanos() >= MAX_WAIT_NANOS) {
                wait.finishWait();
            } else if (!wait.future().isDone()) {
                waitsByNodeId
                        .computeIfAbsent(wait.target().position().nodeId(), _ -> new ArrayList<>())
                        .add(wait);
            }
        }
        waits.removeIf(wait -> wait.future().isDone());
        waitsByNodeId.forEach(this::pollNode);
        scheduleTick();
    }

    private void pollNode(long nodeId, List<Wait> nodeWaits) {
        if (!polledNodeIds.add(nodeId)) {
            return;
        }
        List<WatchPosition> positions =
                nodeWaits.stream().map(wait -> wait.target().position()).toList();
        var _ = reader.startRead(nodeWaits.getFirst().target().range(), new RangeRequest.WatchPoll(positions))
                .whenCompleteAsync((result, _) -> finishPoll(nodeId, nodeWaits, result), runtime.loop());
    }

    private void finishPoll(long nodeId, List<Wait> nodeWaits, @Nullable ReadResult result) {
        polledNodeIds.remove(nodeId);
        if (result != null) {
            BitSet.valueOf(result.rows()).stream()
                    .forEach(index -> nodeWaits.get(index).finishWait());
        }
    }
}
