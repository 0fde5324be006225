package io.rangeview.protocol;

import static io.rangeview.query.api.IssueSchema.EXPIRED;
import static io.rangeview.query.api.IssueSchema.NOT_LATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.IssueSchema;
import io.rangeview.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateRequestDetectorTest {
    private static final long SECOND = 1_000_000;

    private final LateRequestDetector detector = new LateRequestDetector();

    @Test
    void oldTimestampIsLateOnlyIfItsConnectionShowsTheDelay() {
        recordTicks(0, 100);

        assertThat(findSchema(100, 3600, 0)).isEqualTo(NOT_LATE);
        assertThat(findSchema(100, 13, 13)).isEqualTo(new IssueSchema(87, 1));
        assertThat(findSchema(100, 90, 90)).as("a retry with a fixed timestamp").isEqualTo(NOT_LATE);
        assertThat(findSchema(100, 0, 90)).as("a corrected clock").isEqualTo(NOT_LATE);
    }

    @Test
    void pauseShowsTheDelayUntilItsBacklogIsRead() {
        recordTicks(0, 10);
        assertThat(findSchema(280, 265, 0)).isEqualTo(EXPIRED);

        recordTicks(280, 281);
        assertThat(findSchema(281, 265, 0)).isEqualTo(EXPIRED);
        assertThat(findSchema(281, 13, 0)).isEqualTo(new IssueSchema(10, 1));
        assertThat(findSchema(281, 1, 0)).isEqualTo(NOT_LATE);

        recordTicks(282, 300);
        assertThat(findSchema(300, 265, 0)).isEqualTo(NOT_LATE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 270})
    @ExpectedFailure(message = "[schema of the delayed request]")
    void detectsTheDelaysThatOnlyTheDriverKnows(int delaySeconds) {
        recordTicks(0, 300);

        assertThat(findSchema(300, delaySeconds, delaySeconds))
                .as("schema of the delayed request")
                .isNotEqualTo(NOT_LATE);
    }

    /** The schema version equals the second. */
    private void recordTicks(int firstSecond, int lastSecond) {
        for (int second = firstSecond; second <= lastSecond; second++) {
            detector.recordTick(second * SECOND, new IssueSchema(second, 1));
        }
    }

    private IssueSchema findSchema(int nowSeconds, int ageSeconds, int connectionDelaySeconds) {
        return detector.findIssueSchema(nowSeconds * SECOND, ageSeconds * SECOND, connectionDelaySeconds * SECOND);
    }
}
