package io.rangeview.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.SlowNode;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HealthDirectoryTest {
    private static final SlowNode DELAYED = new SlowNode(false, List.of());

    private final HealthDirectory directory = new HealthDirectory();

    @Test
    void nodeIsSlowWhileAnyOfItsShardsIs() {
        directory.setReachableNodeCount(3);
        directory.recordReport(7, 0, new SlowNode(false, List.of(2, 4)));
        directory.recordReport(7, 1, new SlowNode(true, List.of(3)));
        assertThat(directory.findSlowNode(7)).isEqualTo(new SlowNode(true, List.of(2, 3, 4)));

        directory.recordReport(7, 0, null);
        assertThat(directory.isSlow(7)).isTrue();

        directory.recordReport(7, 1, null);
        assertThat(directory.isSlow(7)).isFalse();
    }

    @Test
    void oneOfTwoSurvivorsKeepsItsWork() {
        directory.setReachableNodeCount(2);
        directory.recordReport(1, 0, DELAYED);

        assertThat(directory.isSlow(1)).isFalse();
    }

    @Test
    void countsOnlyNodesThatAreBehindOnceOverAThirdIsSlow() {
        directory.setReachableNodeCount(6);
        directory.recordReport(1, 0, DELAYED);
        directory.recordReport(2, 0, new SlowNode(false, List.of(0)));
        assertThat(directory.getSlowNodes()).containsOnlyKeys(1L, 2L);

        directory.recordReport(3, 0, DELAYED);
        assertThat(directory.getSlowNodes()).containsOnlyKeys(2L);

        directory.setReachableNodeCount(9);
        assertThat(directory.getSlowNodes()).containsOnlyKeys(1L, 2L, 3L);
    }
}
