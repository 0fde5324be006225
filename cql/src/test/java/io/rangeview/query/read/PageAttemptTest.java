package io.rangeview.query.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.read.PageRestartException.LostSnapshot;
import io.rangeview.query.read.PageRestartException.UnretainedEnd;
import io.rangeview.query.read.PageRestartException.UnusablePreviousSnapshot;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.netty.SystemClock;
import io.rangeview.schema.KeyRange;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class PageAttemptTest {
    private static final KeyRange END_KEYS = new KeyRange(new byte[] {1}, new byte[] {2});
    private static final KeyRange OTHER_KEYS = new KeyRange(new byte[] {2}, new byte[] {3});

    private final PageAttempt firstAttempt = PageAttempt.createFirstAttempt(
            new Execution(null, new SystemClock(), 1, null, QueryOptions.DEFAULT, null, null, null, null), null);

    @Test
    void repeatsAPageOnceAsSerialAfterAnUnprovenExpiry() {
        assertThat(listRestarts(new RequestException(RequestException.Kind.UNPROVEN_EXPIRY, "expiry")))
                .extracting(attempt -> attempt.execution().options().isSerial())
                .containsExactly(true);
    }

    @Test
    void repeatsAPageTwiceWithinItsDeadlineAfterALostSnapshot() {
        assertThat(listRestarts(createRestart(new LostSnapshot())))
                .extracting(PageAttempt::deadlineNanos)
                .containsExactly(firstAttempt.deadlineNanos(), firstAttempt.deadlineNanos());
    }

    @Test
    void verifiesEarlierRowsOnceWithoutThePreviousSnapshot() {
        assertThat(listRestarts(createRestart(new UnusablePreviousSnapshot())))
                .extracting(PageAttempt::verifiesEarlierRows)
                .containsExactly(true);
    }

    @Test
    void retainsASnapshotAtThePageEndAndThenInEveryRead() {
        List<PageAttempt> restarts = listRestarts(createRestart(new UnretainedEnd(END_KEYS)));

        assertThat(restarts)
                .extracting(attempt -> attempt.requiresSnapshot(END_KEYS))
                .containsExactly(true, true);
        assertThat(restarts)
                .extracting(attempt -> attempt.requiresSnapshot(OTHER_KEYS))
                .containsExactly(false, true);
    }

    @Test
    void doesNotRepeatARefusedPage() {
        assertThat(listRestarts(new RequestException(RequestException.Kind.OVERLOADED, "overload")))
                .isEmpty();
    }

    private static PageRestartException createRestart(PageRestartException.Reason reason) {
        return new PageRestartException(reason, RequestException.createExpiredPage());
    }

    /** Returns the attempts after the first if each ends with {@code failure}. */
    private List<PageAttempt> listRestarts(Throwable failure) {
        return Stream.iterate(firstAttempt, Objects::nonNull, attempt -> attempt.findNextAttempt(failure))
                .skip(1)
                .limit(10)
                .toList();
    }
}
