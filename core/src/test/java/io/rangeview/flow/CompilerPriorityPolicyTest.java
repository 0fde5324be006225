package io.rangeview.flow;

import static io.rangeview.flow.CompilerPriorityPolicy.HOLD_NANOS;
import static io.rangeview.runtime.ThreadPriority.BACKGROUND;
import static io.rangeview.runtime.ThreadPriority.HIGHEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.runtime.ThreadPriority;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CompilerPriorityPolicyTest {
    private final List<ThreadPriority> priorities = new ArrayList<>();
    private final CompilerPriorityPolicy policy = new CompilerPriorityPolicy(0, priorities::add);

    @Test
    void lowersThePriorityUntilShortlyAfterMaintenance() {
        policy.addSample(0, true, true, 0);
        policy.addSample(HOLD_NANOS - 1, false, true, 0);
        assertThat(priorities).containsExactly(BACKGROUND);

        policy.addSample(HOLD_NANOS, false, true, 0);
        assertThat(priorities).containsExactly(BACKGROUND, HIGHEST);
    }

    @Test
    void restoresThePriorityWhileWritesLag() {
        policy.addSample(0, true, true, 0);
        policy.addSample(1, true, true, ServiceLimits.MAX_QUEUE_DELAY_NANOS);
        policy.addSample(HOLD_NANOS, true, true, 0);
        assertThat(priorities).containsExactly(BACKGROUND, HIGHEST);

        policy.addSample(HOLD_NANOS + 1, true, true, 0);
        assertThat(priorities).containsExactly(BACKGROUND, HIGHEST, BACKGROUND);
    }

    @Test
    void keepsThePriorityWithoutMaintenanceAndDuringTheWarmUp() {
        policy.addSample(0, false, true, 0);
        policy.addSample(1, true, false, 0);

        assertThat(priorities).isEmpty();
    }
}
