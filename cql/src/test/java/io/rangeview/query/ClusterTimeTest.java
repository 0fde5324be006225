package io.rangeview.query;

import io.rangeview.query.api.QueryException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ClusterTimeTest {
    @ParameterizedTest
    @ValueSource(strings = {"now()", "currentTimestamp()"})
    void refusesATimeFunctionWithoutTheClusterTime(String call) {
        QueryFixture fixture = new QueryFixture();
        fixture.database.isClockSynchronized = false;
        QueryFixture.assertRefused(
                () -> fixture.executeQuery("SELECT " + call + " FROM system.numbers"),
                QueryException.Kind.UNAVAILABLE,
                "majority of clocks");
    }
}
