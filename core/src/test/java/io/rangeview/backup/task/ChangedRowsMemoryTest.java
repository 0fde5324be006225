package io.rangeview.backup.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.RetainedBytes;
import io.rangeview.table.apply.LongKeyRange;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.snapshot.RangeScan;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

final class ChangedRowsMemoryTest {
    @Test
    void retainsABoundedPartOfLongChangedKeys() {
        try (RangeScan scan = RangeScan.open(LongKeyRange.createRange().baseStore, TestRange.KEYSPACE)
                .orElseThrow()) {
            ChangedRows changedRows = new ChangedRows(scan, LongKeyRange.INDEX_BEFORE_WRITES);

            assertThat(changedRows.readRows(new ArrayList<>())).isTrue();

            assertThat(RetainedBytes.countArrayBytes(changedRows) - RetainedBytes.countArrayBytes(scan))
                    .as("bytes that one task retains")
                    .isLessThan(32 << 20);
        }
    }
}
