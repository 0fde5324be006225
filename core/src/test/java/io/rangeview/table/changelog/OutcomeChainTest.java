package io.rangeview.table.changelog;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.RequestException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class OutcomeChainTest {
    private static final WriteId ID = new WriteId(1, 1, 1, 0);
    private static final WriteOutcome SUCCESS = new WriteOutcome(ID, null);
    private static final WriteOutcome REFUSAL =
            new WriteOutcome(ID, new RequestException(RequestException.Kind.INVALID, "refused"));

    @Test
    void writeWithoutEffectHasAnotherChainThanARecordedOrUnrecordedRefusal() {
        assertThat(computeChain(SUCCESS, true)).isNotIn(computeChain(REFUSAL, true), computeChain(null, true));
    }

    @Test
    void entriesOfEarlierFormatsKeepTheirChain() {
        assertThat(computeChain(SUCCESS, false)).isEqualTo(computeChain(null, false));
    }

    private static long computeChain(@Nullable WriteOutcome outcome, boolean hashesSuccess) {
        return EntryChanges.create(2, 7, outcome, List.of(), hashesSuccess).chain();
    }
}
