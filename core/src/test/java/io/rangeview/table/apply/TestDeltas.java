package io.rangeview.table.apply;

import io.rangeview.codec.ScratchBuffer;
import io.rangeview.table.edit.ApplyBudget;
import java.util.List;

/** Gives the tests of other packages the {@link DeltaCollector}. */
public final class TestDeltas {
    private TestDeltas() {}

    public static ViewDeltas encodeDeltas(List<ViewDelta> deltas) {
        DeltaCollector collector = new DeltaCollector(new ApplyBudget(_ -> {}), new ScratchBuffer(0));
        deltas.forEach(delta -> collector.addDelta(delta.index(), delta.viewId(), delta.viewRange(), delta::mutation));
        return collector.getDeltas();
    }
}
