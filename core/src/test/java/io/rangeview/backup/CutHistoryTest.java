package io.rangeview.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.format.BackupException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class CutHistoryTest {
    private final CutHistory history = new CutHistory();

    @Test
    void doublesTimeoutsUpToTheLimitWhileBatchesFinish() {
        List<Integer> factors = new ArrayList<>();
        for (long index = 0; index < 5; index++) {
            var _ = history.recordFailure("cause", Map.of(0, index));
            factors.add(history.getTimeoutFactor());
        }

        assertThat(factors).containsExactly(1, 2, 4, 8, 8);

        history.recordSuccess();
        assertThat(history.getTimeoutFactor()).isEqualTo(8);
    }

    @Test
    void failsJobForBlockedBatchWithoutLongerHolds() {
        for (int count = 1; count < 40; count++) {
            assertThat(history.recordFailure("cause", Map.of(0, 7L)).getKind())
                    .isEqualTo(BackupException.Kind.UNAVAILABLE);
            assertThat(history.getTimeoutFactor()).isOne();
        }

        BackupException failure = history.recordFailure("cause", Map.of(0, 7L));

        assertThat(failure.getKind()).isEqualTo(BackupException.Kind.INVALID);
        assertThat(failure).hasMessageContainingAll("cause", "refused_batch_parts");
    }
}
