package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.response.Error;
import io.rangeview.coordinator.Database;

/**
 * Bounds the attempts that drivers make for one connection's refused reads. Confined to the connection's event loop.
 *
 * <p>The stock drivers repeat an idempotent read after {@code Overloaded} on every node in turn. If the cause is the partition's replicas or the load of the
 * whole cluster, every node refuses it, so the retries multiply the overload by the node count. No driver repeats a {@code ReadTimeout} without answers,
 * so every fourth refusal is one. Refused reads then take four attempts on average.
 */
final class ReadRetryLimiter {
    private static final int MEAN_ATTEMPT_COUNT = 4;
    /** Up to this size, the cluster itself bounds the attempts well enough. */
    private static final int MAX_UNLIMITED_NODE_COUNT = 6;

    private final Database database;
    private int refusalCount;

    ReadRetryLimiter(Database database) {
        this.database = database;
    }

    /** Returns the response to send instead of {@code failure}, which answers a read. A slow node's refusals stay, because another node can serve those reads. */
    Message limitRetries(Message failure, int consistency) {
        if (!(failure instanceof Error error)
                || error.code != ErrorCode.OVERLOADED
                || database.getMetadata().members().size() <= MAX_UNLIMITED_NODE_COUNT
                || database.isSlowCoordinator(database.getLocalNodeId())
                || ++refusalCount < MEAN_ATTEMPT_COUNT) {
            return failure;
        }
        refusalCount = 0;
        return ErrorResponses.createReadTimeout(error.message, consistency);
    }
}
