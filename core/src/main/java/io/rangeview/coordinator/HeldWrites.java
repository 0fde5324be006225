package io.rangeview.coordinator;

import io.rangeview.request.RequestException;
import io.rangeview.runtime.ShardRuntime;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one shard that wait for their next attempt, in their order of arrival.
 *
 * <ul>
 *   <li>While an earlier write searches for the leader of their range. Their own attempts would queue in front of the election's messages.
 *   <li>While all peers are silent. A write that leaves a node which is being cut off gets an unknown outcome, and one that waits can be refused.
 * </ul>
 */
final class HeldWrites {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private record LeaderSearch(long callId, RequestException cause) {}

    private final CoordinatorEnvironment environment;
    private final PendingCalls calls;
    private final Consumer<Call> attemptStarter;
    private final Map<Integer, ArrayDeque<Call>> writesByRange = new LinkedHashMap<>();
    private final Map<Integer, LeaderSearch> searchesByRange = new HashMap<>();
    private boolean isPollScheduled;

    HeldWrites(CoordinatorEnvironment environment, PendingCalls calls, Consumer<Call> attemptStarter) {
        this.environment = environment;
        this.calls = calls;
        this.attemptStarter = attemptStarter;
    }

    /** Starts the next attempt of {@code write}, now or later. */
    void startWrite(Call write) {
        RequestException cause = findHoldCause(write.getRange());
        if (cause == null) {
            releaseWrites(write.getRange());
            attemptStarter.accept(write);
        } else {
            write.recordRefusal(cause);
            writesByRange
                    .computeIfAbsent(write.getRange(), _ -> new ArrayDeque<>())
                    .add(write);
            schedulePoll();
        }
    }

    /** As {@link #startWrite}, after the node of the last attempt has become unreachable. One write of each range searches for its successor. */
    void restartWrite(Call write) {
        LeaderSearch search = searchesByRange.get(write.getRange());
        if (search != null && search.callId() == write.getId()) {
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

    private void releaseWrites(int range) {
        ArrayDeque<Call> writes = writesByRange.isEmpty() ? null : writesByRange.remove(range);
        if (writes != null) {
            writes.stream()
                    .filter(write ->
                            calls.findCall(write.getId()) != null && write.getTargetId() == ShardRuntime.NO_NODE)
                    .forEach(attemptStarter);
        }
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
        for (int range : List.copyOf(writesByRange.keySet())) {
            if (findHoldCause(range) == null) {
                releaseWrites(range);
            }
        }
        for (ArrayDeque<Call> writes : writesByRange.values()) {
            while (!writes.isEmpty() && calls.findCall(writes.getFirst().getId()) == null) {
                writes.removeFirst();
            }
        }
        if (!writesByRange.isEmpty() || !searchesByRange.isEmpty()) {
            schedulePoll();
        }
    }
}
