package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ProcessCluster;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** A shell that exits 0 has run every statement as written, and has printed every value as stored. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ShellIT {
    private ProcessCluster cluster;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = ProcessCluster.startCluster("shell", 1, 2);
    }

    @AfterAll
    void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void failsIfStandardOutputIsFull() throws Exception {
        runInBash("\"$@\" >/dev/full", "status").assertFailure(1, "standard output");
        runInBash("\"$@\" -e 'DESCRIBE KEYSPACES; not CQL' >/dev/full", "shell").assertFailure(1, "standard output");
    }

    @Test
    void endsACommentAndALineAtACarriageReturn() throws Exception {
        cluster.runCommand("shell", "-e", "-- first\r\n// second\rnot CQL;").assertFailure(1, "statement at line 3");
    }

    @Test
    void refusesAStatementThatFollowsHelpWithoutASemicolon() throws Exception {
        cluster.runCommand("shell", "-e", "HELP\nUSE system;").assertFailure(1, "semicolon");
    }

    @Test
    void readsArgumentsAsUtf8IfTheLocaleIsNotInstalled() throws Exception {
        String command =
                "LC_ALL= LANG=xx_XX.UTF-8 LC_CTYPE= \"$@\" -e $'SELECT textAsBlob(\\'\\xc3\\xb8\\') FROM system.local'";

        assertThat(runInBash(command, "shell").assertSuccess().output()).contains("0xc3b8");
    }

    @Test
    void printsElementsThatTheDriverWouldChange() throws Exception {
        CommandResult result = cluster.runCommand("shell", "-e", """
                SELECT (list<timestamp>) ['0001-01-01'] AS a, (list<duration>) [0s] AS b, [blobAsInt(0x)] AS c,
                  {blobAsInet(0x00000000000000000000ffff7f000001), (inet) '127.0.0.1'} AS d FROM system.local""");

        assertThat(result.assertSuccess().output()).contains("['0001-01-01T", "[0s]", "[0x]", "ffff", "'127.0.0.1'");
    }

    /** Runs {@code script} with the command line of {@code subcommand} as its arguments. */
    private CommandResult runInBash(String script, String subcommand) throws Exception {
        ProcessBuilder builder =
                Launcher.buildCommand(subcommand, "--host", cluster.getNode(1).address());
        builder.command().addAll(0, List.of("bash", "-c", script, "bash"));
        return Launcher.runProcess(builder);
    }
}
