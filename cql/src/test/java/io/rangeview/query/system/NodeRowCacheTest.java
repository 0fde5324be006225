package io.rangeview.query.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MemberState;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.schema.Schema;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class NodeRowCacheTest {
    private final AtomicReference<ClusterMetadata> metadata =
            new AtomicReference<>(createMetadata(1, 9042, 1, Schema.EMPTY));
    private final NodeRowCache cache = new NodeRowCache(metadata::get, _ -> List.of(new SystemRow()));

    @Test
    void keepsItsRowsWhileMembersRangesAndSchemaAreEqual() {
        List<SystemRow> expectedRows = cache.getRows();

        metadata.set(createMetadata(2, 9042, 1, Schema.EMPTY));

        assertThat(cache.getRows()).isSameAs(expectedRows);
    }

    @ParameterizedTest
    @MethodSource("listChangedMetadata")
    void computesItsRowsOnceAfterAChange(ClusterMetadata changedMetadata) {
        List<SystemRow> oldRows = cache.getRows();

        metadata.set(changedMetadata);

        assertThat(cache.getRows()).isNotSameAs(oldRows).isSameAs(cache.getRows());
    }

    static Stream<ClusterMetadata> listChangedMetadata() {
        return Stream.of(
                createMetadata(2, 9043, 1, Schema.EMPTY),
                createMetadata(2, 9042, 2, Schema.EMPTY),
                createMetadata(2, 9042, 1, Schema.EMPTY.withContent(List.of(), List.of())));
    }

    private static ClusterMetadata createMetadata(long version, int cqlPort, long replicaId, Schema schema) {
        var node = new NodeInfo(1, "rack", "machine", "127.0.0.1", 7000, cqlPort, 0);
        return new ClusterMetadata(
                version,
                new ClusterIdentity(new UUID(0, 1), "test", 1, 1, 1),
                List.of(new Member(node, 1, MemberState.ACTIVE)),
                List.of(new RangePlacement(1, 0, List.of(replicaId), List.of(replicaId), null, replicaId)),
                schema,
                List.of(),
                List.of(),
                List.of(),
                JobTotals.ZERO);
    }
}
