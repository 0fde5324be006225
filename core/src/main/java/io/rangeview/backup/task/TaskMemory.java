package io.rangeview.backup.task;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the heap that a node's readers of backups hold, over all jobs. Tasks start in the order of their arrival, and one that needs
 * more than the limit runs alone. Only the loop calls it.
 */
public final class TaskMemory {
    private final long maxBytes;
    private final Queue<Reservation> waitingReservations = new ArrayDeque<>();
    private long reservedBytes;

    private record Reservation(long byteCount, CompletableFuture<Boolean> grant) {}

    public TaskMemory(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Starts {@code task} once {@code byteCount} bytes are free. Its future must complete on the loop. */
    <T> CompletableFuture<T> runTask(long byteCount, Supplier<CompletableFuture<T>> task) {
        var reservation = new Reservation(byteCount, new CompletableFuture<>());
        waitingReservations.add(reservation);
        grantReservations();
        return reservation.grant().thenCompose(_ -> task.get()).whenComplete((_, _) -> {
            reservedBytes -= byteCount;
            grantReservations();
        });
    }

    private void grantReservations() {
        while (!waitingReservations.isEmpty()
                && (reservedBytes == 0
                        || reservedBytes + waitingReservations.element().byteCount() <= maxBytes)) {
            Reservation reservation = waitingReservations.remove();
            reservedBytes += reservation.byteCount();
            reservation.grant().complete(true);
        }
    }
}
