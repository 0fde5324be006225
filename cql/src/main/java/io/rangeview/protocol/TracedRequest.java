package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.ProtocolConstants.FrameFlag;
import io.rangeview.coordinator.Database;
import io.rangeview.coordinator.trace.Trace;
import io.rangeview.coordinator.trace.TraceRecorder;
import io.rangeview.coordinator.trace.TraceStore;
import io.rangeview.protocol.codec.FrameHeader;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.term.Timeuuids;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A request whose client asks for a trace. */
record TracedRequest(TraceStore store, TraceRecorder recorder, long nodeId) {
    static @Nullable TracedRequest startIfRequested(FrameHeader header, Database database, long arrivalNanos) {
        TraceStore store = (header.flags() & FrameFlag.TRACING) == 0 ? null : database.findTraceStore();
        return store == null
                ? null
                : new TracedRequest(
                        store, new TraceRecorder(System::nanoTime, arrivalNanos), database.getLocalNodeId());
    }

    CompletableFuture<?> runStatement(Supplier<CompletableFuture<?>> statement) {
        recorder.addEvent(nodeId, "Admitted; planning the statement and binding its values");
        return recorder.callBound(statement);
    }

    /** Stores the trace, and returns its id. {@code result} is null after a failure. */
    UUID finishTrace(String clientAddress, String statement, @Nullable Object result) {
        recorder.addEvent(
                nodeId,
                switch (result) {
                    case null -> "Returning an error";
                    case QueryResult.Rows rows ->
                        "Returning the result; rows: " + rows.rowCount() + ", bytes: "
                                + ResponseEncoder.countRowBytes(rows);
                    default -> "Returning the result";
                });
        int durationMicros = recorder.getElapsedMicros();
        long startMillis = System.currentTimeMillis() - TimeUnit.MICROSECONDS.toMillis(durationMicros);
        UUID id = store.createId(Timeuuids.createTimeuuid(
                Timeuuids.getFirstTick(startMillis), UUID.randomUUID().getLeastSignificantBits()));
        store.addTrace(new Trace(id, nodeId, clientAddress, statement, durationMicros, recorder.listEvents()));
        return id;
    }
}
