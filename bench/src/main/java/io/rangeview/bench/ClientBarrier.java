package io.rangeview.bench;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import io.rangeview.bench.history.ClientShare;
import io.rangeview.bench.history.WorkloadException;
import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.bench.workload.Retries;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Keeps the clients of one run in step through a table of the cluster under test, so that they need no connection to
 * each other. A partition is one step of one run, and has a row for each client that has reached it.
 */
final class ClientBarrier {
    private static final String SCHEMA_STEP = "schema";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);
    private static final Duration TIMEOUT = Duration.ofHours(1);

    private final CqlSession session;
    private final String tableName;
    private final String runName;
    private final boolean isFirstRun;
    private final ClientShare share;
    private final Consumer<String> progressListener;

    ClientBarrier(
            CqlSession session,
            WorkloadOptions workload,
            int runNumber,
            ClientShare share,
            Consumer<String> progressListener) {
        this.session = session;
        this.tableName = workload.keyspace() + ".client_steps";
        this.runName = "seed " + workload.seed() + ", run " + runNumber;
        this.isFirstRun = runNumber == 0;
        this.share = share;
        this.progressListener = progressListener;
    }

    String formatCreateTable() {
        return "CREATE TABLE IF NOT EXISTS " + tableName
                + " (step text, client_index int, message text, PRIMARY KEY (step, client_index))";
    }

    /** Tells the other clients that this one has created the schema. */
    void announceSchema() {
        insertRow(SCHEMA_STEP, "");
    }

    void waitForSchema() {
        waitForRows(SCHEMA_STEP, 1);
    }

    /** Returns every client's {@code message}, by client index, once all have reached {@code step}. */
    List<String> exchangeMessages(String step, String message) {
        if (share.clientCount() == 1) {
            return List.of(message);
        }
        if (isFirstRun && readRows(step).stream().anyMatch(row -> row.getInt(0) == share.clientIndex())) {
            throw new WorkloadException("client " + share.clientIndex() + " has already reached step '" + step + "' of "
                    + runName + "; each client needs its own index, and each load a new seed");
        }
        insertRow(step, message);
        return waitForRows(step, share.clientCount()).stream()
                .map(row -> Objects.requireNonNullElse(row.getString(1), ""))
                .toList();
    }

    private void insertRow(String step, String message) {
        SimpleStatement statement = SimpleStatement.newInstance(
                "INSERT INTO " + tableName + " (step, client_index, message) VALUES (?, ?, ?)",
                formatKey(step),
                share.clientIndex(),
                message);
        Retries.callWithRetries("record step " + step, () -> session.execute(statement));
    }

    private List<Row> waitForRows(String step, int rowCount) {
        long startNanos = System.nanoTime();
        for (long pollCount = 1; System.nanoTime() - startNanos < TIMEOUT.toNanos(); pollCount++) {
            List<Row> rows = readRows(step);
            if (rows.size() >= rowCount) {
                return rows;
            }
            if (pollCount % PROGRESS_INTERVAL.dividedBy(POLL_INTERVAL) == 0) {
                progressListener.accept(rows.size() + " of " + rowCount + " clients have reached step '" + step + "'");
            }
            Retries.sleepFor(POLL_INTERVAL);
        }
        throw new WorkloadException(
                "the other clients did not reach step '" + step + "' within " + TIMEOUT.toMinutes() + " minutes");
    }

    private List<Row> readRows(String step) {
        SimpleStatement statement = SimpleStatement.newInstance(
                "SELECT client_index, message FROM " + tableName + " WHERE step = ?", formatKey(step));
        return Retries.callWithRetries("read step " + step, () -> {
            try {
                return session.execute(statement).all();
            } catch (InvalidQueryException _) {
                return List.of(); // The first client has not created the table yet.
            }
        });
    }

    private String formatKey(String step) {
        return runName + ": " + step;
    }
}
