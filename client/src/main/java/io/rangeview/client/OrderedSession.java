package io.rangeview.client;

import com.datastax.dse.driver.internal.core.cql.reactive.CqlRequestReactiveProcessor;
import com.datastax.dse.driver.internal.core.cql.reactive.DefaultReactiveResultSet;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.session.Request;
import com.datastax.oss.driver.api.core.type.reflect.GenericType;
import com.datastax.oss.driver.internal.core.cql.ResultSets;
import com.datastax.oss.driver.internal.core.session.SessionWrapper;
import com.datastax.oss.driver.internal.core.util.concurrent.BlockingOperation;
import com.datastax.oss.driver.internal.core.util.concurrent.CompletableFutures;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A session whose writes to a partition take effect in the order of the calls, even if the application awaits none of them.
 * It sends each write once the previous one of its partitions has finished, and reads at once. Thread-safe.
 *
 * <pre>{@code
 * CqlSession session = OrderedSession.wrapSession(CqlSession.builder().build());
 * }</pre>
 *
 * <p>A reactive write takes its position when it is subscribed to. A failed write does not stop the later ones.
 */
public final class OrderedSession extends SessionWrapper implements CqlSession {
    private static final int DEFAULT_MAX_WAITING_WRITE_COUNT = 65_536;

    private final CqlSession session;
    private final ScopeResolver resolver;
    private final WriteScheduler scheduler;
    private final TruncationTracker truncations = new TruncationTracker();
    private final long sessionId = new SecureRandom().nextLong();
    private final AtomicLong lastSequenceNumber = new AtomicLong();

    private OrderedSession(CqlSession session, int maxWaitingWriteCount) {
        super(session);
        this.session = session;
        this.resolver = new ScopeResolver(session);
        this.scheduler = new WriteScheduler(maxWaitingWriteCount, System::nanoTime);
    }

    /** Send all writes through the result. Closing it finishes the waiting writes, and then closes {@code session}. */
    public static CqlSession wrapSession(CqlSession session) {
        return wrapSession(session, DEFAULT_MAX_WAITING_WRITE_COUNT);
    }

    /** A write that would wait beside {@code maxWaitingWriteCount} others fails with a {@code RequestThrottlingException}. */
    public static CqlSession wrapSession(CqlSession session, int maxWaitingWriteCount) {
        if (maxWaitingWriteCount < 1) {
            throw new IllegalArgumentException("maxWaitingWriteCount must be positive, got " + maxWaitingWriteCount);
        }
        return new OrderedSession(session, maxWaitingWriteCount);
    }

    /** Every {@code execute} and {@code prepare} method of {@link CqlSession} calls this one. */
    @Override
    @SuppressWarnings("unchecked") // Each cast follows a comparison with resultType.
    public <RequestT extends Request, ResultT> @Nullable ResultT execute(
            RequestT request, GenericType<ResultT> resultType) {
        if (request instanceof Statement && !CqlTokens.isRead((Statement<?>) request)) {
            Statement<?> statement = (Statement<?>) request;
            if (resultType.equals(Statement.ASYNC)) {
                return (ResultT) submitWrite(statement);
            }
            if (resultType.equals(Statement.SYNC)) {
                BlockingOperation.checkNotDriverThread();
                return (ResultT) ResultSets.newInstance(CompletableFutures.getUninterruptibly(submitWrite(statement)));
            }
            if (resultType.equals(CqlRequestReactiveProcessor.REACTIVE_RESULT_SET)) {
                return (ResultT) new DefaultReactiveResultSet(() -> submitWrite(statement));
            }
        }
        return session.execute(request, resultType);
    }

    @Override
    public CompletionStage<Void> closeAsync() {
        return scheduler.drainWrites().thenCompose(ignored -> session.closeAsync());
    }

    private CompletionStage<AsyncResultSet> submitWrite(Statement<?> statement) {
        WriteScope scope = resolver.resolveScope(statement);
        return scheduler.submitWrite(scope, () -> sendWrite(statement, scope));
    }

    /** The timestamp and the sequence number are taken now, so they rise in the order of the partition's writes. */
    private CompletionStage<AsyncResultSet> sendWrite(Statement<?> statement, WriteScope scope) {
        if (!Payloads.areSupported(session.getContext())) {
            return session.executeAsync(statement);
        }
        long sequenceNumber = lastSequenceNumber.accumulateAndGet(
                TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()),
                (last, nowMicros) -> Math.max(last + 1, nowMicros));
        Map<String, ByteBuffer> entries = new HashMap<>();
        entries.put(Payloads.SEQUENTIAL_KEY, ByteBuffer.allocate(0));
        entries.put(
                Payloads.SEQUENCE_KEY,
                ByteBuffer.allocate(2 * Long.BYTES).putLong(0, sessionId).putLong(Long.BYTES, sequenceNumber));
        Optional<String> removalTarget =
                scope.partitionsByTable.isEmpty() ? resolver.findRemovalTarget(statement) : Optional.empty();
        Map<String, Long> fencedTruncations = removalTarget.isPresent()
                ? Map.of()
                : truncations.selectTruncations(target -> resolver.mayWriteTo(statement, target));
        if (!fencedTruncations.isEmpty()) {
            entries.put(
                    Payloads.FENCE_KEY, StandardCharsets.UTF_8.encode(String.join(",", fencedTruncations.keySet())));
        }
        return session.executeAsync(Payloads.addEntries(statement, entries)).whenComplete((result, failure) -> {
            if (failure == null) {
                truncations.removeTruncations(fencedTruncations);
            } else if (TruncationTracker.isOutcomeUnknown(failure)) {
                removalTarget.ifPresent(name -> truncations.addTruncation(name, sequenceNumber));
            }
        });
    }
}
