package io.rangeview.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class CompilerOptionsTest {
    private static final String USER_OPTION = "-XX:MaxInlineLevel=15";

    @Test
    void reducesInliningBelowTwoCpusForEachNodeUnlessTheUserOverridesIt() {
        assertThat(CompilerOptions.prependOptions(CpuList.parseList("0-4"), 3, List.of(USER_OPTION)))
                .containsAll(CompilerOptions.REDUCED_INLINING_OPTIONS)
                .endsWith(USER_OPTION);
    }

    @Test
    void addsNothingWithTwoCpusForEachNode() {
        assertThat(CompilerOptions.prependOptions(CpuList.parseList("0-5"), 3, List.of(USER_OPTION)))
                .containsExactly(USER_OPTION);
    }
}
