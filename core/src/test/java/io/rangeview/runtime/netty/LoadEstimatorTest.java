package io.rangeview.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.rangeview.runtime.CpuMeter;
import org.junit.jupiter.api.Test;

class LoadEstimatorTest {
    private double idleShare;

    private final LoadEstimator estimator = new LoadEstimator(
            new CpuMeter() {
                @Override
                public int getCpuCount() {
                    return 2;
                }

                @Override
                public double measureIdleShare() {
                    return idleShare;
                }
            },
            2);

    @Test
    void countsOtherProcessesAsLoadButNotAsPressure() {
        idleShare = 0.1;

        addSamples(100, 0.4, 0.2);

        assertThat(estimator.getBusyShare()).isCloseTo(0.9, within(0.01));
        assertThat(estimator.getPressure()).isZero();
    }

    @Test
    void usesTheForegroundShareWhileTheIdleShareIsUnknown() {
        addSamples(100, 0.4, 0.2);

        assertThat(estimator.getBusyShare()).isCloseTo(0.3, within(0.01));
    }

    @Test
    void countsTheLoopTowardThePressure() {
        addSamples(100, 0.9, 0.5);

        assertThat(estimator.getPressure()).isCloseTo(0.5, within(0.01));
    }

    @Test
    void hasNoPressureAfterAShortStall() {
        addSamples(100, 0.6, 0.4);
        addSamples(1, 1, 2);

        assertThat(estimator.getPressure()).isZero();
    }

    private void addSamples(int sampleCount, double loopUtilization, double busyWorkerCount) {
        for (int count = 0; count < sampleCount; count++) {
            estimator.addSample(loopUtilization, busyWorkerCount, true);
        }
    }
}
