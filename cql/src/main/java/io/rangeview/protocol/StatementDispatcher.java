package io.rangeview.protocol;

import static io.rangeview.query.api.QueryException.createUnsupported;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rangeview.query.QueryProcessor;
import io.rangeview.query.api.BatchRequest;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.parse.UnsupportedFeatures;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes QUERY, PREPARE, EXECUTE and BATCH requests to the query layer, and describes their failures. Thread-safe. */
final class StatementDispatcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(StatementDispatcher.class);
    private static final List<String> READ_PREFIXES = List.of("SELECT", "DESC");
    private static final int MAX_REMEMBERED_READ_IDS = 10_000;
    private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final QueryProcessor processor;
    private final AtomicLong nextRefusalLogNanos = new AtomicLong(System.nanoTime());
    private final AtomicLong nextInternalErrorLogNanos = new AtomicLong(System.nanoTime());
    /** The prepared ids known to be read-only. Any other id is treated as a write. */
    private final Cache<ByteBuffer, Boolean> readIds = Caffeine.newBuilder()
            .maximumSize(MAX_REMEMBERED_READ_IDS)
            .executor(Runnable::run)
            .build();

    StatementDispatcher(QueryProcessor processor) {
        this.processor = processor;
    }

    /** Returns a future of a {@code QueryResult}, or of a {@link PreparedStatement} for PREPARE. It never throws. */
    CompletableFuture<?> dispatchRequest(Message request, ClientState client) {
        try {
            return switch (request) {
                case StatementRequest statement -> executeStatement(statement, client);
                case Prepare prepare -> prepareStatement(prepare.cqlQuery, client);
                case Batch batch -> executeBatch(batch, client);
                default -> throw new IllegalArgumentException("opcode " + request.opcode + " is not a statement");
            };
        } catch (RuntimeException exception) {
            return CompletableFuture.failedFuture(exception);
        }
    }

    /** Returns true only if {@code request} certainly changes nothing. */
    boolean isReadOnly(Message request) {
        if (request instanceof StatementRequest statement) {
            return statement.text == null
                    ? readIds.getIfPresent(ByteBuffer.wrap(statement.preparedId)) != null
                    : isRead(statement.text);
        }
        return request instanceof Prepare;
    }

    Message describeFailure(Message request, Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        if (cause instanceof QueryException exception) {
            byte[] preparedId = request instanceof StatementRequest statement ? statement.preparedId : new byte[0];
            if (exception instanceof QueryException.UnpreparedBatchEntry unprepared) {
                preparedId = unprepared.getId();
            }
            Message response = ErrorResponses.convertException(exception, getConsistency(request), preparedId);
            if (ErrorResponses.isTextDiscardedByDrivers(response) && tryAcquireLogPermit(nextRefusalLogNanos)) {
                LOGGER.info("A CQL request failed with {}: {}", exception.getKind(), exception.getMessage());
            }
            return response;
        }
        if (tryAcquireLogPermit(nextInternalErrorLogNanos)) {
            // The statement's text is not logged, because it may contain a password.
            LOGGER.error("A CQL request with opcode {} failed with an internal error", request.opcode, cause);
        }
        return ErrorResponses.createInternalError(cause, isReadOnly(request), getConsistency(request));
    }

    private CompletableFuture<?> executeStatement(StatementRequest statement, ClientState client) {
        checkConsistency(statement.consistency);
        return statement.text == null
                ? processor.executePrepared(statement.preparedId, statement.options, client)
                : processor.executeQuery(statement.text, statement.options, client);
    }

    private CompletableFuture<PreparedStatement> prepareStatement(String text, ClientState client) {
        return processor.prepareStatement(text, client).thenApply(statement -> {
            if (isRead(text)) {
                readIds.put(ByteBuffer.wrap(statement.id()), true);
            }
            return statement;
        });
    }

    private CompletableFuture<?> executeBatch(Batch batch, ClientState client) {
        checkConsistency(batch.consistency);
        if (batch.type != ProtocolConstants.BatchType.LOGGED && batch.type != ProtocolConstants.BatchType.UNLOGGED) {
            throw createUnsupported(UnsupportedFeatures.COUNTERS);
        }
        List<BatchRequest.Entry> entries = new ArrayList<>(batch.queriesOrIds.size());
        for (Object statement : batch.queriesOrIds) {
            List<byte @Nullable []> values = convertValues(batch.values.get(entries.size()));
            entries.add(
                    statement instanceof String text
                            ? new BatchRequest.TextEntry(text, values)
                            : new BatchRequest.PreparedEntry((byte[]) statement, values));
        }
        QueryOptions options = new QueryOptions(List.of(), null, false, 0, null, batch.defaultTimestamp);
        return processor.executeBatch(
                new BatchRequest(batch.type == ProtocolConstants.BatchType.LOGGED, entries), options, client);
    }

    private static void checkConsistency(int consistency) {
        if (consistency > ConsistencyLevel.LOCAL_ONE) {
            throw QueryException.createInvalid("consistency level must be from 0 to 10, got " + consistency);
        }
    }

    private static boolean tryAcquireLogPermit(AtomicLong nextLogNanos) {
        long nowNanos = System.nanoTime();
        long dueNanos = nextLogNanos.get();
        return nowNanos - dueNanos >= 0 && nextLogNanos.compareAndSet(dueNanos, nowNanos + LOG_INTERVAL_NANOS);
    }

    private static boolean isRead(String text) {
        String statement = text.stripLeading();
        return READ_PREFIXES.stream().anyMatch(prefix -> statement.regionMatches(true, 0, prefix, 0, prefix.length()));
    }

    private static int getConsistency(Message request) {
        return switch (request) {
            case StatementRequest statement -> statement.consistency;
            case Batch batch -> batch.consistency;
            default -> ConsistencyLevel.ONE;
        };
    }

    static List<byte @Nullable []> convertValues(Collection<ByteBuffer> buffers) {
        List<byte @Nullable []> values = new ArrayList<>(buffers.size());
        for (ByteBuffer buffer : buffers) {
            values.add(convertValue(buffer));
        }
        return values;
    }

    @SuppressWarnings({"ReferenceEquality", "ByteBufferBackingArray"}) // See ByteBufCodec.readBytes.
    private static byte @Nullable [] convertValue(@Nullable ByteBuffer buffer) {
        if (buffer == null) {
            return null;
        }
        return buffer == ProtocolConstants.UNSET_VALUE ? QueryOptions.UNSET : buffer.array();
    }
}
