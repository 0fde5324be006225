package io.rangeview.coordinator;

import io.rangeview.coordinator.admission.DispatchWindow;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.ShardRuntime;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one shard that wait for their next attempt, in their order of arrival.
 *
 * <ul>
 *   <li>While an earlier write searches for the leader of their range. Their own attempts would queue in front of the election's messages.
 *   <li>While all peers are silent. A write that leaves a node which is being cut off gets an unknown outcome, and one that waits can be refused.
 *   <li>While the {@link DispatchWindow} is full. The ranges then take turns, so that a hot one delays no other.
 * </ul>
 */
final class HeldWrites {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A write with fewer loop delays until its deadline is refused, because an attempt would end with an unknown outcome. */
    private static final int LOOP_DELAYS_PER_WRITE = 5;

    private record LeaderSearch(long callId, RequestException cause) {}

    private final CoordinatorEnvironment environment;
    private final PendingCalls calls;
    private final DispatchWindow window;
    private final Consumer<Call> attemptStarter;
    private final SequencedMap<Integer, NavigableSet<Call>> writesByRange = new LinkedHashMap<>();
    private final Map<Integer, LeaderSearch> searchesByRange = new HashMap<>();
    private boolean isPollScheduled;

    HeldWrites(
            CoordinatorEnvironment environment,
            PendingCalls calls,
            DispatchWindow window,
            Consumer<Call> attemptStarter) {
        this.environment = environment;
        this.calls = calls;
        this.window = window;
        this.attemptStarter = attemptStarter;
    }

    /** Starts the next attempt of {@code write}, now or later. */
    void startWrite(Call write) {
        RequestException cause = findHoldCause(write.getRange());
        if (cause == null) {
            releaseWrites(write.getRange());
            attemptStarter.accept(write);
        } else {
            holdWrite(write, cause);
        }
    }

    /** Ends the share of the last attempt of {@code write} in the window. Writes that release locks or search for a leader never wait. */
    boolean mustAwaitWindow(Call write) {
        write.leaveWindow();
        return !window.hasRoom() && write.getOperation().isRefusable() && !isSearching(write);
    }

    void holdForWindow(Call write) {
        holdWrite(
                write, new RequestException(RequestException.Kind.OVERLOADED, "the nodes' event loops are saturated"));
    }

    /** Starts held writes while the window has room, one of each range in turn. */
    void fillWindow() {
        int skippedRangeCount = 0;
        while (skippedRangeCount < writesByRange.size() && window.hasRoom()) {
            Map.Entry<Integer, NavigableSet<Call>> entry = writesByRange.firstEntry();
            writesByRange.putLast(entry.getKey(), entry.getValue());
            if (findHoldCause(entry.getKey()) == null) {
                skippedRangeCount = 0;
                releaseFirstWrite(entry.getValue());
            } else {
                skippedRangeCount++;
            }
        }
    }

    /** As {@link #startWrite}, after the node of the last attempt has become unreachable. One write of each range searches for its successor. */
    void restartWrite(Call write) {
        if (isSearching(write)) {
            endLeaderSearch(write.getRange()); // It would otherwise wait for its own search, until its deadline.
        }
        boolean startsSearch = findHoldCause(write.getRange()) == null;
        startWrite(write);
        if (startsSearch && write.getTargetId() != ShardRuntime.NO_NODE) {
            recordLeaderSearch(
                    write, new RequestException(RequestException.Kind.UNAVAILABLE, "it has no reachable leader"));
        }
    }

    /** Records that a replica has refused {@code write}, and has named no reachable leader. */
    void recordLeaderSearch(Call write, RequestException cause) {
        searchesByRange.put(write.getRange(), new LeaderSearch(write.getId(), cause));
        schedulePoll();
    }

    /** The held writes follow at the next poll, and so after the one that has searched. */
    void endLeaderSearch(int range) {
        searchesByRange.remove(range);
    }

    void handleNewLeader(int range) {
        endLeaderSearch(range);
        releaseWrites(range);
    }

    private @Nullable RequestException findHoldCause(int range) {
        if (environment.connectivity().isIsolated()) {
            return null;
        }
        if (environment.areAllPeersSilent().getAsBoolean()
                || !environment.connectivity().hasMajority()) {
            return new RequestException(
                    RequestException.Kind.UNAVAILABLE, "this node hears from no majority of the nodes");
        }
        LeaderSearch search = searchesByRange.isEmpty() ? null : searchesByRange.get(range);
        return search == null || hasEnded(search) ? null : search.cause();
    }

    private boolean hasEnded(LeaderSearch search) {
        return calls.findCall(search.callId()) == null;
    }

    private boolean isSearching(Call write) {
        LeaderSearch search = searchesByRange.get(write.getRange());
        return search != null && search.callId() == write.getId();
    }

    private void holdWrite(Call write, RequestException cause) {
        write.recordRefusal(cause);
        writesByRange
                .computeIfAbsent(
                        write.getRange(),
                        _ -> new TreeSet<>((first, second) -> Long.signum(first.getId() - second.getId())))
                .add(write);
        schedulePoll();
    }

    private void releaseWrites(int range) {
        NavigableSet<Call> writes = writesByRange.isEmpty() ? null : writesByRange.get(range);
        while (writes != null && !writes.isEmpty() && window.hasRoom()) {
            releaseFirstWrite(writes);
        }
    }

    private void releaseFirstWrite(NavigableSet<Call> writes) {
        Call write = writes.removeFirst();
        if (writes.isEmpty()) {
            writesByRange.remove(write.getRange());
        }
        if (calls.findCall(write.getId()) == null || write.getTargetId() != ShardRuntime.NO_NODE) {
            return;
        }
        if (hasWaitedTooLong(write)) {
            calls.abandonCall(write);
        } else {
            attemptStarter.accept(write);
        }
    }

    private boolean hasWaitedTooLong(Call write) {
        long timeoutNanos = write.getDeadlineNanos() - write.getAdmission().startNanos();
        long expectedNanos = window.isNearCountLimit()
                ? timeoutNanos / 2
                : Math.min(LOOP_DELAYS_PER_WRITE * window.getLoopDelayNanos(), timeoutNanos / 2);
        return !write.isOutcomeUnknown()
                && write.getOperation().isRefusable()
                && write.isExpired(environment.runtime().getNowNanos() + expectedNanos);
    }

    private void schedulePoll() {
        if (!isPollScheduled) {
            isPollScheduled = true;
            environment.runtime().loop().schedule(POLL_INTERVAL_NANOS, this::pollRanges);
        }
    }

    private void pollRanges() {
        isPollScheduled = false;
        searchesByRange.values().removeIf(this::hasEnded);
        fillWindow();
        for (NavigableSet<Call> writes : writesByRange.values()) {
            while (!writes.isEmpty() && calls.findCall(writes.getFirst().getId()) == null) {
                writes.removeFirst();
            }
        }
        writesByRange.values().removeIf(NavigableSet::isEmpty);
        if (!writesByRange.isEmpty() || !searchesByRange.isEmpty()) {
            schedulePoll();
        }
    }
}
