package io.rangeview.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CpuListTest {
    @Test
    void givesDisjointSharesWhenNodeCountDividesCpuCount() {
        assertThat(listShares("0-3,8,10", 3)).containsExactly(List.of(0, 1), List.of(2, 3), List.of(8, 10));
    }

    @Test
    void sharesBoundaryCpuWhenDivisionHasRemainder() {
        assertThat(listShares("0-2", 2)).containsExactly(List.of(0, 1), List.of(1, 2));
    }

    @Test
    void givesEveryNodeOneCpuWhenNodesOutnumberCpus() {
        assertThat(listShares("4-5", 4)).containsExactly(List.of(4), List.of(4), List.of(5), List.of(5));
    }

    @Test
    void pinsNothingForAll() {
        assertThat(listShares("all", 2)).containsExactly(List.of(), List.of());
    }

    private static List<List<Integer>> listShares(String text, int nodeCount) {
        return IntStream.rangeClosed(1, nodeCount)
                .mapToObj(nodeNumber -> CpuList.parseList(text).getShare(nodeNumber, nodeCount))
                .toList();
    }
}
