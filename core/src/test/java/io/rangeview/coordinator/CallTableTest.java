package io.rangeview.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallTableTest {
    @ParameterizedTest
    @ValueSource(longs = {0, -3000, Integer.MAX_VALUE - 3000L, Long.MAX_VALUE - 3000})
    void findsExactlyTheUnfinishedCallsWhileItGrowsAndShrinks(long firstId) {
        var table = new CallTable<Long>(firstId);
        List<Long> expectedIds = new ArrayList<>();
        var random = new SplittableRandom(1);
        for (int step = 0; step < 60_000; step++) {
            boolean isGrowing = step / 10_000 % 2 == 0;
            if (expectedIds.isEmpty() || random.nextInt(4) < (isGrowing ? 3 : 1)) {
                expectedIds.add(table.getNextId());
                table.addCall(table.getNextId());
            } else {
                long id = expectedIds.remove(random.nextInt(expectedIds.size()));
                assertThat(table.findCall(id)).isEqualTo(id);
                table.removeCall(id);
                table.removeCall(id);
                assertThat(table.findCall(id)).isNull();
            }
            assertThat(table.getCallCount()).isEqualTo(expectedIds.size());
            if (step % 500 == 0) {
                assertThat(table.listOldestCalls(_ -> true)).isEqualTo(expectedIds);
            }
        }
    }

    @Test
    void findsNoCallForAnotherIdWithTheSameRingIndex() {
        var table = new CallTable<String>(0);
        table.addCall("call");

        assertThat(table.findCall(1 << 20)).isNull();
        assertThat(table.findCall(-(1 << 20))).isNull();
        assertThat(table.findCall(Long.MIN_VALUE)).isNull();
    }

    @Test
    void listsNoCallAfterTheFirstThatFailsThePredicate() {
        var table = new CallTable<Integer>(0);
        List.of(1, 2, 9, 3).forEach(table::addCall);

        assertThat(table.listOldestCalls(call -> call < 5)).containsExactly(1, 2);
    }
}
