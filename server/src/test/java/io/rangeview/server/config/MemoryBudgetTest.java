package io.rangeview.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class MemoryBudgetTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void keepsTheHeapOfAnIdleDefaultNodeUntouched() {
        assertThat(MemoryBudget.parseSize("1g").getJvmOptions()).doesNotContain("-XX:+AlwaysPreTouch");
        assertThat(MemoryBudget.parseSize("2g").getJvmOptions()).contains("-XX:+AlwaysPreTouch");
    }
}
