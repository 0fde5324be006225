package io.rangeview.cli.changes;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.command.CqlConnectionArguments;
import io.rangeview.cli.command.CqlSessionFactory;
import io.rangeview.cli.command.QualifiedName;
import io.rangeview.cli.console.FailureMessages;
import io.rangeview.client.stream.Change;
import io.rangeview.client.stream.ChangeConsumer;
import io.rangeview.client.stream.ChangeStream;
import io.rangeview.client.stream.PartitionSubscription;
import io.rangeview.client.stream.StreamPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the change stream of a table. */
@Command(
        name = "changes",
        description = "Print the changes of a table with cdc = true, or of one partition of a view, as JSON Lines.")
public final class ChangesCommand extends BaseCommand {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final int SHUTDOWN_TIMEOUT_SECONDS = 10;

    /** A signal waits for the current write, which a slow reader of the output delays. */
    private static final int MAX_CHANGES_PER_WRITE = 32;

    @Option(names = "--table", required = true, paramLabel = "KS.T", description = "The table or view.")
    QualifiedName tableName;

    @Option(
            names = "--partition",
            paramLabel = "RESTRICTION",
            description = "Print this partition of a view, such as \"depot = 'oslo'\", and with --follow its changes.")
    @Nullable
    String partitionRestriction;

    @Option(
            names = "--from-start",
            description = "Start at the oldest retained change instead of now, unless the cursor file has a position.")
    boolean readsFromStart;

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            description = "Continue from the position in this file, and keep it current.")
    @Nullable
    Path cursorPath;

    @Option(
            names = "--follow",
            description =
                    "Keep printing new changes. Otherwise exit after the writes that were acknowledged before the start.")
    boolean isFollowing;

    @Option(
            names = "--columns",
            split = ",",
            paramLabel = "NAME",
            description = "Print only these columns besides the key.")
    List<String> columnNames = new ArrayList<>();

    @Option(
            names = "--retry-timeout",
            paramLabel = "SECONDS",
            description =
                    "Stop when the reads of one range have failed for this long (default: 120, and no limit with --follow).")
    @Nullable
    Integer retryTimeoutSeconds;

    @Mixin
    CqlConnectionArguments connection;

    private final CountDownLatch completion = new CountDownLatch(1);
    private volatile boolean isStopRequested;

    @Override
    public Integer call() throws IOException, InterruptedException {
        int timeoutSeconds = Objects.requireNonNullElse(retryTimeoutSeconds, isFollowing ? Integer.MAX_VALUE : 120);
        checkOptionRange("--retry-timeout", timeoutSeconds, 0, Integer.MAX_VALUE);
        if (partitionRestriction != null) {
            return printPartition(partitionRestriction, Duration.ofSeconds(timeoutSeconds));
        }
        CursorFile cursorFile = cursorPath == null ? null : new CursorFile(cursorPath);
        StreamPosition position = cursorFile == null ? null : cursorFile.loadPosition();
        CqlSessionFactory sessionFactory = connection.createSessionFactory(REQUEST_TIMEOUT);
        try (CqlSession session = sessionFactory.openSession()) {
            ChangeStream stream = new ChangeStream(
                    session,
                    tableName.keyspace(),
                    tableName.name(),
                    columnNames.stream().map(String::strip).toList());
            if (position == null) {
                position = readStartPosition(stream, cursorFile, timeoutSeconds);
            }
            Runtime.getRuntime().addShutdownHook(new Thread(this::stopPrinting, "changes-shutdown"));
            printChanges(
                    stream.createConsumer(position, Duration.ofSeconds(timeoutSeconds), sessionFactory.opener()),
                    cursorFile);
        } finally {
            completion.countDown();
        }
        return ExitCode.OK;
    }

    /** A cursor is valid for only half a minute, so no file stores it. */
    private int printPartition(String restriction, Duration retryTimeout) throws IOException, InterruptedException {
        if (cursorPath != null || readsFromStart) {
            throw new CommandException(
                    "--partition always starts with the current rows, and takes neither --cursor-file nor --from-start");
        }
        try (CqlSession session =
                connection.createSessionFactory(REQUEST_TIMEOUT).openSession()) {
            PartitionSubscription subscription = new PartitionSubscription(
                    session,
                    tableName.keyspace(),
                    tableName.name(),
                    columnNames.stream().map(String::strip).toList(),
                    restriction,
                    List.of());
            PartitionWriter writer =
                    new PartitionWriter(ChangeOutput.openStandardOutput().getStream());
            do {
                writer.writeRows(subscription.pollRows(
                        isFollowing ? ConsistencyLevel.LOCAL_ONE : ConsistencyLevel.SERIAL, retryTimeout));
            } while (isFollowing || !subscription.isAtEnd());
        }
        return ExitCode.OK;
    }

    private StreamPosition readStartPosition(ChangeStream stream, @Nullable CursorFile cursorFile, int timeoutSeconds)
            throws IOException, InterruptedException {
        StreamPosition position = awaitStartPosition(stream, timeoutSeconds);
        if (cursorFile != null) {
            cursorFile.savePosition(position);
        }
        if (!readsFromStart) {
            getErrorOutput().println("Starting after the latest change; --from-start also prints the retained ones.");
        }
        return position;
    }

    /** The position needs a majority of every range. */
    private StreamPosition awaitStartPosition(ChangeStream stream, int timeoutSeconds) throws InterruptedException {
        long startNanos = System.nanoTime();
        for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
            try {
                return readsFromStart ? stream.readEarliestPosition() : stream.readLatestPosition();
            } catch (QueryValidationException failure) {
                throw failure;
            } catch (DriverException failure) {
                if (System.nanoTime() - startNanos >= TimeUnit.SECONDS.toNanos(timeoutSeconds)) {
                    throw new CommandException("not every range has answered within --retry-timeout " + timeoutSeconds
                            + "; see rangeview status: " + FailureMessages.describeFailure(failure));
                }
                if (isFirstAttempt) {
                    getErrorOutput().println("Waiting until every range answers; see rangeview status.");
                }
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    /** A position is saved only after its changes are printed and synced, so a crash, a power loss or a closed pipe repeats changes and loses none. */
    private void printChanges(ChangeConsumer consumer, @Nullable CursorFile cursorFile)
            throws IOException, InterruptedException {
        ChangeOutput output = ChangeOutput.openStandardOutput();
        ChangeWriter writer = new ChangeWriter(output.getStream());
        boolean hasUnsavedChanges = false;
        RuntimeException readFailure = null;
        try {
            while (!isStopRequested && (isFollowing || !consumer.hasCaughtUp())) {
                List<Change> changes = consumer.pollChanges(POLL_TIMEOUT, MAX_CHANGES_PER_WRITE);
                writer.writeChanges(changes);
                hasUnsavedChanges |= !changes.isEmpty();
                if (hasUnsavedChanges && cursorFile != null && cursorFile.isSaveDue()) {
                    output.savePosition(cursorFile, consumer.getPosition());
                    hasUnsavedChanges = false;
                }
            }
        } catch (DriverException | CommandException failure) {
            readFailure = failure;
        }
        if (cursorFile != null) {
            output.savePosition(cursorFile, consumer.getPosition());
        }
        if (readFailure != null) {
            throw readFailure;
        }
    }

    /** Lets a signal end the command between two writes, so that the cursor file matches the output. */
    private void stopPrinting() {
        isStopRequested = true;
        try {
            var _ = completion.await(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
