package io.rangeview.view.paging;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.CutKeys;
import io.rangeview.request.CutOperation;
import io.rangeview.request.ViewKeyChange;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.apply.FeedRow;
import io.rangeview.table.row.RowMutation;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class KeyChangeLogTest {
    private static final KeyRange KEYS = RowKeys.getTokenKeyRange(1, 5, 5);
    private static final CutKeys CUT_KEYS = new CutKeys(List.of(KEYS));

    private static final KeyChangeLog.Filter ALL_CHANGES =
            KeyChangeLog.createFilter(CutOperation.LIST_CHANGES, List.of());

    private final KeyChangeLog log = new KeyChangeLog();

    @Test
    void listsTheChangesOfTheGivenKeysAndTimes() {
        addDelete(KEYS.start(), 9);
        addDelete(KEYS.end(), 10);
        addDelete(KEYS.start(), 10);

        assertThat(log.encodeChanges(CUT_KEYS, 10, ALL_CHANGES, Integer.MAX_VALUE))
                .isEqualTo(new ViewKeyChange(KEYS.start(), 1, true).toBytes());
    }

    @Test
    void listsNothingForATimeWhoseChangesAreEvicted() {
        addDelete(KEYS.start(), 10);
        for (int index = 0; index < 200; index++) {
            addDelete(Arrays.copyOf(KEYS.end(), 50_000), 20 + index);
        }

        assertThat(log.encodeChanges(CUT_KEYS, 10, ALL_CHANGES, Integer.MAX_VALUE))
                .isNull();
        assertThat(log.encodeChanges(CUT_KEYS, 200, ALL_CHANGES, Integer.MAX_VALUE))
                .isEmpty();
    }

    private void addDelete(byte[] key, long timeMicros) {
        log.addRow(
                new FeedRow()
                        .setMutation(RowMutation.createDelete(key, List.of()).withBaseKeyHash(6)),
                timeMicros);
    }
}
