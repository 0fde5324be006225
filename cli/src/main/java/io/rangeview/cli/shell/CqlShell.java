package io.rangeview.cli.shell;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.ExecutionInfo;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.TraceEvent;
import com.datastax.oss.driver.api.core.metadata.Metadata;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.console.FailureMessages;
import io.rangeview.cli.shell.StatementSplitter.Statement;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Executes CQL statements and the shell's own commands, and prints their results. */
public final class CqlShell {
    private static final String HELP_TEXT = """
            A CQL statement ends with a semicolon and may span lines. The shell's own commands are:
              CONSISTENCY [LEVEL]   show or set the consistency level; SERIAL view reads see every acknowledged write
              DESCRIBE KEYSPACES    list the keyspaces; likewise TABLES and TYPES
              DESCRIBE NAME         print the definition of a keyspace, table or view; SCHEMA prints all
              EXPAND [ON | OFF]     print each row as a list of columns
              PAGING [ON | OFF]     at the prompt, pause after every 100 rows
              TRACING [ON | OFF]    show the replicas and times of each statement
              HELP                  show this text
              EXIT                  leave the shell (also QUIT or Ctrl-D)""";

    private static final Duration COMPLETION_TIMEOUT = Duration.ofSeconds(2);

    private final CqlSession session;
    private final PrintWriter output;
    private final ResultPrinter printer;
    private DefaultConsistencyLevel consistencyLevel = DefaultConsistencyLevel.LOCAL_QUORUM;
    private boolean isTracing;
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
        this.printer = new ResultPrinter(output, errorOutput);
    }

    /** Executes the statements of {@code script} in order, and stops at the first that fails. */
    public void executeScript(String script) {
        executeScript(script, failure -> {
            throw failure;
        });
    }

    /** Executes the statements of {@code script} in order, and passes each failure to {@code failureHandler}. */
    public void executeScript(String script, Consumer<StatementException> failureHandler) {
        boolean hasSeveralLines = script.strip().lines().count() > 1;
        for (Statement statement : StatementSplitter.splitScript(script)) {
            if (isExitRequested) {
                return;
            }
            try {
                executeStatement(statement.text());
            } catch (DriverException | IllegalArgumentException failure) {
                String location = hasSeveralLines ? "statement at line " + statement.lineNumber() + ": " : "";
                failureHandler.accept(
                        new StatementException(location + FailureMessages.describeFailure(failure), failure));
            } catch (InterruptedException failure) {
                throw new StatementException("interrupted; a write or schema change may still be applied", failure);
            }
        }
    }

    void setPager(ResultPrinter.Pager pager) {
        printer.setPager(pager);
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

    private void executeStatement(String text) throws InterruptedException {
        String[] words = text.split("\\s+", 2);
        String argument = words.length > 1 ? words[1] : "";
        switch (words[0].toUpperCase(Locale.ROOT)) {
            case "EXIT", "QUIT" -> isExitRequested = true;
            case "HELP" -> {
                if (text.lines().count() > 1) {
                    throw new IllegalArgumentException("HELP needs a semicolon before the next statement");
                }
                output.println(HELP_TEXT);
            }
            case "CONSISTENCY" -> updateConsistencyLevel(argument);
            case "DESCRIBE", "DESC" -> printer.printDescription(session.executeAsync(text));
            case "EXPAND" -> printer.setExpanded(updateSwitch("EXPAND", argument, printer.isExpanded()));
            case "PAGING" -> printer.setPaged(updateSwitch("PAGING", argument, printer.isPaged()));
            case "TRACING" -> isTracing = updateSwitch("TRACING", argument, isTracing);
            case "CAPTURE", "LOGIN", "SERIAL", "SHOW" ->
                throw new IllegalArgumentException(words[0] + " is a cqlsh command; HELP lists this shell's commands");
            case "COPY" ->
                throw new IllegalArgumentException("COPY is a cqlsh command; use rangeview import or export");
            case "SOURCE" ->
                throw new IllegalArgumentException("SOURCE is a cqlsh command; use rangeview shell -f FILE");
            default -> {
                SimpleStatement statement = SimpleStatement.newInstance(text).setConsistencyLevel(consistencyLevel);
                CompletionStage<AsyncResultSet> firstPage = session.executeAsync(statement.setTracing(isTracing));
                printer.printResult(firstPage);
                if (isTracing) {
                    printTrace(firstPage.toCompletableFuture().join().getExecutionInfo());
                }
            }
        }
        if (output.checkError()) {
            throw new CommandException(FailureMessages.OUTPUT_FAILURE);
        }
    }

    private void printTrace(ExecutionInfo execution) {
        for (TraceEvent event : execution.getQueryTrace().getEvents()) {
            output.printf(
                    Locale.ROOT,
                    "%9.3f ms  %s  %s%n",
                    event.getSourceElapsedMicros() / 1000.0,
                    Objects.requireNonNull(event.getSourceAddress()).getHostString(),
                    event.getActivity());
        }
    }

    /** Prints and returns the new value, which is {@code currentValue} if {@code argument} is empty. */
    private boolean updateSwitch(String commandName, String argument, boolean currentValue) {
        boolean value = switch (argument.toUpperCase(Locale.ROOT)) {
            case "" -> currentValue;
            case "ON" -> true;
            case "OFF" -> false;
            default -> throw new IllegalArgumentException(commandName + " must be ON or OFF, got '" + argument + "'");
        };
        output.println(commandName + " is " + (value ? "ON." : "OFF."));
        return value;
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
