package io.rangeview.flow;

import static io.rangeview.flow.SiteDistances.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.LocalSite;
import io.rangeview.cluster.metadata.MetadataFixture;
import org.junit.jupiter.api.Test;

class SiteDistancesTest {
    private final ClusterMetadata metadata = new MetadataFixture("AABBC", 1).getMetadata();
    private final SiteDistances distances = new SiteDistances(new LocalSite(1, () -> metadata));

    @Test
    void subtractsTheLocalRoundTripFromTheShortestOfEachSite() {
        distances.recordRoundTrip(2, 100, 0);
        distances.recordRoundTrip(3, 130, 0);
        distances.recordRoundTrip(4, 900, 0);

        assertThat(distances.getDistanceNanos(2)).isZero();
        assertThat(distances.getDistanceNanos(4)).isEqualTo(30);
        assertThat(distances.getDistanceNanos(5)).isZero();
    }

    @Test
    void takesNoRoundTripToAnUnknownNodeForALocalOne() {
        distances.recordRoundTrip(6, 20, 0);
        distances.recordRoundTrip(3, 20, 0);

        assertThat(distances.getDistanceNanos(3)).isEqualTo(20);
    }

    @Test
    void followsALongerRouteAfterTwoWindows() {
        distances.recordRoundTrip(3, 10, 0);
        distances.recordRoundTrip(3, 30, WINDOW_NANOS);
        assertThat(distances.getDistanceNanos(3)).isEqualTo(10);

        distances.recordRoundTrip(3, 31, 2 * WINDOW_NANOS);
        assertThat(distances.getDistanceNanos(3)).isEqualTo(30);
    }
}
