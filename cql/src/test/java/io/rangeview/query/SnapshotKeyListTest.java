package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.ReadRequest;
import io.rangeview.schema.KeyRange;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SnapshotKeyListTest {
    private final QueryFixture fixture =
            new QueryFixture("CREATE TABLE stock (depot int, bay int, PRIMARY KEY (depot, bay))");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstReadListsAllKeysOfAClusteringIn(boolean isReversed) {
        fixture.executeQuery("SELECT * FROM stock WHERE depot = 0 AND bay IN (1, 5, 9) ORDER BY bay "
                + (isReversed ? "DESC" : "ASC"));

        List<ReadRequest> reads = List.copyOf(fixture.database.reads);
        List<KeyRange> readKeys = reads.stream().map(ReadRequest::keys).toList();
        assertThat(reads).extracting(ReadRequest::listsSnapshotKeys).containsExactly(true, false, false);
        assertThat(reads.getFirst().subranges()).isEqualTo(isReversed ? readKeys.reversed() : readKeys);
    }
}
