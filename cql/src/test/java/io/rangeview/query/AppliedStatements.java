package io.rangeview.query;

import io.rangeview.coordinator.Database;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.QueryOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A {@link QueryFixture} for the tests of other packages, with one clock for its coordinator and its range. */
public final class AppliedStatements {
    private final QueryFixture fixture;

    public AppliedStatements(String... statements) {
        fixture = new QueryFixture(statements);
    }

    public static ClientState createClient(long writerId) {
        return new ClientState(QueryFixture.SUPERUSER.keyspace(), writerId, null).withSuperuser("admin");
    }

    public Database getDatabase() {
        return fixture.database;
    }

    public long getNowMicros() {
        return TimeUnit.MILLISECONDS.toMicros(fixture.database.clusterTime.toEpochMilli());
    }

    /** @param duration whole milliseconds */
    public void advanceTime(Duration duration) {
        fixture.database.clusterTime = fixture.database.clusterTime.plus(duration);
        fixture.database.advanceTime(duration);
    }

    public void executeWrite(String text, long timestampMicros, ClientState client) {
        var options = new QueryOptions(List.of(), null, false, 0, null, timestampMicros);
        fixture.waitForResult(fixture.processor.executeQuery(text, options, client));
    }

    public List<Object> selectValues(String text) {
        return fixture.selectValues(text);
    }
}
