package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.rangeview.query.api.BatchKind;
import io.rangeview.query.api.BatchRequest;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.schema.Values;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchTest {
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE copies (isbn int, copy int, holder text, PRIMARY KEY (isbn, copy))",
            "CREATE TABLE loans (holder text PRIMARY KEY, isbns list<int>) WITH default_time_to_live = 500");

    @Test
    void sendsOneWriteForEachPartition() {
        fixture.executeQuery(
                "BEGIN UNLOGGED BATCH INSERT INTO copies (isbn, copy) VALUES (1, 1); DELETE FROM copies WHERE isbn IN (1, 2) AND copy = 2;"
                        + " UPDATE copies SET holder = 'ana' WHERE isbn = 1 AND copy = 3 APPLY BATCH");

        assertThat(fixture.database.writes)
                .extracting(write -> write.operations().size())
                .containsExactlyInAnyOrder(3, 1);
    }

    @Test
    void bindsMarkersAcrossTablesWithEachStatementsTimestampAndTtl() {
        PreparedStatement batch = fixture.prepareStatement(
                "BEGIN BATCH UPDATE copies USING TIMESTAMP ? SET holder = 'ana' WHERE isbn = ? AND copy = 1"
                        + " UPDATE loans SET isbns = isbns + [?] WHERE holder = 'ana' APPLY BATCH");

        fixture.executePrepared(batch, Values.encodeBigint(5), Values.encodeInt(1), Values.encodeInt(1));

        assertThat(batch.variables())
                .extracting(ColumnSpecification::table)
                .containsExactly("copies", "copies", "loans");
        assertThat(batch.partitionKeyIndexes()).containsExactly(1);
        assertThat(fixture.selectRows("SELECT writetime(holder), ttl(holder) FROM copies"))
                .containsExactly(createRow(5L, null));
        assertThat(fixture.selectValues("SELECT ttl(isbns[0]) FROM loans"))
                .doesNotContainNull()
                .hasSize(1);
    }

    @Test
    void executesMessageOfPreparedAndUnpreparedStatements() {
        byte[] id = fixture.prepareStatement("UPDATE loans SET isbns += [?] WHERE holder = 'ana'")
                .id();

        executeMessage(
                new BatchRequest.PreparedEntry(id, List.of(Values.encodeInt(2))),
                new BatchRequest.PreparedEntry(id, List.of(Values.encodeInt(1))),
                new BatchRequest.TextEntry(
                        "INSERT INTO copies (isbn, copy) VALUES (?, 1)", List.of(Values.encodeInt(2))));

        assertThat(fixture.selectValues("SELECT isbns FROM loans")).containsExactly(List.of(2, 1));
        assertThat(fixture.selectValues("SELECT isbn FROM copies")).containsExactly(2);
    }

    @Test
    void namesUnpreparedEntryAndWritesNothing() {
        byte[] id = new byte[16];

        QueryException.UnpreparedBatchEntry exception = catchThrowableOfType(
                QueryException.UnpreparedBatchEntry.class,
                () -> executeMessage(
                        new BatchRequest.TextEntry("DELETE FROM copies WHERE isbn = 1", List.of()),
                        new BatchRequest.PreparedEntry(id, List.of())));

        assertThat(exception.getId()).isEqualTo(id);
        assertThat(fixture.database.writes).isEmpty();
    }

    @Test
    void limitsTheColumnsOfDistinctJsonStatements() {
        String columns = IntStream.range(1, 125)
                .mapToObj(index -> ", c" + index + " int")
                .collect(Collectors.joining());
        fixture.executeQuery("CREATE TABLE wide (id int PRIMARY KEY" + columns + ")");
        List<String> texts = IntStream.rangeClosed(0, QueryLimits.MAX_BATCH_COLUMN_COUNT / 125)
                .mapToObj("INSERT INTO wide JSON '{\"id\":1,\"c1\":%d}' DEFAULT UNSET;"::formatted)
                .toList();
        BatchRequest.Entry[] entries = texts.stream()
                .map(text -> new BatchRequest.TextEntry(text, List.of()))
                .toArray(BatchRequest.Entry[]::new);

        assertRefused(() -> executeMessage(entries), QueryException.Kind.INVALID, "table columns");
        fixture.assertInvalid("BEGIN BATCH " + String.join(" ", texts) + " APPLY BATCH", "table columns");
        assertRefused(
                () -> fixture.prepareStatement("BEGIN BATCH " + texts.getFirst().repeat(700) + " APPLY BATCH"),
                QueryException.Kind.INVALID,
                "plan of a prepared statement");

        var preparedEntry = new BatchRequest.PreparedEntry(
                fixture.prepareStatement(texts.getFirst()).id(), List.of());
        executeMessage(Collections.nCopies(texts.size(), preparedEntry).toArray(BatchRequest.Entry[]::new));
        assertThat(fixture.selectValues("SELECT c1 FROM wide")).containsExactly(0);
    }

    @Test
    void limitsMessageAsWhole() {
        BatchRequest.Entry largeEntry = new BatchRequest.TextEntry(
                "UPDATE copies SET holder = ? WHERE isbn = 1 AND copy = 1",
                List.of(new byte[PartitionWrite.MAX_BYTES / 2]));
        BatchRequest.Entry[] manyEntries = Collections.nCopies(QueryLimits.MAX_BATCH_STATEMENT_COUNT + 1, largeEntry)
                .toArray(BatchRequest.Entry[]::new);

        assertRefused(() -> executeMessage(largeEntry, largeEntry), QueryException.Kind.INVALID, "size of the write");
        assertRefused(() -> executeMessage(manyEntries), QueryException.Kind.INVALID, "number of statements");
        assertRefused(
                () -> executeMessage(new BatchRequest.TextEntry("TRUNCATE copies", List.of())),
                QueryException.Kind.INVALID,
                "only INSERT, UPDATE and DELETE");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            USING TTL 1       | DELETE FROM copies WHERE isbn = 1                               | cannot have USING TTL
            USING TIMESTAMP 1 | DELETE FROM copies USING TIMESTAMP 2 WHERE isbn = 1             | not on both
            USING TIMESTAMP 1 | DELETE FROM copies WHERE isbn = 1 AND copy = 1 IF EXISTS        | cannot have USING TIMESTAMP
            ``                | INSERT INTO loans (holder) VALUES ('ana') USING TTL -1          | from 0 to 630720000
            ``                | UPDATE loans SET isbns += [1], isbns -= [1], isbns[0] = 1 WHERE holder = 'ana' | list isbns by index
            ``                | DELETE isbns[0] FROM loans WHERE holder = 'ana'                 | list isbns by index
            ``                | INSERT INTO loans (holder) VALUES (null)                        | null value for holder
            """)
    void refusesWholeBatchBeforeWriting(String using, String statement, String expectedText) {
        fixture.assertInvalid(
                "BEGIN BATCH " + using + " INSERT INTO copies (isbn, copy) VALUES (1, 1); " + statement
                        + " APPLY BATCH",
                expectedText);

        assertThat(fixture.database.writes).isEmpty();
    }

    @Test
    void changesAListByIndexInABatchThatIsUnloggedOrHasOnePartition() {
        String update = "UPDATE loans SET isbns[1] = 9 WHERE holder = 'ana' APPLY BATCH";
        String unloggedBatch = "BEGIN UNLOGGED BATCH INSERT INTO copies (isbn, copy) VALUES (1, 1); " + update;
        fixture.assertInvalid(unloggedBatch, "out of bounds");
        assertThat(fixture.database.writes).isEmpty();

        fixture.executeQuery("UPDATE loans SET isbns = [1, 2] WHERE holder = 'ana'");
        fixture.executeQuery(unloggedBatch);
        fixture.executeQuery("BEGIN BATCH " + update.replace("[1]", "[0]"));

        assertThat(fixture.selectValues("SELECT isbns FROM loans")).containsExactly(List.of(9, 9));
    }

    private void executeMessage(BatchRequest.Entry... entries) {
        fixture.waitForResult(fixture.processor.executeBatch(
                new BatchRequest(BatchKind.LOGGED, List.of(entries)), QueryOptions.DEFAULT, fixture.client));
    }
}
