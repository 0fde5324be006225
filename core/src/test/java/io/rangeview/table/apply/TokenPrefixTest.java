package io.rangeview.table.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.SegmentChange;
import io.rangeview.table.entry.EntryFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TokenPrefixTest {
    private final TestRange range = new TestRange();

    @Test
    void storedChangesNameTheirViewRangeInALayoutOfMoreRanges() {
        RangeLayout finestLayout = new RangeLayout(1 << SegmentChange.TOKEN_PREFIX_BIT_COUNT);
        for (int depot = 0; depot < 50; depot++) {
            AppliedBatch batch = range.applyBatch(encodeMove(depot, EntryFormat.FORMAT_8));

            assertThat(listStoredPrefixes())
                    .isNotEmpty()
                    .isEqualTo(batch.deltas().decodeDeltas().stream()
                            .map(delta -> finestLayout.getRange(
                                    RowKeys.getToken(delta.mutation().key())))
                            .toList());
        }
    }

    @Test
    void changesOfFormat7HaveNone() {
        range.apply(encodeMove(1, EntryFormat.FORMAT_7));

        assertThat(listStoredPrefixes()).containsExactly(SegmentChange.NO_TOKEN_PREFIX);
    }

    private byte[] encodeMove(int depot, EntryFormat format) {
        byte[] command = range.encodeWrite(WriteTimestamp.NONE, TestRange.update(1, TestRange.DEPOT, "depot" + depot));
        format.writeFormat(command);
        return command;
    }

    private List<Integer> listStoredPrefixes() {
        EntryChanges entry = new ChangeLog(range.baseStore, TestRange.KEYSPACE)
                .findLastRecord()
                .entries()
                .getFirst();
        return entry.rowChanges().getFirst().segmentChanges().stream()
                .map(SegmentChange::tokenPrefix)
                .toList();
    }
}
