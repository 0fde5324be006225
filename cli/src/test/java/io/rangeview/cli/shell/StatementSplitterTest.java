package io.rangeview.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cli.shell.StatementSplitter.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementSplitterTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO t (a) VALUES ('x;y')",
                "INSERT INTO t (a) VALUES ('it''s; -- no comment')",
                "INSERT INTO t (a) VALUES ('ends with a backslash\\')",
                "INSERT INTO t (a) VALUES ($$a ' b; /* c$$)",
                "SELECT \"odd;\"\"name\" FROM t",
                "SELECT a /* it's; here */ FROM t",
                "SELECT a -- it's; here\nFROM t",
                "SELECT a // it's; here\nFROM t",
                "SELECT a /*/; */ FROM t",
                "BEGIN BATCH DELETE FROM t WHERE a = 1; DELETE FROM t WHERE a = 2; APPLY BATCH",
                "begin /* c */ unlogged batch UPDATE t SET b = 'APPLY BATCH'; apply\nbatch"
            })
    void keepsSemicolonInsideStatement(String statement) {
        assertThat(splitIntoTexts(statement + "; USE next;")).containsExactly(statement, "USE next");
    }

    @Test
    void omitsEmptyStatementsAndLeadingComments() {
        assertThat(splitIntoTexts(" ; -- first\n /* second */ USE a;; // last")).containsExactly("USE a");
    }

    @Test
    void reportsLineOfEachStatementAndMissingSemicolon() {
        assertThat(StatementSplitter.splitScript("-- header\nSELECT 'a\nb';\n\n/*\n*/ USE k"))
                .containsExactly(new Statement("SELECT 'a\nb'", 2, true), new Statement("USE k", 6, false));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a",
                "SELECT ';",
                "USE a; /* open;",
                "BEGIN BATCH DELETE FROM t WHERE a = 1;",
                "USE a -- ;"
            })
    void promptContinuesIncompleteInput(String input) {
        assertThat(InteractiveConsole.isInputComplete(input)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-- comment", "USE a; -- comment", "exit", "DESCRIBE KEYSPACES"})
    void promptExecutesCompleteInput(String input) {
        assertThat(InteractiveConsole.isInputComplete(input)).isTrue();
    }

    private static List<String> splitIntoTexts(String script) {
        return StatementSplitter.splitScript(script).stream()
                .map(Statement::text)
                .toList();
    }
}
