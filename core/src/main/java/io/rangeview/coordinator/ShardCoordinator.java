package io.rangeview.coordinator;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.coordinator.admission.AdmissionController;
import io.rangeview.coordinator.admission.ConcurrencyLimiter;
import io.rangeview.metrics.Counters;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.replica.PartSender;
import io.rangeview.table.replica.ReplicaHost;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.view.gate.ViewReader;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends this node's requests for one shard's ranges to replicas, and retries them through elections and failures until
 * the request timeout. Writes go to the leader, and reads to the local replica first.
 */
public final class ShardCoordinator {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long ATTEMPT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(450);
    private static final int ATTEMPT_TIMEOUT_PER_STANDING_LATENCY = 4;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
    private static final int MAX_WRITE_DELAY_FACTOR = 6;
    private static final int MAX_IMMEDIATE_ATTEMPTS = RangePlacement.REPLICA_COUNT + 1;

    private final ShardContext context;
    private final AdmissionController admission;
    private final LeaderDirectory leaders;
    private final RequestChannel channel;
    private final WriteSequencer sequencer;
    private final long requestTimeoutNanos;
    private final PendingCalls calls;
    private long nextCallId;
    private boolean isTickScheduled;

    public ShardCoordinator(
            ShardContext context,
            ReplicaHost replicas,
            ViewReader viewReader,
            AdmissionController admission,
            Duration requestTimeout,
            long maxQueuedBytes) {
        this.context = context;
        this.admission = admission;
        this.leaders = new LeaderDirectory(context, replicas, this::redirectWrites);
        this.channel =
                new RequestChannel(context, new RequestHandler(context, replicas, viewReader), this::handleReply);
        this.sequencer = new WriteSequencer(context.getRuntime().incarnation());
        this.requestTimeoutNanos = requestTimeout.toNanos();
        this.calls = new PendingCalls(context, maxQueuedBytes);
        this.nextCallId = context.getRuntime().random().nextLong();
        context.getTransport().addPeerListener((nodeId, isReachable) -> {
            if (!isReachable) {
                retryCalls(call -> call.getTargetId() == nodeId);
            }
        });
    }

    /** Tells all coordinators that this node has become the leader of a Raft group, unless that is not a range's. */
    public void announceLeadership(int groupId) {
        if (groupId >= 0) {
            leaders.announceLeadership(groupId);
        }
    }

    /** Returns a future that completes when this shard has replayed its log. Any thread may call this. */
    public CompletableFuture<Void> getReplayCompletion() {
        return admission.getReplayCompletion();
    }

    AdmissionController getAdmission() {
        return admission;
    }

    /** Lets this shard's leaders deliver logged batches. Any thread may call this. */
    void setPartSender(PartSender partSender) {
        getLoop().execute(() -> context.setPartSender(partSender));
    }

    /** Any thread may call this. */
    void submitWrite(int range, WriteRequest<?> request) {
        submitCall(
                range,
                admission.getLimiter(true),
                ConcurrencyLimiter.countPermits(request.write().payload().length),
                () -> sequencer.createOperation(range, request),
                request.future());
    }

    /** Any thread may call this. */
    void submitRead(int range, ReadOperation operation) {
        submitCall(range, admission.getLimiter(false), 1, () -> operation, operation.future());
    }

    /** Takes the permits on the caller's thread, so that the limit also covers the event loop's task queue. */
    private void submitCall(
            int range,
            ConcurrencyLimiter limiter,
            int permitCount,
            Supplier<Call.Operation> operationFactory,
            CompletableFuture<?> future) {
        if (limiter.tryAcquirePermits(permitCount)) {
            long startNanos = context.getNowNanos();
            getLoop()
                    .execute(() -> startCall(
                            range, operationFactory.get(), new Call.Admission(limiter, permitCount, startNanos)));
        } else {
            context.getCounters().increment(Counters.Counter.OVERLOADED_REQUESTS);
            future.completeExceptionally(new RequestException(
                    RequestException.Kind.OVERLOADED,
                    "The request was not executed: the coordinator has reached its limit of unfinished requests"));
        }
    }

    private EventLoop getLoop() {
        return context.getRuntime().loop();
    }

    private void startCall(int range, Call.Operation operation, Call.Admission callAdmission) {
        Call call = new Call(
                nextCallId++,
                range,
                operation,
                callAdmission,
                context.getNowNanos() + requestTimeoutNanos,
                chooseFirstSlot(range));
        String overloadCause = findOverloadCause(operation);
        calls.addCall(call);
        scheduleTick();
        if (overloadCause != null) {
            call.recordRefusal(new RequestException(RequestException.Kind.OVERLOADED, overloadCause));
            calls.abandonCall(call);
        } else {
            startAttemptAfter(operation.isWrite() ? admission.getWriteDelayNanos() : 0, call);
        }
    }

    private int chooseFirstSlot(int range) {
        List<Long> replicaIds = context.getReplicas(range);
        int localSlot = replicaIds.indexOf(context.getNodeId());
        int slot = localSlot >= 0 ? localSlot : context.getRuntime().random().nextInt(RangePlacement.REPLICA_COUNT);
        return slot < replicaIds.size() && admission.isFarBehind(replicaIds.get(slot)) ? slot + 1 : slot;
    }

    private @Nullable String findOverloadCause(Call.Operation operation) {
        if (!calls.hasRoomFor(operation)) {
            return "the coordinator has " + calls.getCallCount() + " unfinished requests";
        }
        return operation.isWrite() ? admission.getRefusalCause() : null;
    }

    private void startAttemptAfter(long delayNanos, Call call) {
        if (delayNanos == 0) {
            startAttempt(call);
            return;
        }
        int attemptCount = call.getAttemptCount();
        getLoop().schedule(delayNanos, () -> {
            if (calls.findCall(call.getId()) != null && call.getAttemptCount() == attemptCount) {
                startAttempt(call);
            }
        });
    }

    private void startAttempt(Call call) {
        long leaderId = call.getOperation().isWrite()
                ? leaders.findLeader(call.getRange(), call.getAttemptCount())
                : ShardRuntime.NO_NODE;
        startAttempt(
                call,
                leaderId != ShardRuntime.NO_NODE
                        ? leaderId
                        : context.findReachableReplica(call.getRange(), call.getNextSlot()));
    }

    private void startAttempt(Call call, long targetId) {
        long nowNanos = context.getNowNanos();
        // An attempt just before the deadline would only turn a certain refusal into an unknown outcome.
        if (call.getAttemptCount() > 0 && call.isExpired(nowNanos + 2 * TICK_NANOS)) {
            return;
        }
        if (targetId == ShardRuntime.NO_NODE) {
            String cause = context.getMetadata().ranges().isEmpty()
                    ? "the cluster is waiting for its first nodes"
                    : "none of its replicas is reachable";
            call.recordRefusal(new RequestException(RequestException.Kind.UNAVAILABLE, cause));
            startAttemptAfter(RETRY_DELAY_NANOS, call);
            return;
        }
        RangeRequest request = call.getOperation().createRequest(call.getAttemptCount());
        call.startAttempt(targetId, nowNanos);
        channel.sendRequest(targetId, call.getId(), call.getAttemptCount(), call.getRange(), request);
    }

    private void handleReply(long callId, int attempt, Reply reply) {
        Call call = calls.findCall(callId);
        if (call == null) {
            return;
        }
        switch (reply) {
            case Reply.Success success -> {
                if (call.getOperation().isWrite() && call.isCurrentAttempt(attempt)) {
                    leaders.setHint(call.getRange(), call.getTargetId());
                }
                calls.removeSuccessfulCall(call);
                call.getOperation().complete(success.result());
            }
            case Reply.Failure(RequestException failure) -> {
                calls.removeCall(call);
                call.getOperation().fail(failure);
            }
            case Reply.Retry retry -> {
                if (call.isCurrentAttempt(attempt)) {
                    handleRetry(call, retry);
                } else if (!call.getOperation().isWrite()) {
                    call.setLastCause(retry.cause());
                }
            }
        }
    }

    private void handleRetry(Call call, Reply.Retry retry) {
        call.recordRefusal(retry.cause());
        boolean isWrite = call.getOperation().isWrite();
        if (isWrite) {
            leaders.setHint(call.getRange(), retry.leaderId());
        }
        boolean hasOtherReplica = !isWrite && call.getAttemptCount() < RangePlacement.REPLICA_COUNT;
        if (retry.cause().getKind() == RequestException.Kind.OVERLOADED
                && !call.isOutcomeUnknown()
                && !hasOtherReplica) {
            calls.abandonCall(call);
        } else {
            // A new leader announces itself, so writes need not poll for it at a rate that would delay its election.
            long delayFactor = Math.clamp(
                    call.getAttemptCount() + 1L - MAX_IMMEDIATE_ATTEMPTS, 0, isWrite ? MAX_WRITE_DELAY_FACTOR : 1);
            startAttemptAfter(delayFactor * RETRY_DELAY_NANOS, call);
        }
    }

    /** Repeats, in their original order, the writes to {@code ranges} that wait for another node or for a retry. */
    private void redirectWrites(long leaderId, BitSet ranges) {
        calls.listCalls(call -> ranges.get(call.getRange())
                        && call.getOperation().isWrite()
                        && call.getAttemptCount() > 0
                        && call.getTargetId() != leaderId)
                .forEach(call -> startAttempt(call, leaderId));
    }

    private void retryCalls(Predicate<Call> predicate) {
        for (Call call : calls.listCalls(predicate)) {
            call.abandonAttempt();
            leaders.setHint(call.getRange(), ShardRuntime.NO_NODE);
            startAttempt(call);
        }
    }

    private void scheduleTick() {
        if (!isTickScheduled && calls.getCallCount() > 0) {
            isTickScheduled = true;
            getLoop().schedule(TICK_NANOS, this::handleTick);
        }
    }

    private void handleTick() {
        long nowNanos = context.getNowNanos();
        calls.abandonExpiredCalls(nowNanos);
        retryCalls(call -> call.hasWaitedFor(computeAttemptTimeoutNanos(call), nowNanos));
        isTickScheduled = false;
        scheduleTick();
    }

    /** While every request waits in queues, a slow attempt is not a lost one, and a second would double the load. */
    private long computeAttemptTimeoutNanos(Call call) {
        long queueingTimeoutNanos = ATTEMPT_TIMEOUT_PER_STANDING_LATENCY
                * call.getAdmission().limiter().getStandingLatencyNanos();
        return Math.max(ATTEMPT_TIMEOUT_NANOS, Math.min(queueingTimeoutNanos, requestTimeoutNanos / 2));
    }
}
