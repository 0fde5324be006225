package io.rangeview.repair.digest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DeltaHistoryTest {
    private static final int VIEW_ID = 2;

    @Test
    void yieldsEveryDeltaAfterItsStartIndexWhileItGrowsAndWraps() {
        DeltaHistory history = new DeltaHistory(10, 50);
        List<Long> addedIndexes = new ArrayList<>();

        // Three deltas for each index, so that an entry is evicted in part.
        for (int deltaNumber = 0; deltaNumber < 200; deltaNumber++) {
            long index = 11L + deltaNumber / 3;
            history.addDelta(index, VIEW_ID, 7, -index);
            addedIndexes.addFirst(index);

            List<Long> visitedIndexes = new ArrayList<>();
            history.visitDeltas(history.getStartIndex(), (visitedIndex, viewId, viewRange, delta) -> {
                assertThat(List.of(viewId, viewRange, delta)).isEqualTo(List.of(VIEW_ID, 7, -visitedIndex));
                visitedIndexes.add(visitedIndex);
            });
            assertThat(visitedIndexes)
                    .hasSizeBetween(Math.min(48, deltaNumber + 1), 50)
                    .isEqualTo(addedIndexes.stream()
                            .filter(addedIndex -> addedIndex > history.getStartIndex())
                            .toList());
        }
    }

    @Test
    void rejectsIndexWhoseLaterDeltasWereEvicted() {
        DeltaHistory history = new DeltaHistory(0, 1);
        history.addDelta(1, VIEW_ID, 0, 5);
        history.addDelta(2, VIEW_ID, 0, 5);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> history.visitDeltas(0, (_, _, _, _) -> {}))
                .withMessage("afterIndex must be at least 1, got 0");
    }
}
