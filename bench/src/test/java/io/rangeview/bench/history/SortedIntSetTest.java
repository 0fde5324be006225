package io.rangeview.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SortedIntSetTest {
    @Test
    void matchesTreeSetWhileGrowingAndEmptying() {
        SplittableRandom random = new SplittableRandom(1);
        SortedIntSet actual = new SortedIntSet();
        TreeSet<Integer> expected = new TreeSet<>();
        for (int step = 0; step < 120_000; step++) {
            int value = random.nextInt(4_000);
            if (step % 60_000 < 10_000) {
                actual.add(value);
                expected.add(value);
            } else {
                actual.remove(value);
                expected.remove(value);
            }
            if (step % 50 == 0) {
                int[] expectedRange = expected.subSet(value, true, value + 900, true).stream()
                        .limit(600)
                        .mapToInt(Integer::intValue)
                        .toArray();
                assertThat(actual.copyRange(value, value + 900, 600)).isEqualTo(expectedRange);
                assertThat(actual.getSize()).isEqualTo(expected.size());
            }
        }
    }
}
