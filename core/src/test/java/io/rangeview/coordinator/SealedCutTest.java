package io.rangeview.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.RetainedCut;
import io.rangeview.request.SnapshotId;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class SealedCutTest {
    /** An isolated node opens such a cut. */
    @Test
    void cutWithoutSnapshotsHasNoHistory() {
        var request = new ReadRequest(2, 1, KeyRange.ofPrefix(new byte[] {0}), false, List.of(), 1, false);
        var cut = new SealedCut(null, new RangeLayout(1), null, request, new RetainedCut(List.of()), false, null);
        var earlierCut = new RetainedCut(List.of(new RetainedCut.Member(new SnapshotId(1, 0, 1, 0, 0), new BitSet())));

        assertThat(cut.listChangesOfRemovedRows(earlierCut, List.of())).isCompletedWithValue(Optional.empty());
    }
}
