package io.rangeview.cli.drill;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * The client's record of each shipment's depot, by which pages of the depot view are checked. Thread-safe.
 *
 * <p>Shipments below {@code ordinaryRowCount} move among the hot depot and the ordinary ones. The others are in the
 * hub until its closure moves them to the new hub. A shipment that has not moved for 10 s must be in its depot's pages
 * and in no others.
 */
final class DepotRecord {
    static final int HUB = 0;
    static final int NEW_HUB = 1;
    static final int HOT_DEPOT = 2;
    static final int FIRST_ORDINARY_DEPOT = 3;
    static final int MAX_STALENESS_MILLIS = 10_000;

    private static final int MOVING = Integer.MAX_VALUE;

    private final int ordinaryRowCount;
    private final AtomicIntegerArray depots;
    /** When the last move of each shipment was acknowledged, or {@link #MOVING}. */
    private final AtomicIntegerArray moveMillis;

    private final long originNanos = System.nanoTime();

    DepotRecord(int ordinaryRowCount, int hubRowCount) {
        this.ordinaryRowCount = ordinaryRowCount;
        this.depots = new AtomicIntegerArray(ordinaryRowCount + hubRowCount);
        this.moveMillis = new AtomicIntegerArray(ordinaryRowCount + hubRowCount);
    }

    int getNowMillis() {
        return (int) TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - originNanos);
    }

    int getRowCount() {
        return depots.length();
    }

    int getDepot(int id) {
        return depots.get(id);
    }

    /** Returns the lowest id that {@code depot} can hold. */
    int getFirstId(int depot) {
        return depot < HOT_DEPOT ? ordinaryRowCount : 0;
    }

    int getLastId(int depot) {
        return (depot < HOT_DEPOT ? getRowCount() : ordinaryRowCount) - 1;
    }

    /** Returns false, and changes nothing, if the shipment is already moving. */
    boolean tryBeginMove(int id, int depot) {
        if (moveMillis.getAndSet(id, MOVING) == MOVING) {
            return false;
        }
        depots.set(id, depot);
        return true;
    }

    void finishMove(int id) {
        moveMillis.set(id, getNowMillis());
    }

    /**
     * Checks the claim that {@code depot} holds exactly {@code ids} from {@code fromId} to {@code toId}, both inclusive.
     *
     * @param step 1 for an ascending page, or -1
     * @param startMillis when the read was sent
     * @return the first violation, or null
     */
    @Nullable
    String checkPage(int depot, int[] ids, int fromId, int toId, int step, int startMillis) {
        int index = 0;
        for (int id = fromId; (toId - id) * step >= 0; id += step) {
            boolean isReturned = index < ids.length && ids[index] == id;
            index += isReturned ? 1 : 0;
            // In this order, a move that has changed the depot is always seen to be recent.
            if (isReturned != (depots.get(id) == depot) && moveMillis.get(id) < startMillis - MAX_STALENESS_MILLIS) {
                return "depot " + depot + (isReturned ? " returned" : " omitted") + " shipment " + id + " of depot "
                        + depots.get(id);
            }
        }
        return index == ids.length
                ? null
                : "depot " + depot + " returned shipment " + ids[index] + " twice, out of order or out of bounds";
    }
}
