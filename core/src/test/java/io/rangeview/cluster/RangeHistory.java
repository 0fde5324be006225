package io.rangeview.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.raft.Membership;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The safety checks of replica moves, over everything that any replica applies. */
final class RangeHistory {
    private record Position(int range, int epoch, long index) {}

    private final Map<Position, List<Long>> termsAndCounts = new HashMap<>();
    private final Map<Integer, CountingReplica.State> latestStates = new HashMap<>();

    /** Checks that all replicas agree on the entry at each index. */
    void recordApplied(int range, CountingReplica.State state) {
        Position position = new Position(range, state.epoch(), state.position().index());
        List<Long> termAndCount = List.of(state.position().term(), state.commandCount());
        assertThat(termAndCount)
                .as("term and command count at %s", position)
                .isEqualTo(termsAndCounts.computeIfAbsent(position, _ -> termAndCount));
        Comparator<CountingReplica.State> order = Comparator.comparingInt(CountingReplica.State::epoch)
                .thenComparingLong(other -> other.position().index());
        latestStates.merge(range, state, (left, right) -> order.compare(left, right) >= 0 ? left : right);
    }

    /** Checks that a node that deletes its replica is not a voter in the latest applied membership. */
    void recordDeletion(int range, RangePlacement placement, long nodeId) {
        CountingReplica.State latest = latestStates.get(range);
        if (latest != null && latest.epoch() == placement.epoch()) {
            Membership membership = latest.position().membership();
            assertThat(membership.voters())
                    .as("voters of range %d when a replica is deleted", range)
                    .doesNotContain(nodeId);
        }
    }

    long getCommandCount(int range) {
        CountingReplica.State latest = latestStates.get(range);
        return latest == null ? 0 : latest.commandCount();
    }
}
