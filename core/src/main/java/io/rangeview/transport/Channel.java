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
    STATUS
}
