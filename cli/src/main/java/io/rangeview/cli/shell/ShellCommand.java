package io.rangeview.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.command.CqlConnectionArguments;
import io.rangeview.cli.console.InputText;
import java.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "shell",
        description = {
            "Run CQL from -f, -e, standard input or an interactive prompt.",
            "Except at the prompt, the first statement that fails ends the command with exit code 1."
        })
public final class ShellCommand extends BaseCommand {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

    @Option(
            names = {"-e", "--execute"},
            paramLabel = "CQL",
            description = "Statements, run after -f. Repeatable.")
    List<String> statements = new ArrayList<>();

    @Option(
            names = {"-f", "--file"},
            paramLabel = "FILE",
            description = "A UTF-8 file of statements.")
    @Nullable
    Path file;

    @Option(
            names = {"-k", "--keyspace"},
            paramLabel = "KS",
            description = "The keyspace of unqualified names.")
    @Nullable
    String keyspace;

    @Option(names = "--continue-on-error", description = "Report each statement that fails, and run the rest.")
    boolean continuesOnError;

    @Mixin
    CqlConnectionArguments connection;

    @Override
    public Integer call() throws IOException {
        List<String> scripts = readScripts();
        try (CqlSession session = connection.openCqlSession(REQUEST_TIMEOUT)) {
            var shell = new CqlShell(session, getOutput(), getErrorOutput());
            if (keyspace != null) {
                shell.executeScript("USE " + keyspace);
            }
            if (scripts.isEmpty()) {
                InteractiveConsole.runLoop(shell, Path.of(System.getProperty("user.home"), ".rangeview_history"));
            }
            if (continuesOnError) {
                executeAllStatements(shell, scripts);
            } else {
                scripts.forEach(shell::executeScript);
            }
        }
        return ExitCode.OK;
    }

    private void executeAllStatements(CqlShell shell, List<String> scripts) {
        var failureCount = new AtomicInteger();
        for (String script : scripts) {
            shell.executeScript(script, failure -> {
                getErrorOutput().println(failure.getMessage());
                failureCount.incrementAndGet();
            });
        }
        if (failureCount.get() > 0) {
            throw new CommandException(
                    failureCount + (failureCount.get() == 1 ? " statement" : " statements") + " failed");
        }
    }

    /** Returns an empty list if the statements come from a terminal. */
    private List<String> readScripts() throws IOException {
        List<String> scripts = new ArrayList<>();
        if (file != null) {
            scripts.add(readScript(Files.newInputStream(file), file.toString()));
        }
        scripts.addAll(statements);
        boolean hasTerminal = Optional.ofNullable(System.console())
                .filter(Console::isTerminal)
                .isPresent();
        if (scripts.isEmpty() && !hasTerminal) {
            scripts.add(readScript(System.in, "standard input"));
        }
        return scripts;
    }

    private static String readScript(InputStream input, String sourceName) throws IOException {
        try (Reader reader = InputText.openReader(input, UTF_8)) {
            String script = reader.readAllAsString();
            if (InputText.hasInvalidBytes(script)) {
                throw new CommandException(sourceName + " is not valid UTF-8");
            }
            return script;
        }
    }
}
