package io.rangeview.admin;

import io.rangeview.transport.Channel;

/** The bodies of the fault injection requests. Each replaces the previous request of its kind. */
public interface FaultRequest {
    /** The node's base replicas apply the next {@code count} writes as if they changed nothing. */
    record SkipWrites(int count) implements FaultRequest {}

    /** The node discards the next {@code count} messages that it receives on {@code channel}. */
    record DropMessages(Channel channel, int count) implements FaultRequest {}

    /** The node delays each chunk of each rebuild task that it serves. */
    record DelayCopyChunks(long delayMillis) implements FaultRequest {}
}
