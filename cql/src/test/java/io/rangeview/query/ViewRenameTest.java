package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.createRow;
import static io.rangeview.query.QueryFixture.decodeRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.schema.Values;
import org.junit.jupiter.api.Test;

class ViewRenameTest {
    private static final String SWAP = "ALTER MATERIALIZED VIEW by_v SWAP WITH next_by_v";
    private static final String QUERY = "SELECT id FROM by_v WHERE v = 1";

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE t (id int PRIMARY KEY, v int, w int)",
            "CREATE MATERIALIZED VIEW by_v AS SELECT id, v FROM t WHERE v IS NOT NULL PRIMARY KEY (v, id)",
            "CREATE MATERIALIZED VIEW next_by_v AS SELECT * FROM t WHERE v IS NOT NULL AND w IS NOT NULL PRIMARY KEY (v, w, id)",
            "INSERT INTO t (id, v, w) VALUES (1, 1, 30)",
            "INSERT INTO t (id, v, w) VALUES (2, 1, 20)",
            "INSERT INTO t (id, v, w) VALUES (3, 1, 10)");

    @Test
    void renamedViewKeepsItsIdAndFreesItsName() {
        int viewId = fixture.getTable("by_v").id();

        fixture.executeQuery("ALTER MATERIALIZED VIEW library.by_v RENAME TO swap");

        assertThat(fixture.getTable("swap").id()).isEqualTo(viewId);
        assertThat(fixture.selectValues("SELECT id FROM swap WHERE v = 1")).containsExactly(1, 2, 3);
        fixture.assertInvalid(QUERY, "does not exist");
        assertThat(fixture.executeQuery("ALTER MATERIALIZED VIEW IF EXISTS by_v RENAME TO swap"))
                .isEqualTo(QueryResult.Empty.INSTANCE);
    }

    @Test
    void preparedStatementReadsTheNewDefinitionAlsoOnANodeThatMissedTheSwap() {
        PreparedStatement statement = fixture.prepareStatement("SELECT id FROM by_v WHERE v = ?");
        ClusterMetadata oldMetadata = fixture.database.getMetadata();

        fixture.executeQuery(SWAP);
        fixture.database.setLocalMetadata(oldMetadata);

        assertThat(decodeRows(fixture.executePrepared(statement, Values.encodeInt(1))))
                .containsExactly(createRow(3), createRow(2), createRow(1));
    }

    @Test
    void pagedReadEndsInTheViewWhereItBegan() {
        byte[] state = fixture.selectPage(QUERY, 1, null).pagingState();

        fixture.executeQuery(SWAP);
        QueryResult.Rows secondPage = fixture.selectPage(QUERY, 1, state);

        assertThat(decodeRows(secondPage)).containsExactly(createRow(2));
        assertThat(decodeRows(fixture.selectPage(QUERY, 5, secondPage.pagingState())))
                .containsExactly(createRow(3));
        fixture.executeQuery("DROP MATERIALIZED VIEW next_by_v");
        assertMustRestart(QUERY, state);
    }

    @Test
    void pagedReadEndsInItsViewIfThatIsRenamedAfterTheSwap() {
        byte[] state = fixture.selectPage(QUERY, 1, null).pagingState();

        fixture.executeQuery(SWAP);
        fixture.executeQuery("ALTER MATERIALIZED VIEW next_by_v RENAME TO old_by_v");

        assertThat(decodeRows(fixture.selectPage(QUERY, 5, state))).containsExactly(createRow(2), createRow(3));
    }

    @Test
    void pagedReadMustRestartIfTheSwapChangesItsColumns() {
        byte[] state = fixture.selectPage("SELECT * FROM by_v", 1, null).pagingState();

        fixture.executeQuery(SWAP);

        assertMustRestart("SELECT * FROM by_v", state);
    }

    @Test
    void pagingStateReachesNoViewThatNeverHadTheName() {
        assertMustRestart(
                QUERY,
                fixture.selectPage("SELECT id FROM next_by_v WHERE v = 1", 1, null)
                        .pagingState());
    }

    @Test
    void swapWaitsBrieflyForABuildAndIsThenRefused() {
        fixture.database.setBuildingViewIds(fixture.getTable("next_by_v").id());
        var refusedSwap = fixture.processor.executeQuery(SWAP, QueryOptions.DEFAULT, fixture.client);
        fixture.database.runScheduledTasks();
        assertRefused(
                () -> fixture.waitForResult(refusedSwap),
                QueryException.Kind.INVALID,
                "next_by_v until its build has ended");

        var swap = fixture.processor.executeQuery(SWAP, QueryOptions.DEFAULT, fixture.client);
        fixture.database.setBuildingViewIds();
        fixture.database.runScheduledTasks();
        fixture.waitForResult(swap);
        assertThat(fixture.selectValues(QUERY)).containsExactly(3, 2, 1);
    }

    @Test
    void refusesUnsuitableNames() {
        fixture.executeQuery("CREATE TABLE u (id int, c int, PRIMARY KEY (id, c))");
        fixture.executeQuery("CREATE MATERIALIZED VIEW by_c AS SELECT * FROM u PRIMARY KEY (c, id)");

        assertRefused(
                () -> fixture.executeQuery("ALTER MATERIALIZED VIEW by_v RENAME TO u"),
                QueryException.Kind.ALREADY_EXISTS,
                "u");
        fixture.assertInvalid("ALTER MATERIALIZED VIEW by_v RENAME TO other.by_v", "must stay in the keyspace");
        fixture.assertInvalid("ALTER MATERIALIZED VIEW t RENAME TO s", "is a base table");
        fixture.assertInvalid("ALTER MATERIALIZED VIEW by_v SWAP WITH t", "is a base table");
        fixture.assertInvalid("ALTER MATERIALIZED VIEW by_v SWAP WITH by_v", "two different views");
        fixture.assertInvalid("ALTER MATERIALIZED VIEW by_v SWAP WITH by_c", "one base table");
    }

    private void assertMustRestart(String query, byte[] state) {
        assertRefused(
                () -> fixture.selectPage(query, 1, state), QueryException.Kind.INVALID, "start from the first page");
    }
}
