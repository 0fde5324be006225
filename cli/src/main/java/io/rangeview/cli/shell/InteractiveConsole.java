package io.rangeview.cli.shell;

import io.rangeview.cli.console.TextTable;
import io.rangeview.cli.shell.StatementSplitter.Statement;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jline.reader.Candidate;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.Parser.ParseContext;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.reader.impl.history.DefaultHistory;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** Reads statements from the terminal, with line editing, completion and a history file. */
public final class InteractiveConsole {
    private static final Pattern SHELL_COMMAND = Pattern.compile(
            "(?:EXIT|QUIT|HELP|CONSISTENCY|DESC|DESCRIBE|EXPAND|PAGING|COPY|SOURCE|CAPTURE|LOGIN|SERIAL|SHOW|TRACING)\\b",
            Pattern.CASE_INSENSITIVE);

    private InteractiveConsole() {}

    /** Returns at end of input or on {@code EXIT}. A failed statement is reported and the loop continues. */
    public static void runLoop(CqlShell shell, Path historyFile) throws IOException {
        try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
            LineReaderBuilder builder = LineReaderBuilder.builder()
                    .terminal(terminal)
                    .parser(InteractiveConsole::parseInput)
                    .completer((_, line, candidates) -> addCandidates(shell, line, candidates))
                    .option(LineReader.Option.CASE_INSENSITIVE, true)
                    .history(new PasswordFilteringHistory())
                    .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P > ")
                    .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true);
            if (createHistoryFile(historyFile)) {
                builder.variable(LineReader.HISTORY_FILE, historyFile);
            }
            LineReader reader = builder.build();
            Thread shellThread = Thread.currentThread();
            terminal.handle(Terminal.Signal.INT, _ -> shellThread.interrupt());
            shell.setPager(createPager(terminal));
            terminal.writer().println("End statements with a semicolon. Tab completes, HELP helps, EXIT leaves.");
            while (!shell.isExitRequested()) {
                try {
                    Thread.interrupted(); // Discards a Ctrl-C that arrived after the last response.
                    shell.executeScript(reader.readLine(shell.getPrompt()));
                } catch (CqlShell.StatementException failure) {
                    terminal.writer()
                            .println("error: "
                                    + TextTable.escapeControlCharacters(String.valueOf(failure.getMessage())));
                } catch (UserInterruptException _) {
                    terminal.writer().println("Input discarded. Type EXIT to leave.");
                } catch (EndOfFileException _) {
                    return;
                }
            }
        }
    }

    /** Uses a reader of its own, so that the answers stay out of the history. */
    private static ResultPrinter.Pager createPager(Terminal terminal) {
        LineReader reader = LineReaderBuilder.builder().terminal(terminal).build();
        return () -> {
            try {
                return reader.readLine("Enter prints more rows, q stops: ").isBlank();
            } catch (UserInterruptException | EndOfFileException _) {
                return false;
            }
        };
    }

    /** Returns whether Enter executes {@code input} instead of starting another line. */
    static boolean isInputComplete(String input) {
        List<Statement> statements = StatementSplitter.splitScript(input);
        return statements.isEmpty()
                || statements.getLast().isTerminated()
                || SHELL_COMMAND.matcher(statements.getLast().text()).lookingAt();
    }

    private static ParsedLine parseInput(String input, int cursor, ParseContext context) {
        if (context == ParseContext.ACCEPT_LINE && !isInputComplete(input)) {
            throw new EOFError(-1, cursor, "the statement has no final semicolon");
        }
        DefaultParser parser = new DefaultParser() {
            @Override
            public boolean isDelimiterChar(CharSequence buffer, int offset) {
                return NameCompleter.DELIMITERS.indexOf(buffer.charAt(offset)) >= 0;
            }
        };
        return parser.quoteChars(new char[0]).escapeChars(new char[0]).parse(input, cursor, ParseContext.COMPLETE);
    }

    private static void addCandidates(CqlShell shell, ParsedLine line, List<Candidate> candidates) {
        shell.createCompleter()
                .listCandidates(line.line(), line.cursor() - line.wordCursor())
                .forEach(word -> candidates.add(new Candidate(word)));
    }

    /** Creates the file readable by its owner only. Returns false if history cannot be saved there. */
    private static boolean createHistoryFile(Path file) {
        try {
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            return true;
        } catch (FileAlreadyExistsException _) {
            return Files.isWritable(file);
        } catch (IOException _) {
            return false;
        }
    }

    private static final class PasswordFilteringHistory extends DefaultHistory {
        @Override
        public void add(Instant time, String line) {
            if (!line.toLowerCase(Locale.ROOT).contains("password")) {
                super.add(time, line);
            }
        }
    }
}
