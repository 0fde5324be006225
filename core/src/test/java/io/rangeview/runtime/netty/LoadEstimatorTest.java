package io.rangeview.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.rangeview.runtime.CpuMeter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadEstimatorTest {
    private double idleShare;

    private double foreignShare;
    private LoadEstimator estimator = createEstimator(2);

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

    @ParameterizedTest
    @CsvSource({
        "2, 0.2, 0.05, 0.8, true, true",
        "2, 0.2, 0.05, 0.99, true, false",
        "2, 0.2, 0.25, 0.8, false, false",
        "2, 0.7, 0.05, 0.4, false, false",
        "1, 0.2, 0.05, 0.8, false, false"
    })
    void needsRealTimeOnlyOnBusyCpusOfItsOwn(
            int cpuCount,
            double newIdleShare,
            double newForeignShare,
            double loopUtilization,
            boolean isExpectedForLogWriter,
            boolean isExpectedForLoop) {
        estimator = createEstimator(cpuCount);
        idleShare = newIdleShare;
        foreignShare = newForeignShare;

        addSamples(100, loopUtilization, 0.2);

        assertThat(estimator.needsRealTimeLogWriter()).isEqualTo(isExpectedForLogWriter);
        assertThat(estimator.needsRealTimeLoop()).isEqualTo(isExpectedForLoop);
    }

    @Test
    void keepsRealTimeBesideALittleForeignLoadAndEndsItOnceTheCpusAreNotMeasured() {
        idleShare = 0.2;
        addSamples(100, 0.8, 0.5);
        foreignShare = 0.25;
        addSamples(100, 0.8, 0.5);
        assertThat(estimator.needsRealTimeLoop()).isTrue();

        estimator.addSample(0.8, 0.5, false);

        assertThat(estimator.needsRealTimeLoop()).isFalse();
    }

    @Test
    void loopLeavesRealTimeForTenSecondsAfterALastingBacklogOfTheWorkers() {
        idleShare = 0.1;
        addSamples(100, 0.6, 0.5);
        recordWorkerWaits(2, true);
        recordWorkerWaits(1, false);
        recordWorkerWaits(2, true);
        assertThat(estimator.needsRealTimeLoop()).isTrue();

        recordWorkerWaits(1, true);
        recordWorkerWaits(49, false);
        assertThat(estimator.needsRealTimeLoop()).isFalse();
        assertThat(estimator.needsRealTimeLogWriter()).isTrue();

        recordWorkerWaits(1, false);
        assertThat(estimator.needsRealTimeLoop()).isTrue();
    }

    private void recordWorkerWaits(int sampleCount, boolean hasOverdueTasks) {
        for (int index = 0; index < sampleCount; index++) {
            estimator.recordWorkerWaits(hasOverdueTasks);
        }
    }

    private LoadEstimator createEstimator(int cpuCount) {
        CpuMeter meter = new CpuMeter() {
            @Override
            public int getCpuCount() {
                return cpuCount;
            }

            @Override
            public double measureIdleShare() {
                return idleShare;
            }

            @Override
            public double getForeignShare() {
                return foreignShare;
            }
        };
        return new LoadEstimator(meter, cpuCount);
    }

    private void addSamples(int sampleCount, double loopUtilization, double busyWorkerCount) {
        for (int count = 0; count < sampleCount; count++) {
            estimator.addSample(loopUtilization, busyWorkerCount, true);
        }
    }
}
