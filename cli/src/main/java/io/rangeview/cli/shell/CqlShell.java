package io.rangeview.cli.shell;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Metadata;
import io.rangeview.cli.console.FailureMessages;
import io.rangeview.cli.shell.StatementSplitter.Statement;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Executes CQL statements and the shell's own commands, and prints their results. */
public final class CqlShell {
    private static final String HELP_TEXT = """
            A CQL statement ends with a semicolon and may span lines. The shell's own commands are:
              CONSISTENCY [LEVEL]   show or set the consistency level; SERIAL view reads see every acknowledged write
              DESCRIBE KEYSPACES    list the keyspaces; likewise TABLES and TYPES
              DESCRIBE NAME         print the definition of a keyspace, table or view; SCHEMA prints all
              HELP                  show this text
              EXIT                  leave the shell (also QUIT or Ctrl-D)""";

    private static final Duration COMPLETION_TIMEOUT = Duration.ofSeconds(2);

    private final CqlSession session;
    private final PrintWriter output;
    private final PrintWriter errorOutput;
    private DefaultConsistencyLevel consistencyLevel = DefaultConsistencyLevel.LOCAL_QUORUM;
    private boolean isExitRequested;

    /** A statement failed, and the statements after it were not executed. */
    public static final class StatementException extends RuntimeException {
        private static final long serialVersionUID = 1;

        StatementException(String message, Throwable cause) {
            super(message, cause);
        }
    }

    public CqlShell(CqlSession session, PrintWriter output, PrintWriter errorOutput) {
        this.session = session;
        this.output = output;
        this.errorOutput = errorOutput;
    }

    /** Executes the statements of {@code script} in order, and stops at the first that fails. */
    public void executeScript(String script) {
        boolean hasSeveralLines = script.strip().contains("\n");
        for (Statement statement : StatementSplitter.splitScript(script)) {
            if (isExitRequested) {
                return;
            }
            try {
                executeStatement(statement.text());
            } catch (DriverException | IllegalArgumentException failure) {
                String location = hasSeveralLines ? "statement at line " + statement.lineNumber() + ": " : "";
                throw new StatementException(location + FailureMessages.describeFailure(failure), failure);
            }
        }
    }

    boolean isExitRequested() {
        return isExitRequested;
    }

    String getPrompt() {
        return "rangeview"
                + session.getKeyspace().map(name -> ":" + name.asCql(true)).orElse("") + "> ";
    }

    /** Loads the schema, and uses the last one if that fails. */
    NameCompleter createCompleter() {
        Metadata metadata = session.refreshSchemaAsync()
                .toCompletableFuture()
                .exceptionally(_ -> session.getMetadata())
                .completeOnTimeout(session.getMetadata(), COMPLETION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        return new NameCompleter(
                metadata.getKeyspaces().values(), session.getKeyspace().orElse(null));
    }

    private void executeStatement(String text) {
        String[] words = text.split("\\s+", 2);
        String argument = words.length > 1 ? words[1] : "";
        switch (words[0].toUpperCase(Locale.ROOT)) {
            case "EXIT", "QUIT" -> isExitRequested = true;
            case "HELP" -> output.println(HELP_TEXT);
            case "CONSISTENCY" -> updateConsistencyLevel(argument);
            case "DESCRIBE", "DESC" -> ResultPrinter.printDescription(session.execute(text), output, errorOutput);
            case "COPY" ->
                throw new IllegalArgumentException("COPY is a cqlsh command; use rangeview import or export");
            case "SOURCE" ->
                throw new IllegalArgumentException("SOURCE is a cqlsh command; use rangeview shell -f FILE");
            default -> {
                SimpleStatement statement = SimpleStatement.newInstance(text).setConsistencyLevel(consistencyLevel);
                ResultPrinter.printResult(session.execute(statement), output, errorOutput);
            }
        }
        output.flush();
    }

    private void updateConsistencyLevel(String name) {
        if (!name.isEmpty()) {
            DefaultConsistencyLevel[] levels = DefaultConsistencyLevel.values();
            consistencyLevel = Arrays.stream(levels)
                    .filter(level -> level.name().equalsIgnoreCase(name))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException(
                            "CONSISTENCY must be one of " + Arrays.toString(levels) + ", got '" + name + "'"));
        }
        output.println("Consistency level is " + consistencyLevel + ".");
    }
}
