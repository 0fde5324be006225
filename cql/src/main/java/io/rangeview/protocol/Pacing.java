package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Prepare;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * How long a request may wait in its connection's {@link RequestPacer}. A wait beyond the client's timeout would turn a refusal into
 * an unknown outcome. The protocol does not carry that timeout, so the driver's default stands for it.
 */
enum Pacing {
    /** Starts at once, before waiting requests. */
    EXEMPT(0),
    /** A write of a driver with a timeout of about 2 s. It waits only for earlier writes to start. */
    ORDERED(1),
    /** An unlogged batch of such a driver. */
    SHORT_WAIT(1),
    /** A write of a driver with a timeout of at least 10 s. */
    MEDIUM_WAIT(6),
    /** An unlogged batch of the Python driver, as cqlsh's {@code COPY FROM} sends with a timeout of 60 s. */
    LONG_WAIT(50),
    /** A request of a role with a low priority. Only such a request is refused after its wait; the others start. */
    LOW_PRIORITY(50);

    private static final Pattern SYSTEM_TABLE = Pattern.compile("(?i)\\sFROM system(_[a-z_]*schema)?\\.");

    private final long maxWaitNanos;

    Pacing(int maxWaitSeconds) {
        this.maxWaitNanos = TimeUnit.SECONDS.toNanos(maxWaitSeconds);
    }

    long getMaxWaitNanos() {
        return maxWaitNanos;
    }

    static Pacing classifyRead(StatementRequest read, boolean hasLowPriority) {
        // A driver reads the system tables to connect, with timeouts of its own.
        return hasLowPriority
                        && (read.text == null
                                || !SYSTEM_TABLE.matcher(read.text).find())
                ? LOW_PRIORITY
                : EXEMPT;
    }

    /** Classifies any request but a read. */
    static Pacing classifyWrite(Message request, Driver driver, boolean hasLowPriority) {
        if (request instanceof Prepare) {
            return EXEMPT;
        }
        if (hasLowPriority) {
            return LOW_PRIORITY;
        }
        return classifyByDriver(
                driver, request instanceof Batch batch && batch.type != ProtocolConstants.BatchType.LOGGED);
    }

    /** Classifies a write of normal priority. */
    static Pacing classifyByDriver(Driver driver, boolean isUnloggedBatch) {
        return switch (driver) {
            case PYTHON -> isUnloggedBatch ? LONG_WAIT : MEDIUM_WAIT;
            case NODE -> MEDIUM_WAIT;
            case JAVA, GOCQL, OTHER -> isUnloggedBatch ? SHORT_WAIT : ORDERED;
        };
    }
}
