package io.rangeview.coordinator;

import io.rangeview.metrics.Counters;
import io.rangeview.request.RequestException;
import io.rangeview.schema.Table;
import io.rangeview.table.replica.ShardContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One shard's unfinished calls, oldest first, and what they count against its limits and statistics. */
final class PendingCalls {
    private final ShardContext context;
    private final long maxQueuedBytes;
    private final Map<Long, Call> callsById = new LinkedHashMap<>();
    private long queuedWriteBytes;
    private long queuedReadBytes;

    /** Creates an empty set, in which writes and reads may each take {@code maxQueuedBytes}. */
    PendingCalls(ShardContext context, long maxQueuedBytes) {
        this.context = context;
        this.maxQueuedBytes = maxQueuedBytes;
    }

    int getCallCount() {
        return callsById.size();
    }

    boolean hasRoomFor(Call.Operation operation) {
        return (operation.isWrite() ? queuedWriteBytes : queuedReadBytes) < maxQueuedBytes;
    }

    @Nullable
    Call findCall(long callId) {
        return callsById.get(callId);
    }

    List<Call> listCalls(Predicate<Call> predicate) {
        return callsById.values().stream().filter(predicate).toList();
    }

    void addCall(Call call) {
        callsById.put(call.getId(), call);
        addQueuedBytes(call.getOperation(), call.getOperation().getWeightBytes());
    }

    void removeCall(Call call) {
        call.getAdmission().limiter().releasePermits(call.getAdmission().permitCount());
        callsById.remove(call.getId());
        addQueuedBytes(call.getOperation(), -call.getOperation().getWeightBytes());
    }

    void removeSuccessfulCall(Call call) {
        recordLatency(call, true);
        removeCall(call);
    }

    void abandonExpiredCalls(long nowNanos) {
        callsById.values().stream()
                .takeWhile(call -> call.isExpired(nowNanos))
                .toList()
                .forEach(this::abandonCall);
    }

    /** Fails the call with the cause of its last refusal, or as a timeout. */
    void abandonCall(Call call) {
        RequestException failure = call.createFailure(context.getMetadata().schema());
        context.getCounters()
                .increment(
                        switch (failure.getKind()) {
                            case OVERLOADED -> Counters.Counter.OVERLOADED_REQUESTS;
                            case TIMEOUT -> Counters.Counter.TIMED_OUT_REQUESTS;
                            case UNAVAILABLE, INVALID, STALE_SCHEMA -> Counters.Counter.UNAVAILABLE_REQUESTS;
                        });
        if (failure.getKind() == RequestException.Kind.TIMEOUT) {
            recordLatency(call, false);
        }
        context.getStatistics().recordRefusal(findTable(call));
        removeCall(call);
        call.getOperation().fail(failure);
    }

    private void recordLatency(Call call, boolean isSuccess) {
        boolean isWrite = call.getOperation().isWrite();
        long startNanos = call.getAdmission().startNanos();
        long nowNanos = context.getNowNanos();
        call.getAdmission()
                .limiter()
                .recordLatency(isSuccess ? call.getAdmission().permitCount() : 0, startNanos, nowNanos);
        context.getMaintenanceBudget().recordForegroundWork();
        if (isSuccess) {
            context.getStatistics().recordRequest(findTable(call), isWrite, nowNanos - startNanos);
        }
    }

    private void addQueuedBytes(Call.Operation operation, int byteCount) {
        if (operation.isWrite()) {
            queuedWriteBytes += byteCount;
        } else {
            queuedReadBytes += byteCount;
        }
    }

    private @Nullable Table findTable(Call call) {
        return context.getMetadata().schema().findTable(call.getOperation().getTableId());
    }
}
