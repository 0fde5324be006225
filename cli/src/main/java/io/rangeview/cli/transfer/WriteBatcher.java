package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchStatementBuilder;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * Sends consecutive writes in one unlogged batch, which saves a request for each, and a log entry for each further row of a
 * partition. Thread-safe. See journal/import-export.md.
 *
 * <p>Driver timestamps rise from batch to batch, and the server orders one session's writes by timestamp. The writes of one batch
 * share a timestamp, so a batch holds each key once. The last write of a key therefore wins in whatever order they arrive.
 *
 * <p>A batch's failure does not say which write caused it. Its writes are then repeated one by one, with the batch's timestamp.
 */
final class WriteBatcher {
    private static final int MAX_STATEMENT_COUNT = 128;
    private static final int MAX_BATCH_BYTES = 64 << 10;

    /** How long a batch waits for further writes, such as the next lines of a pipe. */
    private static final long MAX_DELAY_MILLIS = 10;

    private final CqlSession session;
    private final int maxWriteCount;
    private Batch openBatch = new Batch();
    private long lastTimestampMicros;

    /**
     * Idempotent statements on one row.
     *
     * @param key is equal for any two writes whose order matters
     * @param sender sends the statements by themselves, with retries. Its argument is their timestamp in microseconds
     */
    record Write(List<ByteBuffer> key, List<BoundStatement> statements, LongFunction<CompletableFuture<?>> sender) {
        long countValueBytes() {
            long byteCount = 0;
            for (BoundStatement statement : statements) {
                for (ByteBuffer value : statement.getValues()) {
                    byteCount += Integer.BYTES + (value == null ? 0 : value.remaining());
                }
            }
            return byteCount;
        }
    }

    private static final class Batch {
        final List<Write> writes = new ArrayList<>();
        final Set<List<ByteBuffer>> keys = new HashSet<>();
        final CompletableFuture<Boolean> isApplied = new CompletableFuture<>();
        int statementCount;
        long byteCount;
        long timestampMicros;
    }

    /** With a {@code maxWriteCount} of 1, no batch is sent. */
    WriteBatcher(CqlSession session, int maxWriteCount) {
        this.session = session;
        this.maxWriteCount = maxWriteCount;
    }

    synchronized CompletableFuture<?> addWrite(Write write) {
        long byteCount = write.countValueBytes();
        if (openBatch.keys.contains(write.key())
                || openBatch.statementCount + write.statements().size() > MAX_STATEMENT_COUNT
                || openBatch.byteCount + byteCount > MAX_BATCH_BYTES) {
            closeBatch(openBatch);
        }
        Batch batch = openBatch;
        batch.writes.add(write);
        batch.keys.add(write.key());
        batch.statementCount += write.statements().size();
        batch.byteCount += byteCount;
        if (batch.writes.size() == maxWriteCount || batch.byteCount >= MAX_BATCH_BYTES) {
            closeBatch(batch);
        } else if (batch.writes.size() == 1) {
            CompletableFuture.delayedExecutor(MAX_DELAY_MILLIS, TimeUnit.MILLISECONDS)
                    .execute(() -> closeBatch(batch));
        }
        return batch.isApplied.thenCompose(isApplied -> isApplied
                ? batch.isApplied
                : write.sender().apply(batch.timestampMicros).thenApply(_ -> true));
    }

    private synchronized void closeBatch(Batch batch) {
        if (!batch.equals(openBatch) || batch.writes.isEmpty()) {
            return;
        }
        openBatch = new Batch();
        // Replacing a collection deletes its elements one microsecond earlier, so each batch takes two.
        lastTimestampMicros =
                Math.max(lastTimestampMicros + 2, TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
        batch.timestampMicros = lastTimestampMicros;
        if (batch.writes.size() == 1) {
            batch.isApplied.complete(false);
        } else {
            sendBatch(batch);
        }
    }

    private void sendBatch(Batch batch) {
        BatchStatementBuilder builder =
                BatchStatement.builder(BatchType.UNLOGGED).setQueryTimestamp(batch.timestampMicros);
        batch.writes.forEach(write -> write.statements().forEach(builder::addStatement));
        session.executeAsync(builder.build()).whenComplete((_, failure) -> batch.isApplied.complete(failure == null));
    }
}
