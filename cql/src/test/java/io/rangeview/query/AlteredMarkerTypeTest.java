package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.DriverTraits;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryException.Kind;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.api.RequestOrigin;
import io.rangeview.request.Attempt;
import io.rangeview.request.IssueTime;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Values;
import io.rangeview.testing.ExpectedFailure;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A driver encodes an object by the field names that it got when it prepared the statement. */
class AlteredMarkerTypeTest {
    private static final String UPDATE = "UPDATE books SET size = ? WHERE id = 1";
    private static final byte[] SIZE = Values.encodeFields(List.of(Values.encodeInt(5)));

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TYPE size (width int)", "CREATE TABLE books (id int PRIMARY KEY, size frozen<size>)");
    private PreparedStatement statement;

    @BeforeEach
    void prepareUpdate() {
        useClient(1);
        statement = fixture.prepareStatement(UPDATE);
    }

    @Test
    void refusesAStatementThatWasPreparedBeforeAFieldWasRenamed() {
        fixture.executeQuery("ALTER TYPE size RENAME width TO breadth");

        assertRefused(() -> fixture.executePrepared(statement, SIZE), Kind.INVALID, "Prepare it again");
    }

    @Test
    void makesEachClientPrepareAgainUnderTheSameIdAfterAFieldWasAdded() {
        fixture.executeQuery("ALTER TYPE size ADD height int");
        useClient(2);
        fixture.prepareStatement(UPDATE);
        useClient(1);

        assertRefused(() -> fixture.executePrepared(statement, SIZE), Kind.UNPREPARED, "fields");

        assertThat(fixture.prepareStatement(UPDATE).id()).isEqualTo(statement.id());
        fixture.executePrepared(statement, SIZE);
        assertThat(fixture.selectValues("SELECT size.width FROM books")).containsExactly(5);
    }

    @Test
    void keepsAStatementPreparedAfterAResultColumnWasAdded() {
        PreparedStatement select = fixture.prepareStatement("SELECT * FROM books WHERE size = ? ALLOW FILTERING");
        fixture.executePrepared(statement, SIZE);
        fixture.executeQuery("ALTER TABLE books ADD title text");

        assertThat(fixture.executePrepared(select, SIZE)).isInstanceOf(QueryResult.Rows.class);
    }

    /** The Python driver prepares again, but keeps its old fields, and so omits one that the application has set. */
    @Test
    void keepsAnAddedFieldThatTheDriverOmitsOrRefusesTheWrite() {
        fixture.executeQuery("ALTER TYPE size ADD height int");
        fixture.executeQuery("UPDATE books SET size = {width: 1, height: 2} WHERE id = 1");
        fixture.prepareStatement(UPDATE);

        try {
            fixture.executePrepared(statement, SIZE);
        } catch (QueryException refusal) {
            assertThat(refusal.getKind()).isEqualTo(Kind.INVALID);
        }

        assertThat(fixture.selectValues("SELECT size.height FROM books"))
                .as("the added field")
                .containsExactly(2);
    }

    /** The Node driver has prepared the statement again, but has discarded the result or had already encoded the request. */
    @Test
    void challengesOldFieldsOnceIfTheDriverRefreshesThem() {
        fixture.executeQuery("ALTER TYPE size ADD height int");
        fixture.prepareStatement(UPDATE);
        Attempt attempt = new Attempt(1, 0, Attempt.Declaration.NONE, false, Attempt.Confirmation.NONE);
        RequestOrigin origin = new RequestOrigin(IssueTime.UNKNOWN, 0, 0, 0, attempt, Schema.EMPTY);
        fixture.client = fixture.client
                .withDriverTraits(new DriverTraits(true, true, true, true))
                .withOrigin(origin);

        assertThatThrownBy(() -> fixture.executePrepared(statement, SIZE)).isInstanceOf(QueryException.Challenge.class);
        assertThat(fixture.selectValues("SELECT id FROM books")).isEmpty();
        fixture.executePrepared(statement, Values.encodeFields(Arrays.asList(Values.encodeInt(4), null)));
        assertThat(fixture.selectValues("SELECT size.width FROM books")).containsExactly(4);

        fixture.client = fixture.client.withOrigin(origin.toConfirmed(0, Schema.EMPTY));
        fixture.executePrepared(statement, SIZE);
        assertThat(fixture.selectValues("SELECT size.width FROM books")).containsExactly(5);
    }

    /** The value is never sent, and the request equals that of an application which does not know the field. */
    @Test
    @ExpectedFailure(message = "[the first value of the added field]")
    void storesTheFirstValueOfAnAddedFieldThatTheDriverOmitsOrRefusesTheWrite() {
        fixture.executeQuery("ALTER TYPE size ADD height int");
        fixture.prepareStatement(UPDATE);

        try {
            fixture.executePrepared(statement, SIZE);
        } catch (QueryException refusal) {
            assertThat(refusal.getKind()).isEqualTo(Kind.INVALID);
        }

        assertThat(fixture.selectValues("SELECT size.height FROM books"))
                .as("the first value of the added field")
                .doesNotContainNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE shelves SET whole = ? WHERE id = 1 AND level = 1                            | true
            UPDATE shelves SET whole = ? WHERE id = 1 AND level = 2                            | false
            UPDATE shelves SET whole = ? WHERE id = 2 AND level = 1                            | false
            UPDATE shelves SET whole = ? WHERE id IN (1, 2) AND level IN (1, 2)                | true
            UPDATE shelves SET whole = ? WHERE id = 1 AND level = 1 IF EXISTS                  | true
            INSERT INTO shelves (id, level, whole) VALUES (1, 1, ?)                            | true
            INSERT INTO shelves (id, level, shared) VALUES (1, 3, ?)                           | true
            BEGIN BATCH UPDATE shelves SET whole = ? WHERE id = 1 AND level = 1; APPLY BATCH   | true
            UPDATE shelves SET slots[1] = ? WHERE id = 1 AND level = 1                         | true
            UPDATE shelves SET slots[2] = ? WHERE id = 1 AND level = 1                         | false
            UPDATE shelves SET slots = {2: ?} WHERE id = 1 AND level = 1                       | true
            UPDATE shelves SET slots = slots + {1: ?} WHERE id = 1 AND level = 1               | true
            UPDATE shelves SET slots = slots + {3: ?} WHERE id = 1 AND level = 1               | false
            UPDATE shelves SET history = history + [?] WHERE id = 1 AND level = 1              | false
            UPDATE shelves SET history[0] = ? WHERE id = 1 AND level = 1                       | true
            UPDATE shelves SET whole = {width: 1}, slots[2] = ? WHERE id = 1 AND level = 1     | false
            """)
    void refusesOnlyAWriteThatWouldEraseAnOmittedField(String text, boolean isRefused) {
        fixture.executeQuery("ALTER TYPE size ADD height int");
        fixture.executeQuery("CREATE TABLE shelves (id int, level int, whole size, shared frozen<size> STATIC,"
                + " slots map<int, frozen<size>>, history list<frozen<size>>, PRIMARY KEY (id, level))");
        fixture.executeQuery("INSERT INTO shelves (id, level, whole, shared, slots, history)"
                + " VALUES (1, 1, {height: 2}, {height: 2}, {1: {height: 2}, 2: {width: 1}}, [{height: 2}])");
        fixture.executeQuery("INSERT INTO shelves (id, level, whole) VALUES (1, 2, {width: 1})");
        List<?> previousRows = fixture.selectValues("SELECT JSON * FROM shelves");
        PreparedStatement write = fixture.prepareStatement(text);

        if (isRefused) {
            assertRefused(() -> fixture.executePrepared(write, SIZE), Kind.INVALID, "would erase size.height");
        } else {
            fixture.executePrepared(write, SIZE);
        }

        assertThat(fixture.selectValues("SELECT JSON * FROM shelves").equals(previousRows))
                .isEqualTo(isRefused);
    }

    private void useClient(long writerId) {
        fixture.client = new ClientState("library", writerId, null)
                .withSuperuser("admin")
                .withDriverTraits(new DriverTraits(true, true, false, true));
    }
}
