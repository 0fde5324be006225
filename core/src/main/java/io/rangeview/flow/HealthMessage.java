package io.rangeview.flow;

import io.rangeview.codec.protobuf.OneofField;
import io.rangeview.codec.protobuf.ProtobufMessage;

/** A request or notification on the HEALTH channel. */
sealed interface HealthMessage extends ProtobufMessage {
    @OneofField(1)
    record Ping(byte[] padding) implements HealthMessage {}

    /** Answers a {@link Ping} with the sender's current delays, as {@link NodeHealth} and {@link LoopDelayMeter} define them. */
    record PingReply(long delayNanos, long loopDelayNanos) implements ProtobufMessage {}

    @OneofField(2)
    record SlowNotice() implements HealthMessage {}
}
