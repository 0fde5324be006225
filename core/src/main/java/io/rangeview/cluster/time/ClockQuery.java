package io.rangeview.cluster.time;

import io.rangeview.codec.protobuf.ProtobufMessage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Asks for the recipient's clocks, and for the {@link Arrivals} of {@code writerIds}. */
record ClockQuery(List<Long> writerIds) implements ProtobufMessage {
    /** Longer than a round or a confirmation waits after its last query. */
    static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    ClockQuery() {
        this(List.of());
    }

    /** {@code time} is since the Unix epoch, and null while the sender's clock is unsynchronized. */
    record Reply(
            long wallClockMicros,
            @Nullable NodeTime time,
            @Nullable Arrivals arrivals) implements ProtobufMessage {}

    /**
     * The sender's {@link ArrivalLog}, with one of {@code clientMicros} for each writer of the query.
     *
     * @param clusterMicros the sender's time by the least offset that it has had within {@code retentionMicros}
     * @param offsetMicros that offset
     */
    record Arrivals(
            long clusterMicros, List<Long> clientMicros, long retentionMicros, long membersHash, long offsetMicros)
            implements ProtobufMessage {}
}
