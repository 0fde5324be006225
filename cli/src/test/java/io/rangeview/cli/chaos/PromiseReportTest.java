package io.rangeview.cli.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.bench.checker.ViolationKind;
import io.rangeview.bench.checker.Violations;
import io.rangeview.bench.workload.HistoryListener.Read;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PromiseReportTest {
    private static final Violations NO_VIOLATIONS = new Violations(0, new TreeMap<>(), List.of());
    private static final Read REFUSED_VIEW_READ = new Read(true, false, false, false, 0, NO_VIOLATIONS);

    private final PromiseReport report = new PromiseReport();
    private final Timeline timeline = new Timeline(report::handleNote, new PrintWriter(Writer.nullWriter()));

    @Test
    void historyWithoutFinalCheckFails() {
        assertThat(report.findFailure()).contains("the history ends before the final check");
        timeline.recordFinish();
        assertThat(report.findFailure()).isEmpty();
    }

    @Test
    void lostWriteViolatesP1() {
        report.handleRead(new Read(false, true, false, true, 1, createViolation(ViolationKind.LOST_WRITE)));
        assertViolated("P1");
    }

    @Test
    void extraRowInFinalViewScanViolatesP3() {
        report.handleRead(new Read(true, true, false, true, 1, createViolation(ViolationKind.EXTRA_ROW)));
        assertViolated("P2, P3");
    }

    @Test
    void oldValueViolatesP4OnlyDuringRepair() {
        var read = new Read(true, false, false, true, 1, createViolation(ViolationKind.OLD_VALUE));
        report.handleRead(read);
        assertViolated("P2");
        timeline.beginInterval(Promise.P4);
        report.handleRead(read);
        assertViolated("P2, P4");
    }

    @Test
    void missingRowOfBuildingViewViolatesP5() {
        report.handleRead(new Read(true, false, true, true, 0, createViolation(ViolationKind.MISSING_ROW)));
        assertViolated("P2, P5");
    }

    @Test
    void refusedReadViolatesP6OnlyWhileOneNodeIsDead() {
        timeline.recordFinish();
        timeline.beginInterval(Promise.P6);
        timeline.endInterval(Promise.P6);
        report.handleRead(REFUSED_VIEW_READ);
        assertThat(report.findFailure()).isEmpty();
        timeline.beginInterval(Promise.P6);
        report.handleRead(REFUSED_VIEW_READ);
        assertViolated("P6");
    }

    @Test
    void failedCheckEndsRunAndIsRecorded() {
        assertThatThrownBy(() -> timeline.checkPromise(Promise.RECOVERY, false, "node1 kept a damaged disk"))
                .hasMessageContaining("node1 kept a damaged disk");
        assertViolated("RECOVERY");
    }

    private void assertViolated(String promises) {
        assertThat(report.findFailure()).contains("the history violates " + promises);
    }

    private static Violations createViolation(ViolationKind kind) {
        return new Violations(1, new TreeMap<>(Map.of(kind, 1L)), List.of("time " + kind));
    }
}
