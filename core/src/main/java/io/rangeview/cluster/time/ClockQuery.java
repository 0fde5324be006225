package io.rangeview.cluster.time;

import io.rangeview.codec.protobuf.ProtobufMessage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Asks for the recipient's clocks. */
record ClockQuery() implements ProtobufMessage {
    /** Longer than a round or a confirmation waits after its last query. */
    static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** {@code time} is since the Unix epoch, and null while the sender's clock is unsynchronized. */
    record Reply(long wallClockMicros, @Nullable NodeTime time) implements ProtobufMessage {}
}
