package io.rangeview.transport;

/** Selects the handler of an internode message. The ordinal is part of the wire format. */
public enum Channel {
    RAFT,
    METADATA,
    REQUEST,
    CHAIN,
    SNAPSHOT,
    FEED_SOURCE,
    FEED_SUBSCRIBER,
    DIGEST,
    PEER_COPY,
    LOAD,
    LEADERS,
    CLOCK,
    HEALTH,
    BACKUP,
    STATUS,
    DISK,
    TRACE,
    SCAN;

    /** Returns whether consensus or flow control depends on the channel, so that a full queue drops its messages last. */
    public boolean isControl() {
        return switch (this) {
            case RAFT, METADATA, CHAIN, FEED_SOURCE, LOAD, LEADERS, CLOCK, HEALTH, DISK -> true;
            default -> false;
        };
    }
}
