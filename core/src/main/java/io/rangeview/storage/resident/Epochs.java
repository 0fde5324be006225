package io.rangeview.storage.resident;

import io.rangeview.storage.DiskTier;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.resident.StoreState.Bypass;
import io.rangeview.storage.resident.StoreState.FlushPeriod;
import io.rangeview.storage.resident.StoreState.Pin;
import io.rangeview.storage.resident.StoreState.RangeDeletion;
import io.rangeview.storage.resident.StoreState.TierState;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;

/**
 * Orders the writes, snapshots and checkpoints of a store, and publishes its {@link StoreState}. Thread-safe.
 *
 * <p>A writer announces the current epoch in a slot for the length of one batch. A snapshot takes the current epoch, raises it, and waits
 * until no slot has its epoch or an older one. So it sees whole batches, and no writer waits for it.
 */
final class Epochs {
    /** Further writers wait for a free slot. */
    private static final int SLOT_COUNT = 64;

    /** Two cache lines, in longs. */
    private static final int SLOT_STRIDE = 16;

    private static final long FREE_SLOT = 0;

    /** Covers the rest of a short batch on another core. */
    private static final int MAX_SPIN_COUNT = 100;

    /** A waiter notices a failed store after this. */
    private static final long MAX_PARK_NANOS = 10_000_000;

    /** A snapshot's pin, and its reference to the tier. */
    record PinnedTier(Pin pin, TierSnapshot tier) {}

    private final StoreHealth health;
    private final AtomicLongArray slots = new AtomicLongArray((SLOT_COUNT + 1) * SLOT_STRIDE);
    private final AtomicInteger usedSlotCount = new AtomicInteger();
    private final Queue<Thread> waitingThreads = new ConcurrentLinkedQueue<>();
    private volatile StoreState state;

    /** The tier's snapshots include {@code tierEpoch}. */
    Epochs(StoreHealth health, long tierEpoch) {
        this.health = health;
        this.state = new StoreState(
                tierEpoch + 1,
                PinList.createEmpty(),
                new FlushPeriod(1, tierEpoch, new AtomicLong()),
                new TierState(tierEpoch, Long.MIN_VALUE, List.of(), List.of()));
    }

    StoreState getState() {
        return state;
    }

    /** Returns the index of a slot for {@link #announceWrite}. Snapshots wait for it from now on. */
    int acquireSlot() {
        for (int attempt = 0; ; attempt++) {
            for (int index = 0; index < SLOT_COUNT; index++) {
                if (usedSlotCount.get() <= index) {
                    usedSlotCount.accumulateAndGet(index + 1, Math::max);
                }
                int offset = getOffset(index);
                if (slots.get(offset) == FREE_SLOT && slots.compareAndSet(offset, FREE_SLOT, state.epoch())) {
                    return index;
                }
            }
            health.backOff(attempt);
        }
    }

    /** Returns the state whose epoch and flush period the batch of the slot has. */
    StoreState announceWrite(int slotIndex) {
        // A snapshot may have raised the epoch and passed this slot before it was set.
        StoreState currentState = state;
        while (slots.get(getOffset(slotIndex)) != currentState.epoch()) {
            slots.set(getOffset(slotIndex), currentState.epoch());
            currentState = state;
        }
        return currentState;
    }

    void releaseSlot(int slotIndex) {
        slots.set(getOffset(slotIndex), FREE_SLOT);
        if (!waitingThreads.isEmpty()) {
            waitingThreads.forEach(LockSupport::unpark);
        }
    }

    /** Returns whether all writes up to {@code epoch}, which is no longer current, have ended. */
    boolean haveWritesEnded(long epoch) {
        for (int index = usedSlotCount.get() - 1; index >= 0; index--) {
            long slotEpoch = slots.get(getOffset(index));
            if (slotEpoch != FREE_SLOT && slotEpoch <= epoch) {
                return false;
            }
        }
        return true;
    }

    /** The writer may be waiting for this thread's core, so the thread soon parks. */
    void waitForWrites(long epoch) {
        for (int spinCount = 0; spinCount < MAX_SPIN_COUNT && !haveWritesEnded(epoch); spinCount++) {
            Thread.onSpinWait();
        }
        if (!haveWritesEnded(epoch)) {
            waitingThreads.add(Thread.currentThread());
            while (!haveWritesEnded(epoch) && health.isUsable()) {
                LockSupport.parkNanos(MAX_PARK_NANOS);
            }
            waitingThreads.remove(Thread.currentThread());
        }
        health.checkUsable();
    }

    /**
     * Registers a snapshot, pins the tier and raises the epoch in one step. An earlier tier might lack evicted records, and a later one
     * might have later writes.
     */
    synchronized PinnedTier pinSnapshot(DiskTier tier, boolean isCaching) {
        StoreState current = state;
        TierSnapshot snapshot = tier.getSnapshot();
        var pin = new Pin(current.epoch(), snapshot.getEpoch(), snapshot.getVersion(), current.period(), isCaching);
        state = current.addPin(pin, current.period());
        return new PinnedTier(pin, snapshot);
    }

    /** Ends the flush period in the same step as the epoch. The previous checkpoint must be complete. */
    synchronized Pin pinCheckpoint() {
        StoreState current = state;
        long flushNumber = current.period().flushNumber();
        var pin = new Pin(current.epoch(), current.period().startEpoch(), Long.MAX_VALUE, current.period(), false);
        state = current.addPin(pin, new FlushPeriod(flushNumber + 1, current.epoch(), new AtomicLong()));
        return pin;
    }

    /** Returns the oldest tier version of any snapshot, also of one that is being opened. */
    synchronized long findMinTierVersion() {
        return state.pins().stream().mapToLong(Pin::tierVersion).min().orElse(Long.MAX_VALUE);
    }

    synchronized void removePin(Pin pin) {
        state = state.removePin(pin);
    }

    /** Makes the records of the checkpoint with {@code pin} evictable. */
    synchronized void completeCheckpoint(Pin pin) {
        TierState tier = state.tier();
        state = state.removePin(pin)
                .withTier(new TierState(pin.epoch(), tier.minLoadVersion(), tier.rangeDeletions(), tier.bypasses()));
    }

    synchronized void addRangeDeletion(RangeDeletion deletion) {
        setRangeDeletions(appendElement(state.tier().rangeDeletions(), deletion));
    }

    synchronized void removeEvictableRangeDeletions() {
        StoreState current = state;
        setRangeDeletions(current.tier().rangeDeletions().stream()
                .filter(deletion -> !current.isEvictable(deletion.epoch()))
                .toList());
    }

    synchronized void addBypass(Bypass bypass) {
        setBypasses(appendElement(state.tier().bypasses(), bypass), Long.MIN_VALUE);
    }

    /** Discards from now on the loads from before {@code tierVersion}, which includes the commit of {@code bypass}. */
    synchronized void removeBypass(Bypass bypass, long tierVersion) {
        List<Bypass> bypasses = new ArrayList<>(state.tier().bypasses());
        bypasses.remove(bypass);
        setBypasses(List.copyOf(bypasses), tierVersion);
    }

    private void setRangeDeletions(List<RangeDeletion> deletions) {
        TierState tier = state.tier();
        state = state.withTier(new TierState(tier.evictableEpoch(), tier.minLoadVersion(), deletions, tier.bypasses()));
    }

    private void setBypasses(List<Bypass> bypasses, long minLoadVersion) {
        TierState tier = state.tier();
        state = state.withTier(new TierState(
                tier.evictableEpoch(),
                Math.max(tier.minLoadVersion(), minLoadVersion),
                tier.rangeDeletions(),
                bypasses));
    }

    private static <T> List<T> appendElement(List<T> elements, T element) {
        List<T> result = new ArrayList<>(elements);
        result.add(element);
        return List.copyOf(result);
    }

    private static int getOffset(int slotIndex) {
        return (slotIndex + 1) * SLOT_STRIDE;
    }
}
