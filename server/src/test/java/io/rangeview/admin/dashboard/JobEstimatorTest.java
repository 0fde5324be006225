package io.rangeview.admin.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.JobStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobEstimatorTest {
    private final JobEstimator estimator = new JobEstimator();

    @Test
    void extrapolatesFromTheStartAtFirstAndFromRecentProgressLater() {
        assertThat(estimateRemainingMillis("RUNNING", 0, 1_000)).isNull();
        assertThat(estimateRemainingMillis("RUNNING", 10, 100_000)).isEqualTo(900_000);
        assertThat(estimateRemainingMillis("RUNNING", 55, 300_000)).isEqualTo(200_000);
    }

    @Test
    void ignoresTheTimeOfAPause() {
        estimateRemainingMillis("RUNNING", 50, 10_000);

        assertThat(estimateRemainingMillis("PAUSED", 50, 60_000)).isNull();
        assertThat(estimateRemainingMillis("RUNNING", 60, 62_000)).isEqualTo(8_000);
    }

    @Test
    void keepsTheProgressWhileAResumedJobHasNoReports() {
        estimateJob("PAUSED", 15, 10_000);

        assertThat(estimateJob("RUNNING", 0, 11_000).completedFraction()).isEqualTo(0.15);
        assertThat(estimateJob("RUNNING", 20, 12_000).completedFraction()).isEqualTo(0.2);
    }

    private Long estimateRemainingMillis(String state, long percentage, long nowMillis) {
        return estimateJob(state, percentage, nowMillis).remainingMillis();
    }

    private Dashboard.JobEstimate estimateJob(String state, long percentage, long nowMillis) {
        JobStatus job = new JobStatus(
                1,
                "BUILD",
                "ks.v",
                0,
                1,
                false,
                state,
                0,
                1,
                percentage,
                100,
                List.of(),
                0,
                0,
                0,
                0,
                0,
                null,
                false,
                2,
                false,
                null,
                null,
                null,
                null,
                List.of());
        return estimator.estimateJobs(List.of(job), _ -> List.of(), nowMillis).getFirst();
    }
}
