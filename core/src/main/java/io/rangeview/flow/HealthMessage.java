package io.rangeview.flow;

import io.rangeview.codec.protobuf.OneofField;
import io.rangeview.codec.protobuf.ProtobufMessage;
import java.util.List;

/** A request or notification on the HEALTH channel. */
sealed interface HealthMessage extends ProtobufMessage {
    @OneofField(1)
    record Ping(byte[] padding) implements HealthMessage {}

    /** Answers a {@link Ping} with the sender's delays, as {@link SlownessDetector#getTypicalDelayNanos} and {@link LoopDelayMeter} define them, and its latest sample. */
    record PingReply(long delayNanos, long loopDelayNanos, long latestDelayNanos) implements ProtobufMessage {}

    /** The components are those of {@link io.rangeview.cluster.SlowNode}, for the sender's shard. */
    @OneofField(2)
    record SlowNotice(boolean hasClientQueue, List<Integer> behindRanges) implements HealthMessage {}
}
