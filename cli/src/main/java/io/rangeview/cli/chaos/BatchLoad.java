package io.rangeview.cli.chaos;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Keeps logged batches, range deletes, expiries and schema changes in flight, so that a restored time falls among them. */
final class BatchLoad implements AutoCloseable {
    private static final int WRITER_COUNT = 4;
    private static final long BATCH_DELAY_MILLIS = 10;

    /** A restore can include a write that was sent 250 ms later. The rest covers the difference between the clocks. */
    private static final Duration MARGIN = Duration.ofMillis(300);

    private final CqlSession session;
    private final String table;
    private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(WRITER_COUNT + 2);
    private final AtomicInteger nextId = new AtomicInteger();
    private final Map<Integer, Instant> sendTimesById = new ConcurrentHashMap<>();
    private final Map<Integer, Instant> acknowledgementTimesById = new ConcurrentHashMap<>();
    private final Map<String, Lifetime> lifetimesByColumn = new ConcurrentHashMap<>();

    /** From the acknowledgement of a column's {@code ADD} to the sending of its {@code DROP}. */
    private record Lifetime(Instant start, Instant end) {}

    /** It closes {@code session}. */
    BatchLoad(CqlSession session, String keyspace) {
        this.session = session;
        this.table = keyspace + ".batch_pairs";
    }

    void startRequests() {
        session.execute(
                "CREATE TABLE " + table + " (owner int, id int, note int, tags set<int>, PRIMARY KEY (owner, id))");
        for (int index = 0; index < WRITER_COUNT; index++) {
            repeatTask(this::writeBatch, BATCH_DELAY_MILLIS);
        }
        repeatTask(this::addExpiringElements, 500);
        repeatTask(this::replaceColumn, 2000);
    }

    /** Describes a difference between the requests up to {@code time} and the table that {@code restoredSession} reads. */
    Optional<String> findViolation(CqlSession restoredSession, Instant time) {
        Map<Integer, Integer> rowCountsById = new HashMap<>();
        var rows = restoredSession.execute("SELECT * FROM " + table);
        rows.forEach(row -> rowCountsById.merge(row.getInt("id"), 1, Integer::sum));
        for (Map.Entry<Integer, Instant> batch : sendTimesById.entrySet()) {
            int rowCount = rowCountsById.getOrDefault(batch.getKey(), 0);
            boolean isRequired = acknowledgementTimesById
                    .getOrDefault(batch.getKey(), Instant.MAX)
                    .isBefore(time.minus(ArchiveCheck.CLOCK_MARGIN));
            if (rowCount == 1
                    || (rowCount == 0 && isRequired)
                    || (rowCount > 0 && batch.getValue().isAfter(time.plus(MARGIN)))) {
                return Optional.of(rowCount + " of the 2 rows of the batch that was sent at " + batch.getValue());
            }
        }
        return lifetimesByColumn.entrySet().stream()
                .filter(column -> column.getValue().start().isBefore(time.minus(ArchiveCheck.CLOCK_MARGIN))
                        && column.getValue().end().isAfter(time.plus(ArchiveCheck.CLOCK_MARGIN))
                        && !rows.getColumnDefinitions().contains(column.getKey()))
                .map(column -> "no column " + column.getKey())
                .findFirst();
    }

    @Override
    public void close() {
        executor.close();
        session.close();
    }

    private void repeatTask(Runnable task, long delayMillis) {
        var _ = executor.scheduleWithFixedDelay(
                () -> {
                    try {
                        task.run();
                    } catch (DriverException _) {
                        // A request without an acknowledgement may or may not be restored.
                    }
                },
                0,
                delayMillis,
                TimeUnit.MILLISECONDS);
    }

    /** The row with the id -1 has the expiring elements. */
    private void writeBatch() {
        int id = nextId.getAndIncrement();
        sendTimesById.put(id, Instant.now());
        session.execute("""
                BEGIN BATCH
                INSERT INTO %1$s (owner, id) VALUES (%2$d, %4$d);
                INSERT INTO %1$s (owner, id) VALUES (%3$d, %4$d);
                DELETE FROM %1$s WHERE owner = %2$d AND id < -1;
                UPDATE %1$s SET note = %4$d WHERE owner = %3$d AND id = -1;
                APPLY BATCH""".formatted(table, 1 + id % 16, -(id % 2), id));
        acknowledgementTimesById.put(id, Instant.now());
    }

    private void addExpiringElements() {
        int firstTag = 1000 * (nextId.get() % 1000);
        String tags = IntStream.range(firstTag, firstTag + 200)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(","));
        session.execute(
                "UPDATE " + table + " USING TTL 2 SET tags = tags + {" + tags + "} WHERE owner IN (-1, 0) AND id = -1");
    }

    private void replaceColumn() {
        for (String column : Set.copyOf(lifetimesByColumn.keySet())) {
            Lifetime lifetime = lifetimesByColumn.get(column);
            if (lifetime != null && lifetime.end().equals(Instant.MAX)) {
                lifetimesByColumn.put(column, new Lifetime(lifetime.start(), Instant.now()));
                session.execute("ALTER TABLE " + table + " DROP " + column);
            }
        }
        String column = "spare_" + nextId.getAndIncrement();
        session.execute("ALTER TABLE " + table + " ADD " + column + " int");
        lifetimesByColumn.put(column, new Lifetime(Instant.now(), Instant.MAX));
    }
}
