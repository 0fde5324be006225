package io.rangeview.coordinator;

import io.rangeview.coordinator.admission.ConcurrencyLimiter;
import io.rangeview.coordinator.admission.DispatchWindow;
import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** One request of a coordinator to one range, across its attempts. */
final class Call {
    private static final int NO_SLOT = -1;

    private final long id;
    private final int range;
    private final Operation operation;
    private final Admission admission;
    private final long startNanos;
    private final long deadlineNanos;
    private final int replicaCount;
    private int firstSlot = NO_SLOT;
    private int attemptCount;
    private long targetId = ShardRuntime.NO_NODE;
    private long destinationId = ShardRuntime.NO_NODE;
    private @Nullable ConcurrencyLimiter window;
    private @Nullable DispatchWindow dispatchWindow;
    private long attemptStartNanos;
    /** One bit for each attempt that may change data. The last bit stands for all later attempts, and is never cleared. */
    private long openAttemptBits;

    private @Nullable RequestException lastCause;
    private boolean isSnapshotExpired;
    /** The replicas that have deleted the changes after the cursor of this read. */
    private @Nullable LongHashSet trimmedNodeIds;

    /** What the call took from {@code limiter}, and when. */
    record Admission(
            ConcurrencyLimiter limiter,
            int permitCount,
            long startNanos,
            @Nullable CallTrace trace) {}

    /** The part of a call that depends on the kind of request. */
    interface Operation {
        /** Returns whether the leader must serve it, and an attempt without a reply may have changed data. */
        boolean isWrite();

        /** Returns false if it ends work that was admitted earlier. */
        default boolean isRefusable() {
            return true;
        }

        /** Returns whether the replica queues it behind other reads. */
        default boolean isScan() {
            return false;
        }

        /** Returns the node for the first attempt, or 0 for any replica. */
        default long getPreferredNodeId() {
            return ShardRuntime.NO_NODE;
        }

        /** Returns the request if it reads a view, or else null. */
        default @Nullable ReadRequest findViewRead() {
            return null;
        }

        /** Returns the node that has the request's snapshot, or 0. While it is reachable it gets every attempt, or the first if {@link #startsPage}. */
        default long getSnapshotNodeId() {
            return ShardRuntime.NO_NODE;
        }

        /** Returns whether any replica may be able to answer it, although it names a snapshot. */
        default boolean startsPage() {
            return false;
        }

        /** Returns what the call counts against the coordinator's queue limit. */
        int getWeightBytes();

        /** Returns the table or view that an error names, or 0. */
        int getTableId();

        RangeRequest createRequest(boolean isRecentProofRequired);

        void complete(@Nullable ReadResult result);

        void fail(RequestException failure);
    }

    Call(
            long id,
            int range,
            Operation operation,
            Admission admission,
            long startNanos,
            long deadlineNanos,
            int replicaCount) {
        this.id = id;
        this.range = range;
        this.operation = operation;
        this.admission = admission;
        this.deadlineNanos = deadlineNanos;
        this.startNanos = startNanos;
        this.replicaCount = replicaCount;
    }

    long getId() {
        return id;
    }

    int getRange() {
        return range;
    }

    Operation getOperation() {
        return operation;
    }

    Admission getAdmission() {
        return admission;
    }

    int getAttemptCount() {
        return attemptCount;
    }

    /** Returns when the loop started the call, which is later than its admission. */
    long getStartNanos() {
        return startNanos;
    }

    long getAttemptStartNanos() {
        return attemptStartNanos;
    }

    /** A write gets its first slot only once it needs one, because its leader is nearly always known. */
    boolean hasFirstSlot() {
        return firstSlot != NO_SLOT;
    }

    void setFirstSlot(int slot) {
        firstSlot = slot;
    }

    /** Returns the slot whose turn it is. It requires {@link #hasFirstSlot}. */
    int getNextSlot() {
        return firstSlot + attemptCount;
    }

    /** Returns the node that has the current attempt, or 0 between attempts. */
    long getTargetId() {
        return targetId;
    }

    /** Returns the node that the latest attempt is for. The target relays it if they differ. */
    long getDestinationId() {
        return destinationId;
    }

    /** Returns whether some replica has not had an attempt yet. */
    boolean isInFirstRound() {
        return attemptCount < replicaCount;
    }

    /** Returns the attempts after the first round, or a negative number during it. */
    int countRepeatedAttempts() {
        return attemptCount - replicaCount;
    }

    long getDeadlineNanos() {
        return deadlineNanos;
    }

    /** Moves the call's permits to {@code newWindow}, that of its next attempt's node, unless that is full. */
    boolean tryEnterWindow(ConcurrencyLimiter newWindow) {
        leaveWindow();
        window = newWindow.tryAcquirePermits(admission.permitCount(), operation.isRefusable()) ? newWindow : null;
        return window != null;
    }

    void enterDispatchWindow(DispatchWindow newWindow) {
        leaveDispatchWindow();
        dispatchWindow = newWindow;
        newWindow.addWrite(operation.getWeightBytes());
    }

    private void leaveDispatchWindow() {
        if (dispatchWindow != null) {
            dispatchWindow.removeWrite(operation.getWeightBytes());
            dispatchWindow = null;
        }
    }

    void leaveWindow() {
        leaveDispatchWindow();
        if (window != null) {
            window.releasePermits(admission.permitCount());
            window = null;
        }
    }

    /** Tells the call's limiters that it succeeded or timed out. */
    void recordLatency(boolean isSuccess, long nowNanos) {
        if (dispatchWindow != null) {
            dispatchWindow.recordOutcome(operation.getWeightBytes(), !isSuccess);
        }
        int successfulPermitCount = isSuccess ? admission.permitCount() : 0;
        admission.limiter().recordLatency(successfulPermitCount, admission.startNanos(), nowNanos);
        if (window != null) {
            window.recordLatency(successfulPermitCount, admission.startNanos(), nowNanos);
        }
    }

    boolean isExpired(long nowNanos) {
        return nowNanos - deadlineNanos >= 0;
    }

    boolean hasWaitedFor(long durationNanos, long nowNanos) {
        return targetId != ShardRuntime.NO_NODE && nowNanos - attemptStartNanos >= durationNanos;
    }

    boolean isCurrentAttempt(int attempt) {
        return targetId != ShardRuntime.NO_NODE && attempt == attemptCount;
    }

    void startAttempt(long nodeId, long newDestinationId, long nowNanos) {
        attemptCount++;
        openAttemptBits |= 1L << Math.min(attemptCount, Long.SIZE - 1);
        targetId = nodeId;
        destinationId = newDestinationId;
        attemptStartNanos = nowNanos;
    }

    /** Ends the current attempt without a reply. */
    void abandonAttempt() {
        leaveDispatchWindow();
        targetId = ShardRuntime.NO_NODE;
    }

    /** Ends the current attempt, if there is one, and makes {@code cause} the reason that an error names. */
    void recordRefusal(RequestException cause) {
        targetId = ShardRuntime.NO_NODE;
        lastCause = cause;
    }

    boolean hasRefusal() {
        return lastCause != null;
    }

    /** Records a replica's refusal of any attempt. Unless it is a timeout, that attempt has changed nothing and never will. */
    void closeAttempt(int attempt, RequestException cause) {
        if (cause.getKind() != RequestException.Kind.TIMEOUT && attempt < Long.SIZE - 1) {
            openAttemptBits &= ~(1L << attempt);
        }
        isSnapshotExpired |= cause.getKind() == RequestException.Kind.EXPIRED_PAGE
                && (attempt == 1 || (isCurrentAttempt(attempt) && targetId == operation.getSnapshotNodeId()));
        if (isCursorExpiry(cause) && isCurrentAttempt(attempt)) {
            trimmedNodeIds = trimmedNodeIds == null ? new LongHashSet() : trimmedNodeIds;
            trimmedNodeIds.add(destinationId);
        }
        if (!operation.isWrite()) {
            lastCause = cause; // Even that of an earlier attempt explains more than a timeout would.
        }
    }

    /** Returns whether the refusal {@code cause} says that one replica has deleted the changes after a cursor. Another may have them. */
    boolean isCursorExpiry(RequestException cause) {
        return !operation.isWrite() && cause.getKind() == RequestException.Kind.INVALID;
    }

    boolean hasCursorExpiredOn(long nodeId) {
        return trimmedNodeIds != null && trimmedNodeIds.contains(nodeId);
    }

    /** Returns whether the node of the request's snapshot has answered that it cannot continue the page. */
    boolean isSnapshotExpired() {
        return isSnapshotExpired;
    }

    /** Returns whether this is a write of which some attempt may have reached the log. */
    boolean isOutcomeUnknown() {
        return operation.isWrite() && openAttemptBits != 0;
    }

    /** Returns the error for giving up now. It says "not applied" only if that is certain. */
    RequestException createFailure(Schema schema) {
        Table table = schema.findTable(operation.getTableId());
        String subject = table == null ? "Range " + range : "Range " + range + " of " + table.describeTable();
        String cause = lastCause == null ? "no replica answered in time" : lastCause.getMessage();
        if (isOutcomeUnknown()) {
            return new RequestException(
                    RequestException.Kind.TIMEOUT, subject + " may or may not have applied the write: " + cause);
        }
        if (lastCause != null && isCursorExpiry(lastCause)) {
            return new RequestException(
                    RequestException.Kind.UNAVAILABLE,
                    subject
                            + " is not available: a replica has deleted the changes after the cursor, and another, which may have them, did not answer");
        }
        String effect = operation.isWrite() ? " did not apply the write: " : " is not available: ";
        return new RequestException(
                lastCause == null ? RequestException.Kind.TIMEOUT : lastCause.getKind(), subject + effect + cause);
    }
}
