package io.rangeview.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.Schema;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RangeSharingTest {
    @Test
    void countsOnlyNodesThatHoldTheSameRange() {
        List<Member> members = IntStream.rangeClosed(1, 6)
                .mapToObj(id -> new Member(
                        new NodeInfo(id, "rack" + id % 3, "machine" + id, "127.0.0." + id, 7000, 9042, 7180),
                        id,
                        MemberState.ACTIVE))
                .toList();
        List<RangePlacement> ranges = List.of(
                new RangePlacement(1, 0, List.of(1L, 2L, 3L), List.of(), null),
                new RangePlacement(1, 0, List.of(4L, 5L, 6L), List.of(), null));
        var identity = new ClusterIdentity(new UUID(1, 1), "test", 2, 1, 6);
        var metadata = new ClusterMetadata(1, identity, members, ranges, Schema.EMPTY, List.of());

        assertThat(RangeSharing.spansTwoRacksOfAnyRange(metadata, List.of(1L, 5L)))
                .isFalse();
        assertThat(RangeSharing.spansTwoRacksOfAnyRange(metadata, List.of(1L, 5L, 6L)))
                .isTrue();
    }
}
