package io.rangeview.coordinator;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.coordinator.admission.ConcurrencyLimiter;
import io.rangeview.coordinator.admission.DispatchWindow;
import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.coordinator.read.ReplacedValues;
import io.rangeview.coordinator.trace.TraceRecorder;
import io.rangeview.flow.Connectivity;
import io.rangeview.flow.ReadBacklog;
import io.rangeview.flow.RetryBudget;
import io.rangeview.flow.ServiceLimits;
import io.rangeview.metrics.Counters;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.Store;
import io.rangeview.table.read.ReadThrottle;
import io.rangeview.table.replica.ReplicaHost;
import io.rangeview.table.replica.ShortLivedValues;
import io.rangeview.view.gate.ViewReader;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Sends this node's requests for one shard's ranges to replicas, and retries them until the request timeout. Writes go to the
 * leader, and reads where the {@link ReplicaSelector} says.
 *
 * <p>A request is refused at once if the shard's limit of reads or writes, or a write's window at its leader's node, is full.
 * Nothing about other ranges or nodes refuses it (invariant I11). Otherwise it becomes a {@link Call}, with one current attempt:
 *
 * <pre>
 * event                                 next attempt
 * success, final failure, deadline      none: the call ends
 * this node reaches no majority         none, so that the driver tries another node
 * a new leader announces itself         at once
 * the attempt's node is unreachable     at once
 * the replica cannot serve              at once in the first round, then with exponential backoff
 * the range is overloaded               after a pause if the retry budget allows, otherwise the call fails
 * and so is this node, for a new read   none: the call fails
 * the result needs a reservation        to the same replica, once {@link ReplyReservations} has granted it
 * no reply within the attempt timeout   once the retry budget allows
 * </pre>
 *
 * The pause slows a client that waits for its answers, which then sees no error. One that does not exhausts the budget.
 */
public final class ShardCoordinator {
    private static final long TICK_NANOS = ServiceLimits.READ_LATENCY_NANOS;
    private static final long ATTEMPT_TIMEOUT_NANOS = ServiceLimits.ATTEMPT_TIMEOUT_NANOS;

    /** To the leader, to a majority, and for the confirmation of a condition.  */
    private static final int ROUND_TRIPS_PER_ATTEMPT = 3;

    /** So many loop delays extend an attempt's timeout, because another attempt would only lengthen the same queues. */
    private static final int LOOP_DELAYS_PER_ATTEMPT = 12;

    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
    private static final int MAX_BACKOFF_DOUBLINGS = 3;
    /** So many unfinished reads keep the replicas busy. More of them would push their results out of the CPU caches. */
    private static final int BACKLOG_READ_COUNT = 96;

    private static final long OVERLOAD_PAUSE_NANOS = ServiceLimits.MAX_QUEUE_DELAY_NANOS;

    private final CoordinatorEnvironment environment;
    private final ShardRuntime runtime;
    private final LeaderDirectory leaders;
    private final RelaySelector relays;
    private final ReplicaSelector selector;
    private final ReplacedValues replacedValues;
    private final ReplyReservations replyReservations;
    private final RequestChannel channel;
    private final WriteSequencer sequencer;
    private final PendingCalls calls;
    private final ConcurrencyLimiter writeLimiter;
    private final ConcurrencyLimiter readLimiter;
    private final Long2ObjectHashMap<ConcurrencyLimiter> writeWindowsByNodeId = new Long2ObjectHashMap<>();
    private final RetryBudget readRetryBudget = new RetryBudget();
    private final RetryBudget writeRetryBudget = new RetryBudget();
    private final DispatchWindow dispatchWindow = new DispatchWindow();
    private final HeldWrites heldWrites;
    private final ReadThrottle readThrottle;
    private final long requestTimeoutNanos;
    /** When a write last failed because its range was overloaded. */
    private long lastOverloadNanos;

    private long transitNanos;

    private boolean isTickScheduled;
    private volatile boolean isOverloaded;

    public ShardCoordinator(
            CoordinatorEnvironment environment,
            ReplicaHost replicas,
            ViewReader viewReader,
            ReadThrottle readThrottle,
            ShortLivedValues shortLivedValues,
            Duration requestTimeout) {
        this.environment = environment;
        this.runtime = environment.runtime();
        this.readThrottle = readThrottle;
        this.relays = new RelaySelector(environment.runtime(), environment.transport());
        this.leaders = new LeaderDirectory(environment, replicas, this::redirectWrites);
        this.selector = new ReplicaSelector(
                environment, () -> estimateQueueNanos() >= ATTEMPT_TIMEOUT_NANOS, readThrottle::isLimitingReads);
        this.replacedValues = new ReplacedValues(runtime, shortLivedValues);
        this.replyReservations =
                new ReplyReservations(environment.memory(), runtime.loop(), this::startReservedAttempt);
        this.channel = new RequestChannel(
                environment,
                new RequestHandler(environment, replicas, viewReader, readThrottle, replacedValues),
                replyReservations,
                this::handleReply,
                this::handleOversize);
        this.sequencer = new WriteSequencer(
                runtime.incarnation(), environment.metadata().get().getLayout().rangeCount());
        this.calls = new PendingCalls(environment, replyReservations);
        this.heldWrites = new HeldWrites(environment, calls, dispatchWindow, this::startAttempt);
        this.readLimiter = ConcurrencyLimiter.createForReads(runtime.shardCount(), runtime.getNowNanos());
        this.writeLimiter = ConcurrencyLimiter.createForWrites(runtime.shardCount(), runtime.getNowNanos());
        this.requestTimeoutNanos = requestTimeout.toNanos();
        this.lastOverloadNanos = runtime.getNowNanos() - ServiceLimits.MAX_VIEW_LAG_NANOS;

        environment.transport().addPeerListener((nodeId, isReachable) -> {
            selector.recordReachability(nodeId, isReachable);
            if (!isReachable) {
                writeWindowsByNodeId.remove(nodeId);
                replyReservations.releaseNode(nodeId);
                calls.listCalls(call -> call.getTargetId() == nodeId).forEach(this::handleLostAttempt);
            }
        });
    }

    /** Tells all coordinators that this node has become the leader of a Raft group, unless that is not a range's. */
    public void announceLeadership(int groupId) {
        if (groupId >= 0) {
            leaders.announceLeadership(groupId);
        }
    }

    /**
     * Call this after each load report. A refusal at apply has cost most of a write's CPU time. So when most ranges refuse, and
     * clients do not slow down, the coordinator lowers its own limit until the ranges keep up.
     */
    public void adjustWriteLimit() {
        long nowNanos = runtime.getNowNanos();
        int rangeCount = environment.metadata().get().ranges().size();
        if (nowNanos - lastOverloadNanos < ServiceLimits.VIEW_LAG_NANOS
                && environment.loads().areMostRangesRefusing(rangeCount)) {
            writeLimiter.throttleLimit();
        } else if (nowNanos - lastOverloadNanos >= ServiceLimits.MAX_VIEW_LAG_NANOS) {
            writeLimiter.restoreMinimumLimit();
        }
    }

    /** Call this after each load report. See {@link ReplacedValues}. */
    public void retainReplacedValues(Store baseStore) {
        replacedValues.updateSnapshots(environment.metadata().get().schema(), baseStore);
    }

    /** Extends the attempt timeout and the limiters' target latency for the farthest site, by at most one attempt timeout. */
    public void setDistanceNanos(long distanceNanos) {
        transitNanos = Math.min(ROUND_TRIPS_PER_ATTEMPT * distanceNanos, ATTEMPT_TIMEOUT_NANOS);
        readLimiter.setTransitNanos(transitNanos);
        writeLimiter.setTransitNanos(transitNanos);
        writeWindowsByNodeId.values().forEach(window -> window.setTransitNanos(transitNanos));
    }

    /** Takes a sample of the {@link io.rangeview.flow.LoopDelayMeter}. */
    public void recordLoopDelay(long delayNanos) {
        dispatchWindow.recordLoopDelay(delayNanos, runtime.getNowNanos());
    }

    /** Call this after each load report. See {@link ConcurrencyLimiter#checkOverload}. */
    public boolean checkWriteOverload(BooleanSupplier saturationTest) {
        dispatchWindow.limitWriteCount(writeLimiter.computeDispatchLimit(), saturationTest);
        isOverloaded = writeLimiter.checkOverload(runtime.getNowNanos(), saturationTest);
        return isOverloaded;
    }

    /** Any thread may call this. */
    ReadBacklog getReadBacklog() {
        if (readLimiter.getPermitCount() <= BACKLOG_READ_COUNT) {
            return ReadBacklog.NONE;
        }
        // The throttle learns of a read only in a later task, by when the connections have started all their waiting
        // reads.
        return isOverloaded ? ReadBacklog.OVERLOAD : readThrottle.getBacklog();
    }

    CoordinatorEnvironment getEnvironment() {
        return environment;
    }

    ReplicaSelector getSelector() {
        return selector;
    }

    /** A large write counts as several. */
    public int countUnfinishedRequests() {
        return writeLimiter.getPermitCount() + readLimiter.getPermitCount();
    }

    /** Reads have their own limit, so that neither excess writes nor those that wait for an election displace them. */
    ConcurrencyLimiter getLimiter(boolean isWrite) {
        return isWrite ? writeLimiter : readLimiter;
    }

    /** Any thread may call this. */
    void submitWrite(int range, WriteRequest<?> request) {
        submitCall(
                range,
                writeLimiter,
                ConcurrencyLimiter.countPermits(request.write().payload().length),
                request.write().kind().isRefusable(),
                () -> sequencer.createOperation(range, request),
                request.future());
    }

    /** Any thread may call this. */
    void submitRead(int range, ReadOperation operation) {
        submitCall(range, readLimiter, 1, true, () -> operation, operation.future());
    }

    /** Takes the permits on the caller's thread, so that the limit also covers the event loop's task queue. */
    private void submitCall(
            int range,
            ConcurrencyLimiter limiter,
            int permitCount,
            boolean isRefusable,
            Supplier<Call.Operation> operationFactory,
            CompletableFuture<?> future) {
        if (limiter.tryAcquirePermits(permitCount, isRefusable)) {
            long startNanos = runtime.getNowNanos();
            TraceRecorder recorder = TraceRecorder.findCurrent();
            CallTrace trace = recorder == null ? null : new CallTrace(recorder, environment);
            runtime.loop()
                    .execute(() -> startCall(
                            range,
                            operationFactory.get(),
                            new Call.Admission(limiter, permitCount, startNanos, trace)));
        } else {
            environment.counters().increment(Counters.Counter.OVERLOADED_REQUESTS);
            future.completeExceptionally(new RequestException(
                    RequestException.Kind.OVERLOADED,
                    "The request was not executed: the coordinator has reached its limit of unfinished requests"));
        }
    }

    private void startCall(int range, Call.Operation operation, Call.Admission admission) {
        long nowNanos = runtime.getNowNanos();
        Call call = new Call(
                calls.getNextId(),
                range,
                operation,
                admission,
                nowNanos,
                nowNanos + requestTimeoutNanos,
                selector.countSlots(operation));
        if (!operation.isWrite()) {
            call.setFirstSlot(selector.chooseFirstSlot(range, operation, calls.getViewReadCount(range)));
        }
        boolean hasRoom = calls.hasRoomFor(operation);
        calls.addCall(call);
        getRetryBudget(call).recordRequest();
        ReadRequest viewRead = operation.findViewRead();
        if (viewRead != null && viewRead.isSerial()) {
            dispatchWindow.recordSerialRead(admission.startNanos());
        }
        environment.maintenanceBudget().recordForegroundWork();
        scheduleTick();
        if (hasRoom && operation.isWrite()) {
            heldWrites.startWrite(call);
        } else if (hasRoom) {
            startAttempt(call);
        } else {
            call.recordRefusal(createOverload("the coordinator has " + calls.getCallCount() + " unfinished requests"));
            calls.abandonCall(call);
        }
    }

    private void startAttemptAfter(long delayNanos, Call call) {
        int attemptCount = call.getAttemptCount();
        runtime.loop().schedule(delayNanos, () -> {
            if (calls.findCall(call.getId()) != null && call.getAttemptCount() == attemptCount) {
                startAttempt(call);
            }
        });
    }

    private void startAttempt(Call call) {
        if (environment.connectivity().isIsolated() && !canSucceedInIsolation(call)) {
            if (call.getOperation().findViewRead() == null || !call.hasRefusal()) {
                call.recordRefusal(new RequestException(
                        RequestException.Kind.UNAVAILABLE, "this node reaches no majority of the nodes; use another"));
            }
            calls.abandonCall(call);
            return;
        }
        long snapshotNodeId = call.getOperation().getSnapshotNodeId();
        // If that node is unreachable, another replica answers that the snapshot is lost.
        if (snapshotNodeId != ShardRuntime.NO_NODE
                && environment.transport().isReachable(snapshotNodeId)
                && (call.getAttemptCount() == 0 || !call.getOperation().startsPage())) {
            startAttempt(call, snapshotNodeId);
            return;
        }
        boolean isWrite = call.getOperation().isWrite();
        long leaderId = isWrite ? leaders.findLeader(call.getRange(), call.getAttemptCount()) : ShardRuntime.NO_NODE;
        long unreachableLeaderId = isWrite && leaderId == ShardRuntime.NO_NODE
                ? leaders.findUnreachableLeader(call.getRange())
                : ShardRuntime.NO_NODE;
        if (unreachableLeaderId != ShardRuntime.NO_NODE) {
            long relayId = relays.selectRelay(
                    unreachableLeaderId, environment.metadata().get().getReplicas(call.getRange()));
            if (relayId != ShardRuntime.NO_NODE) {
                startAttempt(call, relayId, unreachableLeaderId);
                return;
            }
        }
        startAttempt(call, leaderId != ShardRuntime.NO_NODE ? leaderId : selector.findNextReplica(call));
    }

    /**
     * Returns whether a node without a majority should continue {@code call}. A replica can answer a view read, a cell read or the release of a snapshot by itself. A write of unknown
     * outcome cannot be refused.
     */
    private boolean canSucceedInIsolation(Call call) {
        List<RangePlacement> ranges = environment.metadata().get().ranges();
        if (call.isOutcomeUnknown() || ranges.isEmpty()) {
            return true;
        }
        RangePlacement placement = ranges.get(call.getRange());
        Connectivity connectivity = environment.connectivity();
        if (call.getOperation() instanceof ReadOperation read
                && read.request() instanceof RangeRequest.SnapshotRelease) {
            return connectivity.hasWorkingLink(read.getSnapshotNodeId());
        }
        boolean isCellRead =
                call.getOperation() instanceof ReadOperation read && read.request() instanceof RangeRequest.CellRead;
        if (call.getOperation().findViewRead() == null && !isCellRead) {
            return RangePlacement.isMajority(placement.getVoters(), connectivity::hasWorkingLink);
        }
        long replicaCount = (isCellRead ? placement.replicas() : placement.getViewReplicas())
                .stream().filter(connectivity::hasWorkingLink).count();
        return replicaCount > 0 && call.countRepeatedAttempts() < replicaCount;
    }

    private void startAttempt(Call call, long targetId) {
        startAttempt(call, targetId, targetId);
    }

    /** {@code targetId} relays the request unless it is {@code destinationId}. */
    private void startAttempt(Call call, long targetId, long destinationId) {
        long nowNanos = runtime.getNowNanos();
        // An attempt just before the deadline would only turn a certain refusal into an unknown outcome.
        if ((call.getAttemptCount() > 0 || call.hasRefusal()) && call.isExpired(nowNanos + 2 * TICK_NANOS)) {
            return;
        }
        boolean isWrite = call.getOperation().isWrite();
        if (targetId == ShardRuntime.NO_NODE) {
            String cause = environment.metadata().get().ranges().isEmpty()
                    ? "the cluster is waiting for its first nodes"
                    : "none of its replicas is reachable";
            call.recordRefusal(new RequestException(RequestException.Kind.UNAVAILABLE, cause));
            startAttemptAfter(MIN_BACKOFF_NANOS, call);
        } else if (isWrite && heldWrites.mustAwaitWindow(call)) {
            heldWrites.holdForWindow(call);
        } else if (isWrite && !call.tryEnterWindow(getWriteWindow(targetId))) {
            call.recordRefusal(createOverload("its leader's node has too many unanswered writes of the coordinator"));
            handleOverload(call);
        } else {
            RangeRequest request = call.getOperation().createRequest(!isWrite && selector.requiresRecentProof(call));
            call.startAttempt(targetId, destinationId, nowNanos);
            if (isWrite) {
                call.enterDispatchWindow(dispatchWindow);
            }
            CallTrace trace = call.getAdmission().trace();
            if (trace != null) {
                trace.recordAttempt(call);
            }
            channel.sendRequest(call, request, destinationId);
        }
    }

    /** A view read that a replica has declined may need a retry to return there, so writes must not use up its budget. */
    private RetryBudget getRetryBudget(Call call) {
        return call.getOperation().isWrite() ? writeRetryBudget : readRetryBudget;
    }

    private ConcurrencyLimiter getWriteWindow(long nodeId) {
        return writeWindowsByNodeId.computeIfAbsent(
                nodeId, _ -> ConcurrencyLimiter.createForWrites(runtime.shardCount(), runtime.getNowNanos()));
    }

    private void handleReply(long callId, int attempt, Reply reply) {
        Call call = calls.findCall(callId);
        if (call == null) {
            return;
        }
        CallTrace trace = call.getAdmission().trace();
        if (trace == null) {
            applyReply(call, attempt, reply);
        } else {
            trace.recordReply(call, attempt, reply);
            trace.recorder().runBound(() -> applyReply(call, attempt, reply));
        }
    }

    /** An earlier attempt counts too, because each attempt for a large result may take longer than the attempt timeout. */
    private void handleOversize(long callId, int attempt, Reply.Retry refusal, long nodeId, int resultBytes) {
        Call call = calls.findCall(callId);
        if (call == null) {
            return;
        }
        CallTrace trace = call.getAdmission().trace();
        if (trace != null) {
            trace.recordReply(call, attempt, refusal);
        }
        if (replyReservations.requestReservation(call, attempt, nodeId, resultBytes)) {
            call.recordRefusal(refusal.cause());
        }
    }

    private void startReservedAttempt(Call call, long nodeId) {
        if (environment.transport().isReachable(nodeId)) {
            startAttempt(call, nodeId);
        } else {
            replyReservations.releaseNode(nodeId);
            startAttempt(call);
        }
    }

    private void applyReply(Call call, int attempt, Reply reply) {
        switch (reply) {
            case Reply.Success success -> {
                if (!call.getOperation().isWrite()) {
                    selector.recordAnswer(call);
                } else if (call.isCurrentAttempt(attempt)) {
                    leaders.setHint(call.getRange(), call.getDestinationId());
                }
                calls.removeSuccessfulCall(call);
                call.getOperation().complete(success.result());
                heldWrites.fillWindow();
            }
            case Reply.Failure(RequestException failure) -> {
                calls.removeCall(call);
                call.getOperation().fail(failure);
            }
            case Reply.Retry retry -> {
                replyReservations.releaseAttempt(call, attempt);
                call.closeAttempt(attempt, retry.cause());
                if (call.isCurrentAttempt(attempt)) {
                    handleRetry(call, retry);
                }
            }
        }
    }

    private void handleRetry(Call call, Reply.Retry retry) {
        if (retry.cause().getKind() != RequestException.Kind.OVERLOADED) {
            relays.recordFailure(call);
        }
        call.recordRefusal(retry.cause());
        call.leaveWindow();
        boolean isWrite = call.getOperation().isWrite();
        if (isWrite) {
            leaders.setHint(call.getRange(), retry.leaderId());
            if (retry.leaderId() == ShardRuntime.NO_NODE
                    || !environment.transport().isReachable(retry.leaderId())) {
                heldWrites.recordLeaderSearch(
                        call,
                        new RequestException(
                                RequestException.Kind.UNAVAILABLE,
                                String.valueOf(retry.cause().getMessage())));
            } else {
                heldWrites.endLeaderSearch(call.getRange());
            }
        }
        int doublingCount = call.countRepeatedAttempts() - 1;
        if (isPageExpired(call)) {
            calls.removeCall(call);
            call.getOperation().fail(RequestException.createExpiredPage());
        } else if (call.isCursorExpiry(retry.cause()) && selector.hasCursorExpiredOnReachableReplicas(call)) {
            calls.removeCall(call);
            call.getOperation().fail(selector.describeCursorExpiry(call, retry.cause()));
        } else if (retry.cause().getCode() == RequestException.Code.FULL_DISK && !call.isOutcomeUnknown()) {
            calls.abandonCall(call);
        } else if (retry.cause().getKind() == RequestException.Kind.OVERLOADED
                && !isWrite
                && readThrottle.isOverloaded()
                && call.getOperation().getSnapshotNodeId() == ShardRuntime.NO_NODE) {
            calls.abandonCall(call);
        } else if (retry.cause().getKind() == RequestException.Kind.OVERLOADED && (isWrite || !call.isInFirstRound())) {
            handleOverload(call);
        } else if (doublingCount < 0) {
            startAttempt(call);
        } else {
            startAttemptAfter(MIN_BACKOFF_NANOS << Math.min(doublingCount, MAX_BACKOFF_DOUBLINGS), call);
        }
    }

    /** Returns whether the snapshot of the previous page is lost, and every replica has declined to continue without it. */
    private boolean isPageExpired(Call call) {
        Call.Operation operation = call.getOperation();
        return operation.startsPage()
                && call.countRepeatedAttempts() > 0
                && (call.isSnapshotExpired() || !environment.transport().isReachable(operation.getSnapshotNodeId()));
    }

    /** A write of unknown outcome always continues, because only a later attempt can tell its client what happened. */
    private void handleOverload(Call call) {
        long earliestReplyNanos = runtime.getNowNanos() + OVERLOAD_PAUSE_NANOS + ServiceLimits.MIN_REFUSAL_LAG_NANOS;
        if (call.isOutcomeUnknown()
                || (!call.isExpired(earliestReplyNanos) && getRetryBudget(call).tryAcquireRetry())) {
            startAttemptAfter(OVERLOAD_PAUSE_NANOS, call);
        } else {
            lastOverloadNanos = call.getOperation().isWrite() ? runtime.getNowNanos() : lastOverloadNanos;
            calls.abandonCall(call);
        }
    }

    /** Repeats, in their original order, the writes to {@code ranges} that wait for another node or for a retry. */
    private void redirectWrites(long leaderId, BitSet ranges) {
        calls.listCalls(call -> ranges.get(call.getRange())
                        && call.getOperation().isWrite()
                        && call.getAttemptCount() > 0
                        && (call.getTargetId() != leaderId || call.getDestinationId() != leaderId))
                .forEach(call -> startAttempt(call, leaderId));
        ranges.stream().forEach(heldWrites::handleNewLeader);
    }

    private void handleLostAttempt(Call call) {
        if (call.getOperation().isWrite()) {
            relays.recordFailure(call);
            call.abandonAttempt();
            heldWrites.restartWrite(call);
        } else {
            repeatAttempt(call);
        }
    }

    private void repeatAttempt(Call call) {
        relays.recordFailure(call);
        call.abandonAttempt();
        startAttempt(call);
    }

    private void scheduleTick() {
        if (!isTickScheduled && calls.getCallCount() > 0) {
            isTickScheduled = true;
            runtime.loop().schedule(TICK_NANOS, this::handleTick);
        }
    }

    private void handleTick() {
        long nowNanos = runtime.getNowNanos();
        calls.abandonExpiredCalls(nowNanos);
        List<Call> timedOutCalls = calls.listCallsStartedBy(nowNanos - ATTEMPT_TIMEOUT_NANOS);
        timedOutCalls.removeIf(call -> !hasAttemptTimedOut(call, nowNanos));
        for (Call call : timedOutCalls) {
            if (getRetryBudget(call).tryAcquireRetry()) {
                repeatAttempt(call);
            }
        }
        isTickScheduled = false;
        scheduleTick();
    }

    private boolean hasAttemptTimedOut(Call call, long nowNanos) {
        long timeoutNanos = ATTEMPT_TIMEOUT_NANOS + transitNanos;
        ReadRequest viewRead = call.getOperation().findViewRead();
        // Any other read may be answered by a less busy replica, or by one that has declined it.
        if (call.getOperation().isWrite() || (viewRead != null && viewRead.isSerial())) {
            timeoutNanos += estimateQueueNanos();
        }
        return call.hasWaitedFor(timeoutNanos, nowNanos)
                && (!call.getOperation().isScan() || call.hasWaitedFor(timeoutNanos + ATTEMPT_TIMEOUT_NANOS, nowNanos));
    }

    /** Returns for how long an attempt waits for event loops. */
    private long estimateQueueNanos() {
        return LOOP_DELAYS_PER_ATTEMPT * dispatchWindow.getLoopDelayNanos();
    }

    private static RequestException createOverload(String cause) {
        return new RequestException(RequestException.Kind.OVERLOADED, cause);
    }
}
