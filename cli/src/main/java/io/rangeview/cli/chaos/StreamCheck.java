package io.rangeview.cli.chaos;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.console.FailureMessages;
import io.rangeview.client.stream.Change;
import io.rangeview.client.stream.ChangeColumn;
import io.rangeview.client.stream.ChangeConsumer;
import io.rangeview.client.stream.ChangeStream;
import io.rangeview.client.stream.StreamPosition;
import io.rangeview.table.row.Hashes;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the workload's table from its change stream during a run, as one hash for each row. The old row of each change must be the new
 * row of its predecessor, so no change is lost, repeated or reordered. The result must equal the table, which the workload compares with its model.
 */
final class StreamCheck implements AutoCloseable {
    private static final String TABLE_NAME = "shipments";
    private static final String QUALIFIED_NAME = RoundContext.KEYSPACE + "." + TABLE_NAME;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final Duration RETRY_TIMEOUT = Duration.ofHours(1);

    private final CqlSession session;
    private final ChangeStream stream;
    private final Map<Long, Long> rowHashesById = new HashMap<>();
    private final FutureTask<StreamPosition> follower = new FutureTask<>(this::followStream);
    private volatile boolean isStopped;
    private long changeCount;
    private @Nullable String firstViolation;

    StreamCheck(List<InetSocketAddress> contactPoints) {
        session = CqlSessions.openSession(contactPoints, null, REQUEST_TIMEOUT, null);
        stream = new ChangeStream(session, RoundContext.KEYSPACE, TABLE_NAME, List.of());
    }

    /** Call this while the table is empty. */
    void startStream() {
        session.execute("ALTER TABLE " + QUALIFIED_NAME + " WITH cdc = true");
        Thread.ofPlatform().daemon().name("chaos-stream").start(follower);
    }

    /** Call this after the last write. It continues with a new consumer, from the text of the first one's position. */
    void checkTable(Timeline timeline) throws InterruptedException {
        isStopped = true;
        try {
            ChangeConsumer consumer = stream.createConsumer(
                    StreamPosition.parseText(follower.get().formatText()), ChaosCluster.STEP_TIMEOUT);
            while (!consumer.hasCaughtUp()) {
                consumer.pollChanges(POLL_TIMEOUT).forEach(this::applyChange);
            }
        } catch (ExecutionException | DriverException failure) {
            throw timeline.recordFailure(Promise.STREAM, FailureMessages.describeFailure(failure));
        }
        timeline.checkPromise(
                Promise.STREAM,
                firstViolation == null,
                Objects.requireNonNullElse(firstViolation, changeCount + " changes continue their rows"));
        Map<Long, Long> storedHashesById = new HashMap<>();
        for (Row row : session.execute("SELECT * FROM " + QUALIFIED_NAME)) {
            storedHashesById.put(row.getLong(0), hashValues(row, IntStream.range(0, row.size())));
        }
        timeline.checkPromise(
                Promise.STREAM,
                storedHashesById.equals(rowHashesById),
                "the stream yields " + rowHashesById.size() + " rows, and the table has " + storedHashesById.size());
    }

    @Override
    public void close() {
        isStopped = true;
        session.close();
    }

    private StreamPosition followStream() throws InterruptedException {
        ChangeConsumer consumer = stream.createConsumer(stream.readEarliestPosition(), RETRY_TIMEOUT);
        while (!isStopped) {
            consumer.pollChanges(POLL_TIMEOUT).forEach(this::applyChange);
        }
        return consumer.getPosition();
    }

    private void applyChange(Change change) {
        Row row = change.getRow();
        long id = row.getLong(change.getRowColumns().getFirst().getOldIndex());
        Long oldHash = change.hasOldRow()
                ? hashValues(row, change.getRowColumns().stream().mapToInt(ChangeColumn::getOldIndex))
                : null;
        Long previousHash = change.hasNewRow()
                ? rowHashesById.put(
                        id, hashValues(row, change.getRowColumns().stream().mapToInt(ChangeColumn::getNewIndex)))
                : rowHashesById.remove(id);
        changeCount++;
        if (firstViolation == null && !Objects.equals(oldHash, previousHash)) {
            firstViolation = "the old row in the " + change.getOperation().getText() + " of shipment " + id + " at "
                    + change.getTime() + " differs from the new row of its previous change";
        }
    }

    private static long hashValues(Row row, IntStream indexes) {
        return indexes.mapToObj(row::getBytesUnsafe)
                .mapToLong(value -> value == null ? 0 : Hashes.hashBytes(ByteUtils.getArray(value)))
                .reduce(0, Hashes::combine);
    }
}
