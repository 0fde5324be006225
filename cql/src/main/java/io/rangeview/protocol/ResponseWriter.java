package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.response.result.SchemaChange;
import com.datastax.oss.protocol.internal.response.result.SetKeyspace;
import io.rangeview.protocol.codec.FrameCompression;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryResult;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Writes one connection's responses. Confined to the connection's event loop.
 *
 * <p>While too many bytes are unsent, the large result of a request that changed nothing is replaced with {@code
 * Overloaded}. That bounds what a client that does not read can make the node hold.
 */
final class ResponseWriter {
    /** The result {@code [applied] = true}. Any larger rows answer a read or a failed condition, which changed nothing. */
    private static final int APPLIED_RESULT_BYTES = Integer.BYTES + 1;

    private final StatementDispatcher statements;
    private final ErrorCounters errors;
    private final ResponseQueue queue;
    private final ResponseMemory.Share memory;
    private final WireFormat format;

    ResponseWriter(ServerContext server, ResponseQueue queue, ResponseMemory.Share memory, WireFormat format) {
        this.format = format;
        this.statements = server.statements();
        this.errors = server.errors();
        this.queue = queue;
        this.memory = memory;
    }

    void writeMessage(int streamId, Message message) {
        writeMessage(streamId, null, message);
    }

    void writeMessage(int streamId, @Nullable UUID traceId, Message message) {
        if (message instanceof com.datastax.oss.protocol.internal.response.Error error) {
            errors.countError(error.code);
            if (error.code == ErrorCode.OVERLOADED) {
                memory.handleOverload();
                queue.countRefusal();
                if (traceId == null) {
                    format.getEncoder().writeOverloaded(streamId, error.message, queue);
                    return;
                }
            }
        }
        writeFrame(streamId, traceId, message, List.of());
    }

    /** Writes {@code message} as the connection's last response. */
    void writeMessageAndClose(int streamId, Message message) {
        writeMessage(streamId, message);
        queue.requestClose();
    }

    void writePrepared(int streamId, @Nullable UUID traceId, Message request, PreparedStatement statement) {
        byte[] frame = format.getEncoder().encodePrepared(streamId, traceId, statement);
        if (admitResponse(streamId, request, frame.length)) {
            FrameCompression compression = format.getFrameCompression();
            queue.appendBytes(compression != null ? compression.compressFrame(frame) : frame);
        }
    }

    void writeResult(int streamId, @Nullable UUID traceId, Message request, QueryResult result) {
        switch (result) {
            case QueryResult.Empty _
            when traceId != null ->
                writeMessage(streamId, traceId, com.datastax.oss.protocol.internal.response.result.Void.INSTANCE);
            case QueryResult.Empty _ -> format.getEncoder().writeVoid(streamId, queue);
            case QueryResult.Rows rows -> writeRows(streamId, traceId, request, rows);
            case QueryResult.Deferred _ -> throw new IllegalArgumentException("a deferred result has no response");
            case QueryResult.SetKeyspace use -> writeMessage(streamId, traceId, new SetKeyspace(use.keyspace()));
            case QueryResult.SchemaChange change ->
                writeFrame(streamId, traceId, convertSchemaChange(change), change.warnings());
        }
    }

    private void writeFrame(int streamId, @Nullable UUID traceId, Message message, List<String> warnings) {
        queue.appendBytes(format.getEncoder().encodeFrame(streamId, traceId, message, warnings));
    }

    private void writeRows(int streamId, @Nullable UUID traceId, Message request, QueryResult.Rows rows) {
        int rowBytes = ResponseEncoder.countRowBytes(rows);
        if (!admitResponse(streamId, request, rowBytes)) {
            return;
        }
        FrameCompression compression = format.getFrameCompression();
        if (compression != null && FrameCompression.shouldCompress(rowBytes)) {
            queue.appendBytes(compression.compressFrame(format.getEncoder().encodeRows(streamId, traceId, rows)));
        } else {
            format.getEncoder().writeRows(streamId, traceId, rows, queue);
        }
        memory.updateAccount();
    }

    /** Returns true, or writes the refusal. */
    private boolean admitResponse(int streamId, Message request, int byteCount) {
        Message refusal = findRefusal(request, byteCount);
        if (refusal != null) {
            writeMessage(streamId, refusal);
        }
        return refusal == null;
    }

    /** Returns the error that replaces a result of {@code byteCount} bytes, or null if there is room for that. */
    @Nullable
    Message findRefusal(Message request, int byteCount) {
        String reachedLimit = memory.admitResponse(byteCount);
        return reachedLimit == null || (byteCount <= APPLIED_RESULT_BYTES && !statements.isReadOnly(request))
                ? null
                : ErrorResponses.createOverloaded(reachedLimit);
    }

    private static Message convertSchemaChange(QueryResult.SchemaChange change) {
        return new SchemaChange(
                change.kind().name(), change.target().name(), change.keyspace(), change.name(), List.of());
    }
}
