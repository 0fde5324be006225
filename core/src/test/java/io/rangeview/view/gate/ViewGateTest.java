package io.rangeview.view.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.view.stream.ProbeStamp;
import java.util.BitSet;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ViewGateTest {
    private static final int VIEW_ID = 5;
    private static final GateStatus BUILDING = new GateStatus(GateStatus.Condition.BUILDING, 3, null);

    private final ViewGate gate = new ViewGate(2);

    @Test
    void opensRangeOnlyWhenEveryShardIsReadyAndReportsTheOldestProof() {
        gate.publishState(VIEW_ID, 0, createState(200, Map.of()));
        assertThat(gate.getStatus(VIEW_ID, 0).isReady()).isFalse();
        gate.publishState(VIEW_ID, 1, createState(100, Map.of()));
        assertThat(gate.getStatus(VIEW_ID, 0).oldestProof()).isEqualTo(new ProbeStamp(100, 100));
    }

    @Test
    void closesRangeBeforeTheWriteAndOpensAnotherOnlyAfterIt() {
        gate.publishState(VIEW_ID, 0, createState(100, Map.of()));
        gate.publishState(VIEW_ID, 1, createState(100, Map.of(0, BUILDING)));
        GateState nextState = createState(100, Map.of(1, BUILDING));
        gate.prepareState(VIEW_ID, 1, nextState);
        assertThat(gate.getCloseCount()).isEqualTo(1);
        assertThat(gate.getStatus(VIEW_ID, 0).isReady()).isFalse();
        assertThat(gate.getStatus(VIEW_ID, 1).isReady()).isFalse();
        gate.publishState(VIEW_ID, 1, nextState);
        assertThat(gate.getStatus(VIEW_ID, 0).isReady()).isTrue();
    }

    /** A cut's snapshot gets no frames of a removed range, so it must not be sealed. */
    @Test
    void reportsARangeAsGivenUpAfterTheNodeHasReleasedItsLastRangeOfTheView() {
        gate.publishState(VIEW_ID, 0, createState(100, Map.of()));
        gate.publishState(VIEW_ID, 1, createState(100, Map.of()));
        long closeCount = gate.getCloseCount();
        assertThat(gate.hasBuildStartedSince(VIEW_ID, 0, closeCount)).isFalse();

        for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
            gate.prepareState(VIEW_ID, shardIndex, GateState.EMPTY);
            gate.publishState(VIEW_ID, shardIndex, GateState.EMPTY);
        }

        assertThat(gate.hasBuildStartedSince(VIEW_ID, 0, closeCount)).isTrue();
    }

    private static GateState createState(long proofTime, Map<Integer, GateStatus> exceptions) {
        GateStatus ready = new GateStatus(GateStatus.Condition.READY, 0, new ProbeStamp(proofTime, proofTime));
        return new GateState(BitSet.valueOf(new long[] {0b11}), ready, exceptions);
    }
}
