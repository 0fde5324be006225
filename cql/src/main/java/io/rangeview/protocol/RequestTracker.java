package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Batch;
import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.coordinator.Database;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.IssueSchema;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.RequestOrigin;
import io.rangeview.request.IssueTime;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the {@link RequestOrigin} of each statement of one connection. Confined to the connection's event loop. */
final class RequestTracker {
    private final Database database;
    private final LateRequestDetector lateRequests;
    private final ClientClock clientClock = new ClientClock();
    private final long connectionMicros;
    private final long openMonotonicMicros = TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
    private boolean doesDriverResend;
    private int lastAnsweredStreamId = -1;

    RequestTracker(Database database, LateRequestDetector lateRequests) {
        this.lateRequests = lateRequests;
        this.database = database;
        this.connectionMicros = database.findClusterTimeMicros().orElse(0);
    }

    /** Notes that the driver sends a request to another node when this connection breaks. */
    void expectResends() {
        doesDriverResend = true;
    }

    void assumeSingleClock() {
        clientClock.assumeSingleClock();
    }

    /** Records the arrival of {@code request}, and returns {@code client} with its origin. */
    ClientState startRequest(int streamId, Message request, ClientState client) {
        long timestampMicros = getTimestampMicros(request);
        if (timestampMicros == QueryOptions.NO_TIMESTAMP) {
            return client;
        }
        // In this order, a preemption between the two clocks cannot make the issue time later.
        OptionalLong clusterMicros = database.findClusterTimeMicros();
        long monotonicMicros = TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
        long nowMicros = clusterMicros.orElseGet(() -> TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
        // A client reuses a stream id only after its answer. The Python driver rotates them, but a range recognizes its
        // resends.
        if (streamId == lastAnsweredStreamId || doesDriverResend) {
            clientClock.detectStall(timestampMicros, monotonicMicros, nowMicros - timestampMicros);
        }
        clientClock.addRequest(timestampMicros, monotonicMicros);
        IssueTime issueTime = clusterMicros.isPresent()
                ? clientClock.estimateIssueTime(timestampMicros, monotonicMicros, clusterMicros.getAsLong())
                : IssueTime.UNKNOWN;
        LateRequestDetector.Arrival arrival = lateRequests.recordArrival(
                clientClock,
                timestampMicros,
                monotonicMicros,
                nowMicros - timestampMicros,
                monotonicMicros - openMonotonicMicros);
        Supplier<IssueSchema> issueSchema =
                () -> lateRequests.findIssueSchema(arrival, TimeUnit.NANOSECONDS.toMicros(System.nanoTime()));
        return client.withOrigin(new RequestOrigin(
                issueTime, doesDriverResend ? hashRequest(request) : 0, connectionMicros, 0, issueSchema));
    }

    void recordHeartbeat() {
        clientClock.recordFrame(TimeUnit.NANOSECONDS.toMicros(System.nanoTime()));
    }

    void finishRequest(int streamId, Message request) {
        lastAnsweredStreamId = streamId;
        long timestampMicros = getTimestampMicros(request);
        if (timestampMicros != QueryOptions.NO_TIMESTAMP) {
            clientClock.addAnswer(timestampMicros);
        }
    }

    static long getTimestampMicros(Message request) {
        return switch (request) {
            case StatementRequest statement -> statement.options.timestampMicros();
            case Batch batch -> batch.defaultTimestamp;
            default -> QueryOptions.NO_TIMESTAMP;
        };
    }

    /** Hashes what the client sent, not what it evaluates to, which differs between attempts that call {@code now()}. */
    private static long hashRequest(Message request) {
        HashStream64 hash = Hashing.komihash5_0().hashStream();
        hash.putLong(getTimestampMicros(request));
        if (request instanceof StatementRequest statement) {
            addStatement(
                    Objects.requireNonNullElse(statement.text, statement.preparedId), statement.options.values(), hash);
        } else if (request instanceof Batch batch) {
            for (int index = 0; index < batch.queriesOrIds.size(); index++) {
                addStatement(
                        batch.queriesOrIds.get(index),
                        StatementDispatcher.convertValues(batch.values.get(index)),
                        hash);
            }
        }
        return hash.getAsLong() | 1;
    }

    private static void addStatement(Object textOrId, List<byte @Nullable []> values, HashStream64 hash) {
        if (textOrId instanceof String text) {
            hash.putString(text);
        } else {
            hash.putByteArray((byte[]) textOrId);
        }
        for (byte[] value : values) {
            if (value == null || QueryOptions.isUnset(value)) {
                hash.putInt(value == null ? -1 : -2);
            } else {
                hash.putByteArray(value);
            }
        }
    }
}
