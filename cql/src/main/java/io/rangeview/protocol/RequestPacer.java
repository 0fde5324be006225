package io.rangeview.protocol;

import static io.rangeview.protocol.PlanMemoryQueue.createRefusal;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Batch;
import io.netty.channel.Channel;
import io.rangeview.coordinator.Database;
import io.rangeview.coordinator.admission.BulkWindow;
import io.rangeview.coordinator.admission.ConcurrencyLimiter;
import io.rangeview.flow.ServiceLimits;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.query.api.QueryResult;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Slows a connection that sends more than the cluster can take, before the coordinator would refuse it or other clients. Its
 * requests start in arrival order, within its {@link BulkWindow}. Those of a low priority also follow a {@link DutyCycle} while
 * the node has other clients. Confined to the connection's event loop.
 *
 * <p>A request waits here rather than in the socket, because write order depends on its arrival time. Only a connection that
 * has filled its share of the memory is no longer read.
 */
final class RequestPacer {
    /**
     * All windows together take at most one part in this many of the coordinator's limit. Most windows reach their equal share, so
     * that the connections of one client advance together.
     */
    private static final int WRITE_LIMIT_DIVISOR = 16;

    /** Half of what {@link CqlLimits} lets a connection have in flight. */
    private static final int MAX_WAITING_COUNT = 4096;

    private static final long DEADLINE_CHECK_NANOS = ServiceLimits.READ_LATENCY_NANOS;

    private final Channel channel;
    private final Database database;
    private final ClientActivity activity;
    private final MemoryAccount memory;
    private final Consumer<Boolean> fullnessListener;
    private final BulkWindow window = new BulkWindow();
    private final DutyCycle dutyCycle;
    private final ArrayDeque<WaitingRequest> waitingRequests = new ArrayDeque<>();
    private long waitingBytes;
    private int runningWeight;

    /** That of the latest result, which stands for the cost of the next read. */
    private int resultWeight;

    private boolean isCheckScheduled;

    /** What the client's observed timeout means for a waiting request. */
    interface WaitPolicy {
        WaitPolicy DEFAULT = new WaitPolicy() {};

        /** Returns whether its response could no longer arrive in time. */
        default boolean isOverdue() {
            return false;
        }

        /** Returns whether its client may believe that it has succeeded, so that it must run. */
        default boolean mayBeAcknowledged() {
            return false;
        }
    }

    /** @param weight one for each statement, and more for large values */
    private record WaitingRequest(
            Pacing pacing,
            int weight,
            int byteCount,
            long deadlineNanos,
            WaitPolicy policy,
            Supplier<CompletableFuture<?>> starter,
            CompletableFuture<CompletableFuture<?>> outcome) {}

    /**
     * @param memory bounds the waiting requests of all connections
     * @param fullnessListener is told whether the connection must stop reading
     */
    RequestPacer(
            Channel channel,
            Database database,
            ClientActivity activity,
            MemoryAccount memory,
            Consumer<Boolean> fullnessListener) {
        this.channel = channel;
        this.database = database;
        this.activity = activity;
        this.memory = memory;
        this.fullnessListener = fullnessListener;
        this.dutyCycle = new DutyCycle(channel.eventLoop(), activity, this::startWaitingRequests);
    }

    /** Calls {@code starter}, which must not throw, now or later, and returns its outcome or a refusal. */
    CompletableFuture<?> submitRequest(
            Pacing pacing, Message request, int bodyLength, WaitPolicy policy, Supplier<CompletableFuture<?>> starter) {
        if (pacing == Pacing.EXEMPT) {
            return starter.get();
        }
        int weight = Math.max(
                ConcurrencyLimiter.countPermits(bodyLength),
                request instanceof Batch batch ? batch.queriesOrIds.size() : 1);
        if (waitingRequests.isEmpty() && hasRoom(pacing)) {
            return startRequest(pacing, weight, starter);
        }
        if (StatementDispatcher.isUseStatement(request)) {
            return starter.get();
        }
        int byteCount = PlanMemoryQueue.estimateBytes(request, bodyLength);
        if (pacing == Pacing.LOW_PRIORITY && !memory.hasRoomFor(byteCount) && !waitingRequests.isEmpty()) {
            return createRefusal("the node's queue for requests of a low priority is full");
        }
        if (waitingRequests.isEmpty()) {
            activity.addBacklogs(1);
        }
        WaitingRequest waitingRequest = new WaitingRequest(
                pacing,
                weight,
                byteCount,
                getTimeNanos() + pacing.getMaxWaitNanos(),
                policy,
                starter,
                new CompletableFuture<>());
        boolean exceedsMemory = !memory.hasRoomFor(byteCount);
        waitingRequests.addLast(waitingRequest);
        waitingBytes += byteCount;
        memory.addBytes(byteCount);
        // Without memory to wait in, the coordinator's limits decide.
        while (exceedsMemory && pacing != Pacing.LOW_PRIORITY && !waitingRequests.isEmpty()) {
            releaseFirstRequest(null);
        }
        updateBacklog();
        return waitingRequest.outcome().thenCompose(outcome -> outcome);
    }

    private boolean hasRoom(Pacing pacing) {
        if (pacing == Pacing.ORDERED) {
            return true;
        }
        if (followsDutyCycle(pacing)) {
            return dutyCycle.hasRoom();
        }
        window.limitSize(database.getWriteLimit() / WRITE_LIMIT_DIVISOR / Math.max(1, activity.getBacklogCount()));
        return runningWeight < window.getSize();
    }

    private boolean followsDutyCycle(Pacing pacing) {
        return pacing == Pacing.LOW_PRIORITY && (activity.isContended() || database.areViewsLagging());
    }

    private CompletableFuture<?> startRequest(
            Pacing pacing, int requestWeight, Supplier<CompletableFuture<?>> starter) {
        if (pacing == Pacing.ORDERED) {
            return starter.get();
        }
        int weight = Math.max(requestWeight, resultWeight);
        long startNanos = getTimeNanos();
        runningWeight += weight;
        if (followsDutyCycle(pacing)) {
            dutyCycle.addRequest(weight);
        }
        CompletableFuture<?> outcome = starter.get();
        var _ = outcome.whenCompleteAsync(
                (result, _) -> finishRequest(weight, startNanos, result), channel.eventLoop());
        return outcome;
    }

    private void finishRequest(int weight, long startNanos, @Nullable Object result) {
        runningWeight -= weight;
        resultWeight = result instanceof QueryResult.Rows rows
                ? ConcurrencyLimiter.countPermits(ResponseEncoder.countRowBytes(rows))
                : 0;
        window.recordRequest(
                weight, getTimeNanos() - startNanos, database.areViewsLagging(), !waitingRequests.isEmpty());
        if (runningWeight == 0) {
            dutyCycle.finishRound();
        }
        startWaitingRequests();
    }

    private void startWaitingRequests() {
        while (!waitingRequests.isEmpty()) {
            WaitingRequest request = waitingRequests.getFirst();
            boolean mustRun = request.policy().mayBeAcknowledged();
            if (!mustRun && !channel.isActive()) {
                // The driver may have resent the request to another node.
                releaseFirstRequest("the connection is closed");
            } else if (!mustRun && request.policy().isOverdue()) {
                releaseFirstRequest(
                        "the request has waited for half of the client's timeout; send fewer requests at once");
            } else if (hasRoom(request.pacing())) {
                releaseFirstRequest(null);
            } else if (getTimeNanos() - request.deadlineNanos() < 0) {
                break;
            } else if (!mustRun && request.pacing() == Pacing.LOW_PRIORITY) {
                releaseFirstRequest("the role has a low priority, and the request has waited for "
                        + TimeUnit.NANOSECONDS.toSeconds(request.pacing().getMaxWaitNanos())
                        + " s; send fewer requests at once");
            } else {
                releaseFirstRequest(null);
            }
        }
        updateBacklog();
    }

    /** Refuses the first waiting request with {@code refusalCause}, or starts it if that is null. */
    private void releaseFirstRequest(@Nullable String refusalCause) {
        WaitingRequest request = waitingRequests.removeFirst();
        waitingBytes -= request.byteCount();
        memory.releaseBytes(request.byteCount());
        if (waitingRequests.isEmpty()) {
            activity.addBacklogs(-1);
        }
        request.outcome()
                .complete(
                        refusalCause == null
                                ? startRequest(request.pacing(), request.weight(), request.starter())
                                : createRefusal(refusalCause));
    }

    private void updateBacklog() {
        // The other half of the account is for the requests that sockets have already delivered, and for
        // PlanMemoryQueue.
        fullnessListener.accept(waitingRequests.size() >= MAX_WAITING_COUNT
                || (waitingBytes > 0 && waitingBytes * activity.getBacklogCount() > memory.getLimitBytes() / 2));
        if (!isCheckScheduled && !waitingRequests.isEmpty()) {
            isCheckScheduled = true;
            var _ = channel.eventLoop().schedule(this::checkDeadlines, DEADLINE_CHECK_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private void checkDeadlines() {
        isCheckScheduled = false;
        startWaitingRequests();
    }

    private long getTimeNanos() {
        return channel.eventLoop().ticker().nanoTime();
    }
}
