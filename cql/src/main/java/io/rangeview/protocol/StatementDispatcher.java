package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Prepare;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.coordinator.Database;
import io.rangeview.query.QueryProcessor;
import io.rangeview.query.api.BatchKind;
import io.rangeview.query.api.BatchRequest;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.log.LogThrottle;
import io.rangeview.query.log.SlowRequestLog;
import io.rangeview.query.parse.StatementParser;
import io.rangeview.query.plan.Failures;
import io.rangeview.runtime.netty.SystemClock;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes QUERY, PREPARE, EXECUTE and BATCH requests to the query layer, and describes their failures. Thread-safe. */
final class StatementDispatcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(StatementDispatcher.class);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_LOGGED_BATCH_ENTRIES = 5;

    private final Database database;
    private final QueryProcessor processor;
    private final SlowRequestLog slowRequestLog;
    private final LogThrottle refusalThrottle = new LogThrottle(new SystemClock(), 1, LOG_INTERVAL);
    private final LogThrottle internalErrorThrottle = new LogThrottle(new SystemClock(), 1, LOG_INTERVAL);

    StatementDispatcher(Database database, QueryProcessor processor, Duration slowRequestThreshold) {
        this.database = database;
        this.processor = processor;
        this.slowRequestLog = new SlowRequestLog(slowRequestThreshold, new SystemClock());
    }

    /** Returns a future of a {@code QueryResult}, or of a {@link PreparedStatement} for PREPARE. It never throws. */
    CompletableFuture<?> dispatchRequest(Message request, ClientState connectionClient) {
        try {
            checkNoNowInSeconds(request);
            ClientState client = applyKeyspace(request, connectionClient);
            return switch (request) {
                case StatementRequest statement -> executeStatement(statement, client);
                case Prepare prepare -> processor.prepareStatement(prepare.cqlQuery, client);
                case Batch batch -> executeBatch(batch, client);
                default -> throw new IllegalArgumentException("opcode " + request.opcode + " is not a statement");
            };
        } catch (RuntimeException exception) {
            return CompletableFuture.failedFuture(exception);
        }
    }

    boolean isPreparedRead(byte[] preparedId) {
        return processor.isPreparedRead(preparedId);
    }

    /** Returns true only if {@code request} certainly changes nothing. */
    boolean isReadOnly(Message request) {
        if (request instanceof StatementRequest statement) {
            return statement.text == null
                    ? processor.isPreparedRead(statement.preparedId)
                    : StatementParser.isReadOnly(statement.text);
        }
        return request instanceof Prepare;
    }

    /** Returns whether {@code request} may start before earlier writes. {@code USE} must, because a request gets its keyspace on arrival. */
    boolean canPrecedeWrites(Message request) {
        return isReadOnly(request) || isUseStatement(request);
    }

    static boolean isUseStatement(Message request) {
        return request instanceof StatementRequest statement
                && statement.text != null
                && StatementParser.isUseStatement(statement.text);
    }

    /** Returns false only if {@code request} certainly evaluates no function such as {@code now()}. */
    boolean mayEvaluateTime(Message request) {
        return switch (request) {
            case StatementRequest statement ->
                mayStatementEvaluateTime(Objects.requireNonNullElse(statement.text, statement.preparedId));
            case Batch batch -> batch.queriesOrIds.stream().anyMatch(this::mayStatementEvaluateTime);
            default -> false;
        };
    }

    private boolean mayStatementEvaluateTime(Object textOrId) {
        return textOrId instanceof String text
                ? processor.mayEvaluateTime(text)
                : processor.mayEvaluateTime((byte[]) textOrId);
    }

    /** Logs a finished request if it was slow or denied. */
    void logRequest(Message request, ClientState client, long durationNanos, @Nullable Throwable failure) {
        if (slowRequestLog.isSlow(durationNanos)) {
            slowRequestLog.logRequest(client, durationNanos, failure, () -> formatForLog(request, client));
        }
        if (failure != null
                && Failures.getCause(failure) instanceof QueryException exception
                && exception.getKind() == QueryException.Kind.UNAUTHORIZED) {
            processor
                    .getAuditLog()
                    .logDeniedRequest(client.roleName(), client.address(), () -> formatForLog(request, client));
        }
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
            if (ErrorResponses.isTextDiscardedByDrivers(response) && refusalThrottle.tryAcquirePermit()) {
                LOGGER.info("A CQL request failed with {}: {}", exception.getKind(), exception.getMessage());
            }
            return response;
        }
        if (internalErrorThrottle.tryAcquirePermit()) {
            // The statement's text is not logged, because it may contain a password.
            LOGGER.error("A CQL request with opcode {} failed with an internal error", request.opcode, cause);
        }
        return ErrorResponses.createInternalError(cause, isReadOnly(request), getConsistency(request));
    }

    private CompletableFuture<?> executeStatement(StatementRequest statement, ClientState client) {
        checkConsistency(statement.consistency);
        boolean needsConstantColumns = !client.driverTraits().readsPageMetadata()
                && database.getMetadata().features().activeVersion() >= FeatureVersions.CORRECTED_APPLY;
        return PageColumnCheck.readPage(
                statement.options,
                needsConstantColumns,
                options -> statement.text == null
                        ? processor.executePrepared(statement.preparedId, options, client)
                        : processor.executeQuery(statement.text, options, client));
    }

    private CompletableFuture<?> executeBatch(Batch batch, ClientState client) {
        checkConsistency(batch.consistency);
        BatchKind kind = switch (batch.type) {
            case ProtocolConstants.BatchType.LOGGED -> BatchKind.LOGGED;
            case ProtocolConstants.BatchType.UNLOGGED -> BatchKind.UNLOGGED;
            case ProtocolConstants.BatchType.COUNTER -> BatchKind.COUNTER;
            default -> throw QueryException.createInvalid("batch type must be from 0 to 2, got " + batch.type);
        };
        List<BatchRequest.Entry> entries = new ArrayList<>(batch.queriesOrIds.size());
        for (Object statement : batch.queriesOrIds) {
            List<byte @Nullable []> values = convertValues(batch.values.get(entries.size()));
            entries.add(
                    statement instanceof String text
                            ? new BatchRequest.TextEntry(text, values)
                            : new BatchRequest.PreparedEntry((byte[]) statement, values));
        }
        QueryOptions options = new QueryOptions(List.of(), null, false, 0, null, batch.defaultTimestamp);
        return processor.executeBatch(new BatchRequest(kind, entries), options, client);
    }

    private static ClientState applyKeyspace(Message request, ClientState client) {
        String keyspace = switch (request) {
            case StatementRequest statement -> statement.keyspace;
            case Prepare prepare -> prepare.keyspace;
            case Batch batch -> batch.keyspace;
            default -> null;
        };
        return keyspace == null ? client : client.withKeyspace(keyspace);
    }

    private static void checkNoNowInSeconds(Message request) {
        if ((request instanceof StatementRequest statement && statement.hasNowInSeconds)
                || (request instanceof Batch batch
                        && (batch.flags & ProtocolConstants.QueryFlag.NOW_IN_SECONDS) != 0)) {
            throw QueryException.createUnsupported("now_in_seconds; values expire by the time of the cluster");
        }
    }

    private static void checkConsistency(int consistency) {
        if (consistency > ConsistencyLevel.LOCAL_ONE) {
            throw QueryException.createInvalid("consistency level must be from 0 to 10, got " + consistency);
        }
    }

    String formatForLog(Message request, ClientState connectionClient) {
        ClientState client = applyKeyspace(request, connectionClient);
        return switch (request) {
            case StatementRequest statement ->
                formatStatement(Objects.requireNonNullElse(statement.text, statement.preparedId), client);
            case Prepare prepare -> "PREPARE " + formatStatement(prepare.cqlQuery, client);
            case Batch batch ->
                batch.queriesOrIds.stream()
                        .limit(MAX_LOGGED_BATCH_ENTRIES)
                        .map(textOrId -> formatStatement(textOrId, client))
                        .distinct()
                        .collect(Collectors.joining("; ", "BATCH of " + batch.queriesOrIds.size() + ": ", ""));
            default -> "opcode " + request.opcode;
        };
    }

    private String formatStatement(Object textOrId, ClientState client) {
        return textOrId instanceof String text
                ? processor.formatQueryForLog(text, client)
                : processor.formatPreparedForLog((byte[]) textOrId);
    }

    static int getConsistency(Message request) {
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
