package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.QueryException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ClosedConnectionTest {
    private final QueryFixture fixture =
            new QueryFixture("CREATE TABLE loans (branch int, id int, PRIMARY KEY (branch, id))");

    @ParameterizedTest
    @ValueSource(strings = {"SELECT COUNT(*) FROM loans WHERE branch = 1", "SELECT * FROM loans"})
    void readStartsNoFurtherReplicaReadOnceItsConnectionIsClosed(String statement) {
        for (int id = 0; id < 100; id++) {
            fixture.executeQuery("INSERT INTO loans (branch, id) VALUES (1, " + id + ")");
        }
        fixture.client = fixture.client.withConnection(() -> fixture.database.reads.size() < 2);

        QueryFixture.assertRefused(
                () -> fixture.executeQuery(statement), QueryException.Kind.READ_TIMEOUT, "its connection is closed");

        assertThat(fixture.database.reads).hasSize(2);
    }
}
