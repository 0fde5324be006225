package io.rangeview.coordinator;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryUse;
import io.rangeview.metrics.Counters;
import io.rangeview.request.RequestException;
import io.rangeview.schema.Table;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/** One shard's unfinished calls, oldest first, and what they count against its limits and statistics. */
final class PendingCalls {
    private final CoordinatorEnvironment environment;
    private final CallTable<Call> table;
    private final Int2IntCounterMap viewReadCountsByRange = new Int2IntCounterMap(0);
    private final MemoryAccount writeMemory;
    private final MemoryAccount readMemory;
    private final ReplyReservations replyReservations;

    PendingCalls(CoordinatorEnvironment environment, ReplyReservations replyReservations) {
        this.replyReservations = replyReservations;
        this.environment = environment;
        this.table = new CallTable<>(environment.runtime().random().nextLong());
        this.writeMemory = environment.getAccount(MemoryUse.WRITE_REQUESTS);
        this.readMemory = environment.getAccount(MemoryUse.READ_REQUESTS);
    }

    int getCallCount() {
        return table.getCallCount();
    }

    /** Returns the id that the next added call must have. */
    long getNextId() {
        return table.getNextId();
    }

    int getViewReadCount(int range) {
        return viewReadCountsByRange.get(range);
    }

    boolean hasRoomFor(Call.Operation operation) {
        return !operation.isRefusable() || getAccount(operation).hasRoomFor(1);
    }

    @Nullable
    Call findCall(long callId) {
        return table.findCall(callId);
    }

    List<Call> listCalls(Predicate<Call> predicate) {
        return table.listOldestCalls(_ -> true).stream().filter(predicate).toList();
    }

    List<Call> listCallsStartedBy(long timeNanos) {
        return table.listOldestCalls(call -> timeNanos - call.getStartNanos() >= 0);
    }

    void addCall(Call call) {
        table.addCall(call);
        addViewReadCount(call, 1);
        getAccount(call.getOperation()).addBytes(call.getOperation().getWeightBytes());
    }

    void removeCall(Call call) {
        call.getAdmission().limiter().releasePermits(call.getAdmission().permitCount());
        call.leaveWindow();
        replyReservations.releaseCall(call);
        table.removeCall(call.getId());
        addViewReadCount(call, -1);
        getAccount(call.getOperation()).releaseBytes(call.getOperation().getWeightBytes());
    }

    void removeSuccessfulCall(Call call) {
        long nowNanos = environment.runtime().getNowNanos();
        call.recordLatency(true, nowNanos);
        environment
                .statistics()
                .recordRequest(
                        environment.metadata().get().schema(),
                        findTable(call),
                        call.getOperation().isWrite(),
                        nowNanos - call.getAdmission().startNanos());
        removeCall(call);
    }

    void abandonExpiredCalls(long nowNanos) {
        table.listOldestCalls(call -> call.isExpired(nowNanos)).forEach(this::abandonCall);
    }

    /** Fails the call with the cause of its last refusal, or as a timeout. */
    void abandonCall(Call call) {
        RequestException failure =
                call.createFailure(environment.metadata().get().schema());
        environment
                .counters()
                .increment(
                        switch (failure.getKind()) {
                            case OVERLOADED -> Counters.Counter.OVERLOADED_REQUESTS;
                            case TIMEOUT -> Counters.Counter.TIMED_OUT_REQUESTS;
                            case UNAVAILABLE, INVALID, STALE_SCHEMA, UNPROVEN_EXPIRY, EXPIRED_PAGE ->
                                Counters.Counter.UNAVAILABLE_REQUESTS;
                        });
        if (failure.getKind() == RequestException.Kind.TIMEOUT) {
            call.recordLatency(false, environment.runtime().getNowNanos());
        }
        environment.statistics().recordRefusal(findTable(call));
        removeCall(call);
        call.getOperation().fail(failure);
    }

    private void addViewReadCount(Call call, int count) {
        if (call.getOperation().findViewRead() != null) {
            viewReadCountsByRange.addAndGet(call.getRange(), count);
        }
    }

    private MemoryAccount getAccount(Call.Operation operation) {
        return operation.isWrite() ? writeMemory : readMemory;
    }

    private @Nullable Table findTable(Call call) {
        return environment
                .metadata()
                .get()
                .schema()
                .findTable(call.getOperation().getTableId());
    }
}
