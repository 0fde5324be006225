package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.role.PasswordHash;
import io.rangeview.cluster.role.Role;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryException.Kind;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.RequestOrigin;
import io.rangeview.query.parse.StatementParser;
import io.rangeview.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoleTest {
    private static final ClientState CLERK = QueryFixture.SUPERUSER.withRole("clerk", 0);

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE books (id int PRIMARY KEY)", "CREATE KEYSPACE other WITH replication = {'class': 'Any'}");

    @BeforeEach
    void createClerk() {
        Role role = new Role("clerk", new PasswordHash(1, "AAAA", "AAAA"), List.of());
        fixture.database.submitRoleCommand(new MetadataCommand.CreateRole(role));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT * FROM books               | MODIFY ON KEYSPACE library     | SELECT ON KEYSPACE library
            SELECT * FROM books               | ALL ON KEYSPACE other          | READ ON ALL KEYSPACES
            DELETE FROM books WHERE id = 1    | SELECT ON ALL KEYSPACES        | MODIFY PERMISSION ON KEYSPACE library
            TRUNCATE books                    | READ ON KEYSPACE library       | WRITE ON KEYSPACE library
            DROP TABLE books                  | READ, WRITE ON ALL KEYSPACES   | ALL PERMISSIONS ON KEYSPACE library
            SELECT * FROM books               | MODIFY ON books                | SELECT ON TABLE library.books
            DELETE FROM books WHERE id = 1    | SELECT ON books                | MODIFY ON books
            TRUNCATE books                    | SCHEMA ON books                | MODIFY ON books
            DROP TABLE books                  | READ, WRITE ON books           | ALL ON books
            DROP KEYSPACE library             | ADMIN ON books                 | ALL ON KEYSPACE library
            LIST ROLES                        | ADMIN ON KEYSPACE library      | ADMIN ON ALL KEYSPACES
            GRANT READ ON ALL KEYSPACES TO clerk | ALL ON ALL KEYSPACES   | ADMIN ON ALL KEYSPACES
            DROP KEYSPACE other               | SCHEMA ON KEYSPACE library     | SCHEMA ON ALL KEYSPACES
            """)
    void executesStatementOnlyWithSufficientGrant(String text, String insufficientGrant, String sufficientGrant) {
        executeAs(QueryFixture.SUPERUSER, "GRANT " + insufficientGrant + " TO clerk");
        assertRefused(() -> executeAs(CLERK, text), Kind.UNAUTHORIZED, "role clerk has no");
        assertRefused(() -> fixture.prepareStatement(text), Kind.UNAUTHORIZED, "role clerk has no");

        executeAs(QueryFixture.SUPERUSER, "GRANT " + sufficientGrant + " TO clerk");
        executeAs(CLERK, text);
    }

    @Test
    @ExpectedFailure(message = "[refusal of the longer role lease]")
    void grantOnOneViewCannotLengthenTheRoleLeaseOfAllNodes() {
        createLoanViews();
        fixture.executeQuery("GRANT SCHEMA ON loans_of TO clerk");
        executeAs(CLERK, "ALTER MATERIALIZED VIEW loans_of WITH max_staleness = '5s'");

        Throwable refusal =
                catchThrowable(() -> executeAs(CLERK, "ALTER MATERIALIZED VIEW loans_of WITH max_staleness = '365d'"));

        assertThat(refusal).as("refusal of the longer role lease").isNotNull();
    }

    @Test
    void pagingStateReadsAFormerViewOnlyWithAGrantOnIt() {
        createLoanViews();
        fixture.executeQuery("GRANT SELECT ON loans_of TO clerk");
        byte[] state = fixture.selectPage("SELECT id FROM loans_of", 1, null).pagingState();
        fixture.executeQuery("ALTER MATERIALIZED VIEW loans_of SWAP WITH own_loans");

        fixture.client = CLERK;
        assertRefused(() -> fixture.selectPage("SELECT id FROM loans_of", 5, state), Kind.UNAUTHORIZED, "READ");

        executeAs(QueryFixture.SUPERUSER, "GRANT SELECT ON own_loans TO clerk");
        fixture.client = CLERK;
        assertThat(fixture.selectPage("SELECT id FROM loans_of", 5, state).rowCount())
                .isEqualTo(2);
    }

    @Test
    void doesNotUseAGrantWithAnOlderSchema() {
        createLoanViews();
        ClusterMetadata oldMetadata = fixture.database.getMetadata();
        fixture.executeQuery("ALTER MATERIALIZED VIEW loans_of SWAP WITH own_loans");
        fixture.executeQuery("GRANT SELECT ON loans_of TO clerk");
        fixture.database.leasedRoles = fixture.database.getMetadata().roles();
        fixture.database.setLocalMetadata(oldMetadata);
        fixture.database.isMetadataGroupDown = true;

        assertRefused(() -> executeAs(CLERK, "SELECT id FROM loans_of"), Kind.UNAVAILABLE, "the schema is older than");

        fixture.database.isMetadataGroupDown = false;
        assertThat(fixture.selectValues("SELECT id FROM loans_of")).containsExactly(1);
    }

    private void createLoanViews() {
        fixture.executeQuery("CREATE TABLE loans (id int PRIMARY KEY, reader int)");
        String select = " AS SELECT * FROM loans WHERE reader ";
        fixture.executeQuery("CREATE MATERIALIZED VIEW loans_of" + select + "IS NOT NULL PRIMARY KEY (reader, id)");
        fixture.executeQuery("CREATE MATERIALIZED VIEW own_loans" + select + "= 1 PRIMARY KEY (reader, id)");
        for (int id = 1; id <= 3; id++) {
            fixture.executeQuery("INSERT INTO loans (id, reader) VALUES (" + id + ", " + id + ")");
        }
    }

    @Test
    void limitsATableGrantToThatTableAndItsViews() {
        fixture.executeQuery("CREATE TABLE loans (id int PRIMARY KEY, reader int)");
        fixture.executeQuery("CREATE MATERIALIZED VIEW by_reader AS SELECT * FROM loans"
                + " WHERE reader IS NOT NULL AND id IS NOT NULL PRIMARY KEY (reader, id)");
        fixture.executeQuery("GRANT SELECT ON by_reader TO clerk");
        executeAs(CLERK, "SELECT * FROM by_reader");
        assertRefused(() -> executeAs(CLERK, "SELECT * FROM loans"), Kind.UNAUTHORIZED, "table library.loans");

        executeAs(QueryFixture.SUPERUSER, "REVOKE SELECT ON by_reader FROM clerk");
        assertRefused(() -> executeAs(CLERK, "SELECT * FROM by_reader"), Kind.UNAUTHORIZED, "READ");
        executeAs(QueryFixture.SUPERUSER, "GRANT SELECT ON loans TO clerk");
        executeAs(CLERK, "SELECT * FROM by_reader");
        assertRefused(() -> executeAs(CLERK, "SELECT * FROM books"), Kind.UNAUTHORIZED, "table library.books");
    }

    @Test
    void appliesRevocationToPreparedStatement() {
        fixture.executeQuery("GRANT SELECT ON KEYSPACE library TO clerk");
        PreparedStatement select = fixture.prepareStatement("SELECT * FROM books");
        fixture.executeQuery("REVOKE ALL ON KEYSPACE library FROM clerk");
        fixture.client = CLERK;

        assertRefused(() -> fixture.executePrepared(select), Kind.UNAUTHORIZED, "READ permission");
    }

    @Test
    void waitsForUnconfirmedRolesAndOtherwiseServesOnlyTheBuiltInSuperuser() {
        fixture.executeQuery("GRANT SELECT ON KEYSPACE library TO clerk");
        fixture.database.areRolesConfirmed = false;
        executeAs(CLERK, "SELECT * FROM books");

        fixture.database.areRolesConfirmed = false;
        fixture.database.canConfirmRoles = false;

        assertRefused(() -> executeAs(CLERK, "SELECT * FROM books"), Kind.UNAVAILABLE, "copy of the roles");
        executeAs(QueryFixture.SUPERUSER, "SELECT * FROM books");
    }

    @Test
    void refusesARequestWhoseUnconfirmedTimestampIsBeyondTheLease() {
        executeAs(CLERK.withOrigin(RequestOrigin.UNKNOWN.withSuspectedPause(10_000_000)), "USE library");

        assertRefused(
                () -> executeAs(CLERK.withOrigin(RequestOrigin.UNKNOWN.withSuspectedPause(17_000_000)), "USE library"),
                Kind.UNAVAILABLE,
                "9000 ms ahead");
    }

    @Test
    void refusesTheClientOfAnotherRoleWithTheSameName() {
        assertRefused(
                () -> executeAs(CLERK.withRole("clerk", 7), "USE library"), Kind.UNAUTHORIZED, "no longer exists");
    }

    @Test
    void refusesARoleStatementThatOnlyOutdatedRolesAllow() {
        fixture.executeQuery("ALTER ROLE clerk WITH SUPERUSER = true");
        ClusterMetadata outdatedMetadata = fixture.database.getMetadata();
        fixture.executeQuery("DROP ROLE clerk");
        fixture.database.setLocalMetadata(outdatedMetadata);

        assertRefused(() -> executeAs(CLERK, "CREATE ROLE successor"), Kind.UNAUTHORIZED, "was dropped");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP ROLE clerk",
                "DROP ROLE IF EXISTS missing",
                "ALTER ROLE clerk WITH LOGIN = false",
                "REVOKE ALL ON ALL KEYSPACES FROM clerk"
            })
    void revocationTimesOutUnlessAllNodesConfirmIt(String text) {
        fixture.database.canConfirmRoles = false;

        assertRefused(() -> fixture.executeQuery(text), Kind.WRITE_TIMEOUT, "unconfirmed");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE ROLE IF NOT EXISTS admin",
                "ALTER ROLE admin WITH LOGIN = false",
                "DROP ROLE IF EXISTS admin",
                "REVOKE ALL ON ALL KEYSPACES FROM admin"
            })
    void refusesStatementsAboutTheBuiltInSuperuser(String text) {
        fixture.assertInvalid(text, "admin-password");
    }

    @Test
    void letsEveryExistingRoleReadSystemTables() {
        executeAs(CLERK, "USE library");
        executeAs(CLERK, "SELECT * FROM system.numbers");
        executeAs(QueryFixture.SUPERUSER, "DROP ROLE clerk");

        assertRefused(() -> executeAs(CLERK, "SELECT * FROM system.numbers"), Kind.UNAUTHORIZED, "no longer exists");
    }

    @Test
    void refusesAnonymousClientOnlyIfLoginIsRequired() {
        ClientState anonymousClient = new ClientState("library", 1, null);
        QueryProcessor openProcessor = new QueryProcessor(fixture.database, List.of(), false);

        assertRefused(() -> executeAs(anonymousClient, "SELECT * FROM books"), Kind.UNAUTHORIZED, "not logged in");
        fixture.waitForResult(openProcessor.executeQuery("DROP TABLE books", QueryOptions.DEFAULT, anonymousClient));
    }

    @Test
    void letsRoleChangeOnlyItsOwnPasswordAndStoresAHash() {
        executeAs(CLERK, "ALTER ROLE clerk WITH PASSWORD = 'hunter2'");

        assertThat(fixture.database
                        .getMetadata()
                        .findRole("clerk")
                        .passwordHash()
                        .matchesPassword("hunter2"))
                .isTrue();
        assertThat(fixture.database.roleCommands.toString()).doesNotContain("hunter2");
        assertRefused(() -> executeAs(CLERK, "ALTER ROLE other WITH PASSWORD = 'x'"), Kind.UNAUTHORIZED, "ADMIN");
    }

    @Test
    void grantOfAllPermissionsMakesNoSuperuserAndCanBeRevokedInPart() {
        fixture.executeQuery("GRANT ALL ON ALL KEYSPACES TO clerk");
        fixture.executeQuery("REVOKE SELECT ON ALL KEYSPACES FROM clerk");

        assertThat(fixture.selectRows("LIST ROLES"))
                .containsExactly(createRow(
                        "clerk", false, true, List.of("SCHEMA ON ALL KEYSPACES", "WRITE ON ALL KEYSPACES"), "normal"));
        assertRefused(() -> executeAs(CLERK, "SELECT * FROM books"), Kind.UNAUTHORIZED, "READ");
        assertRefused(() -> executeAs(CLERK, "ALTER ROLE clerk WITH SUPERUSER = true"), Kind.UNAUTHORIZED, "ADMIN");
        assertRefused(() -> executeAs(CLERK, "ALTER ROLE clerk WITH LOGIN = true"), Kind.UNAUTHORIZED, "ADMIN");
    }

    @Test
    void roleCanLogInOnlyWithTheLoginOptionAndAPassword() {
        fixture.executeQuery("CREATE ROLE porter WITH PASSWORD = 'x'");
        assertThat(fixture.database.getMetadata().findRole("porter").findLoginHash())
                .isNull();
        fixture.executeQuery("ALTER ROLE porter WITH LOGIN = TRUE AND SUPERUSER = true");
        assertThat(fixture.database
                        .getMetadata()
                        .findRole("porter")
                        .findLoginHash()
                        .matchesPassword("x"))
                .isTrue();

        fixture.executeQuery("ALTER ROLE porter WITH SUPERUSER = false");
        fixture.executeQuery("ALTER ROLE clerk WITH LOGIN = false");
        fixture.executeQuery("CREATE ROLE staff");
        assertThat(fixture.selectRows("LIST ROLES"))
                .containsExactly(
                        createRow("clerk", false, false, List.of(), "normal"),
                        createRow("porter", false, true, List.of(), "normal"),
                        createRow("staff", false, false, List.of(), "normal"));
    }

    @Test
    void priorityOutlastsOtherChangesAndOnlyASuperuserSetsIt() {
        fixture.executeQuery("ALTER ROLE clerk WITH PRIORITY = 'LOW'");
        fixture.executeQuery("GRANT SELECT ON ALL KEYSPACES TO clerk");
        fixture.executeQuery("ALTER ROLE clerk WITH PASSWORD = 'x'");
        fixture.executeQuery("CREATE ROLE loader WITH PRIORITY = 'low'");
        fixture.executeQuery("ALTER ROLE loader WITH PRIORITY = 'normal'");
        fixture.assertInvalid("ALTER ROLE loader WITH PRIORITY = 'high'", "'normal' or 'low'");

        assertThat(fixture.selectRows("LIST ROLES"))
                .containsExactly(
                        createRow("clerk", false, true, List.of("READ ON ALL KEYSPACES"), "low"),
                        createRow("loader", false, false, List.of(), "normal"));
        assertRefused(() -> executeAs(CLERK, "ALTER ROLE clerk WITH PRIORITY = 'normal'"), Kind.UNAUTHORIZED, "ADMIN");
    }

    @Test
    void listsRolesAndHonoursConditions() {
        fixture.executeQuery("CREATE ROLE 'Chief' WITH PASSWORD = 'x' AND LOGIN = true AND SUPERUSER = true");
        fixture.executeQuery("CREATE ROLE IF NOT EXISTS clerk WITH PASSWORD = 'x' AND SUPERUSER = true");
        fixture.executeQuery("DROP ROLE IF EXISTS missing");
        fixture.assertInvalid("DROP ROLE missing", "role command refused");
        fixture.assertInvalid("GRANT SELECT ON KEYSPACE missing TO clerk", "keyspace missing");

        assertThat(fixture.selectRows("LIST ROLES"))
                .containsExactly(
                        createRow("Chief", true, true, List.of("ADMIN ON ALL KEYSPACES"), "normal"),
                        createRow("clerk", false, true, List.of(), "normal"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE ROLE r WITH PASSWORD 'hunter2'",
                "CREATE ROLE r WITH PASSWORD hunter2",
                "CREATE ROLE r WITH PASSWORD = hunter2",
                "CREATE ROLE r WITH PASSWORD = \"hunter2\"",
                "CREATE ROLE r WITH PASSWORD = 'hunter2",
                "CREATE ROLE r WITH PASSWORD = 'a'hunter2'b'",
                "CREATE ROLE r WITH PASWORD = 'hunter2'",
                "CREATE ROLE r WITH LOGIN = 'hunter2'",
                "CREATE USER r WITH PASSWORD 'hunter2'"
            })
    void omitsPasswordFromErrors(String text) {
        assertThatThrownBy(() -> fixture.executeQuery(text))
                .isInstanceOf(QueryException.class)
                .hasMessageNotContaining("hunter2");
    }

    @Test
    void neitherPreparesNorPrintsStatementWithPassword() {
        String text = "CREATE ROLE r WITH PASSWORD = 'hunter2'";

        assertRefused(() -> fixture.prepareStatement(text), Kind.INVALID, "cannot be prepared");
        assertThat(StatementParser.parseStatement(text, null).toString()).doesNotContain("hunter2");
    }

    private void executeAs(ClientState client, String text) {
        fixture.client = client;
        fixture.executeQuery(text);
    }
}
