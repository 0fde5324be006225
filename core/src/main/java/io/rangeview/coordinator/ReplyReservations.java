package io.rangeview.coordinator;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * Bounds the large results that other nodes send to one shard's coordinator. A replica answers a read whose result exceeds the attempt's
 * {@linkplain #getAllowedBytes allowance} with the size alone. The call then waits here in arrival order, and asks that replica again.
 * Confined to the shard's event loop.
 */
final class ReplyReservations {
    /** Above a result of ordinary rows. The replica's limit of unsent bytes bounds the sum of such results. */
    private static final int UNRESERVED_RESULT_BYTES = 4 << 20;

    /** The result may have grown by the next attempt. */
    private static final int SLACK_BYTES = 1 << 20;

    /** The frame, and the rows that are copied from it. */
    private static final int RESERVED_BYTES_PER_RESULT_BYTE = 2;

    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final MemoryAccounts nodeMemory;
    private final MemoryAccount account;
    private final EventLoop loop;
    private final ObjLongConsumer<Call> attemptStarter;
    private final SequencedMap<Call, Reservation> waitersByCall = new LinkedHashMap<>();
    private final List<Reservation> reservations = new ArrayList<>();
    private boolean isPollScheduled;

    private record Reservation(Call call, int attempt, long nodeId, long allowedBytes) {
        long countBytes() {
            return RESERVED_BYTES_PER_RESULT_BYTE * allowedBytes;
        }
    }

    /** {@code attemptStarter} sends the next attempt of a call to a node. */
    ReplyReservations(MemoryAccounts nodeMemory, EventLoop loop, ObjLongConsumer<Call> attemptStarter) {
        this.nodeMemory = nodeMemory;
        this.account = nodeMemory.getAccount(MemoryUse.REMOTE_REPLIES);
        this.loop = loop;
        this.attemptStarter = attemptStarter;
    }

    /** Returns the size up to which a result may answer the current attempt of {@code call}. */
    long getAllowedBytes(Call call) {
        for (Reservation reservation : reservations) {
            if (reservation.call().equals(call) && reservation.attempt() == call.getAttemptCount()) {
                return reservation.allowedBytes();
            }
        }
        return UNRESERVED_RESULT_BYTES;
    }

    /** Queues {@code call} for a result of {@code resultBytes} from {@code nodeId}. Returns false if an attempt after {@code attempt} has a reservation. */
    boolean requestReservation(Call call, int attempt, long nodeId, long resultBytes) {
        releaseAttempt(call, attempt);
        if (reservations.stream().anyMatch(held -> held.call().equals(call) && held.attempt() > attempt)) {
            return false;
        }
        waitersByCall.put(call, new Reservation(call, attempt, nodeId, resultBytes + SLACK_BYTES));
        schedulePoll(0);
        return true;
    }

    void releaseAttempt(Call call, int attempt) {
        releaseReservations(held -> held.call().equals(call) && held.attempt() == attempt);
    }

    void releaseNode(long nodeId) {
        releaseReservations(held -> held.nodeId() == nodeId);
    }

    void releaseCall(Call call) {
        if (!waitersByCall.isEmpty() || !reservations.isEmpty()) {
            waitersByCall.remove(call);
            releaseReservations(held -> held.call().equals(call));
        }
    }

    private void releaseReservations(Predicate<Reservation> predicate) {
        reservations.stream().filter(predicate).forEach(held -> account.releaseBytes(held.countBytes()));
        reservations.removeIf(predicate);
    }

    /** Polls, because other threads release the memory too. */
    private void schedulePoll(long delayNanos) {
        if (!isPollScheduled && !waitersByCall.isEmpty()) {
            isPollScheduled = true;
            loop.schedule(delayNanos, this::grantReservations);
        }
    }

    private void grantReservations() {
        isPollScheduled = false;
        while (!waitersByCall.isEmpty()
                && tryReserveBytes(waitersByCall.firstEntry().getValue().countBytes())) {
            Reservation waiter = waitersByCall.pollFirstEntry().getValue();
            Call call = waiter.call();
            reservations.add(new Reservation(call, call.getAttemptCount() + 1, waiter.nodeId(), waiter.allowedBytes()));
            attemptStarter.accept(call, waiter.nodeId());
        }
        schedulePoll(POLL_NANOS);
    }

    private boolean tryReserveBytes(long byteCount) {
        return (account.hasRoomFor(byteCount) || nodeMemory.allowsOverdraft(byteCount, 0))
                && account.tryReserveBytes(byteCount);
    }
}
